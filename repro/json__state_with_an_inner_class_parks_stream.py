#!/usr/bin/env python3
"""State that 0.2.0 stores and reads parks its stream, if it has a non-static inner class with a primitive field.

Jackson constructs such a class for a property of its enclosing class, and the changelog lists no such refusal.

Expected: the state is stored and read, as on 0.2.0. Without the trigger, the inner class's field is boxed.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "requested")
public class BillingProcessor implements Processor {
  public static class Account {
    public class Balance {
      public %s cents = 5L;
    }

    public Balance balance = new Balance();
  }

  static final StateKey<Account> ACCOUNT = StateKey.of("account", Account.class);

  public void process(Event event, ProcessorContext context) {
    context.set(ACCOUNT, context.get(ACCOUNT).orElseGet(Account::new));
  }
}""" % (
    "long" if HAS_TRIGGER else "Long"
)

with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    for event_id in ("1", "2"):
        deployment.append_event("project", event_id, "requested")
    failure = deployment.wait_until_processed("project")["failure"]
support.report_failures(
    [f"parked: {failure['error'].splitlines()[0][:260]}"] if failure else [], "the state is stored and read"
)
