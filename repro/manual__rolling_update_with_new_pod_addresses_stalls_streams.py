#!/usr/bin/env python3
"""A rolling update as the Helm chart causes it, under 20 events/s. The nodes are known by host names. One after
the other, each gets SIGTERM and starts again at a new IP address, which its name resolves to from before its start. The
next follows 10 s (minReadySeconds) after it is ready. The names are in a hosts file (-Djdk.net.hosts.file).

Expected: no effect comes later than 5 s after its event. Without the trigger, each node keeps its address.
"""
import os
import time

import manual_support  # adds lib/ to the module path
import scenario
import support

LIMIT_S = 5
NAMES = [f"surety-{index}.surety" for index in range(3)]
PEERS = ",".join(f"node-{index + 1}={name}:{support.PEER_PORT + index}" for index, name in enumerate(NAMES))
addresses = [f"127.0.1.{index + 1}" for index in range(3)]


def write_hosts_file() -> None:
    staged_file = deployment.directory / "hosts.tmp"
    staged_file.write_text(
        "".join(f"{address} {name}\n" for address, name in zip(addresses, NAMES)) + "127.0.0.1 localhost\n"
    )
    staged_file.rename(hosts_file)


def start_node(index: int) -> scenario.Document:
    port = support.API_PORT + index
    arguments = [
        "node",
        "--id",
        f"node-{index + 1}",
        "--data",
        str(deployment.directory / f"data-{index}"),
        "--peers",
        PEERS,
        "--listen",
        f"{NAMES[index]}:{port}",
        "--token-file",
        str(deployment.token_file),
        "--config",
        str(deployment.directory / "providers.yaml"),
    ]
    return {
        "name": f"node-{index + 1}",
        "url": f"http://{addresses[index]}:{port}",
        "child": deployment.start_command(arguments),
    }


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    hosts_file = deployment.directory / "hosts"
    os.environ["SURETY_JAVA_OPTS"] = f"{os.environ.get('SURETY_JAVA_OPTS', '')} -Djdk.net.hosts.file={hosts_file}"
    write_hosts_file()
    deployment.write_providers(deployment.provider.get_configuration("keyed"))
    deployment.nodes = [start_node(index) for index in range(3)]
    scenario.require_precondition(deployment.wait_until_ready(60), "the nodes are ready within 60 s")
    node_urls = ",".join(f"http://{name}:{support.API_PORT + index}" for index, name in enumerate(NAMES))
    workers = [
        deployment.start_command(
            [
                "worker",
                "--nodes",
                node_urls,
                "--token-file",
                str(deployment.token_file),
                "--processors",
                f"{support.get_distribution_directory()}/examples/surety-examples.jar",
            ]
        )
        for _ in range(2)
    ]
    load = scenario.Load(deployment, "project", 20, 48)
    load.run_warmup(8)
    start_time = time.monotonic()
    for index in (2, 1, 0):
        deployment.stop_nodes([deployment.nodes[index]])
        if scenario.HAS_TRIGGER:
            addresses[index] = f"127.0.2.{index + 1}"
            write_hosts_file()
        deployment.nodes[index] = start_node(index)
        scenario.require_precondition(
            scenario.wait_until(lambda: support.is_ready(deployment.nodes[index]), 45), "the node is ready within 45 s"
        )
        print(f"node-{index + 1} is ready at {time.monotonic() - start_time:.0f} s")
        time.sleep(10)
    time.sleep(5)
    load.stop_sending()
    verdict = deployment.verify_history(40)
    latencies_s = load.list_latencies(start_time)
late_count = sum(latency_s > LIMIT_S for latency_s in latencies_s)
scenario.finish_check(
    late_count == 0,
    f"expected no effect later than {LIMIT_S} s, actual late={late_count} of {len(latencies_s)} "
    f"slowest_s={max(latencies_s):.1f}",
    verdict.violations,
)
