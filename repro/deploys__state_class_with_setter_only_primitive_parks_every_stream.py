#!/usr/bin/env python3
"""A state class with a primitive setter that has no getter cannot read its own JSON, so every stream is parked.

Jackson takes the ordinary method settle(long) for the setter of a property "tle".

Expected: the event is processed, as on c278b74. With --without-trigger, the class has no such method.
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, deploy_version, support

SETTER = "public void settle(long paidCents) { cents -= paidCents; }"
SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.LATEST, version = 1, eventTypes = "invoice")
public class TestProcessor implements Processor {
  public static class Balance {
    public long cents;
    SETTER
  }
  static final StateKey<Balance> BALANCE = StateKey.of("balance", Balance.class);

  public void process(Event event, ProcessorContext context) {
    Balance balance = context.get(BALANCE).orElseGet(Balance::new);
    balance.cents += 500;
    context.set(BALANCE, balance);
  }
}""".replace(
    "SETTER", SETTER if HAS_TRIGGER else ""
)

with support.create_deployment() as deployment:
    deployment.start_nodes({})
    deploy_version(deployment, deployment.compile_class(SOURCE), 1)
    deployment.append_event("project-1", "invoice-1", "invoice")
    failure = deployment.wait_until_processed("project-1")["failure"]
blackbox.finish(not failure, f"expected no failure; actual {failure and failure['error'][:250]}")
