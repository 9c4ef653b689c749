package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks that at most one run of each event has effects, and no run of an imported event. */
final class RerunChecker {
  /**
   * @param eventId starts with the id of the processor
   * @param rerunVersion -1 for the event's first run
   */
  private record Run(String eventId, int rerunVersion) {}

  /** Whether the follower's state includes an outcome. */
  enum Receipt {
    RECEIVED,
    /** A rerun replaced it before the follower had passed it. */
    OMITTED,
    /** The same before feature version 4, whose deliveries alone omit it. */
    EITHER
  }

  /** By stream and offset, for the outcomes that are replaced in the current history. */
  private final Map<ObligationId, Receipt> receipts = new HashMap<>();

  /** By idempotency key. A resubmitted copy belongs to the run of its original. */
  private final Map<String, Run> runs = new HashMap<>();

  /** By event id. A restore does not make the provider forget them. */
  private final Map<String, Run> effectiveRuns = new HashMap<>();

  /** The streams and orders of {@link InvoicingProcessors} that are charged. */
  private final Set<List<String>> chargedOrders = new HashSet<>();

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
            recorded.getProcessorId() + "/" + source.getEvent().getId(),
            recorded.getRerun() ? recorded.getProcessorVersion() : -1);
    if (recorded.hasResubmittedFromOffset()) {
      run = getRun(records.get((int) recorded.getResubmittedFromOffset()).getObligationRecorded());
    } else if (recorded.getRerun()) {
      require(!effectiveRuns.containsKey(run.eventId()), "rerun after an effect", run);
    }
    runs.put(recorded.getIdempotencyKey(), run);
  }

  /** Must follow each command that has changed {@code stream}. */
  void recordReplacements(PartitionState state, String stream) {
    var keys = new StreamKeys(stream);
    Checkpoint follower = state.findCheckpoint(keys, SimulatedProcessors.FOLLOWER_ID);
    long endOffset = state.getHead(keys).getNextOffset();
    for (int offset = (int) state.log.getFirstOffset(keys); offset < endOffset; offset++) {
      var id = new ObligationId(stream, offset);
      if (!receipts.containsKey(id)
          && state.log.getStoredRecord(keys, offset).getObligationSettled().getReplaced()) {
        boolean hasPassed =
            follower != null
                && offset < Math.max(follower.getCursor(), follower.getRebuildUntilOffset());
        receipts.put(
            id,
            hasPassed
                ? Receipt.RECEIVED
                : state.isApplying(Rule.LATER_OUTPUTS) ? Receipt.OMITTED : Receipt.EITHER);
      }
    }
  }

  /** The restored logs are then recorded again. */
  void clearHistory() {
    receipts.clear();
  }

  Receipt getReceipt(String stream, String processorId, long offset) {
    return processorId.equals(SimulatedProcessors.FOLLOWER_ID)
        ? receipts.getOrDefault(new ObligationId(stream, offset), Receipt.RECEIVED)
        : Receipt.RECEIVED;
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

  /** Without an override, no rerun charges an order that has been charged in any other way. */
  void checkCharge(String stream, ObligationRecorded recorded) {
    if (InvoicingProcessors.isOwner(recorded.getProcessorId())) {
      InvoicingProcessors.parseOrders(recorded.getRequest().getTag())
          .forEach(
              order ->
                  require(
                      chargedOrders.add(List.of(stream, order)),
                      "an order is charged twice",
                      order + " in " + stream));
    }
  }

  private Run getRun(ObligationRecorded recorded) {
    return Objects.requireNonNull(runs.get(recorded.getIdempotencyKey()));
  }
}
