#!/usr/bin/env python3
"""A processor keeps 2,250,000 small keys (30 MB of the allowed 32 MiB) in each of two streams. A Java worker fills
them, because that is faster. Two TypeScript workers take over, and each stream gets one event.

Expected: those events commit within 60 s. Without the trigger, there is one TypeScript worker.
"""
import time

import sdks_support
import support

STREAMS = [f"project-{index}" for index in range(2)]
JAVA_SOURCE = """
@ProcessorSpec(id = "usage", start = StartPosition.EARLIEST)
public class Usage implements Processor {
  static final StateKey<Long> SEEN = StateKey.of("k", Long.class);

  public void process(Event event, ProcessorContext context) {
    for (int index = 0; index < 250_000; index++) {
      context.set(SEEN.forId(Long.toString(event.offset() * 250_000 + index)), 1L);
    }
  }
}"""
SOURCE = """
import { defineProcessor, defineStateKey, runWorker } from '@surety/sdk';
import { z } from 'zod';

const SEEN = defineStateKey('k', z.int());
await runWorker([defineProcessor({
  id: 'usage', start: 'earliest', version: 2,
  process(event, context) {
    context.set(SEEN.forId(event.id), 1);
  },
})]);
"""


def count_waiting_streams(streams: list[str]) -> int:
    return sum(cluster.get_progress(stream, "usage")["lag"] > 0 for stream in streams)


with sdks_support.create_cluster() as cluster:
    with sdks_support.Project(cluster, "java", JAVA_SOURCE).run_worker():
        for stream in STREAMS:
            for _ in range(9):
                cluster.append_event(stream, "used")
        support.require_precondition(
            support.wait_until(lambda: not count_waiting_streams(STREAMS), 90), "the states are filled within 90 s"
        )
    project = sdks_support.Project(cluster, "typescript", SOURCE)
    workers = [project.start_worker(2) for _ in range(2 if sdks_support.HAS_TRIGGER else 1)]
    start_time = time.monotonic()
    for stream in STREAMS:
        cluster.append_event(stream, "used")
    time.sleep(5)
    cluster.append_event("small", "used")
    support.wait_until(lambda: not count_waiting_streams([*STREAMS, "small"]), 55)
    large_count, small_count = count_waiting_streams(STREAMS), count_waiting_streams(["small"])
    summary = f"{large_count} of {len(STREAMS)} large and {small_count} of 1 small"
    summary += f" after {time.monotonic() - start_time:.0f} s; exit statuses {[worker.poll() for worker in workers]}"
sdks_support.finish_check(not large_count + small_count, f"expected no waiting stream, actual {summary}")
