#!/usr/bin/env python3
"""After a rollback, each event of a rolled-back type rewrites the whole provider configuration, and stalls appends.

Steps, on three nodes:
1. A provider has 60,000 accounts, one for each project. docs/reference/http-api.md allows a configuration of 8 MiB.
2. Version 2 of "billing" declares invoice.created and invoice.voided. It is rolled back to version 1, which declares
   only invoice.created.
3. Producers append 200 invoice.voided events a second for 30 s, to different streams. Meanwhile, a probe appends
   events that no processor declares to 24 other streams.

Expected: every probe is acknowledged within 5 s.
Without the trigger, the provider has one account.
"""
import collections
import time
from concurrent.futures import ThreadPoolExecutor

import crashes_support
from crashes_support import get_option, send_request, support

ACCOUNT_COUNT = get_option("--accounts", 60_000) if crashes_support.HAS_TRIGGER else 1
RATE_PER_S = get_option("--rate", 200)
EVENT_TYPE = "invoice.created" if get_option("--declared-type", 0) else "invoice.voided"
DURATION_S = 30
MAX_LATENCY_S = 5


def deploy_version(version: int, event_types: str):
    worker = deployment.start_worker(
        deployment.compile_class(
            f"""
        @ProcessorSpec(id = "billing", start = StartPosition.LATEST, version = {version}, eventTypes = {{{event_types}}})
        public class TestProcessor implements Processor {{
          @Override
          public void process(Event event, ProcessorContext context) {{}}
        }}"""
        )
    )
    support.require_precondition(
        support.wait_until(
            lambda: any(
                item["version"] == version and item["worker_count"]
                for item in deployment.request_json("/v1/cluster")["processors"]
            ),
            60,
        ),
        f"version {version} is registered",
    )
    return worker


def append_probe(index: int) -> tuple[int, float]:
    start_time = time.monotonic()
    status, _ = send_request(
        deployment,
        "POST",
        f"/v1/streams/probe-{index % 24}/events",
        {"id": f"probe-{index}", "type": "note.added"},
        index % 3,
        30,
    )
    return status, time.monotonic() - start_time


def append_events(index: int) -> None:
    batch_size = RATE_PER_S // 10
    send_request(
        deployment,
        "POST",
        "/v1/appends",
        [
            {"stream": f"project-{index * batch_size + number}", "events": [{"id": "invoice-1", "type": EVENT_TYPE}]}
            for number in range(batch_size)
        ],
        index % 3,
        30,
    )


with support.create_deployment() as deployment:
    provider = support.ScriptedProvider()
    accounts = {
        f"project-{index}": {"token": f"env:PAYMENTS_TOKEN_OF_PROJECT_{index}"} for index in range(ACCOUNT_COUNT)
    }
    deployment.start_nodes({"payments": provider.get_configuration(accounts=accounts)}, 3)
    support.stop_process(deploy_version(2, '"invoice.created", "invoice.voided"'))
    deploy_version(1, '"invoice.created"')
    time.sleep(5)
    support.require_precondition(
        all(append_probe(-1 - index)[0] == 200 for index in range(48)), "appends work at first"
    )

    with ThreadPoolExecutor(600) as pool:
        probes = []
        for index in range(10 * DURATION_S):
            pool.submit(append_events, index)
            probes.append(pool.submit(append_probe, index))
            time.sleep(0.1)
        results = [probe.result() for probe in probes]
    latencies = sorted(latency for _, latency in results)
    print(
        f"statuses {dict(collections.Counter(status for status, _ in results))}, median "
        f"{latencies[len(latencies) // 2]:.3f} s, maximum {latencies[-1]:.3f} s, "
        f"exited nodes {crashes_support.restart_exited_nodes(deployment)}"
    )
    failed_count = sum(status != 200 or latency > MAX_LATENCY_S for status, latency in results)

support.blackbox.finish(
    failed_count == 0,
    f"probes that failed or took over {MAX_LATENCY_S} s: expected 0, " f"actual {failed_count} of {len(results)}",
)
