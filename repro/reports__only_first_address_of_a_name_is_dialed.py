#!/usr/bin/env python3
"""The provider's host name has two addresses. The first refuses connections, and the second is healthy.

The name exists only in a hosts file of this check, which the node reads through the JDK's resolver. So no DNS query is
sent. Five events each record one obligation with a TTL of 30 s.

Expected: the node connects to the second address, as curl and browsers do, and all five are fulfilled.
Without the trigger, the healthy address is listed first.
"""
import os
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
import support

EVENT_COUNT = 5
ADDRESSES = ("127.0.0.2", "127.0.0.1") if scenario.HAS_TRIGGER else ("127.0.0.1", "127.0.0.2")

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    hosts_file = deployment.directory / "hosts"
    hosts_file.write_text("127.0.0.1 localhost\n" + "".join(f"{address} payments.test\n" for address in ADDRESSES))
    java_options = (
        f"{os.environ.get('SURETY_JAVA_OPTS', '')} -Dvertx.disableDnsResolver=true -Djdk.net.hosts.file={hosts_file}"
    )
    deployment.command_prefixes["node-1"] = ["env", f"SURETY_JAVA_OPTS={java_options}"]
    deployment.start_nodes(
        deployment.provider.get_configuration("keyed", url=f"http://payments.test:{support.PROVIDER_PORT}/keyed")
    )
    deployment.start_workers(1)
    for index in range(EVENT_COUNT):
        deployment.append_events(f"project-{index}", [scenario.create_request("event-0", "keyed", "customer", 30_000)])
    outcomes = deployment.verify_history(50).count_outcomes()
expected = {"fulfilled": EVENT_COUNT}
support.blackbox.finish(outcomes == expected, f"outcomes: expected {expected}, actual {dict(outcomes)}")
