package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.record.WireNames;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.StreamRecord;
import dev.surety.simulation.cluster.SimulatedBilling.Plan;
import dev.surety.simulation.cluster.SimulatedBilling.Work;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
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

  /** Each order in the settled {@code records} has the timer and the obligations of its plan. */
  static void checkSteps(List<StreamRecord> records) {
    Map<String, Integer> timerCounts = new HashMap<>();
    Map<String, Integer> obligationCounts = new HashMap<>();
    for (StreamRecord record : records) {
      ObligationRecorded recorded = record.getObligationRecorded();
      if (record.getTimerFired().getProcessorId().equals(SimulatedBilling.ID)) {
        timerCounts.merge(
            Work.parseTag(record.getTimerFired().getName()).orderId(), 1, Integer::sum);
      } else if (recorded.getProcessorId().equals(SimulatedBilling.ID)) {
        obligationCounts.merge(
            Work.parseTag(recorded.getRequest().getTag()).orderId(), 1, Integer::sum);
      }
    }
    for (StreamRecord record : records) {
      if (record.getEvent().getType().equals(SimulatedProcessors.ORDER_TYPE)) {
        String orderId = record.getEvent().getId();
        Plan plan = SimulatedBilling.drawPlan(SimulatedBilling.createRandom(orderId));
        int expectedObligationCount =
            switch (plan) {
              case COUNT -> 1;
              case JOIN, REPORT -> 2;
              case SUPERSEDE -> 3;
            };
        require(
            timerCounts.getOrDefault(orderId, 0) == (plan == Plan.REPORT ? 0 : 1),
            "billing timer count",
            orderId);
        require(
            obligationCounts.getOrDefault(orderId, 0) == expectedObligationCount,
            "billing obligation count",
            orderId);
      }
    }
  }

  /** Returns the name under which a run counts {@code settled}, by its step and its outcome. */
  static String getCountName(ObligationSettled settled) {
    boolean isFirst = Work.parseTag(settled.getTag()).detail().equals(SimulatedBilling.FIRST_STEP);
    return "restore/billing_%s_step/%s"
        .formatted(isFirst ? "first" : "later", WireNames.getName(settled.getOutcome().getKind()));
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
