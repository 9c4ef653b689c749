#!/usr/bin/env python3
"""A Java processor keeps its open invoices by due date, in a key of type Map whose first value is a TreeMap. A payment
settles the first entry. Invoices arrive for March and then for January. A second processor keeps its sandboxes in a
LinkedHashMap in access order, and deletes the least recently used one.

Expected: the payment settles January and the idle sandbox is deleted, or `set` fails the event.
Without the trigger, the first key has the type TreeMap, and the second map is reordered by `remove` and `put`.
"""
import sdks_support

INVOICES = """
@ProcessorSpec(id = "invoices", start = StartPosition.EARLIEST, eventTypes = "invoice.*")
public class Invoices implements Processor {
  static final StateKey<KEY_TYPE<LocalDate, Long>> OPEN = StateKey.of("open", new TypeReference<>() {});

  public void process(Event event, ProcessorContext context) {
    KEY_TYPE<LocalDate, Long> open = context.get(OPEN).orElseGet(TreeMap::new);
    if (event.type().equals("invoice.issued")) {
      open.put(event.dataAs(LocalDate.class), 4200L);
    } else {
      LocalDate oldest = open.keySet().iterator().next();
      open.remove(oldest);
      context.recordObligation(Obligation.of("payments", "customer", oldest));
    }
    context.set(OPEN, open);
  }
}""".replace(
    "KEY_TYPE", "Map" if sdks_support.HAS_TRIGGER else "TreeMap"
)
SANDBOXES = """
@ProcessorSpec(id = "sandboxes", start = StartPosition.EARLIEST, eventTypes = "sandbox.used")
public class Sandboxes implements Processor {
  static final StateKey<LinkedHashMap<String, Boolean>> RUNNING = StateKey.of("running", new TypeReference<>() {});

  public void process(Event event, ProcessorContext context) {
    boolean usesAccessOrder = ACCESS_ORDER;
    var running = context.get(RUNNING).orElseGet(() -> new LinkedHashMap<>(16, 0.75f, usesAccessOrder));
    if (!usesAccessOrder) {
      running.remove(event.dataAs(String.class));
    }
    running.put(event.dataAs(String.class), true);
    if (running.size() > 2) {
      context.recordObligation(Obligation.of("payments", "sandboxes", running.pollFirstEntry().getKey()));
    }
    context.set(RUNNING, running);
  }
}""".replace(
    "ACCESS_ORDER", str(sdks_support.HAS_TRIGGER).lower()
)
INVOICE_EVENTS = [("invoice.issued", "2030-03-01"), ("invoice.issued", "2030-01-01"), ("invoice.paid", None)]
SANDBOX_EVENTS = [("sandbox.used", name) for name in ("busy", "idle", "busy", "new")]

problems = []
with sdks_support.create_cluster() as cluster:
    for processor_id, source, events, expected in (
        ("invoices", INVOICES, INVOICE_EVENTS, ["2030-01-01"]),
        ("sandboxes", SANDBOXES, SANDBOX_EVENTS, ["idle"]),
    ):
        sdks_support.Project(cluster, "java", source).start_worker()
        has_failed = any(cluster.process_event(processor_id, processor_id, *event) for event in events)
        actual = cluster.list_effects(processor_id)
        if actual != expected and not (has_failed and sdks_support.HAS_TRIGGER):
            problems.append(f"{processor_id}: expected the effect {expected}, actual {actual}")
sdks_support.finish_check(not problems, "; ".join(problems) or "each map keeps its order, or is refused")
