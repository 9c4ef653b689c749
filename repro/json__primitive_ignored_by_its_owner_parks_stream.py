#!/usr/bin/env python3
"""A state class drops a primitive of a nested class with @JsonIgnoreProperties on the property that holds it.

Expected: the state is stored and the provider is called, as with 0.2.0. Without the trigger, the field is boxed.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "carts", start = StartPosition.EARLIEST, eventTypes = "cart.requested")
public class CartProcessor implements Processor {
  public static class Customer {
    public String name = "a";
    public TYPE loginCount;
  }

  public static class Cart {
    @JsonIgnoreProperties("loginCount")
    public Customer customer = new Customer();
  }

  static final StateKey<Cart> CART = StateKey.of("cart", Cart.class);

  public void process(Event event, ProcessorContext context) {
    context.set(CART, new Cart());
    context.recordObligation(Obligation.of("keyed", "cart", Map.of("event_id", event.id())));
  }
}""".replace(
    "TYPE", "int" if scenario.HAS_TRIGGER else "Integer"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    payloads, errors = processors_support.process_one_event(deployment, SOURCE, "cart.requested", {})
scenario.finish_check(len(payloads) == 1, f"expected one effect, actual payloads={payloads} errors={errors}", {})
