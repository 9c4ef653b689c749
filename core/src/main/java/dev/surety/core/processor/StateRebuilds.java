package dev.surety.core.processor;

import dev.surety.core.replay.Builds;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StateHashes;
import dev.surety.core.state.StateUpdate;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.CheckpointOrBuilder;
import dev.surety.protocol.Commit;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RerunPhase;
import dev.surety.protocol.ResetState;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StateEntry;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Tracks which build rebuilds a stream's state, and whether that discards what other code had
 * stored. Without another rebuild, that code can repeat an effect that its state had recorded. With
 * one, it can record an effect as done that it never caused. So an operator decides.
 */
public final class StateRebuilds {
  /** The value of {@code writer_build_id} if several builds of that version wrote the state. */
  private static final long SEVERAL_BUILDS = 0;

  private StateRebuilds() {}

  /** Whether a rebuild or a rerun has begun, and has not reached its end. */
  public static boolean isUnfinished(Checkpoint checkpoint) {
    return checkpoint.getCursor() < checkpoint.getRebuildUntilOffset()
        || checkpoint.hasRerunVersion();
  }

  /** Whether a rerun or a retry has requested a rebuild, and the whole state is still stored. */
  public static boolean isOnlyRequested(Checkpoint checkpoint) {
    return checkpoint.getRebuildRequired()
        && checkpoint.hasRebuildingVersion()
        && hasWholeState(checkpoint);
  }

  /** Whether another build's rebuild may have dropped state that {@code build} relies on. */
  public static boolean mayLackState(PartitionState state, Checkpoint checkpoint, Build build) {
    if (!checkpoint.hasRebuildAtVersion()
        || build.getVersion() < checkpoint.getRebuildAtVersion()) {
      return false;
    }
    return checkpoint.getRebuildAtBuildNumber() == 0
        ? build.id() != checkpoint.getRebuiltByBuildId()
        : getBuildNumber(state, checkpoint, build.getVersion(), build.id())
            != checkpoint.getRebuildAtBuildNumber() - 1;
  }

  public static void recordReset(
      StreamWriter stream,
      Checkpoint previous,
      Checkpoint.Builder result,
      ResetState command,
      Supplier<List<StateEntry>> removedEntries) {
    PartitionState state = stream.state;
    if (state.isApplying(Rule.DROPPED_FIELDS)) {
      DroppedFields.recordReset(
          stream, previous, result, command.hasPartialBytes(), removedEntries);
    }
    if (previous.getRebuildingBuildId() != command.getBuildId()) {
      result.clearSkippedReplayOffsets();
    }
    keepState(result);
    assignRebuild(state, previous, result, command.getProcessorVersion(), command.getBuildId());
    if (getLastRebuilderId(previous) != command.getBuildId()) {
      if ((result.hasRebuildAtVersion() || result.getHasStateFields())
          && isComparable(state, previous)) {
        result.setRerunStateDifference(previous.getRerunStateDifference());
      } else {
        result.clearRerunStateDifference();
      }
    }
    if (result.hasRerunStateDifference()) {
      addDifference(
          result, removedEntries.get().stream().mapToLong(StateHashes::computeHash).sum());
    }
  }

  public static void recordCommit(
      PartitionState state,
      Checkpoint previous,
      Checkpoint.Builder result,
      Commit commit,
      StateUpdate changes) {
    int version = commit.getProcessorVersion();
    if (commit.getNewEpoch() != previous.getEpoch()) {
      // The worker has run an event, after it has migrated the state if that was due.
      result.setStateVersion(state.getProcessor(previous.getProcessorId()).getStateVersion());
    }
    if (previous.getRebuildingBuildId() == 0
        && previous.getCursor() < previous.getRebuildUntilOffset()) {
      assignRebuild(
          state, previous, result, version, commit.getBuildId()); // It predates the upgrade.
    }
    boolean isRebuilding = result.getRebuildingBuildId() != 0;
    // An unfinished rebuild has caused no effect, unless it is a rerun.
    if (!changes.isEmpty() && (!isRebuilding || previous.hasRerunVersion())) {
      addWriter(state, result, version, commit.getBuildId());
    }
    if (!isRebuilding) {
      result.clearRerunStateDifference();
    } else if (previous.hasRerunStateDifference()) {
      addDifference(result, changes.getHashDifference());
    }
  }

  /** Ends the rebuild of {@code rebuilding_build_id} if it has reached its end. */
  public static void finishRebuild(StreamWriter stream, String processorId) {
    Checkpoint checkpoint = Objects.requireNonNull(stream.findCheckpoint(processorId));
    if (checkpoint.getRebuildRequired() || isUnfinished(checkpoint)) {
      return;
    }
    Checkpoint.Builder result =
        checkpoint.toBuilder().clearRebuildingBuildId().clearRerunStateDifference();
    if (checkpoint.hasRerunStateDifference()
        && checkpoint.getRerunStateDifference() == 0
        && checkpoint.getCursor() == checkpoint.getRebuildUntilOffset()) {
      keepState(result);
    }
    result.clearSkippedReplayOffsets();
    if (DroppedFields.finishRebuild(stream, checkpoint, result)) {
      result
          .setRebuildAtVersion(0)
          .clearRebuildAtBuildNumber()
          .setRebuiltByBuildId(checkpoint.getRebuildingBuildId());
    }
    if (checkpoint.getStateBytes() > 0) {
      addWriter(
          stream.state,
          result,
          checkpoint.getRebuildingVersion(),
          checkpoint.getRebuildingBuildId());
    }
    stream.setCheckpoint(result);
  }

  /** Lets every build continue the rebuilt state. */
  public static void keepState(Checkpoint.Builder checkpoint) {
    checkpoint.clearRebuildAtVersion().clearRebuildAtBuildNumber().clearRebuiltByBuildId();
  }

  private static void assignRebuild(
      PartitionState state,
      Checkpoint previous,
      Checkpoint.Builder result,
      int version,
      long buildId) {
    result.setRebuildingVersion(version).setRebuildingBuildId(buildId);
    // What an unfinished rebuild has stored names no writer either.
    if (!previous.hasWriterVersion()
        && previous.getStateBytes() > 0
        && previous.getRebuildingBuildId() == 0) {
      // The state predates feature version 2, so a rolled-back version may have written it.
      state.getDeployment(previous.getProcessorId()).getRolledBackDefinitionsList().stream()
          .mapToInt(ProcessorDefinition::getVersion)
          .max()
          .ifPresent(result::setWriterVersion);
    }
    if (!isHighestWriter(state, result, version, buildId)) {
      result
          .setRebuildAtVersion(
              previous.hasRebuildAtVersion()
                  ? Math.min(previous.getRebuildAtVersion(), version)
                  : version)
          .clearRebuildAtBuildNumber()
          .setRebuiltByBuildId(buildId);
    }
  }

  /**
   * Returns the build whose unfinished rebuild {@code rerun_state_difference} is about, or 0. A
   * retry may have given {@code rebuilding_build_id} to another, which has not begun.
   */
  private static long getLastRebuilderId(Checkpoint checkpoint) {
    return checkpoint.getRebuildingBuildId() != 0 && checkpoint.getRebuiltByBuildId() != 0
        ? checkpoint.getRebuiltByBuildId()
        : checkpoint.getRebuildingBuildId();
  }

  /** Whether a rebuild that reproduces this state has discarded nothing. */
  private static boolean isComparable(PartitionState state, Checkpoint checkpoint) {
    return hasWholeState(checkpoint)
        && !checkpoint.hasRebuildAtVersion()
        && checkpoint.getStateVersion()
            == state.getProcessor(checkpoint.getProcessorId()).getStateVersion();
  }

  static boolean hasWholeState(Checkpoint checkpoint) {
    return checkpoint.getRebuildingBuildId() == 0
        && checkpoint.getCursor() >= checkpoint.getRebuildUntilOffset()
        && checkpoint.getRerunPhase() == RerunPhase.RERUN_PHASE_INITIAL;
  }

  private static void addWriter(
      PartitionState state, Checkpoint.Builder checkpoint, int version, long buildId) {
    if (!checkpoint.hasWriterVersion() || version >= checkpoint.getWriterVersion()) {
      long writerId =
          isHighestWriter(state, checkpoint, version, buildId) ? buildId : SEVERAL_BUILDS;
      checkpoint.setWriterVersion(version).setWriterBuildId(writerId).clearWriterBuildNumber();
    }
  }

  /** Whether no other build of {@code version} or of a higher one has changed the state. */
  private static boolean isHighestWriter(
      PartitionState state, CheckpointOrBuilder checkpoint, int version, long buildId) {
    if (!checkpoint.hasWriterVersion() || version != checkpoint.getWriterVersion()) {
      return !checkpoint.hasWriterVersion() || version > checkpoint.getWriterVersion();
    }
    if (checkpoint.hasWriterBuildId()) {
      return checkpoint.getWriterBuildId() == buildId;
    }
    return checkpoint.getWriterBuildNumber() == 0
        ? UpgradeBuilds.isUpgradeBuild(state, checkpoint.getProcessorId(), buildId)
        : checkpoint.getWriterBuildNumber() == getBuildNumber(state, checkpoint, version, buildId);
  }

  /** Feature version 2 has stored this number in place of the id. It is 0 for a later build. */
  private static int getBuildNumber(
      PartitionState state, CheckpointOrBuilder checkpoint, int version, long buildId) {
    return Builds.getRevision(state, checkpoint.getProcessorId(), version, buildId).buildNumber();
  }

  private static void addDifference(Checkpoint.Builder checkpoint, long hashDifference) {
    checkpoint.setRerunStateDifference(checkpoint.getRerunStateDifference() + hashDifference);
  }
}
