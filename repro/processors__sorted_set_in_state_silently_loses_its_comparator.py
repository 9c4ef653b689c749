#!/usr/bin/env python3
"""A processor keeps the addresses that got a welcome credit in a case-insensitive TreeSet, under a StateKey<Set<String>>.
One user signs up as Ann@example.com and then as ann@example.com.

Expected: context.set throws, as the manual says for "a SortedSet or SortedMap with its own order", or there is one credit.
Without the trigger, the key is a StateKey<SortedSet<String>>, and context.set throws.
"""
import processors_support
import scenario

SOURCE = """
@ProcessorSpec(id = "credits", start = StartPosition.EARLIEST, eventTypes = "user.registered")
public class CreditProcessor implements Processor {
  static final StateKey<SET_TYPE> CREDITED = StateKey.of("credited", new TypeReference<SET_TYPE>() {});

  public void process(Event event, ProcessorContext context) {
    SET_TYPE credited = context.get(CREDITED).orElseGet(() -> new TreeSet<>(String.CASE_INSENSITIVE_ORDER));
    if (credited.add(event.data().asText())) {
      context.set(CREDITED, credited);
      context.recordObligation(Obligation.of("keyed", "credits", Map.of("event_id", event.id())));
    }
  }
}""".replace(
    "SET_TYPE", "Set<String>" if scenario.HAS_TRIGGER else "SortedSet<String>"
)

scenario.prepare_check()
with scenario.create_deployment() as deployment:
    _, errors = processors_support.process_one_event(deployment, SOURCE, "user.registered", "Ann@example.com")
    deployment.append_event("project-1", "event-2", "user.registered", "ann@example.com")
    deployment.wait_until_processed("project-1")
    scenario.wait_until(lambda: len(deployment.provider.effects) > 1, 3)
    credit_count = len(deployment.provider.effects)
scenario.finish_check(
    credit_count <= 1, f"expected a failed event or 1 credit, actual credits={credit_count} errors={errors}", {}
)
