#!/usr/bin/env python3
"""State that 0.2.0 stores and reads parks its stream, because its ObjectIdResolver is asked for an id that no JSON has.

The class has the primitive id 7, and a resolver that throws for an unknown reference.

Expected: the stream reads its state back at the second event, as on 0.2.0. Without the trigger, the id is boxed.
"""
import sys

sys.dont_write_bytecode = True
from clients_support import HAS_TRIGGER, support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
public class BillingProcessor implements Processor {
  static class StrictResolver extends SimpleObjectIdResolver {
    @Override public Object resolveId(ObjectIdGenerator.IdKey id) {
      return java.util.Optional.ofNullable(super.resolveId(id))
          .orElseThrow(() -> new IllegalStateException("unknown customer " + id.key));
    }
    @Override public ObjectIdResolver newForDeserialization(Object context) { return new StrictResolver(); }
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id", resolver = StrictResolver.class)
  static class Customer {
    public %s id = 7L;
  }

  public void process(Event event, ProcessorContext context) {
    StateKey<Customer> key = StateKey.of("customer", Customer.class);
    context.set(key, context.get(key).orElseGet(Customer::new));
  }
}""" % (
    "long" if HAS_TRIGGER else "Long"
)

failures = []
with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    deployment.start_worker(deployment.compile_class(SOURCE))
    for event_id in ("1", "2"):
        deployment.append_event("customer", event_id, "requested")
    if failure := deployment.wait_until_processed("customer")["failure"]:
        failures.append(f"parked: {failure['error'].splitlines()[0][:200]}")
support.report_failures(failures, "the stream has read its state back")
