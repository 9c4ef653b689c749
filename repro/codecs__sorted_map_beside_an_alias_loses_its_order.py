#!/usr/bin/env python3
"""A Java processor keeps its open invoices by due date in a TreeMap, in a record. Invoices arrive for March and then
for January, and a payment settles the first entry. The variants are: another field has been renamed with @JsonAlias, as
the manual advises; the record is written as its map by @JsonValue; and the field has the type SequencedMap.

Expected: the payment settles January, or `set` fails the event. Without the trigger, the record has only a Map.
"""
import sdks_support

SOURCE = """
@ProcessorSpec(id = "%(name)s", start = StartPosition.EARLIEST, eventTypes = "%(name)s.*")
public class Invoices implements Processor {
  public record Account%(record)s

  static final StateKey<Account> ACCOUNT = StateKey.of("account", Account.class);

  public void process(Event event, ProcessorContext context) {
    Account account = context.get(ACCOUNT).orElseGet(() -> new Account(%(arguments)s));
    if (event.type().endsWith(".invoiced")) {
      account.open().put(event.dataAs(LocalDate.class), 4200L);
    } else {
      LocalDate oldest = account.open().keySet().iterator().next();
      account.open().remove(oldest);
      context.recordObligation(Obligation.of("payments", "customer", oldest));
    }
    context.set(ACCOUNT, account);
  }
}"""
VARIANTS = {
    "alias": ('(@JsonAlias("title") String name, Map<LocalDate, Long> open) {}', '"Acme", new TreeMap<>()'),
    "value": (
        "(@JsonValue Map<LocalDate, Long> open) { @JsonCreator(mode = JsonCreator.Mode.DELEGATING) public Account {} }",
        "new TreeMap<>()",
    ),
    "sequenced": ("(SequencedMap<LocalDate, Long> open) {}", "new TreeMap<>()"),
}
CONTROL = {"plain": ("(Map<LocalDate, Long> open) {}", "new TreeMap<>()")}
EVENTS = [("invoiced", "2030-03-01"), ("invoiced", "2030-01-01"), ("paid", None)]

problems = []
with sdks_support.create_cluster() as cluster:
    for name, (record, arguments) in (VARIANTS if sdks_support.HAS_TRIGGER else CONTROL).items():
        source = SOURCE % {"name": name, "record": record, "arguments": arguments}
        with sdks_support.Project(cluster, "java", source).run_worker():
            has_failed = any(cluster.process_event(name, name, f"{name}.{suffix}", data) for suffix, data in EVENTS)
        effects = cluster.list_effects(name)
        if effects != ([] if has_failed and sdks_support.HAS_TRIGGER else ["2030-01-01"]):
            problems.append(f"{name}: expected the effect ['2030-01-01'], actual {effects}")
sdks_support.finish_check(not problems, "; ".join(problems) or "each map stays sorted, or is refused")
