package dev.surety.simulation.cluster;

import dev.surety.core.record.RecordEvents;
import dev.surety.core.record.WireNames;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.Outcome;
import java.util.Map;
import java.util.TreeMap;

/** Counts what happened in a run, so that a test can show that its seeds reach a behavior. */
final class RunStatistics {
  private RunStatistics() {}

  static Map<String, Long> collectCounts(SimulatedCluster cluster) {
    PromiseChecker checker = cluster.checker;
    Map<String, Long> counts = new TreeMap<>(checker.deploys.counts);
    counts.putAll(checker.archive.counts);
    counts.putAll(checker.erasures.counts);
    counts.putAll(cluster.workerFaults.counts);
    if (cluster.waits != null) {
      counts.putAll(cluster.waits.counts);
    }
    counts.putAll(checker.sentEvents.counts);
    for (String stream : SimulatedClients.STREAMS) {
      for (var record : checker.getRecords(stream)) {
        counts.merge(RecordEvents.getType(record), 1L, Long::sum);
        if (record.getObligationRecorded().getRerun()) {
          counts.merge("rerun/obligation", 1L, Long::sum);
          counts.merge("rerun/" + record.getObligationRecorded().getProcessorId(), 1L, Long::sum);
        }
        if (record.getRecoveryCount() < cluster.getConfiguration().getRecoveryCount()
            && record.getObligationSettled().getHistory().getAttemptsList().stream()
                .anyMatch(attempt -> !attempt.hasSender())) {
          ObligationSettled settled = record.getObligationSettled();
          String kind = WireNames.getName(settled.getOutcome().getKind());
          counts.merge("restore/withheld/" + settled.getProcessorId() + "/" + kind, 1L, Long::sum);
        }
        if (record.getObligationSettled().getKeyReuseCount() > 0) {
          String kind = WireNames.getName(record.getObligationSettled().getOutcome().getKind());
          counts.merge("restore/copy/" + kind, 1L, Long::sum);
        }
        if (cluster.restoresCopies && record.hasOperatorAction()) {
          counts.merge("restore/" + record.getOperatorAction().getAction(), 1L, Long::sum);
        }
        if (record.getRecoveryCount() > 1) {
          counts.merge("restore/second", 1L, Long::sum);
        }
        if (record.getObligationSettled().getHistory().getAttemptsList().stream()
            .anyMatch(Attempt::hasLostEpoch)) {
          Cause cause = record.getObligationSettled().getOutcome().getCause();
          counts.merge("archive/doubt/" + WireNames.getName(cause), 1L, Long::sum);
        }
        if (record.hasObligationSettled()) {
          Outcome outcome = record.getObligationSettled().getOutcome();
          String name =
              WireNames.getName(outcome.getKind()) + "/" + WireNames.getName(outcome.getCause());
          counts.merge(outcome.getLate() ? name + "/late" : name, 1L, Long::sum);
        }
      }
    }
    return counts;
  }
}
