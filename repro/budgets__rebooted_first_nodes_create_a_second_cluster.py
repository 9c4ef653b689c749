#!/usr/bin/env python3
"""The first three nodes of a grown cluster create a second cluster if they reboot with empty disks.

As leads__emptied_first_nodes_create_a_second_cluster, but the emptied nodes have an empty witness directory, as after
any reboot with the default /dev/shm. The control leaves the two other nodes reachable.
"""
import pathlib
import signal
import tempfile
import time

import leads_support
import blackbox
import scenario
from leads_support import log_message
from support import require_precondition, wait_until

FIRST_NUMBERS, ADDED_NUMBERS, ALL_NUMBERS = [1, 2, 3], [4, 5], [1, 2, 3, 4, 5]
STREAM = "project-42"

with leads_support.create_cluster() as cluster:

    def get_status(number: int) -> leads_support.Document:
        status, body = cluster.call_api("GET", "/v1/cluster", number=number, timeout_s=5)
        return body if status == 200 else {}

    def has_one_replica_in_each_zone() -> bool:
        status = get_status(4)
        placements = [[each["node"] for each in item["replicas"]] for item in status.get("partitions", [])]
        return bool(placements) and all(len(ids) == 3 and {"node-4", "node-5"} < set(ids) for ids in placements)

    def append_order(event_id: str, number: int) -> tuple[int, object]:
        event = scenario.create_request(event_id, "keyless", "customer")
        return cluster.call_api("POST", blackbox.get_events_path(STREAM), event, number, 5)

    def read_order_ids(number: int) -> object:
        status, page = cluster.call_api("GET", blackbox.get_events_path(STREAM), number=number, timeout_s=5)
        events = [record["event"] for record in page["records"]] if status == 200 else []
        return [event["id"] for event in events if scenario.is_request(event)] if status == 200 else status

    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    cluster.start_cluster(FIRST_NUMBERS, "--zone", "a", "--partitions", "3")
    cluster.start_workers(1)
    for number, zone in zip(ADDED_NUMBERS, "bc"):
        cluster.launch_nodes([number], ALL_NUMBERS, "--zone", zone)
    require_precondition(wait_until(has_one_replica_in_each_zone, 90), "each zone has a replica of every partition")
    cluster.require_ready(ALL_NUMBERS)
    time.sleep(10)
    cluster.append_events(STREAM, [scenario.create_request("order-1", "keyless", "customer")])
    require_precondition(wait_until(lambda: cluster.read_outcomes(STREAM), 30), "order-1 has an outcome")
    cluster_id = get_status(4)["cluster_id"]

    cluster.destroy_nodes(FIRST_NUMBERS)
    require_precondition(
        wait_until(lambda: append_order("order-2", 4)[0] == 200, 30), "the cluster continues without zone a"
    )
    require_precondition(wait_until(lambda: len(cluster.provider.effects) == 2, 30), "order-2 has its effect")
    for number in ADDED_NUMBERS * scenario.HAS_TRIGGER:
        cluster.processes[number].send_signal(signal.SIGSTOP)
    shared_directory = cluster.witness_directory
    cluster.witness_directory = pathlib.Path(tempfile.mkdtemp(dir=shared_directory))
    cluster.launch_nodes(FIRST_NUMBERS, FIRST_NUMBERS, "--zone", "a", "--partitions", "3")
    cluster.witness_directory = shared_directory
    is_ready = cluster.wait_for_nodes(FIRST_NUMBERS, 25)
    responses = {event_id: append_order(event_id, 1) for event_id in ("order-2", "order-3")}
    log_message(f"zone a is ready: {is_ready}; its appends: {responses}")
    time.sleep(5)
    for number in ADDED_NUMBERS:
        cluster.processes[number].send_signal(signal.SIGCONT)
    wait_until(lambda: any(cluster.processes[number].poll() is not None for number in ADDED_NUMBERS), 15)
    cluster.wait_for_nodes(FIRST_NUMBERS, 40)
    time.sleep(2)

    for number in ALL_NUMBERS:
        is_original = get_status(number).get("cluster_id") == cluster_id
        log_message(
            f"node-{number}: {cluster.get_readiness(number)}; original cluster: {is_original}; {read_order_ids(number)}"
        )
    expected_ids = ["order-1", "order-2"] + ["order-3"] * (responses["order-3"][0] == 200)
    actual_ids = read_order_ids(1)
    charged_ids = [call.payload["event_id"] for call in cluster.provider.effects]
    has_every_event = isinstance(actual_ids, list) and actual_ids[: len(expected_ids)] == expected_ids
    blackbox.finish(
        has_every_event and len(charged_ids) == len(set(charged_ids)),
        f"expected=the events {expected_ids}, each charged once actual={actual_ids}, with the charges {charged_ids}",
    )
