package dev.surety.core.apply;

import com.google.protobuf.ByteString;
import dev.surety.core.checkpoint.CheckpointApplier;
import dev.surety.core.checkpoint.FailureApplier;
import dev.surety.core.checkpoint.ResetApplier;
import dev.surety.core.erasure.ErasureApplier;
import dev.surety.core.erasure.PurgeApplier;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.obligation.BarrierApplier;
import dev.surety.core.obligation.CleanupApplier;
import dev.surety.core.obligation.EffectApplier;
import dev.surety.core.obligation.LaneHoldApplier;
import dev.surety.core.obligation.ObligationIndexes;
import dev.surety.core.obligation.ObligationRecovery;
import dev.surety.core.obligation.SentEventApplier;
import dev.surety.core.obligation.SentPositions;
import dev.surety.core.port.TimeRange;
import dev.surety.core.processor.StateChunks;
import dev.surety.core.processor.TimerApplier;
import dev.surety.core.processor.UpgradeBuilds;
import dev.surety.core.replay.Builds;
import dev.surety.core.replay.CredentialHistory;
import dev.surety.core.rerun.RerunApplier;
import dev.surety.core.retention.OutcomeTrims;
import dev.surety.core.retention.TrimApplier;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.RolloutCounters;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.core.state.TrimmedException;
import dev.surety.core.store.BaseStore;
import dev.surety.core.stream.AppendApplier;
import dev.surety.core.stream.ReceiveApplier;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.FlushedChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of one partition. Time arrives in the batch, and every command
 * rechecks its preconditions, so a stale proposer is harmless.
 */
public final class StateMachine {
  private static final int MAX_BUFFERED_KEY_COUNT = 32_768;

  /** Larger values cost more to send a second time than to apply. */
  private static final int MAX_SENT_BYTES_PER_KEY = 4096;

  private final PartitionState state;
  private final PartitionMemory memory;
  private long flushedIndex;
  private CommandBatch lastBatch = CommandBatch.getDefaultInstance();
  private @Nullable Consumer<FlushedChanges> flushListener;

  public StateMachine(BaseStore store, long hashSeed) {
    this(store, hashSeed, PartitionMemory.createUnlimited());
  }

  public StateMachine(BaseStore store, long hashSeed, PartitionMemory memory) {
    this.memory = memory;
    state = new PartitionState(store, hashSeed, memory, ObligationRecovery::accountForRecovery);
    FeatureVersions.requireSupported("The stored state", state.getFeatureVersion());
    flushedIndex = state.getAppliedIndex();
  }

  public PartitionMemory getMemory() {
    return memory;
  }

  public PartitionState getState() {
    return state;
  }

  /** Whether a Configure command with {@code configuration} would change the state. */
  public boolean isNewer(ClusterConfiguration configuration) {
    return ConfigurationApplier.isNewer(configuration, state.getConfiguration());
  }

  /** Applies the log entry at {@code index} and returns the result of each of its commands. */
  public List<CommandResult> applyBatch(long index, CommandBatch batch, StateObserver observer) {
    if (index <= state.getAppliedIndex()) {
      throw new IllegalArgumentException(
          "index: expected more than " + state.getAppliedIndex() + ", actual " + index);
    }
    EntryVersions.requireSupported(batch);
    state.setEntryFeatureVersion(batch.getFeatureVersion());
    state.setEntryIndex(index);
    var now = new TimeRange(batch.getTimeMs() - batch.getTimeUncertaintyMs(), batch.getTimeMs());
    List<CommandResult> results = new ArrayList<>(batch.getCommandsCount());
    var appends = new AppendApplier();
    state.store.enableSpilling(Table.APPLIED_INDEX.createKey());
    for (Command command : batch.getCommandsList()) {
      results.add(applyCommand(command, appends, observer, now));
    }
    state.store.disableSpilling();
    state.setEntryFeatureVersion(FeatureVersions.LATEST);
    state.setAppliedIndex(index);
    lastBatch = batch;
    state.store.releaseWrittenChanges();
    int bufferCount = flushListener == null ? 1 : memory.getLeaderBufferCount();
    if (state.store.hasSpilled()
        || state.store.getBufferedKeyCount()
            >= memory.scaleLimit(bufferCount * MAX_BUFFERED_KEY_COUNT)
        || state.store.getBufferedBytes() >= (long) bufferCount * memory.getBufferBytes()) {
      flushChanges();
    }
    return results;
  }

  /** Hands the changes of all applied entries, with the applied index, to the base store. */
  public void flushChanges() {
    state.store.releaseWrittenChanges();
    if (flushedIndex == state.getAppliedIndex()) {
      return;
    }
    state.writeCachedValues();
    if (flushListener != null) {
      flushListener.accept(describeChanges());
    }
    flushedIndex = state.getAppliedIndex();
    lastBatch = CommandBatch.getDefaultInstance();
    state.store.flush(); // Hands the changes over even if it throws.
  }

  /** Frees the changes that the base store has written. */
  public void releaseWrittenChanges() {
    state.store.releaseWrittenChanges();
  }

  /** Whether the base store is so far behind that entries which can wait should. */
  public boolean hasWriteBacklog() {
    return state.store.hasWriteBacklog();
  }

  public void shrinkEmptyBuffers() {
    state.store.shrinkEmptyBuffers();
  }

  /** Tells {@code listener} the changes of each later flush. */
  public void setFlushListener(@Nullable Consumer<FlushedChanges> listener) {
    flushListener = listener;
  }

  /** Advances to {@code index} by changes that another replica made from the applied index on. */
  public void installChanges(ByteString changes, long index) {
    flushChanges();
    state.installChanges(changes);
    if (state.getAppliedIndex() != index) {
      throw new IllegalStateException(
          "Installed changes: expected index " + index + ", actual " + state.getAppliedIndex());
    }
    flushedIndex = index;
  }

  public static int computeChecksum(ByteString batch) {
    var checksum = new CRC32C();
    checksum.update(batch.asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }

  private FlushedChanges describeChanges() {
    FlushedChanges.Builder changes =
        FlushedChanges.newBuilder()
            .setBaseIndex(flushedIndex)
            .setAppliedIndex(state.getAppliedIndex());
    long maxBytes =
        Math.min(
            (1L + memory.getLeaderBufferCount()) * memory.getBufferBytes(),
            (long) MAX_SENT_BYTES_PER_KEY * state.store.getBufferedKeyCount());
    if (!state.store.hasSpilled() && state.store.getBufferedBytes() <= maxBytes) {
      changes
          .setChanges(state.store.encodeChanges())
          .setEntryChecksum(computeChecksum(lastBatch.toByteString()));
    }
    return changes.build();
  }

  private CommandResult applyCommand(
      Command command, AppendApplier appends, StateObserver observer, TimeRange now) {
    if (state.getErasures().isErased(command.getStream())) {
      return CommandResult.ERASED;
    }
    var stream = new StreamWriter(state, command.getStream(), observer, now);
    CommandResult result;
    try {
      result = runApplier(command, stream, appends, observer);
    } catch (TrimmedException e) {
      result = e.toRejection(); // Appliers read what can be trimmed before their first change.
    }
    stream.finish();
    return result;
  }

  private CommandResult runApplier(
      Command command, StreamWriter stream, AppendApplier appends, StateObserver observer) {
    long nowMs = stream.nowMs;
    return switch (command.getCommandCase()) {
      case APPEND ->
          command.getAppend().hasSent()
              ? ReceiveApplier.applyBatch(stream, command.getAppend(), appends)
              : appends.applyAppend(stream, command.getAppend());
      case SETTLE_SENT_EVENTS ->
          SentEventApplier.applySettle(stream, command.getSettleSentEvents());
      case CHECK_SENT_EVENT -> SentPositions.applyCheck(stream, command.getCheckSentEvent());
      case COUNT_LOST_DELIVERIES -> {
        RolloutCounters.countLostDeliveries(stream, command.getCountLostDeliveries());
        yield CommandResult.APPLIED;
      }
      case COMMIT -> CheckpointApplier.applyCommit(stream, command.getCommit());
      case RECORD_FAILURE -> FailureApplier.applyFailure(stream, command.getRecordFailure());
      case RESET_STATE -> ResetApplier.applyReset(stream, command.getResetState());
      case MERGE_STATE -> StateChunks.applyMerge(stream, command.getMergeState());
      case START_ATTEMPT -> EffectApplier.applyStartAttempt(stream, command.getStartAttempt());
      case RESERVE_SEND -> BarrierApplier.applyReserve(stream, command.getReserveSend());
      case ADVANCE_EPOCH -> BarrierApplier.applyEpoch(state, command.getAdvanceEpoch(), nowMs);
      case RECORD_EVIDENCE -> EffectApplier.applyEvidence(stream, command.getRecordEvidence());
      case REVIEW_OBLIGATION -> EffectApplier.applyReview(stream, command.getReviewObligation());
      case INDEX_OBLIGATIONS ->
          ObligationIndexes.applyPage(state, command.getIndexObligations(), observer, nowMs);
      case REVIEW_LANE_HOLD -> LaneHoldApplier.applyReview(stream, command.getReviewLaneHold());
      case FINISH_CLEANUP -> CleanupApplier.applyFinishCleanup(stream, command.getFinishCleanup());
      case RECORD_PROGRESS -> EffectApplier.applyProgress(stream, command.getRecordProgress());
      case REQUEST_RERUN -> RerunApplier.applyRequest(stream, command.getRequestRerun());
      case FIRE_TIMER -> TimerApplier.applyFire(stream, command.getFireTimer());
      case OPERATOR -> new OperatorApplier(stream, command.getOperator()).applyRequest();
      case CONFIGURE ->
          ConfigurationApplier.applyConfiguration(state, command.getConfigure(), nowMs);
      case SET_RUNNING_PROCESSORS ->
          ConfigurationApplier.applyRunningProcessors(state, command.getSetRunningProcessors());
      case RECORD_UPGRADE_BUILDS ->
          UpgradeBuilds.applyBuilds(state, command.getRecordUpgradeBuilds());
      case RECORD_BUILDS -> Builds.applyBuilds(state, command.getRecordBuilds());
      case RECORD_CREDENTIALS ->
          CredentialHistory.applyCredentials(state, command.getRecordCredentials());
      case CONFIRM_CREDENTIALS ->
          CredentialHistory.applyConfirmation(state, command.getConfirmCredentials());
      case ADVANCE_BACKFILL ->
          ConfigurationApplier.applyBackfill(state, command.getAdvanceBackfill(), observer, nowMs);
      case ERASE -> ErasureApplier.applyErase(stream, command.getErase());
      case ADVANCE_PURGE -> new PurgeApplier(state, nowMs).applyStep();
      case ERASED -> CommandResult.ERASED;
      case TRIM_STREAMS -> new TrimApplier(state, stream.now).applyTrim(command.getTrimStreams());
      case SCHEDULE_TRIMS ->
          new TrimApplier(state, stream.now).applyPass(command.getScheduleTrims());
      case TRIM_OUTCOMES -> OutcomeTrims.applyTrim(state);
      case COMMAND_NOT_SET -> throw EntryVersions.createUnknownCommandError();
    };
  }
}
