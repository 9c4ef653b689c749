package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.StreamRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks that at most one run of each event has effects, and no run of an imported event. */
final class RerunChecker {
  /**
   * @param rerunVersion -1 for the event's first run
   */
  private record Run(String eventId, int rerunVersion) {}

  /** By idempotency key. A resubmitted copy belongs to the run of its original. */
  private final Map<String, Run> runs = new HashMap<>();

  /** By event id. A restore does not make the provider forget them. */
  private final Map<String, Run> effectiveRuns = new HashMap<>();

  /** Must precede the addition of {@code record} to its stream's {@code records}. */
  void checkRecord(List<StreamRecord> records, StreamRecord record) {
    if (!record.hasObligationRecorded()) {
      return;
    }
    ObligationRecorded recorded = record.getObligationRecorded();
    StreamRecord source = records.get((int) recorded.getSourceOffset());
    require(!source.getImported(), "obligation of an imported event", recorded);
    require(recorded.hasProcessorVersion(), "obligation without a version", recorded);
    Run run =
        new Run(
            source.getEvent().getId(), recorded.getRerun() ? recorded.getProcessorVersion() : -1);
    if (recorded.hasResubmittedFromOffset()) {
      run = getRun(records.get((int) recorded.getResubmittedFromOffset()).getObligationRecorded());
    } else if (recorded.getRerun()) {
      require(!effectiveRuns.containsKey(run.eventId()), "rerun after an effect", run);
    }
    runs.put(recorded.getIdempotencyKey(), run);
  }

  /** Whether another run of the event of {@code recorded} has an effect, in any history. */
  boolean hasEffectOfOtherRun(ObligationRecorded recorded) {
    Run run = getRun(recorded);
    return !effectiveRuns.getOrDefault(run.eventId(), run).equals(run);
  }

  void checkEffect(ObligationRecorded recorded) {
    Run run = getRun(recorded);
    Run other = effectiveRuns.put(run.eventId(), run);
    require(other == null || other.equals(run), "two runs of one event have effects", run);
  }

  private Run getRun(ObligationRecorded recorded) {
    return Objects.requireNonNull(runs.get(recorded.getIdempotencyKey()));
  }
}
