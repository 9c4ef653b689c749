#!/usr/bin/env python3
"""A Java state class has `private final RoundingMode rounding = RoundingMode.HALF_UP`, which is the same in every
worker. Release 0.4.0 stores such a value, and existing jars must run on new workers.

Expected: the event commits. Without the trigger, the field is static.
"""
import sdks_support

SOURCE = """
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "usage.recorded")
public class TestProcessor implements Processor {
  public static class Account {
    private MODIFIERS java.math.RoundingMode rounding = java.math.RoundingMode.HALF_UP;
    public long cents;

    void addUsage(java.math.BigDecimal amount) {
      cents += amount.setScale(0, rounding).longValueExact();
    }
  }

  static final StateKey<Account> ACCOUNT = StateKey.of("account", Account.class);

  @Override
  public void process(Event event, ProcessorContext context) {
    Account account = context.get(ACCOUNT).orElseGet(Account::new);
    account.addUsage(new java.math.BigDecimal("1.5"));
    context.set(ACCOUNT, account);
  }
}"""

with sdks_support.create_cluster() as cluster:
    source = SOURCE.replace("MODIFIERS", "final" if sdks_support.HAS_TRIGGER else "static final")
    with sdks_support.Project(cluster, "java", source).run_worker():
        error = cluster.process_event("project-1", "billing", "usage.recorded")
sdks_support.finish_check(not error, f"expected the event to commit, actual error={error}")
