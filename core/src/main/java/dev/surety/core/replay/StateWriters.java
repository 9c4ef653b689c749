package dev.surety.core.replay;

import dev.surety.core.state.CheckpointPhases;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StateHashes;
import dev.surety.core.state.StateUpdate;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.CheckpointOrBuilder;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StateEntry;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tracks the newest code that has changed a stream's state, and whether older code has rebuilt it
 * since. Without another rebuild, newer code can repeat an effect that its state had recorded. With
 * one, it can record an effect as done that it never caused. So an operator decides, unless the
 * older code cannot have dropped anything.
 */
public final class StateWriters {
  private StateWriters() {}

  /** Whether a rebuild by older code may have dropped state that {@code revision} relies on. */
  private static boolean mustRepeatRebuild(CheckpointOrBuilder checkpoint, CodeRevision revision) {
    return checkpoint.hasRebuildAtVersion()
        && !revision.isOlderThan(
            new CodeRevision(
                checkpoint.getRebuildAtVersion(), checkpoint.getRebuildAtBuildNumber()));
  }

  /** Starts to compare a rerun's state with the current one, unless that is itself incomplete. */
  public static void recordRerunRequest(PartitionState state, Checkpoint.Builder checkpoint) {
    if (!checkpoint.hasRebuildAtVersion()
        && !state.needsRebuild(checkpoint.build())
        && !checkpoint.hasRerunVersion()
        && checkpoint.getCursor() >= checkpoint.getRebuildUntilOffset()) {
      checkpoint.setRerunStateDifference(0);
    }
  }

  /**
   * @param removedEntries those that the reset deletes, if a rerun compares states
   */
  public static void recordReset(
      PartitionState state,
      Checkpoint previous,
      Checkpoint.Builder result,
      List<StateEntry> removedEntries) {
    if (previous.getStateBytes() > 0) {
      setWriter(result, getNewestWriter(state, previous));
    }
    if (!previous.hasPreviousWriterVersion()
        || previous.getCursor() >= previous.getRebuildUntilOffset()) {
      CodeRevision writer = getNewestWriter(state, previous);
      result
          .setPreviousWriterVersion(writer.version())
          .setPreviousWriterBuildNumber(writer.buildNumber());
    }
    if (previous.getStateVersion() != result.getStateVersion()) {
      result.clearRerunStateDifference();
    } else if (previous.hasRerunStateDifference()) {
      addDifference(result, removedEntries.stream().mapToLong(StateHashes::computeHash).sum());
    }
  }

  public static void recordCommit(
      PartitionState state,
      Checkpoint previous,
      Checkpoint.Builder result,
      CodeRevision revision,
      StateUpdate changes) {
    CodeRevision writer = getNewestWriter(state, previous);
    boolean isOlderCode = revision.isOlderThan(writer);
    long rebuildEndOffset = previous.getRebuildUntilOffset();
    if (!changes.isEmpty()) {
      setWriter(result, chooseNewer(writer, revision));
    }
    if (isOlderCode && previous.getCursor() < rebuildEndOffset) {
      requireRepeatedRebuild(state, result, revision);
    }
    if (previous.hasPreviousWriterVersion()) {
      updatePreviousWriter(previous, result, revision);
    }
    if (!previous.hasRerunStateDifference()) {
      return;
    }
    boolean isKeyScan = CheckpointPhases.isScanningKeys(previous);
    // After a change by the newest writer, the state before the rerun is not the one to preserve.
    if ((result.getCursor() > rebuildEndOffset && !isKeyScan)
        || (!isOlderCode && !changes.isEmpty())) {
      result.clearRerunStateDifference();
      return;
    }
    addDifference(result, changes.getHashDifference());
    if (result.getCursor() == rebuildEndOffset
        && !isKeyScan
        && result.getRerunStateDifference() == 0) {
      result.clearRebuildAtVersion().clearRebuildAtBuildNumber();
    }
  }

  /**
   * A rebuild without a rerun causes no effect. So newer code that has only begun this one can
   * continue its result, as if older code had run all of it.
   */
  private static void updatePreviousWriter(
      Checkpoint previous, Checkpoint.Builder result, CodeRevision revision) {
    boolean mayDropEffects =
        previous.hasRerunVersion()
            || revision.isOlderThan(
                new CodeRevision(
                    previous.getPreviousWriterVersion(), previous.getPreviousWriterBuildNumber()));
    boolean isFinished = result.getCursor() >= previous.getRebuildUntilOffset();
    if (isFinished && !mayDropEffects) {
      result.clearRebuildAtVersion().clearRebuildAtBuildNumber();
    }
    if (isFinished || mayDropEffects) {
      result.clearPreviousWriterVersion().clearPreviousWriterBuildNumber();
    }
  }

  private static void addDifference(Checkpoint.Builder checkpoint, long hashDifference) {
    checkpoint.setRerunStateDifference(checkpoint.getRerunStateDifference() + hashDifference);
  }

  private static CodeRevision chooseNewer(CodeRevision stored, CodeRevision revision) {
    boolean isUnordered = revision.version() == stored.version() && revision.buildNumber() == 0;
    return isUnordered || revision.isOlderThan(stored) ? stored : revision;
  }

  /** Any version that was registered may have written a state from before feature version 2. */
  public static CodeRevision getNewestWriter(PartitionState state, Checkpoint checkpoint) {
    if (checkpoint.hasWriterVersion()) {
      return new CodeRevision(checkpoint.getWriterVersion(), checkpoint.getWriterBuildNumber());
    }
    return new CodeRevision(
        checkpoint.getStateBytes() == 0
            ? Integer.MIN_VALUE
            : listHighestDefinitions(state, checkpoint.getProcessorId())
                .mapToInt(ProcessorDefinition::getVersion)
                .max()
                .orElseThrow(),
        0);
  }

  private static void setWriter(Checkpoint.Builder checkpoint, CodeRevision writer) {
    checkpoint.setWriterVersion(writer.version()).setWriterBuildNumber(writer.buildNumber());
  }

  /** A version with another state version rebuilds the state anyway. */
  private static void requireRepeatedRebuild(
      PartitionState state, Checkpoint.Builder checkpoint, CodeRevision revision) {
    String processorId = checkpoint.getProcessorId();
    if (Builds.hasNewerBuild(state, processorId, revision)) {
      lowerRebuildRevision(
          checkpoint, new CodeRevision(revision.version(), revision.buildNumber() + 1));
    }
    boolean hasHigherVersion =
        Stream.concat(
                listHighestDefinitions(state, processorId),
                state.getDeployment(processorId).getReplacedDefinitionsList().stream())
            .filter(definition -> definition.getStateVersion() == checkpoint.getStateVersion())
            .anyMatch(definition -> definition.getVersion() > revision.version());
    if (hasHigherVersion) {
      lowerRebuildRevision(checkpoint, new CodeRevision(revision.version() + 1, 0));
    }
  }

  private static void lowerRebuildRevision(Checkpoint.Builder checkpoint, CodeRevision revision) {
    boolean isLower =
        !mustRepeatRebuild(checkpoint, revision)
            || (revision.version() == checkpoint.getRebuildAtVersion()
                && revision.buildNumber() == 0);
    if (isLower) {
      checkpoint
          .setRebuildAtVersion(revision.version())
          .setRebuildAtBuildNumber(revision.buildNumber());
    }
  }

  /** Returns the registered definition and the rolled-back ones. */
  private static Stream<ProcessorDefinition> listHighestDefinitions(
      PartitionState state, String processorId) {
    return Stream.concat(
        Stream.of(state.getProcessor(processorId)),
        state.getDeployment(processorId).getRolledBackDefinitionsList().stream());
  }
}
