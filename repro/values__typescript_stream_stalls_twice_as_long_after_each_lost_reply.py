#!/usr/bin/env python3
"""The first call of each of 12 events awaits a reply that is lost, so its promise never settles. Each retry would
succeed at once, so no event fails twice by itself. The event timeout is 200 ms.

Expected: all events commit within 50 s. Without the trigger, the call ends when `context.signal` is aborted.
"""
import time

import sdks_support

SOURCE = """
import { defineProcessor, runWorker } from '@surety/sdk';

const startedIds = new Set();

await runWorker([defineProcessor({
  id: 'billing', start: 'earliest', eventTypes: ['order.placed'],
  async process(event, context) {
    console.log(`${Math.round(performance.now())} ms: call for ${event.id}`);
    if (startedIds.has(event.id)) return;
    startedIds.add(event.id);
    await new Promise((resolve) => process.env.USES_SIGNAL && context.signal.addEventListener('abort', resolve));
  },
})]);
"""
EVENT_COUNT = 12

with sdks_support.create_cluster() as cluster:
    project = sdks_support.Project(cluster, "typescript", SOURCE)
    worker = project.start_worker(1, "--event-timeout", "200ms", USES_SIGNAL="" if sdks_support.HAS_TRIGGER else "true")
    deadline = time.monotonic() + 50
    committed_count = 0
    while committed_count < EVENT_COUNT:
        cluster.append_event("project-1", "order.placed")
        timeout_s = max(0.1, deadline - time.monotonic())
        if not sdks_support.wait_until(lambda: not cluster.get_progress("project-1", "billing")["lag"], timeout_s):
            break
        committed_count += 1
    failure = cluster.get_progress("project-1", "billing")["failure"]
    print("\n".join(line for line in worker.log_file.read_text().splitlines() if "call for" in line))
sdks_support.finish_check(
    committed_count == EVENT_COUNT, f"expected {EVENT_COUNT} commits, actual {committed_count}, failure={failure}"
)
