#!/usr/bin/env python3
"""A healthy worker with -Xmx4g exits with "The heap is still full", although about 100 MB are live.

The processor keeps a cache of the last 64 entries, so replaced entries become garbage in the old generation.
Each event creates 50 MB of temporary objects and one entry of 0.4 MB.
To save minutes, a first event replaces entries until the heap is 97.5% garbage. --without-warm-up leaves that out.

Expected: the worker keeps running, and processes every event.
Without the trigger, the worker has its default heap.
"""
import os
import sys

import crashes_support
from crashes_support import send_request, support

HAS_WARM_UP = "--without-warm-up" not in sys.argv
SOURCE = """
@ProcessorSpec(id = "mailer", start = StartPosition.EARLIEST, eventTypes = {"warm-up", "work"})
public class TestProcessor implements Processor {
  static final byte[][] CACHE = new byte[64][];
  static int entryCount;
  static volatile byte[] temporary;

  @Override
  public void process(Event event, ProcessorContext context) {
    if (event.dataAs(Boolean.class)) {
      Runtime runtime = Runtime.getRuntime();
      for (int count = 0; count < 3000; count++) {
        CACHE[entryCount++ % 64] = new byte[400_000];
        if (runtime.totalMemory() - runtime.freeMemory() > runtime.maxMemory() * 0.975) {
          context.set(StateKey.of("warm", Boolean.class), true);
        }
        if (context.get(StateKey.of("warm", Boolean.class)).isPresent()) {
          return;
        }
      }
      return;
    }
    CACHE[entryCount++ % 64] = new byte[400_000];
    for (int count = 0; count < 500; count++) {
      temporary = new byte[100_000];
    }
  }
}"""


def append_events(event_type: str, count: int, first_index: int = 0) -> None:
    events = [
        {"id": f"{event_type}-{first_index + index}", "type": event_type, "data": event_type == "warm-up"}
        for index in range(count)
    ]
    deployment.request_json("/v1/streams/project-1/events", events)


def is_processed() -> bool:
    processors = send_request(deployment, "GET", "/v1/streams/project-1")[1]["processors"]
    return bool(processors) and not processors[0]["lag"]


with support.create_deployment() as deployment:
    crashes_support.start_nodes(deployment, {})
    classes = deployment.compile_class(SOURCE)
    heap_option = "-Xmx4g" if crashes_support.HAS_TRIGGER else ""
    gc_log = deployment.directory / "gc.log"
    os.environ["SURETY_JAVA_OPTS"] = f"{os.environ.get('SURETY_JAVA_OPTS', '')} {heap_option} -Xlog:gc:{gc_log}"
    worker = deployment.start_worker(classes)
    if HAS_WARM_UP:
        append_events("warm-up", 40)
    for first_index in range(0, 600 if HAS_WARM_UP else 15_000, 100):
        append_events("work", 100, first_index)
    support.wait_until(lambda: worker.poll() is not None or is_processed(), 150)
    lines = gc_log.read_text().splitlines()
    print(*[line for line in lines if "Full" in line][-3:], *lines[-3:], worker.log_file.read_text()[-300:], sep="\n")
    actual = (worker.poll(), is_processed())

support.blackbox.finish(
    actual == (None, True), f"(worker's exit code, processed): expected (None, True), actual {actual}"
)
