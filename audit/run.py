#!/usr/bin/env python3
"""Records what clients send and receive while a cluster fails under load, and checks the record. See README.md."""
import argparse
import asyncio
import functools
import importlib
import json
import mmap
import os
import pathlib
import shutil
import signal
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor

sys.dont_write_bytecode = True
from recording.client import PORT_COUNT, Ports
from recording.faults import NODE_FAULTS, OPTIONAL_FAULTS
from recording.providers import MockProviders
from recording.proxies import run_proxies
from recording.record import load_record
from recording.spans import run_collector

SDKS = ("java", "typescript", "python")
PROCEDURES = ["rerun", "resubmit", "repin", "resolve", "unproven", "restore"]
SELF_TEST_PROCESS_COUNT = 4


def create_list_parser(choices):
    def parse_list(text):
        names = [] if text == "none" else text.split(",")
        if unknown_names := set(names) - set(choices):
            raise argparse.ArgumentTypeError(f"expected some of {sorted(set(choices))}, actual {sorted(unknown_names)}")
        return names

    return parse_list


def parse_path(text):
    return pathlib.Path(text).resolve()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="workload", required=True)
    ledger = commands.add_parser("ledger", help="appends, reads, deploys, rollbacks and operators' decisions")
    lifecycle = commands.add_parser("lifecycle", help="restores, trims, erasures, sent events, rollouts and SDKs")
    orders = commands.add_parser("orders", help="processors that deduplicate and compensate, and operators' procedures")
    fault_parser = create_list_parser(NODE_FAULTS + OPTIONAL_FAULTS + ["restore"])
    for command, rate in ((ledger, 50), (lifecycle, 20), (orders, 5)):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--rate", type=int, default=rate, help="appends each second")
        command.add_argument("--faults", type=fault_parser, help="the node faults, with commas, or none")
        command.add_argument("--gap", type=float, default=3, help="the mean number of seconds between node faults")
        command.add_argument("--nodes", type=int, default=3, choices=range(3, 8))
        command.add_argument("--replicas", type=int, default=3, choices=(3, 5))
        command.add_argument("--zones", action="store_true", help="put the nodes in three zones")
        command.add_argument("--partitions", type=int, default=12)
        command.add_argument("--replace-after", default="5m")
        command.add_argument("--tls", action="store_true")
        command.add_argument("--port", type=int, default=9400, help=f"the first of {PORT_COUNT} loopback ports")
        command.add_argument("--distribution", type=parse_path, default=f"{sys.path[0]}/../cli/target/surety")
        command.add_argument("--keep", type=parse_path, help="a new directory for the record and the logs")
        command.add_argument("--check", type=parse_path, help="only check the record in this directory")
        command.add_argument("--self-test", action="store_true", help="also require that mutated records fail")
    ledger.add_argument("--duration", type=int, default=70, help="seconds of load")
    ledger.add_argument("--streams", type=int, default=100)
    ledger.add_argument("--large-bytes", type=int, default=40000, help="the size of a large event and state value")
    ledger.add_argument("--large-share", type=float, default=0.003)
    ledger.add_argument("--restore", action="store_true", help="restore all nodes from copies of their disks")
    lifecycle.add_argument("--sdks", type=create_list_parser(SDKS), default=["java"], help="the languages, with commas")
    lifecycle.add_argument("--seaweedfs", type=parse_path, help="the weed executable, for an S3 archive")
    lifecycle.add_argument("--upgrade-from", type=parse_path, help="the distribution of 0.3.0, to start on")
    orders.add_argument("--duration", type=int, default=70, help="the least number of seconds of load")
    orders.add_argument("--streams", type=int, default=20)
    orders.add_argument("--processors", type=int, default=12, help="the number of processors in each stream")
    orders.add_argument("--procedures", type=create_list_parser(PROCEDURES), default=PROCEDURES, help="with commas")
    options = parser.parse_args()
    if options.workload == "orders" and "restore" in (options.faults or []):
        parser.error("--faults: the orders workload restores with --procedures restore")
    if options.workload == "ledger" and "restore" in (options.faults or []):
        parser.error("--faults: the ledger workload has no archive to restore. Use --restore")
    if not options.check and not (options.distribution / "lib").is_dir():
        parser.error(f"--distribution: {options.distribution} has no lib/. Build it with bin/surety --version")
    if options.keep and options.keep.exists():
        parser.error(f"--keep: {options.keep} exists")
    return options


def fork_service(create_coroutine):
    if pid := os.fork():
        return pid
    try:
        asyncio.run(create_coroutine())
    except BaseException:
        traceback.print_exc()
    os._exit(1)


def record_run(options, directory):
    workload_class = importlib.import_module(f"{options.workload}.workload").Workload
    options.faults = workload_class.default_faults if options.faults is None else options.faults
    links, ports = mmap.mmap(-1, 64), Ports(options.port)
    shares = workload_class.ambiguous_share, workload_class.rejected_share
    service_pids = [
        fork_service(
            lambda: MockProviders(directory, workload_class.providers, options.seed, *shares).serve_forever(
                ports.provider
            )
        ),
        fork_service(lambda: run_proxies(links, options.nodes, ports)),
        fork_service(lambda: run_collector(directory, ports.collector)),
    ]
    workload = workload_class(options, directory, links)

    async def run_until_terminated():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        return await workload.run_load()

    try:
        workload.prepare_files()
        (directory / "final.json").write_text(json.dumps(asyncio.run(run_until_terminated())))
    finally:
        workload.close()
        for pid in service_pids:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)


def run_checks(workload, record):
    return importlib.import_module(f"{workload}.checker").Checker(*record).run_checks()


def run_case(workload, directory, index):
    """Returns the failure of one case of the self-test, or None."""
    name, description, is_violation, mutate = importlib.import_module(f"{workload}.self_test").list_cases()[index]
    record = load_record(directory)
    mutate(*record)
    if (name in run_checks(workload, record).violations) != is_violation:
        return f"{'missed' if is_violation else 'wrongly reported'} {name}: {description}"


def check_record(options, directory):
    """Returns whether the record has no violation, and the self-test has passed if it was requested."""
    checker = run_checks(options.workload, load_record(directory))
    checker.print_report()
    if checker.violations or not options.self_test:
        return not checker.violations
    case_count = len(importlib.import_module(f"{options.workload}.self_test").list_cases())
    with ProcessPoolExecutor(SELF_TEST_PROCESS_COUNT) as pool:
        failures = list(
            filter(None, pool.map(functools.partial(run_case, options.workload, directory), range(case_count)))
        )
    print(f"self-test: {case_count} cases, failures: {failures or 'none'}")
    return not failures


def main():
    options = parse_options()
    directory = options.check or options.keep or pathlib.Path(tempfile.mkdtemp(prefix="audit-"))
    try:
        if not options.check:
            directory.mkdir(exist_ok=True, parents=True)
            record_run(options, directory)
        exit_status = 0 if check_record(options, directory) else 1
    except BaseException:
        traceback.print_exc()
        exit_status = 2
    if exit_status:
        print(f"the record and the logs are in {directory}")
    elif not options.check and not options.keep:
        shutil.rmtree(directory)
    sys.exit(exit_status)


if __name__ == "__main__":
    main()
