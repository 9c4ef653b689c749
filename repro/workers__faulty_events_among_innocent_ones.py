#!/usr/bin/env python3
"""Runs faulty events, faulty workers, outages and drains among innocent events, with supervised workers.

WORKER_PHASES selects phases by name. With PREVIOUS_LAUNCHER, one of the three workers is of 0.3.0.

Expected: each innocent event has one effect without an operator, and only faulty events stay parked.
"""
import os
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
from deploy_support import Checks, compile_build, list_parked, scenario
from support import require_precondition, wait_until

SOURCE = """
@ProcessorSpec(id = "subject", start = StartPosition.EARLIEST, eventTypes = "configurable.*", SPEC)
public class Subject implements Processor {
  static final StateKey<Long> TOTAL = StateKey.of("total", Long.class);
  static final java.nio.file.Path OUTAGE_FILE = java.nio.file.Path.of("OUTAGE_PATH");
  static volatile Object allocation;

  public void process(Event event, ProcessorContext context) throws Exception {
    var data = event.data();
    switch (data.path("fault").asText()) {
      case "exit" -> Runtime.getRuntime().halt(3);
      case "sleep" -> Thread.sleep(1_000_000);
      case "spin" -> { while (allocation != event) {} }
      case "recurse" -> process(event, context);
      case "exhaust" -> {
        for (var arrays = new ArrayList<byte[]>(); ; ) {
          arrays.add(new byte[100_000]);
        }
      }
      default -> {}
    }
    byte[] buffer = new byte[data.path("allocated_bytes").asInt()];
    Thread.sleep(data.path("sleep_ms").asLong());
    allocation = buffer;
    if (System.getenv("IS_FAULTY") != null || (data.has("reads_service") && OUTAGE_FILE.toFile().exists())) {
      throw new java.io.IOException("the service is unavailable");
    }
    long total = context.get(TOTAL).orElse(0L) + 1;
    context.set(TOTAL, total);
    context.recordObligation(Obligation.of("keyed", event.stream(), Map.of("event_id", event.id(), "event_count", total)));
  }
}"""
OLD_LAUNCHER = os.environ.get("PREVIOUS_LAUNCHER")
faulty_streams: set[str] = set()


class Supervisor:
    """Restarts one worker whenever it exits."""

    def __init__(self, launcher: str = scenario.blackbox.LAUNCHER, *variables: str) -> None:
        self.start_count, self.is_stopped = 0, False
        heap_option = f"SURETY_JAVA_OPTS={os.environ.get('SURETY_JAVA_OPTS', '')} -Xmx256m"
        self.arguments = [heap_option, *variables, launcher, "worker", *deployment.get_connection_options()]
        self.arguments += ["--processors", build, "--event-timeout", "3s"]
        self.start_worker()
        threading.Thread(target=self.restart_worker, daemon=True).start()

    def start_worker(self) -> None:
        self.child = deployment.start_command(self.arguments)
        self.start_count += 1

    def restart_worker(self) -> None:
        while self.child.wait() is not None and not self.is_stopped and not deployment.is_closed:
            self.start_worker()

    def stop_worker(self) -> None:
        self.is_stopped = True
        self.child.terminate()


def wait_for_workers(count: int) -> None:
    is_connected = wait_until(lambda: len(deployment.request_json("/v1/cluster")["workers"]) == count, 60)
    require_precondition(is_connected, f"{count} workers connect within 60 s")


def append_fault(fault: str) -> None:
    stream = f"{fault}-{len(faulty_streams)}"
    faulty_streams.add(stream)
    deployment.append_event(stream, "fault", "configurable.faulted", {"fault": fault})


def append_backlog(name: str, count: int, **options: int) -> list[tuple[str, str]]:
    keys = [(f"{name}-{index}", "event-0") for index in range(count)]
    for future in [
        deployment.submit_event(key[0], scenario.create_request(key[1], "keyed", "t", **options)) for key in keys
    ]:
        future.result()
    return keys


def expect_effects(description: str, keys: list[tuple[str, str]], timeout_s: float) -> None:
    start_time = time.monotonic()
    count_missing = lambda: sum(key not in deployment.provider.effect_times for key in keys)
    checks.expect_value(f"missing effects {description}", count_missing, 0, timeout_s)
    print(f"  after {time.monotonic() - start_time:.1f} s, {sum(each.start_count for each in supervisors)} starts")
    innocent = [item for item in list_parked(deployment) if item["stream"] not in faulty_streams]
    checks.expect_value(f"{len(innocent)} innocent streams are parked", lambda: innocent[:2], [], 0)


def finish_load(description: str, load: scenario.Load) -> None:
    load.stop_sending()
    expect_effects(description, list(load.send_times), 120)
    print(f"  latency p99 {scenario.compute_p99(load.list_latencies()):.1f} s, max {max(load.list_latencies()):.1f} s")


def wait_until_parked() -> None:
    list_unparked = lambda: sorted(faulty_streams - {item["stream"] for item in list_parked(deployment)})
    checks.expect_value("faulty events that are not parked", list_unparked, [], 240)


def run_outage() -> None:
    outage_file.touch()
    keys = append_backlog("outage", 300, reads_service=1)
    time.sleep(8)
    deployment.nodes[0]["child"].kill()
    deployment.nodes[0]["child"].wait()
    deployment.launcher = scenario.blackbox.LAUNCHER
    deployment.restart_node(deployment.nodes[0])
    deployment.launcher = "env"
    time.sleep(8)
    outage_file.unlink()
    expect_effects("after an outage and a change of leader", keys, 90)


def run_faulty_worker() -> None:
    faulty = Supervisor(scenario.blackbox.LAUNCHER, "IS_FAULTY=1")
    wait_for_workers(4)
    keys = append_backlog("faulty-worker", 300, sleep_ms=20)
    expect_effects("with a faulty worker", keys, 60)
    park_count = sum(len(deployment.read_data(stream, scenario.support.PARKED)) for stream, _ in keys)
    checks.expect_value("parks with a faulty worker", lambda: park_count, 0, 0)
    faulty.stop_worker()


def run_drains() -> None:
    load = scenario.Load(deployment, "drain", 30, 100, sleep_ms=500)
    for supervisor in supervisors * 2:
        time.sleep(2)
        supervisor.child.terminate()
        time.sleep(2)
        wait_for_workers(3)
    finish_load("with drains", load)


def run_crashes() -> None:
    load = scenario.Load(deployment, "crash", 20, 200, sleep_ms=400)
    for fault in ["exit", "sleep", "spin", "recurse", "exit"]:
        append_fault(fault)
    wait_until_parked()
    finish_load("among crashes", load)


def run_exhaustion() -> None:
    outage_file.touch()
    keys = append_backlog("waiting", 100, reads_service=1, allocated_bytes=2_000_000)
    load = scenario.Load(deployment, "allocating", 20, 200, sleep_ms=50, allocated_bytes=2_000_000)
    for _ in range(30):
        append_fault("exhaust")
        time.sleep(1)
    wait_until_parked()
    outage_file.unlink()
    load.stop_sending()
    expect_effects("after exhaustions during an outage", keys + list(load.send_times), 90)


PHASES = [run_outage, run_faulty_worker, run_drains, run_crashes, run_exhaustion]
scenario.prepare_check(900)
checks = Checks()
with scenario.create_deployment() as deployment:
    outage_file = deployment.directory / "outage"
    source = SOURCE.replace("OUTAGE_PATH", str(outage_file)).replace(
        "SPEC", os.environ.get("WORKER_SPEC", "version = 1")
    )
    class_path = f"{pathlib.Path(OLD_LAUNCHER).parent.parent}/lib/*" if OLD_LAUNCHER else ""
    build = compile_build(deployment, {"Subject": source}, class_path)
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 3)
    deployment.launcher = "env"
    supervisors = [Supervisor(), Supervisor(), Supervisor(OLD_LAUNCHER or scenario.blackbox.LAUNCHER)]
    for phase in PHASES:
        if phase.__name__.removeprefix("run_") in os.environ.get("WORKER_PHASES", phase.__name__):
            wait_for_workers(3)
            phase()
    for item in list_parked(deployment):
        print(f"{item['stream']}: auto_retry={item['auto_retry']} {item['error'][:70]!r}")
    verdict = deployment.verify_history(10)
    figure = "; ".join(checks.failures)[:600] or str(dict(verdict.count_outcomes()))
    scenario.finish_check(not checks.failures, figure, verdict.violations)
