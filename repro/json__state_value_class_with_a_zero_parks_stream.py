#!/usr/bin/env python3
"""State that 0.2.0 stores and reads parks its stream whenever a primitive in it is 0 or false.

Stream "value" stores a class with @JsonValue and a delegating creator, as "0 usd". Stream "reference" stores one customer twice,
the second time as its @JsonIdentityInfo id.

Expected: each stream reads its state back at the second event, as on 0.2.0. Without the trigger, the primitives are 1 and true.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
public class BillingProcessor implements Processor {
  static final long CENTS = %d;

  static final class Money {
    private final long cents;
    Money(long cents) { this.cents = cents; }
    public long getCents() { return cents; }
    @JsonValue public String toString() { return cents + " usd"; }
    @JsonCreator static Money parse(String text) { return new Money(Long.parseLong(text.split(" ")[0])); }
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id")
  static class Customer {
    public String id = "customer-1";
    public boolean verified;
  }

  static class Order {
    public Customer payer;
    public Customer recipient;
  }

  public void process(Event event, ProcessorContext context) {
    var order = new Order();
    order.payer = order.recipient = new Customer();
    order.payer.verified = CENTS != 0;
    if (event.stream().equals("value")) {
      updateState(context, Money.class, new Money(CENTS));
    } else {
      updateState(context, Order.class, order);
    }
  }

  <T> void updateState(ProcessorContext context, Class<T> type, T initialValue) {
    StateKey<T> key = StateKey.of("value", type);
    context.set(key, context.get(key).orElse(initialValue));
  }
}""" % (
    0 if HAS_TRIGGER else 1
)
STREAMS = ("value", "reference")

failures = []
with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    for stream in STREAMS:
        for event_id in ("1", "2"):
            deployment.append_event(stream, event_id, "requested")
    for stream in STREAMS:
        if failure := deployment.wait_until_processed(stream)["failure"]:
            failures.append(f"{stream}: parked: {failure['error'].splitlines()[0][:200]}")
support.report_failures(failures, "every stream has read its state back")
