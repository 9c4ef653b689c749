#!/usr/bin/env python3
"""A Python and a TypeScript handler each read a database (100 ms), compute for 20 ms, and read it again (100 ms).
600 streams get one event while no worker runs, as during a deploy. Then one worker starts, with --event-timeout 3s.

Expected: no event fails, because each needs under a tenth of its timeout. Without the trigger, the processors declare a
concurrency of 10.
"""
import json
import time

import sdks_support
import support

STREAM_COUNT = 600
SOURCES = {
    "python": """
import asyncio, os, time
from surety import processor, run_worker

@processor(id="python", start="earliest", event_types=["python"], max_concurrency=int(os.environ["LIMIT"]) or None)
async def invoices(event, context):
    await asyncio.sleep(0.1)
    end_time = time.monotonic() + 0.02
    while time.monotonic() < end_time:
        pass
    await asyncio.sleep(0.1)
    context.record_obligation(provider="payments", target="customer", payload=1)

run_worker([invoices])
""",
    "typescript": """
import { setTimeout as sleep } from 'node:timers/promises';
import { defineProcessor, runWorker } from '@surety/sdk';

const limit = Number(process.env.LIMIT);
await runWorker([defineProcessor({
  id: 'typescript', start: 'earliest', eventTypes: ['typescript'], ...(limit && { maxConcurrency: limit }),
  async process(event, context) {
    await sleep(100);
    for (const endMs = performance.now() + 20; performance.now() < endMs;);
    await sleep(100);
    context.recordObligation({ provider: 'payments', target: 'customer', payload: 1 });
  },
})]);
""",
}


def count_effects(language: str) -> int:
    return sum(json.loads(body)["stream"].startswith(language) for body in list(cluster.provider.effects.values()))


problems = []
with sdks_support.create_cluster() as cluster:
    deployment = cluster.deployment
    for language, source in SOURCES.items():
        events = [{"id": "1", "type": language}]
        appends = [{"stream": f"{language}-{index}", "events": events} for index in range(STREAM_COUNT)]
        results = deployment.request_json("/v1/appends", appends)["results"]
        support.require_precondition(all(it["status"] == 200 for it in results), "every append is stored")
        project = sdks_support.Project(cluster, language, source)
        worker = project.start_worker(1, "--event-timeout", "3s", LIMIT="0" if sdks_support.HAS_TRIGGER else "10")
        failures = {}
        deadline = time.monotonic() + 60
        while not failures and worker.poll() is None and count_effects(language) < STREAM_COUNT:
            support.require_precondition(time.monotonic() < deadline, "the events finish or fail within 60 s")
            listed = deployment.request_json("/v1/failures?limit=1000")["failures"]
            failures = {it["stream"]: it["error"] for it in listed if it["stream"].startswith(language)}
            time.sleep(0.1)
        if failures:
            problems.append(f"{language}: {len(failures)} with '{min(failures.values()).splitlines()[0]}'")
        elif worker.poll() is not None:
            problems.append(f"{language}: the worker has exited with {worker.poll()}")
        worker.kill()
sdks_support.finish_check(not problems, f"expected no failed event, actual {problems}")
