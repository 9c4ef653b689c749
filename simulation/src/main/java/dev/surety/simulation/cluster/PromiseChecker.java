package dev.surety.simulation.cluster;

import dev.surety.core.apply.StateMachine;
import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.AppendResponse;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Contract;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.Rate;
import dev.surety.protocol.ReadResponse;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.StreamHash;
import dev.surety.protocol.StreamRecord;
import dev.surety.simulation.Promises;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the promises at each commit, request, effect and response. It follows the committed logs
 * with replicas of its own, which never crash.
 */
final class PromiseChecker {
  private static final class Tracked {
    final ObligationRecorded recorded;
    int sendCount;
    int effectCount;
    boolean rejected;

    /** The key was barred by an abort that rule R4 allows, or before a restore. */
    boolean mayBeDeclined;

    /** Its key was recorded before a restore, so a lost history may have barred it. */
    boolean predatesRestore;

    /** The provider answers every poll from the end of the faults until it has finished. */
    boolean pendingForLong;

    /** The log has a reply that acknowledges a send, and no abort was written before that. */
    boolean isKnownJob;

    boolean abortWritten;

    /** A lookup has reported a decline under its key. */
    boolean hasDeclinedLookup;

    /** The process that received each proof of the effect. */
    final List<NodeProcess> witnesses = new ArrayList<>();

    int committedProofCount;
    @Nullable ObligationSettled settled;

    Tracked(ObligationRecorded recorded) {
      this.recorded = recorded;
    }
  }

  private interface LossListener {
    void handleLoss(String stream, int keptCount, List<StreamRecord> lostRecords);
  }

  /** By idempotency key, the earliest date of an entry with an attempt that began a doubt. */
  private final Map<String, Long> firstAttemptTimesMs = new HashMap<>();

  final TimeChecker time;
  final List<MemoryStore> stores = new ArrayList<>();
  final List<StateMachine> machines = new ArrayList<>();
  final List<IndexChecker> indexes = new ArrayList<>();
  final DeployChecker deploys = new DeployChecker();
  final RerunChecker reruns = new RerunChecker();
  final RestoreChecker restores = new RestoreChecker();
  final SentEventChecker sentEvents = new SentEventChecker(this);
  final ArchiveChecker archive;
  final ErasureChecker erasures = new ErasureChecker();
  final TrimChecker trims =
      new TrimChecker(this::getRecords, name -> deploys.counts.merge(name, 1L, Long::sum));

  private final Scenario scenario;

  /** False if an operator may repeat work by resubmitting an unknown outcome without a check. */
  private final boolean comparesWork;

  private final Map<String, List<StreamRecord>> streams = new HashMap<>();
  private final Map<ObligationId, Tracked> obligations = new HashMap<>();
  private final Map<String, Deque<Long>> recentCalls = new HashMap<>();
  private final Set<String> idempotencyKeys = new HashSet<>();

  /** Also has the obligations that a restore has forgotten. */
  private final Map<String, Tracked> obligationsByKey = new HashMap<>();

  private final Map<List<String>, Long> lastEffectOffsets = new HashMap<>();
  private final Map<String, Long> acknowledgedEndOffsets = new HashMap<>();

  private int restoreCount;

  PromiseChecker(Scenario scenario, TimeChecker time, boolean comparesWork) {
    archive = new ArchiveChecker(scenario);
    this.comparesWork = comparesWork;
    this.time = time;
    this.scenario = scenario;
    for (int index = 0; index < Scenario.PARTITION_COUNT; index++) {
      indexes.add(new IndexChecker());
      stores.add(new MemoryStore());
      machines.add(new StateMachine(stores.getLast(), /* hashSeed= */ 0));
    }
  }

  static void require(boolean condition, String message, Object subject) {
    if (!condition) {
      throw new AssertionError(message + ": " + subject);
    }
  }

  PartitionState getState(String stream) {
    return machines.get(StreamHash.getPartition(stream, Scenario.PARTITION_COUNT)).getState();
  }

  boolean isErased(String stream) {
    return getState(stream).getErasures().isErased(stream);
  }

  List<StreamRecord> getRecords(String stream) {
    return streams.computeIfAbsent(stream, ignored -> new ArrayList<>());
  }

  long getAcknowledgedEndOffset(String stream) {
    return acknowledgedEndOffsets.getOrDefault(stream, 0L);
  }

  void checkCommit(int partition, CommandBatch batch) {
    StateMachine machine = machines.get(partition);
    for (var command : batch.getCommandsList()) {
      var evidence = command.getRecordEvidence();
      if (evidence.getEvidence().getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED) {
        getTracked(new ObligationId(command.getStream(), evidence.getOffset()))
            .committedProofCount++;
      } else if (evidence.getEvidence().getKind() == EvidenceKind.EVIDENCE_KIND_PENDING) {
        Tracked tracked = getTracked(new ObligationId(command.getStream(), evidence.getOffset()));
        tracked.isKnownJob |= !tracked.abortWritten;
      }
    }
    for (String stream : applyBatch(partition, batch)) {
      List<StreamRecord> records = getRecords(stream);
      while (records.size() < erasures.getEndOffset(stream)) {
        erasures.checkActivity(stream);
        StreamRecord record = erasures.getRecord(machine.getState(), stream, records.size());
        restores.checkRecord(stream, records, record);
        sentEvents.checkRecord(stream, record);
        checkRecord(new ObligationId(stream, records.size()), record);
        deploys.checkRecord(stream, records.size(), record);
        reruns.checkRecord(records, record);
        records.add(record);
      }
    }
    indexes.get(partition).checkIndexes(machine.getState());
  }

  /** Returns the streams that {@code batch} has changed. */
  private List<String> applyBatch(int partition, CommandBatch batch) {
    StateMachine machine = machines.get(partition);
    deploys.recordBatch(partition, batch);
    erasures.checkEntry(machine.getState(), batch);
    List<String> changedStreams = new ArrayList<>();
    var results =
        machine.applyBatch(
            machine.getState().getAppliedIndex() + 1,
            batch,
            new StateObserver() {
              @Override
              public void onStreamChanged(String stream, boolean behind) {
                changedStreams.add(stream);
                deploys.recordBacklog(stream, machine.getState());
                erasures.recordChange(stream, machine.getState());
              }

              @Override
              public void onStreamErased(String stream) {
                erasures.checkErasure(stream, machine.getState(), batch, getRecords(stream).size());
              }
            });

    trims.checkBatch(machine.getState(), batch, results);
    deploys.recordResults(partition, batch, results);
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof CommandResult.AttemptStarted started
          && !isErased(batch.getCommands(index).getStream())) {
        var keys = new StreamKeys(batch.getCommands(index).getStream());
        recordAttempt(
            machine.getState(),
            keys,
            started.offset(),
            batch.getTimeMs() - batch.getTimeUncertaintyMs());
      }
    }
    return changedStreams;
  }

  /** While clocks disagree, an attempt that opens the key window again can predate the first. */
  private void recordAttempt(PartitionState state, StreamKeys keys, long offset, long earliestMs) {
    OpenObligation open = state.findOpenObligation(keys, offset);
    boolean beginsDoubt =
        open != null
            && open.getHistory().getAttemptsList().stream().filter(Attempt::getOpen).count() <= 1;
    firstAttemptTimesMs.merge(
        state.log.getRecord(keys, offset).getObligationRecorded().getIdempotencyKey(),
        earliestMs,
        (previousMs, timeMs) -> beginsDoubt ? Math.min(previousMs, timeMs) : previousMs);
  }

  /** Rebuilds the partition's state and its model of deploys from {@code log}. */
  private void replayLog(int partition, List<CommandBatch> log) {
    stores.set(partition, new MemoryStore());
    machines.set(partition, new StateMachine(stores.get(partition), /* hashSeed= */ 0));
    Map<String, Integer> endOffsets = new HashMap<>();
    for (CommandBatch batch : log) {
      for (String stream : applyBatch(partition, batch)) {
        int endOffset = (int) erasures.getEndOffset(stream);
        for (int offset = endOffsets.getOrDefault(stream, 0); offset < endOffset; offset++) {
          deploys.checkRecord(stream, offset, getRecords(stream).get(offset));
        }
        endOffsets.put(stream, endOffset);
      }
    }
  }

  /**
   * Continues from a prefix of each partition's log. Only the providers' effects are remembered.
   */
  void restoreLogs(List<List<CommandBatch>> logs) {
    restoreLogs(logs, restores::recordRestore);
  }

  /** Like {@link #restoreLogs}, but no work counts as old, and every promise holds as before. */
  void restoreArchive(List<List<CommandBatch>> logs) {
    restoreLogs(logs, archive::checkLoss);
    erasures.checkArchivedLog(this::getState);
    for (ObligationId id : obligations.keySet()) {
      var keys = new StreamKeys(id.stream());
      OpenObligation open = getState(id.stream()).findOpenObligation(keys, id.offset());
      if (open != null && open.hasReservation()) {
        // For rule R4, a lost attempt is as old as its reservation.
        firstAttemptTimesMs.merge(
            getTracked(id).recorded.getIdempotencyKey(),
            open.getReservation().getStartMs(),
            Math::min);
      }
    }
  }

  int getRestoreCount() {
    return restoreCount;
  }

  private void restoreLogs(List<List<CommandBatch>> logs, LossListener onLoss) {
    restoreCount++;
    deploys.clearHistory();
    erasures.startRestore();
    trims.clearHistory();
    for (int partition = 0; partition < logs.size(); partition++) {
      replayLog(partition, logs.get(partition));
    }
    obligations.clear();
    idempotencyKeys.clear();
    acknowledgedEndOffsets.clear();
    streams.forEach((stream, records) -> restoreStream(stream, records, onLoss));
  }

  /** Requires that no request of a lost history can take effect, since offsets are used again. */
  void clearEffectOrder() {
    lastEffectOffsets.clear();
  }

  private void restoreStream(String stream, List<StreamRecord> records, LossListener onLoss) {
    long endOffset = erasures.getEndOffset(stream);
    List<StreamRecord> lostRecords = records.subList((int) endOffset, records.size());
    onLoss.handleLoss(stream, (int) endOffset, lostRecords);
    lostRecords.clear();
    for (int offset = 0; offset < endOffset; offset++) {
      StreamRecord record = records.get(offset);
      if (record.hasObligationRecorded()) {
        checkRecord(new ObligationId(stream, offset), record);
      } else if (record.hasObligationSettled()) {
        ObligationSettled settled = record.getObligationSettled();
        getTracked(new ObligationId(stream, settled.getObligationOffset())).settled = settled;
      }
    }
  }

  private void trackObligation(ObligationId id, ObligationRecorded recorded) {
    var tracked = new Tracked(recorded);
    obligations.put(id, tracked);
    Tracked beforeRestore = obligationsByKey.put(recorded.getIdempotencyKey(), tracked);
    if (beforeRestore != null) {
      tracked.effectCount = beforeRestore.effectCount;
      tracked.rejected = beforeRestore.rejected;
      tracked.mayBeDeclined = beforeRestore.mayBeDeclined;
      tracked.predatesRestore = true;
    }
  }

  private Tracked getTrackedByKey(ProviderCall call) {
    return Objects.requireNonNull(obligationsByKey.get(call.obligation().getIdempotencyKey()));
  }

  /** Each send needs an attempt of its own that is already committed. */
  void checkRequest(ProviderCall call) {
    Tracked tracked = getTracked(call.id());
    restores.checkRequest(call, tracked.settled == null);
    erasures.checkActivity(call.id().stream());
    tracked.abortWritten |= call.kind() == CallKind.CALL_KIND_ABORT;
    if (call.kind() == CallKind.CALL_KIND_SEND) {
      time.checkSend(call);
      OpenObligation open =
          getState(call.id().stream())
              .findOpenObligation(new StreamKeys(call.id().stream()), call.id().offset());
      var history =
          open != null ? open.getHistory() : Objects.requireNonNull(tracked.settled).getHistory();
      require(
          ++tracked.sendCount <= history.getAttemptCount(), "send without an attempt", call.id());
    }
    require(
        call.obligation().getRequest().equals(tracked.recorded.getRequest())
            && call.obligation().getIdempotencyKey().equals(tracked.recorded.getIdempotencyKey()),
        "the request differs from the obligation",
        call.id());
  }

  /** No window of one period may hold more calls than the limit and a tenth, plus one a node. */
  void checkRate(ProviderCall call, long nowNs) {
    if (call.provider().getLimit().hasRate()) {
      Rate rate = call.provider().getLimit().getRate();
      Deque<Long> startTimesNs =
          recentCalls.computeIfAbsent(call.provider().getName(), name -> new ArrayDeque<>());
      startTimesNs.addLast(nowNs);
      while (startTimesNs.getFirst() <= nowNs - rate.getPeriodMs() * Timeline.NS_PER_MS) {
        startTimesNs.removeFirst();
      }
      long maxCount = rate.getRequestCount() * 11 / 10 + scenario.replicaCount();
      require(startTimesNs.size() <= maxCount, "burst above the rate limit", startTimesNs.size());
    }
  }

  void recordLongPending(ProviderCall call) {
    getTrackedByKey(call).pendingForLong = true;
  }

  /** The abort ends the job, and its reply may prove nothing to the cluster. */
  void recordUntraceableAbort(ProviderCall call) {
    getTrackedByKey(call).pendingForLong = false;
  }

  void recordWitness(ProviderCall call, NodeProcess process) {
    getTracked(call.id()).witnesses.add(process);
  }

  /** Lists the effects of which a live process holds a proof that is not committed. */
  List<ObligationId> listUnrecordedEffects() {
    List<ObligationId> ids = new ArrayList<>();
    obligations.forEach(
        (id, tracked) -> {
          if (tracked.witnesses.stream().filter(NodeProcess::isAlive).count()
                  > tracked.committedProofCount
              && !isErased(id.stream())) {
            ids.add(id);
          }
        });
    return ids;
  }

  /** Whether the cluster knew before its first abort that the provider had taken the work. */
  boolean abortsKnownJob(ProviderCall call) {
    return getTrackedByKey(call).isKnownJob;
  }

  void recordRejection(ProviderCall call) {
    getTrackedByKey(call).rejected = true;
  }

  void recordDecline(ProviderCall call) {
    getTrackedByKey(call).hasDeclinedLookup |= call.kind() == CallKind.CALL_KIND_LOOKUP;
  }

  /** A restore may have forgotten who barred the key. */
  void recordBarredKey(ProviderCall call) {
    Tracked tracked = getTrackedByKey(call);
    tracked.mayBeDeclined |= tracked.predatesRestore;
  }

  /** The abort of a withdrawn obligation has the withdrawal's outcome, and excuses no other. */
  void recordUnrequestedAbort(ProviderCall call) {
    OpenObligation open =
        getState(call.id().stream())
            .findOpenObligation(new StreamKeys(call.id().stream()), call.id().offset());
    if (open != null && !EffectRules.isWithdrawn(open)) {
      getTrackedByKey(call).mayBeDeclined = true;
    }
  }

  /** Returns the true time since the first attempt, plus the error that clocks have really had. */
  long getMaxAttemptAgeMs(ProviderCall call) {
    Long firstAttemptMs = firstAttemptTimesMs.get(call.obligation().getIdempotencyKey());
    return firstAttemptMs == null ? 0 : time.getMaxAgeMs(firstAttemptMs);
  }

  void checkEffect(ProviderCall call) {
    ObligationId id = call.id();
    Tracked tracked = getTrackedByKey(call);
    boolean isRepeat = tracked.effectCount > 0 && call.provider().getContract().getRepeatable();
    if (isRepeat) {
      archive.counts.merge("repeated_effect", 1L, Long::sum);
    } else {
      require(++tracked.effectCount == 1, "duplicate effect", id);
      reruns.checkEffect(call.obligation());
      if (comparesWork) {
        restores.checkEffect(call.obligation());
      }
    }
    // A restore can lose a copy, whose key then belongs to its denied original again.
    if (tracked.settled != null
        && tracked.recorded.getKeyReuseCount() >= call.obligation().getKeyReuseCount()) {
      Outcome outcome = tracked.settled.getOutcome();
      require(Promises.isTrueOutcome(outcome, 1), "effect after " + outcome.getCause(), id);
    }
    var request = call.obligation().getRequest();
    Long previousOffset =
        lastEffectOffsets.put(
            List.of(id.stream(), request.getProvider(), request.getTarget()), id.offset());
    require(
        previousOffset == null
            || previousOffset < id.offset()
            || (isRepeat && previousOffset == id.offset()),
        "reordered effect",
        id);
  }

  void checkAcknowledgement(String stream, AppendRequest request, AppendResponse response) {
    for (int index = 0; index < request.getEventsCount(); index++) {
      long offset = response.getOffsets(index);
      require(
          offset < getRecords(stream).size()
              // No client sends a trace context, and a leader that traces adds one.
              && getRecords(stream).get((int) offset).getEvent().toBuilder()
                  .removeAttributes("traceparent")
                  .build()
                  .equals(request.getEvents(index)),
          "acknowledged event is not at its offset",
          request.getEvents(index).getId());
      require(
          getRecords(stream).get((int) offset).getImported() == request.getImported(),
          "wrong import flag",
          stream);
      acknowledgedEndOffsets.merge(stream, offset + 1, Math::max);
    }
  }

  void checkRead(String stream, long minEndOffset, ReadResponse response) {
    require(response.getEndOffset() >= minEndOffset, "stale read", stream);
    for (int index = 0; index < response.getRecordsCount(); index++) {
      StreamRecord expected = getRecords(stream).get((int) response.getFirstOffset() + index);
      StreamRecord actual = response.getRecords(index);
      archive.recordRead(stream, response.getFirstOffset() + index, actual);
      require(
          expected.getBodyCase() == actual.getBodyCase()
              && expected.getEvent().equals(actual.getEvent()),
          "read differs from the log",
          stream);
    }
  }

  private void checkRecord(ObligationId id, StreamRecord record) {
    if (record.hasObligationRecorded()) {
      ObligationRecorded recorded = record.getObligationRecorded();
      require(
          idempotencyKeys.add(recorded.getIdempotencyKey()) || keepsOldKey(id.stream(), recorded),
          "idempotency key is reused",
          id);
      trackObligation(id, recorded);
    } else if (record.hasObligationNote()) {
      var note = record.getObligationNote();
      Tracked tracked = getTracked(new ObligationId(id.stream(), note.getObligationOffset()));
      // The operator who reports an effect after a restore has found its work under any key.
      int effectCount =
          !note.getFinding().getOperator().isEmpty()
                  && restores.hasApplied(tracked.recorded.getRequest().getTag())
              ? 1
              : tracked.effectCount;
      require(Promises.isTrueOutcome(note.getFinding(), effectCount), "untrue note", id);
    } else if (record.hasTimerFired()) {
      time.checkTimer(record);
    } else if (record.hasObligationSettled()) {
      ObligationSettled settled = record.getObligationSettled();
      checkOutcome(
          new ObligationId(id.stream(), settled.getObligationOffset()),
          settled,
          record.getTimeMs());
    }
  }

  private void checkOutcome(ObligationId id, ObligationSettled settled, long timeMs) {
    Tracked tracked = getTracked(id);
    require(tracked.settled == null, "second outcome", id);
    tracked.settled = settled;
    if (SentEvents.isProvider(settled.getProvider())) {
      sentEvents.checkOutcome(id.stream(), settled);
      return;
    }
    Outcome outcome = settled.getOutcome();
    require(Promises.isTrueOutcome(outcome, tracked.effectCount), "untrue outcome", settled);
    if (comparesWork) {
      restores.checkOutcome(settled);
    }
    boolean justified =
        switch (outcome.getCause()) {
          case CAUSE_NONE, CAUSE_CANCELLED -> true;
          case CAUSE_SUPERSEDED -> !tracked.recorded.getRequest().getSupersedeKey().isEmpty();
          case CAUSE_DEADLINE ->
              tracked.recorded.hasExpiresAtMs() && timeMs >= tracked.recorded.getExpiresAtMs();
          case CAUSE_INVALID -> tracked.rejected;
          case CAUSE_DECLINED -> tracked.rejected || tracked.mayBeDeclined;
          case CAUSE_OUTCOME_UNKNOWN ->
              restores.isOld(id.stream(), id.offset())
                  || (!tracked.pendingForLong
                      && (!scenario.resolvable() || !canResolveDoubt(tracked, settled)));
          case UNRECOGNIZED -> false;
        };
    require(justified, "unjustified outcome", settled);
    if (outcome.getCause() == Cause.CAUSE_DEADLINE) {
      time.checkExpiry(tracked.recorded);
    }
  }

  private boolean keepsOldKey(String stream, ObligationRecorded copy) {
    var original = new ObligationId(stream, copy.getResubmittedFromOffset());
    return copy.hasResubmittedFromOffset()
        && restores.isOld(stream, original.offset())
        && getTracked(original).recorded.getIdempotencyKey().equals(copy.getIdempotencyKey());
  }

  private Contract getContract(ObligationSettled settled) {
    return scenario.providers().stream()
        .filter(provider -> provider.getName().equals(settled.getProvider()))
        .findFirst()
        .orElseThrow()
        .getContract();
  }

  private boolean canResolveDoubt(Tracked tracked, ObligationSettled settled) {
    Contract contract = getContract(settled);
    // Each resend replays the error, and the decline can be that of the original's lost request.
    boolean hasAmbiguousDecline =
        contract.getCachesErrors()
            && tracked.recorded.getKeyReuseCount() > 0
            && tracked.hasDeclinedLookup
            && !tracked.isKnownJob;
    // Without keys, the decline of a retried copy can be that of an earlier attempt.
    if (!contract.hasKeyRetentionMs()
        && tracked.recorded.getKeyReuseCount() > 0
        && tracked.hasDeclinedLookup
        && tracked.isKnownJob
        && settled.getHistory().getAttemptCount() > 1) {
      return false;
    }
    return (contract.hasKeyRetentionMs() && !hasAmbiguousDecline)
        || (contract.getRepeatable()
            && !(tracked.rejected && settled.getHistory().getAttemptCount() > 1))
        || contract.getAbort()
        || Contracts.canProveAbsenceByLookup(contract);
  }

  boolean hasEffect(ObligationId id) {
    return getTracked(id).effectCount > 0;
  }

  private Tracked getTracked(ObligationId id) {
    Tracked tracked = obligations.get(id);
    if (tracked == null) {
      throw new AssertionError("obligation is not recorded: " + id);
    }
    return tracked;
  }
}
