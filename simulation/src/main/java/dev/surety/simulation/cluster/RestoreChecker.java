package dev.surety.simulation.cluster;

import dev.surety.core.effect.Contracts;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StreamHash;
import dev.surety.protocol.StreamRecord;
import dev.surety.simulation.cluster.SimulatedBilling.Plan;
import dev.surety.simulation.cluster.SimulatedBilling.Work;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What restores have removed from the streams, and what that allows and forbids afterwards. */
final class RestoreChecker {
  /** A send can be decided this long before it starts, by a node that is paused in between. */
  private static final long MAX_SEND_DELAY_MS = Scenario.MAX_PAUSE_MS + 5_000;

  private final Set<String> forgottenEventIds = new HashSet<>();

  /** The keys that a forgotten history reported as expired, until their next send. */
  private final Set<String> expiredKeys = new HashSet<>();

  private final Set<String> changedProviders = new HashSet<>();

  /** By partition and processor id, the versions of its backups and those registered since. */
  private final Map<Integer, Map<String, Set<Integer>>> versions = new HashMap<>();

  private final Set<String> withheldKeys = new HashSet<>();

  /** By the id of each restored event, the lowest end offset that a restore has left its stream. */
  private final Map<String, Integer> restoredEndOffsets = new HashMap<>();

  final RaceChecker races = new RaceChecker();

  /** The keys of the obligations of restored events that have settled after the restore. */
  private final Set<String> uncertainOutcomeKeys = new HashSet<>();

  /** The keys of follow-ups whose forgotten source may have been another outcome. */
  private final Set<String> sharedKeys = new HashSet<>();

  /** The keys of the obligations that the last backup has settled in an earlier restore's doubt. */
  private final Set<String> earlierDoubtKeys = new HashSet<>();

  private boolean mayHaveEndedWindows;

  void recordRestore(boolean isLate) {
    mayHaveEndedWindows |= isLate;
    withheldKeys.clear();
    earlierDoubtKeys.clear();
  }

  void forgetRecords(List<StreamRecord> records) {
    for (StreamRecord record : records) {
      ObligationSettled settled = record.getObligationSettled();
      if (record.hasEvent()) {
        forgottenEventIds.add(record.getEvent().getId());
      } else if (settled.getOutcome().getCause() == Cause.CAUSE_DEADLINE) {
        expiredKeys.add(settled.getIdempotencyKey());
      }
    }
  }

  void recordSettingsChange(String provider) {
    changedProviders.add(provider);
  }

  /** Providers stay paused for as long as the operator takes, which can outlast a key window. */
  void recordReview() {
    mayHaveEndedWindows = true;
  }

  boolean isForgotten(AppendRequest append) {
    return append.getEventsList().stream()
        .anyMatch(event -> forgottenEventIds.contains(event.getId()));
  }

  /** The forgotten history may have gone on with the lane, so a late send would be out of order. */
  void checkSend(ProviderCall call, TimeChecker time) {
    if (expiredKeys.remove(call.obligation().getIdempotencyKey())) {
      time.requireNotPassed(
          call.obligation().getExpiresAtMs() + MAX_SEND_DELAY_MS,
          "send of an obligation that had expired before the restore");
    }
  }

  /** A processor that the backup lacks counts as its first version. */
  void recordBackup(int partition, ClusterConfiguration restored) {
    Map<String, Set<Integer>> known = versions.computeIfAbsent(partition, index -> new HashMap<>());
    for (String id : List.of(SimulatedProcessors.MAIN_ID, SimulatedProcessors.CHAIN_ID)) {
      Set<Integer> seen = known.computeIfAbsent(id, unused -> new HashSet<>());
      if (restored.getProcessorsList().stream().noneMatch(each -> each.getId().equals(id))) {
        seen.add(1);
      }
    }
    recordConfiguration(partition, restored);
  }

  void recordConfiguration(int partition, ClusterConfiguration configuration) {
    for (ProcessorDefinition processor : configuration.getProcessorsList()) {
      Set<Integer> seen = versions.getOrDefault(partition, Map.of()).get(processor.getId());
      if (seen != null) {
        seen.add(processor.getVersion());
      }
    }
  }

  /**
   * Only an uncertain key permits outcome_unknown in the entry that records the obligation.
   *
   * @param firstOffset of the records that this entry has appended
   */
  void checkWithholding(
      String stream,
      PartitionState state,
      List<StreamRecord> records,
      int firstOffset,
      ObligationSettled settled) {
    if (settled.getOutcome().getCause() == Cause.CAUSE_OUTCOME_UNKNOWN
        && settled.getObligationOffset() >= firstOffset) {
      var recorded = records.get((int) settled.getObligationOffset()).getObligationRecorded();
      PromiseChecker.require(
          recorded.hasResubmittedFromOffset()
              ? mayHaveBeenRerun(state, records, recorded)
                  || mayHaveBeenResubmitted(records, recorded)
              : mayHaveOtherKey(stream, recorded)
                  || mayFollowOtherRecords(stream, state, records, settled.getObligationOffset()),
          "needless withholding",
          recorded);
      withheldKeys.add(recorded.getIdempotencyKey());
    }
  }

  /** No reply shows which outcome was forgotten, if a restore lies between its order and it. */
  void recordRecord(List<StreamRecord> records, StreamRecord record) {
    if (record.hasObligationSettled()) {
      ObligationSettled settled = record.getObligationSettled();
      var recorded = records.get((int) settled.getObligationOffset()).getObligationRecorded();
      if (restoredEndOffsets.containsKey(
          records.get((int) recorded.getSourceOffset()).getEvent().getId())) {
        uncertainOutcomeKeys.add(settled.getIdempotencyKey());
      }
    } else if (record.hasObligationRecorded()) {
      ObligationRecorded recorded = record.getObligationRecorded();
      StreamRecord source = records.get((int) recorded.getSourceOffset());
      if (uncertainOutcomeKeys.contains(source.getObligationSettled().getIdempotencyKey())
          || (source.hasTimerFired()
              && hasSourceAfterRestore(recorded)
              && parseWork(recorded).plan() != Plan.SUPERSEDE)) {
        sharedKeys.add(recorded.getIdempotencyKey());
      }
    }
  }

  void keepRecords(String stream, List<StreamRecord> records) {
    races.recordRestore(stream, records.size());
    records.stream()
        .map(StreamRecord::getObligationSettled)
        .filter(PromiseChecker::hasAssumedAttempt)
        .forEach(settled -> earlierDoubtKeys.add(settled.getIdempotencyKey()));
    records.stream()
        .filter(StreamRecord::hasEvent)
        .forEach(
            record ->
                restoredEndOffsets.merge(record.getEvent().getId(), records.size(), Math::min));
  }

  /**
   * Whether {@code settled} may be unknown although the provider has reported its effect. If the
   * contract can prove absence, the proof must precede every send, and then the effect is its own.
   */
  boolean explainsSharedEffect(ObligationSettled settled, Contract contract, int sendCount) {
    List<Evidence> evidence = settled.getHistory().getEvidenceList();
    return sharedKeys.contains(settled.getIdempotencyKey())
        && !evidence.isEmpty()
        && evidence.getLast().getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED
        && (sendCount == 0 || !Contracts.canProveAbsenceByLookup(contract));
  }

  /** Whether the doubt that a restore has added to {@code recorded} may stay unresolved. */
  boolean explainsUnknown(ObligationRecorded recorded, boolean isWithdrawn) {
    return mayHaveEndedWindows
        || isWithdrawn
        || changedProviders.contains(recorded.getRequest().getProvider())
        || withheldKeys.contains(recorded.getIdempotencyKey());
  }

  /**
   * Whether the obligation at {@code offset} is a later step of {@link SimulatedBilling} for a
   * restored order, whose source is an unfulfilled outcome or has raced. A report depends on no
   * order of records.
   */
  private boolean mayFollowOtherRecords(
      String stream, PartitionState state, List<StreamRecord> records, long offset) {
    ObligationRecorded recorded = records.get((int) offset).getObligationRecorded();
    if (!recorded.getProcessorId().equals(SimulatedBilling.ID)
        || !restoredEndOffsets.containsKey(parseWork(recorded).orderId())) {
      return false;
    }
    StreamRecord source = records.get((int) recorded.getSourceOffset());
    return source.getObligationSettled().getOutcome().getCause() != Cause.CAUSE_NONE
        || (hasSourceAfterRestore(recorded)
            && parseWork(recorded).plan() != Plan.REPORT
            && races.hasRace(stream, state, offset));
  }

  /** Whether a restore lies between a billing order and the source of its later step. */
  private boolean hasSourceAfterRestore(ObligationRecorded recorded) {
    return recorded.getProcessorId().equals(SimulatedBilling.ID)
        && recorded.getSourceOffset()
            >= restoredEndOffsets.getOrDefault(parseWork(recorded).orderId(), Integer.MAX_VALUE);
  }

  private static Work parseWork(ObligationRecorded recorded) {
    return Work.parseTag(recorded.getRequest().getTag());
  }

  /**
   * Whether the last backup has an outcome of the original of {@code copy} with a restore's doubt.
   */
  private boolean mayHaveBeenResubmitted(List<StreamRecord> records, ObligationRecorded copy) {
    var original = records.get((int) copy.getResubmittedFromOffset()).getObligationRecorded();
    return earlierDoubtKeys.contains(original.getIdempotencyKey());
  }

  /** Whether the original of {@code copy} descends from a restored order, and has a denial. */
  private boolean mayHaveBeenRerun(
      PartitionState state, List<StreamRecord> records, ObligationRecorded copy) {
    StreamRecord source = records.get((int) copy.getSourceOffset());
    while (source.hasObligationSettled()) {
      var recorded = records.get((int) source.getObligationSettled().getObligationOffset());
      source = records.get((int) recorded.getObligationRecorded().getSourceOffset());
    }
    long offset = copy.getResubmittedFromOffset();
    return restoredEndOffsets.containsKey(source.getEvent().getId())
        && records.get((int) offset).getRecoveryCount()
            < state.getConfiguration().getRecoveryCount()
        && records.stream()
            .anyMatch(
                record ->
                    record.getObligationNote().getObligationOffset() == offset
                        || (record.getObligationSettled().getObligationOffset() == offset
                            && record.getObligationSettled().getOutcome().getCause()
                                != Cause.CAUSE_OUTCOME_UNKNOWN));
  }

  /**
   * The other simulated obligations follow clients' events, or fulfilled outcomes at a processor
   * that reads no state. So only another version of their processor can have derived other keys.
   */
  private boolean mayHaveOtherKey(String stream, ObligationRecorded recorded) {
    return versions
        .getOrDefault(StreamHash.getPartition(stream, Scenario.PARTITION_COUNT), Map.of())
        .getOrDefault(recorded.getProcessorId(), Set.of())
        .stream()
        .anyMatch(version -> version != recorded.getProcessorVersion());
  }
}
