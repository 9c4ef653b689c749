#!/usr/bin/env python3
"""--processors names a jar and a symbolic link to a class directory, such as current -> releases/42.

Expected: the worker runs the processors of both, so an event for the directory's processor has its effect.
Without the trigger, --processors names the link's target.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"))
    jar_file, class_directory = deployment.compile_processors().split(",")
    link = deployment.directory / "current"
    link.symlink_to(class_directory)
    (worker,) = deployment.start_workers(1, f"{jar_file},{link if scenario.HAS_TRIGGER else class_directory}")
    deployment.append_events("project", [scenario.create_request("event-0", "keyed", "customer", sleep_ms=0)])
    outcomes = deployment.verify_history(15).count_outcomes()
    print(worker.log_file.read_text(), end="")
expected = {"fulfilled": 1}
support.blackbox.finish(outcomes == expected, f"outcomes after 15 s: expected {expected}, actual {dict(outcomes)}")
