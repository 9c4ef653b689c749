package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OutcomeKind;
import dev.surety.simulation.cluster.SimulatedBilling.Work;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Compares the work of {@link SimulatedBilling} across the histories that restores separate. */
final class BillingChecker {
  private final Map<String, String> effectTagsByKey = new HashMap<>();
  private final Set<String> effectTags = new HashSet<>();

  /** A resubmitted copy repeats its original by an operator's decision, so it is left out. */
  void checkEffect(ObligationRecorded recorded) {
    if (recorded.getProcessorId().equals(SimulatedBilling.ID)) {
      String tag = recorded.getRequest().getTag();
      effectTagsByKey.put(recorded.getIdempotencyKey(), tag);
      require(
          recorded.hasResubmittedFromOffset() || effectTags.add(tag),
          "work is repeated under another key",
          Work.parseTag(tag));
    }
  }

  void checkOutcome(ObligationSettled settled) {
    if (settled.getProcessorId().equals(SimulatedBilling.ID)
        && settled.getOutcome().getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED) {
      require(
          settled.getTag().equals(effectTagsByKey.get(settled.getIdempotencyKey())),
          "fulfilled by the effect of other work",
          settled);
    }
  }
}
