#!/usr/bin/env python3
"""Thousands of projects send to an organization whose partition has no quorum. Other streams must not wait for it."""
import itertools
import os
import time

import pooled_support
from pooled_support import create_usage, require_precondition, scenario, wait_until

SENDER_COUNT = 6000
MAX_MEDIAN_S = 1.0

scenario.prepare_check(400)
os.environ["SURETY_JAVA_OPTS"] = os.environ.get("SURETY_JAVA_OPTS", "") + " -Xmx512m"
with pooled_support.create_deployment() as deployment:
    deployment.start_application(5, has_archive=False)
    cluster = deployment.request_json("/v1/cluster")
    metadata_nodes = {replica["node"] for replica in cluster["metadata_group"]["replicas"]}
    victims = next(
        pair
        for partition in cluster["partitions"]
        for pair in itertools.combinations([replica["node"] for replica in partition["replicas"]], 2)
        if not metadata_nodes.issuperset(pair)
    )
    deployment.request_json("/v1/processors/pool/pause", {})
    names = [f"stream-{index}" for index in range(100)]

    def append_usage(index: int) -> None:
        events = [create_usage(str(each), to=names[each * 16 + index % 16], quiet=True) for each in range(6)]
        deployment.append_events(f"project-{index}", events)

    list(deployment.pool.map(append_usage, range(SENDER_COUNT if scenario.HAS_TRIGGER else 0)))
    for node in deployment.nodes:
        if node["name"] in victims:
            node["child"].kill()
    deployment.nodes = [node for node in deployment.nodes if node["name"] not in victims]
    time.sleep(8)
    deployment.call_api("POST", "/v1/processors/pool/resume", {})  # It applies, but one partition never confirms it.
    statuses = deployment.pool.map(lambda name: deployment.call_api("GET", f"/v1/streams/{name}")[0], names)
    available_names = [name for name, status in zip(names, statuses) if status in (200, 404)]
    require_precondition(10 < len(available_names) < len(names), "some partitions, but not all, are unavailable")
    time.sleep(10)

    def time_effect(index: int) -> float:
        """The effect in the target follows one sent event."""
        time.sleep(index * 0.4)
        sender, target = available_names[index % 5], available_names[5 + index % 5]
        start_time = deployment.append_events(sender, [create_usage(f"probe-{index}", to=target)])
        keys = [(stream, f"probe-{index}") for stream in (sender, target)]
        wait_until(lambda: all(key in deployment.provider.effect_times for key in keys), 30)
        return [deployment.provider.effect_times.get(key, start_time + 30) - start_time for key in keys]

    own_s, sent_s = (sorted(each) for each in zip(*deployment.pool.map(time_effect, range(41))))
    figure = f"effect_s={own_s[20]:.2f} (max {own_s[-1]:.2f}) sent_event_s={sent_s[20]:.2f} (max {sent_s[-1]:.2f})"
    figure += f" available={len(available_names)}%"
scenario.finish_check(max(own_s[20], sent_s[20]) < MAX_MEDIAN_S, figure, {})
