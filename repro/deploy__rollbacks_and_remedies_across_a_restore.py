#!/usr/bin/env python3
"""An operator follows the manual through a release, a rollback, a revert, a rerun, a migration, an interrupted rebuild and restores.

Expected: no stored field is lost or carried over to another entity, no timer reaches code that does not handle it,
no usage is priced again, and each parked stream has a remedy that works.
"""
import sys
import time

sys.dont_write_bytecode = True
from deploy_support import Checks, compile_build, copy_directories, list_parked, list_payloads, read_state
from deploy_support import run_operator, scenario, start_build, wait_for_version

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "app.*", SPEC)
public class Billing implements Processor {
  record Account(long total NEW<, Boolean feeCharged>) {}
  record Invoice(long cents NEW<, Boolean paid>) {}
  record Line(String sku, int count NEW<, String note>) {}
  record Cart(List<Line> lines, Map<String, Line> saved) {}

  static final StateKey<Account> ACCOUNT = StateKey.of("account", Account.class);
  static final StateKey<Invoice> INVOICE = StateKey.of("invoice", Invoice.class);
  static final StateKey<Cart> CART = StateKey.of("cart", Cart.class);
  static final StateKey<Long> USAGE = StateKey.of("usage", Long.class);

  public void migrateState(MigrationContext context) {
    context.get(USAGE).ifPresent(usage -> context.set(USAGE, usage * 100));
  }

  public void process(Event event, ProcessorContext context) throws Exception {
    if (context.isRebuilding() && event.stream().equals("usage") && event.offset() > 0) {
      Thread.sleep(4000);
    }
    if (event.timer().isPresent()) {
      recordEffect(context, event, NEW<event.timer().get().name().equals("reminder") ? "reminder" :> "charge");
      return;
    }
    switch (event.type()) {
      case "app.use" -> {
        Account old = context.get(ACCOUNT).orElse(new Account(0 NEW<, null>));
        NEW<if (old.feeCharged() == null) recordEffect(context, event, "fee");>
        context.set(ACCOUNT, new Account(old.total() + 1 NEW<, true>));
      }
      case "app.open" -> context.set(INVOICE, new Invoice(event.data().asLong() NEW<, null>));
      case "app.pay" -> {
        Invoice old = context.get(INVOICE).orElseThrow();
        NEW<if (old.paid() == null) recordEffect(context, event, "payment"); context.set(INVOICE, new Invoice(old.cents(), true));>
      }
      case "app.fill" -> context.set(CART, new Cart(List.of(new Line("a", 1 NEW<, "A">), new Line("b", 1 NEW<, "B">)),
          Map.of("c", new Line("c", 1 NEW<, "C">))));
      case "app.edit" -> {
        Cart old = context.get(CART).orElseThrow();
        context.set(CART, new Cart(List.of(old.lines().get(1), new Line("a", 2 NEW<, null>), new Line("d", 1 NEW<, null>)),
            Map.of("c", new Line("c", 2 NEW<, null>))));
      }
      case "app.schedule" -> context.setTimer(NEW<true ? "reminder" :> "charge", Instant.now().plusSeconds(event.data().asLong()));
      case "app.meter" -> context.set(USAGE, context.get(USAGE).orElse(0L) + PRICE);
      default -> {}
    }
  }

  static void recordEffect(ProcessorContext context, Event event, String name) {
    context.recordObligation(Obligation.of("keyed", event.stream(), Map.of("event_id", name)));
  }
}"""
REBUILD = "onStateVersionChange = StateChange.REBUILD"
TIMERS = 'timerNames = {"charge", "reminder"}'
BUILDS = {
    "first": (f"version = 1, {REBUILD}", False, 10),
    "release": (f"version = 2, {TIMERS}", True, 10),
    "revert": ('version = 3, timerNames = "charge"', False, 10),
    "restored": (f"version = 4, {TIMERS}, {REBUILD}", True, 10),
    "undeclared": (f"version = 5, {TIMERS}, stateVersion = 2", True, 2500),
    "migration": (f"version = 5, {TIMERS}, stateVersion = 2, onStateVersionChange = StateChange.MIGRATE", True, 2500),
    "rebuild": (f"version = 6, {TIMERS}, stateVersion = 3, {REBUILD}", True, 2500),
    "second migration": (
        f"version = 7, {TIMERS}, stateVersion = 4, onStateVersionChange = StateChange.MIGRATE",
        True,
        2500,
    ),
}


def compile_billing(name: str) -> str:
    spec, has_new_fields, price = BUILDS[name]
    first, *parts = SOURCE.replace("SPEC", spec).replace("PRICE", str(price)).split("NEW<")
    source = first + "".join(part.replace(">", "", 1) if has_new_fields else part.partition(">")[2] for part in parts)
    return compile_build(deployment, {"Billing": source})


def deploy_build(name: str, version: int, *options: str) -> None:
    global worker
    print(f"deploy {name} {' '.join(options)}", flush=True)
    worker.terminate()
    worker.wait(60)
    worker = start_build(deployment, builds[name], *options)
    time.sleep(1)
    wait_for_version(deployment, version)


def run_events(stream: str, *events: tuple[str, int]) -> None:
    for name, data in events:
        deployment.append_event(stream, f"event-{time.monotonic_ns()}", f"app.{name}", data)
    deployment.wait_until_processed(stream)


def get_reasons() -> dict[str, str]:
    return {item["stream"]: item["reason"] for item in list_parked(deployment)}


def expect_state(stream: str, key: str, expected: object) -> None:
    checks.expect_value(f"{stream} state", lambda: read_state(deployment, stream, "billing").get(key), expected)


def expect_effects(stream: str, expected: list[str]) -> None:
    checks.expect_value(f"{stream} effects", lambda: list_payloads(deployment, stream), expected)


def restore_backup() -> None:
    copy_directories(deployment, "backup", "data")
    run_operator(deployment, "providers", "resume", "keyed")


scenario.prepare_check(400)
checks = Checks()
with scenario.create_deployment() as deployment:
    builds = dict(zip(BUILDS, deployment.pool.map(compile_billing, BUILDS)))
    deployment.start_nodes(deployment.provider.get_configuration("keyed"), 3)
    worker = start_build(deployment, builds["release"])
    wait_for_version(deployment, 2)
    for stream in ("fee", "revert", "rerun"):
        run_events(stream, ("use", 0))
    for stream in ("invoice", "equal-invoice"):
        run_events(stream, ("open", 1000), ("pay", 0))
    run_events("cart", ("fill", 0))
    run_events("usage", ("meter", 0))
    run_events("idle", ("meter", 0))
    run_events("timer", ("schedule", 6))

    deploy_build("first", 1)
    for stream, event in {
        "fee": ("use", 0),
        "cart": ("edit", 0),
        "invoice": ("open", 2000),
        "equal-invoice": ("open", 1000),
    }.items():
        deployment.append_event(stream, "rolled-back", f"app.{event[0]}", event[1])
    parked = {**dict.fromkeys(("fee", "cart", "invoice", "equal-invoice"), "event_failed"), "timer": "undeclared_timer"}
    checks.expect_value("parked after the rollback", get_reasons, parked)
    copy_directories(deployment, "data", "backup")
    expect_effects("timer", [])
    deploy_build("migration", 5)  # The restore loses this deploy, and its delivery of the timer.
    expect_effects("timer", ["reminder"])
    worker.kill()
    restore_backup()
    deploy_build(
        "first",
        1,
        "--stable-identity",
        "billing:account:",
        "--removed-fields",
        "billing:invoice:paid",
        "--stable-identity",
        "billing:cart:lines[sku]",
        "--stable-identity",
        "billing:cart:saved.*[@key]",
    )
    run_operator(deployment, "processors", "retry-parked", "billing")
    checks.expect_value("parked with the worker options", get_reasons, {"timer": "undeclared_timer"})
    expect_state("fee", "account", {"total": 2, "feeCharged": True})
    expect_state("equal-invoice", "invoice", {"cents": 1000})
    lines = [{"sku": "b", "count": 1, "note": "B"}, {"sku": "a", "count": 2, "note": "A"}, {"sku": "d", "count": 1}]
    expect_state("cart", "cart", {"lines": lines, "saved": {"c": {"sku": "c", "count": 2, "note": "C"}}})

    run_events("rerun", ("use", 0))
    run_operator(deployment, "processors", "rerun", "billing", "--since", "2020-01-01T00:00:00Z", "--stream", "rerun")
    deployment.wait_until_processed("rerun")
    expect_state("rerun", "account", {"total": 2})
    run_events("foreign-timer", ("schedule", 4))

    deploy_build("revert", 3)
    run_events("revert", ("use", 0))
    checks.expect_value("parked after the revert", get_reasons, {"timer": "undeclared_timer", "revert": "event_failed"})
    expect_effects("foreign-timer", ["charge"])

    deploy_build("restored", 4)
    for stream in ("fee", "rerun"):
        deployment.append_event(stream, "restored", "app.use", 0)
    checks.expect_value("parked after the field's return", get_reasons, {"rerun": "state_rebuilt"})
    failure = list_parked(deployment)[0]
    run_operator(deployment, "processors", "skip-parked", "billing")
    decision = ["processors", "retry", "rerun", "billing", "--offset", str(failure["event_offset"])]
    for options, expected in (([], 1), (["--failure-id", "1" * 16], 1), (["--failure-id", failure["failure_id"]], 0)):
        exit_code = run_operator(deployment, *decision, *options).returncode
        checks.expect_value("exit code of the decision", lambda: exit_code, expected, 0)
    deployment.wait_until_processed("rerun")
    for stream, total in (("fee", 3), ("revert", 2), ("rerun", 3)):
        expect_state(stream, "account", {"total": total, "feeCharged": True})
        expect_effects(stream, ["fee"])
    for stream in ("invoice", "equal-invoice"):
        run_events(stream, ("pay", 0))
        expect_effects(stream, ["payment", "payment"])
    expect_effects("timer", ["reminder"])

    refused_worker = start_build(deployment, builds["undeclared"])
    checks.expect_value("exit code without onStateVersionChange", refused_worker.poll, 1)
    deploy_build("migration", 5)
    run_events("usage", ("meter", 0))
    expect_state("usage", "usage", 3500)
    deploy_build("release", 2)
    run_events("usage", ("meter", 0))
    run_events("idle", ("meter", 0))
    checks.expect_value("parked after the migration's rollback", get_reasons, {"usage": "higher_state_version"})
    for command in ("retry-parked", "skip-parked"):
        run_operator(deployment, "processors", command, "billing", "--reason", "higher_state_version")
    copy_directories(deployment, "data", "backup")
    deploy_build("migration", 5)
    expect_state("usage", "usage", 6000)
    restore_backup()
    run_events("idle", ("meter", 0))
    expect_state("usage", "usage", 6000)
    expect_state("idle", "usage", 4500)

    deploy_build("rebuild", 6)
    checks.expect_value(
        "rebuild has begun", lambda: deployment.request_json("/v1/streams/usage")["processors"][0]["state_version"], 3
    )
    time.sleep(2)
    worker.kill()
    copy_directories(deployment, "data", "backup")
    restore_backup()
    deploy_build("second migration", 7)
    checks.expect_value("parked at half of a state", get_reasons, {"usage": "unfinished_rebuild"})
    for command in ("skip-parked", "retry-parked"):
        run_operator(deployment, "processors", command, "billing", "--reason", "unfinished_rebuild")
    expect_state("usage", "usage", 7500)
    checks.expect_value("parked at the end", get_reasons, {})
    scenario.finish_check(not checks.failures, "; ".join(checks.failures) or "each step behaves as documented", {})
