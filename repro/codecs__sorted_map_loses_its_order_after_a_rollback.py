#!/usr/bin/env python3
"""Release 2 of a Java processor adds a field of type Map to its state, which holds a TreeMap of the open invoices by
due date. After a rollback, release 1 renames the account and keeps the unknown field. Release 2 returns, gets an
invoice for January after one for March, and settles the first entry.

Expected: the payment settles January, or an event fails. Without the trigger, release 2 renames the account.
"""
import sdks_support

SOURCE = """
@ProcessorSpec(id = "invoices", start = StartPosition.EARLIEST, version = %d, eventTypes = "account.*")
public class Invoices implements Processor {
  public static class Account {
    public String id = "account-1";
    public String name = "Acme";
    %s
  }

  static final StateKey<Account> ACCOUNT = StateKey.of("account", Account.class).withStableIdentity("[id]");

  public void process(Event event, ProcessorContext context) {
    Account account = context.get(ACCOUNT).orElseGet(Account::new);
    switch (event.type()) {
      case "account.renamed" -> account.name = event.dataAs(String.class);
      %s
    }
    context.set(ACCOUNT, account);
  }
}"""
INVOICE_FIELD = "public Map<LocalDate, Long> open = new TreeMap<>();"
INVOICE_CASES = """case "account.invoiced" -> account.open.put(event.dataAs(LocalDate.class), 4200L);
      case "account.paid" -> {
        LocalDate oldest = account.open.keySet().iterator().next();
        account.open.remove(oldest);
        context.recordObligation(Obligation.of("payments", "customer", oldest));
      }"""
SOURCES = {1: SOURCE % (1, "", ""), 2: SOURCE % (2, INVOICE_FIELD, INVOICE_CASES)}
DEPLOYS = [
    (2, [("account.invoiced", "2030-03-01")]),
    (1 if sdks_support.HAS_TRIGGER else 2, [("account.renamed", "Acme Inc.")]),
    (2, [("account.invoiced", "2030-01-01"), ("account.paid", None)]),
]

error = None
with sdks_support.create_cluster() as cluster:
    projects = {version: sdks_support.Project(cluster, "java", source) for version, source in SOURCES.items()}
    for version, events in DEPLOYS:
        with projects[version].run_worker():
            for event in events:
                error = error or cluster.process_event("account-1", "invoices", *event)
    effects = cluster.list_effects("account-1")
sdks_support.finish_check(
    effects == ["2030-01-01"] or (sdks_support.HAS_TRIGGER and bool(error) and not effects),
    f"expected the effect ['2030-01-01'] or a failed event, actual effects={effects}, error={error}",
)
