#!/usr/bin/env python3
"""State that 0.2.0 stores and reads parks its stream, if a JavaBean has @JsonInclude(NON_DEFAULT) on a private primitive field.

docs/writing-processors.md#json refuses "a missing field that would stay 0 or false, unless it has `@JsonInclude(NON_DEFAULT)`".
The changelog and the error itself advise that annotation.

Expected: a state whose field is 0 is stored and read, as on 0.2.0. Without the trigger, the annotation is on the getter.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

ANNOTATION = "@JsonInclude(JsonInclude.Include.NON_DEFAULT)"
SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "requested")
public class BillingProcessor implements Processor {
  public static class Account {
    %s private long creditCents;
    %s public long getCreditCents() { return creditCents; }
    public void setCreditCents(long value) { creditCents = value; }
  }

  static final StateKey<Account> ACCOUNT = StateKey.of("account", Account.class);

  public void process(Event event, ProcessorContext context) {
    context.set(ACCOUNT, context.get(ACCOUNT).orElseGet(Account::new));
  }
}""" % (
    (ANNOTATION, "") if HAS_TRIGGER else ("", ANNOTATION)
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
