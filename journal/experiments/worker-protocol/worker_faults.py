#!/usr/bin/env python3
"""Times four faults of workers on one real node. Run it in the root of a built checkout, of this or an earlier release.

Usage: worker_faults.py outage|faulty-worker|scale-out|rebuild
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[3] / "repro"))
CASE = sys.argv.pop()
import processors_support as support
import scenario

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "invoice.*" %s)
public class BillingProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    %s
    if (event.type().equals("invoice.sent")) {
      System.out.println("processed");
      context.recordObligation(Obligation.of("keyed", "customer", Map.of("event_id", event.id())));
    }
  }
}"""
SLEEP = "java.util.concurrent.locks.LockSupport.parkNanos(%d_000_000L);"


def start_workers(processors: str, count: int, java_options: str = "") -> list:
    workers = [support.start_worker(deployment, processors, java_options=java_options) for _ in range(count)]
    support.wait_until_connected(deployment, workers)
    return workers


def append_invoices(count: int, prefix: str = "s", event_type: str = "invoice.sent", event_id: str = "1") -> None:
    streams = [f"{prefix}{index}" for index in range(count)]
    support.append_to_streams(deployment, streams, {"id": event_id, "type": event_type})


def report_effects(expected_count: int, start_time: float, workers: list) -> None:
    scenario.wait_until(lambda: len(deployment.provider.effects) >= expected_count, 70)
    print(
        f"{CASE}: {len(deployment.provider.effects)} of {expected_count} effects after"
        f" {time.monotonic() - start_time:.1f} s; failures={len(support.list_failures(deployment))}"
        f" events_by_worker={[worker.log_file.read_text().count('processed') for worker in workers]}"
    )


scenario.prepare_check()
with scenario.create_deployment() as deployment:
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 1)
    if CASE == "outage":
        marker = deployment.directory / "outage"
        marker.touch()
        body = f'if (new java.io.File("{marker}").exists()) throw new IllegalStateException("503");'
        workers = start_workers(deployment.compile_class(SOURCE % ("", body)), 1)
        start_time = time.monotonic()
        append_invoices(50)
        time.sleep(5)
        marker.unlink()
        report_effects(50, start_time, workers)
    elif CASE == "faulty-worker":
        body = 'if (Boolean.getBoolean("faulty")) throw new IllegalStateException("No such file");'
        processors = deployment.compile_class(SOURCE % ("", body))
        workers = start_workers(processors, 1, "-Dfaulty=true") + start_workers(processors, 2)
        start_time = time.monotonic()
        append_invoices(90)
        report_effects(90, start_time, workers)
    elif CASE == "scale-out":
        processors = deployment.compile_class(SOURCE % (", maxConcurrency = 4", SLEEP % 200))
        workers = start_workers(processors, 1)
        start_time = time.monotonic()
        append_invoices(1200)
        workers += start_workers(processors, 3)
        print(f"The new workers are connected after {time.monotonic() - start_time:.1f} s")
        report_effects(1200, start_time, workers)
    else:
        old_workers = start_workers(deployment.compile_class(SOURCE % ("", "")), 1)
        append_invoices(20_000, event_type="invoice.drafted")
        time.sleep(10)
        declaration = ", version = 2, stateVersion = 2, maxConcurrency = 8"
        if list(pathlib.Path("sdk").rglob("StateChange.java")):
            declaration += ", onStateVersionChange = StateChange.REBUILD"
        workers = start_workers(deployment.compile_class(SOURCE % (declaration, SLEEP % 10)), 1)
        time.sleep(5)
        start_time = time.monotonic()
        append_invoices(20, prefix="new")
        append_invoices(20, event_id="2")
        report_effects(40, start_time, workers)
