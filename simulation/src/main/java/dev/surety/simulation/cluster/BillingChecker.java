package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.StreamRecord;
import dev.surety.simulation.cluster.SimulatedBilling.Plan;
import dev.surety.simulation.cluster.SimulatedBilling.Work;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that {@link SimulatedBilling} has taken every step, whatever a restore has withheld. */
final class BillingChecker {
  private BillingChecker() {}

  /** Each order in the settled {@code records} has the timer and the obligations of its plan. */
  static void checkSteps(List<StreamRecord> records) {
    Map<String, Integer> timerCounts = new HashMap<>();
    Map<String, Integer> obligationCounts = new HashMap<>();
    for (StreamRecord record : records) {
      ObligationRecorded recorded = record.getObligationRecorded();
      if (record.getTimerFired().getProcessorId().equals(SimulatedBilling.ID)) {
        timerCounts.merge(
            Work.parseTag(record.getTimerFired().getName()).orderId(), 1, Integer::sum);
      } else if (recorded.getProcessorId().equals(SimulatedBilling.ID)
          && !recorded.hasResubmittedFromOffset()) {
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
}
