#!/usr/bin/env python3
"""The 18th withheld obligation of a chain is not listed, and blocks new and resubmitted work for doubt_timeout (24 h).

1. A processor sends a batch of 20 payouts to one target. Each outcome, of any kind, starts the next payout once.
   A backup has the unprocessed event that starts the batch.
2. The backup is restored, and a new payout is requested. The operator repeats step 4 of "After history was lost".

Expected: when `cluster status` shows that nothing waits, all 21 payouts have been sent once.
With --without-trigger, the batch has 15 payouts.
"""

import sys

sys.dont_write_bytecode = True
from zones_support import (
    create_cluster,
    decide_withheld_work,
    list_obligations,
    require_precondition,
    restore_backup,
    run_cli,
    scenario,
    take_backup,
    wait_until,
)

BATCH_SIZE = 20 if scenario.HAS_TRIGGER else 15
SOURCE = """
@ProcessorSpec(id = "payouts", start = StartPosition.EARLIEST,
    eventTypes = {"batch.started", "payout.requested", Outcome.EVENT_TYPE})
public class Payouts implements Processor {
  static final StateKey<Integer> LAST_NUMBER = StateKey.of("last_number", Integer.class);

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("payout.requested")) {
      context.recordObligation(Obligation.of("bank", "account", Map.of("event_id", event.id())));
      return;
    }
    String tag = event.outcome().map(outcome -> outcome.obligation().tag()).orElse("0");
    int number = tag.isEmpty() ? 0 : Integer.parseInt(tag) + 1;
    if (number > context.get(LAST_NUMBER).orElse(0) && number <= BATCH_SIZE) {
      context.set(LAST_NUMBER, number);
      var payload = Map.of("event_id", "payout-" + number);
      context.recordObligation(Obligation.of("bank", "account", payload).withTag(Integer.toString(number)));
    }
  }
}""".replace(
    "BATCH_SIZE", str(BATCH_SIZE)
)


def has_all_payouts() -> bool:
    return len(cluster.provider.effects) > BATCH_SIZE


with create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("bank"))
    processors = cluster.compile_class(SOURCE)
    cluster.launch_nodes([1], [1], "--partitions", "2")
    cluster.require_ready([1])
    cluster.append_event("project-1", "batch-1", "batch.started")
    take_backup(cluster)
    restore_backup(cluster)
    cluster.start_workers(1, processors)
    run_cli(cluster, "providers", "resume", "bank")
    require_precondition(wait_until(lambda: len(list_obligations(cluster, "withheld")) >= 15, 60), "work is withheld")
    wait_until(lambda: len(list_obligations(cluster, "withheld")) == BATCH_SIZE, 3)
    cluster.append_event("project-1", "new-payout", "payout.requested")
    for _ in range(4):
        decide_withheld_work(cluster)
        # The new payout has passed the others. Release 0.4.0 lacks the option, and ignores their order.
        run_cli(cluster, "obligations", "resubmit", "--all", "--overtaken", may_fail=True)
        if wait_until(has_all_payouts, 5):
            break
    status = cluster.request_json("/v1/cluster")
    counts = {name: status[name] for name in ("withheld_count", "denied_count", "unconfirmed_timer_count")}
    payout_count, open_count = len(cluster.provider.effects), len(list_obligations(cluster, "open"))
scenario.finish_check(
    payout_count == BATCH_SIZE + 1,
    f"payouts: expected {BATCH_SIZE + 1}; actual {payout_count}, with {open_count} open and {counts}",
    {},
)
