#!/usr/bin/env python3
"""One worker under a supervisor runs two processors. "reports" has 12 healthy events that block for 12 s, and one that ends
the JVM after 3 s. "relay" gets 10 quick events a second.

Expected: "Other streams and processors continue": in 75 s, under a tenth of the quick events wait for more than 5 s.
Without the trigger, the crashing event is the only one of "reports".
"""
import time

import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "reports", start = StartPosition.EARLIEST, eventTypes = "report.due")
public class ReportProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    boolean crashes = event.data().asBoolean();
    try {
      Thread.sleep(crashes ? 3_000 : 12_000);
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    if (crashes) {
      Runtime.getRuntime().halt(134);
    }
  }
}"""

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    processors = f"{deployment.compile_processors()},{deployment.compile_class(SOURCE)}"
    worker = processors_support.start_worker(deployment, processors)
    processors_support.wait_until_connected(deployment, [worker])
    load = scenario.Load(deployment, "quick", 10, 200)
    slow_streams = [f"slow-{index}" for index in range(12 if scenario.HAS_TRIGGER else 0)]
    processors_support.append_to_streams(deployment, slow_streams, {"id": "1", "type": "report.due", "data": False})
    deployment.append_event("crashing", "1", "report.due", True)
    start_time, crash_times_s = time.monotonic(), []
    while time.monotonic() < start_time + 75:
        if worker.poll() is not None:
            crash_times_s.append(round(time.monotonic() - start_time))
            worker = processors_support.start_worker(deployment, processors)
        time.sleep(0.1)
    load.stop_sending()
    latencies_s = load.list_latencies()
late_count = sum(latency_s > 5 for latency_s in latencies_s)
scenario.finish_check(
    late_count < len(latencies_s) / 10,
    f"expected under a tenth of {len(latencies_s)} quick events to wait over 5 s, actual {late_count}; "
    f"max_latency_s={max(latencies_s):.1f} crash_times_s={crash_times_s}",
    {},
)
