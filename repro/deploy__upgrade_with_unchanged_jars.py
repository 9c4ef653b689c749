#!/usr/bin/env python3
"""A cluster of 0.3.0 with pending timers, parked streams and a running rebuild is upgraded node by node under load.

PREVIOUS_LAUNCHER is the bin/surety of a distribution of 0.3.0. Every jar but the last is compiled against it.
The workers of 0.3.0 stay until feature version 3, and workers of this release then run the same jar.

Expected: each timer and event has one effect, parked streams keep their remedies, and only a later build
without timerNames parks at the earlier timers, until they are delivered.
"""
import os
import pathlib
import sys
import time

sys.dont_write_bytecode = True
from deploy_support import Checks, compile_build, list_parked, list_payloads, read_state, run_operator, scenario
from deploy_support import start_build, wait_for_version
from support import require_precondition

SOURCE = """
@ProcessorSpec(id = "ledger", start = StartPosition.EARLIEST, eventTypes = "effect.*", SPEC)
public class Ledger implements Processor {
  record Account(long count FIELD) {}

  static final StateKey<Account> ACCOUNT = StateKey.of("account", Account.class);

  public void process(Event event, ProcessorContext context) throws Exception {
    if (event.type().equals("effect.scheduled")) {
      context.setTimer(event.id(), Instant.ofEpochMilli(event.data().asLong()));
      return;
    }
    if (event.type().equals("effect.failed") && !java.nio.file.Files.exists(java.nio.file.Path.of(event.data().asText()))) {
      throw new IllegalStateException("the file is missing");
    }
    if (context.isRebuilding() && event.stream().equals("rebuilt")) {
      Thread.sleep(1000);
    }
    long count = context.get(ACCOUNT).map(Account::count).orElse(0L) + 1;
    context.set(ACCOUNT, new Account(count VALUE));
    String id = event.timer().map(timer -> timer.name()).orElse(event.id());
    context.recordObligation(Obligation.of("keyed", event.stream(), Map.of("event_id", id, "event_count", count)));
  }
}"""
NEW_LAUNCHER, OLD_LAUNCHER = scenario.blackbox.LAUNCHER, os.environ.get("PREVIOUS_LAUNCHER")
require_precondition(OLD_LAUNCHER, "PREVIOUS_LAUNCHER is set")
REBUILT_COUNT = 60


def compile_ledger(spec: str, has_field: bool) -> str:
    source = (
        SOURCE.replace("SPEC", spec).replace("FIELD", ", String note" * has_field).replace("VALUE", ', "n"' * has_field)
    )
    return compile_build(deployment, {"Ledger": source}, f"{pathlib.Path(OLD_LAUNCHER).parent.parent}/lib/*")


def replace_worker(build: str, version: int) -> None:
    global worker
    worker.terminate()
    worker.wait(60)
    worker = start_build(deployment, build)
    time.sleep(1)
    wait_for_version(deployment, version)


def schedule_timer(stream: str, name: str, delay_s: float) -> None:
    deployment.append_event(stream, name, "effect.scheduled", int((time.time() + delay_s) * 1000))
    deployment.wait_until_processed(stream)


def get_reasons() -> dict[str, str]:
    return {item["stream"]: item.get("reason") for item in list_parked(deployment)}


def expect_effects(stream: str, expected: list[str], timeout_s: float = 30) -> None:
    checks.expect_value(f"{stream} effects", lambda: list_payloads(deployment, stream), expected, timeout_s)


scenario.prepare_check(400)
checks = Checks()
with scenario.create_deployment() as deployment:
    first, second, third, fourth = deployment.pool.map(
        compile_ledger,
        [
            "version = 1",
            "version = 2, stateVersion = 2",
            "version = 3, stateVersion = 2",
            "version = 4, stateVersion = 2",
        ],
        [True, True, False, False],
    )
    deployment.launcher = OLD_LAUNCHER
    providers = deployment.provider.get_configuration("keyed")
    add_declarations, scenario.blackbox.add_declarations = scenario.blackbox.add_declarations, lambda provider: provider
    deployment.start_nodes(providers, 3)
    scenario.blackbox.add_declarations = add_declarations
    worker = start_build(deployment, first)
    wait_for_version(deployment, 1)
    start_time = time.time()
    for index in range(REBUILT_COUNT):
        deployment.append_event("rebuilt", f"event-{index}", "effect.requested")
    schedule_timer("timer-1", "first", 0)
    schedule_timer("timer-1", "old-worker", 70)
    schedule_timer("timer-2", "new-worker", 110)
    schedule_timer("timer-3", "next-build", 135)
    deployment.append_event("removed-field", "before", "effect.requested")
    deployment.wait_until_processed("rebuilt")
    replace_worker(second, 2)
    checks.expect_value("the field", lambda: deployment.wait_until_processed("removed-field")["lag"], 0)
    replace_worker(third, 3)
    for stream in ("retried", "skipped"):
        deployment.append_event(stream, "failed", "effect.failed", str(deployment.directory / stream))
        deployment.append_event(stream, "next", "effect.requested")
    checks.expect_value("parked on 0.3.0", lambda: sorted(get_reasons()), ["retried", "skipped"])

    load = scenario.Load(deployment, "load", 20, 20)
    deployment.launcher = NEW_LAUNCHER
    deployment.write_providers(providers)
    for node in deployment.nodes:
        deployment.stop_nodes([node])
        deployment.restart_node(node)
        require_precondition(deployment.wait_until_ready(90), "the nodes are ready within 90 s")
        time.sleep(2)
    checks.expect_value("feature version", lambda: deployment.request_json("/v1/cluster")["feature_version"], 3)
    print(f"upgraded after {time.time() - start_time:.0f} s")
    checks.expect_value("parked after the upgrade", get_reasons, dict.fromkeys(("retried", "skipped"), "event_failed"))
    expect_effects("timer-1", ["first", "old-worker"], 80)

    replace_worker(third, 3)
    schedule_timer("timer-4", "same-jar", 1)
    deployment.append_event("removed-field", "after", "effect.requested")
    deployment.append_event("rebuilt", "last", "effect.requested")
    (deployment.directory / "retried").touch()
    run_operator(deployment, "processors", "retry", "retried", "ledger", "--offset", "0")
    run_operator(deployment, "processors", "skip", "skipped", "ledger", "--offset", "0")
    expect_effects("retried", ["failed", "next"])
    expect_effects("skipped", ["next"])
    expect_effects("removed-field", ["before", "after"])
    expect_effects("timer-4", ["same-jar"])
    expect_effects("timer-2", ["new-worker"], 80)
    checks.expect_value(
        "effects of the rebuilt stream", lambda: len(list_payloads(deployment, "rebuilt")), REBUILT_COUNT + 1, 90
    )
    checks.expect_value(
        "rebuilt state", lambda: read_state(deployment, "rebuilt", "ledger")["account"], {"count": REBUILT_COUNT + 1}
    )

    schedule_timer("timer-5", "foreign", 5)
    replace_worker(fourth, 4)
    expected = {name: "undeclared_timer" for name in ("timer-3", "timer-5") if not list_payloads(deployment, name)}
    checks.expect_value("parked on the next build", get_reasons, expected, 60)
    run_operator(deployment, "processors", "deliver-timers", "ledger")
    expect_effects("timer-3", ["next-build"])
    expect_effects("timer-5", ["foreign"])
    load.stop_sending()
    deployment.provider.effects = [call for call in deployment.provider.effects if call.stream.startswith("load")]
    verdict = deployment.verify_history(60)
    scenario.finish_check(
        not checks.failures, "; ".join(checks.failures) or str(verdict.count_outcomes()), verdict.violations
    )
