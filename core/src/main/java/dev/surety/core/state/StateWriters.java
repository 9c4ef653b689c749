package dev.surety.core.state;

import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.CheckpointOrBuilder;
import dev.surety.protocol.CodeRevision;
import dev.surety.protocol.ProcessorDefinition;
import java.util.stream.Stream;

/**
 * Tracks the newest code that has changed a stream's state, and whether older code has rebuilt it
 * since. Newer code repeats such a rebuild. That suppresses the effects which depend on new state,
 * such as a one-time fee, so it happens only if the older code can have dropped something.
 */
public final class StateWriters {
  private StateWriters() {}

  /** Whether code that is newer than {@code revision} may have changed the state. */
  public static boolean hasNewerWriter(
      PartitionState state, Checkpoint checkpoint, CodeRevision revision) {
    return revision.isOlderThan(getNewestWriter(state, checkpoint));
  }

  /** Whether {@code revision} has to repeat a rebuild by older code. */
  public static boolean mustRepeatRebuild(CheckpointOrBuilder checkpoint, CodeRevision revision) {
    return checkpoint.hasRebuildAtVersion()
        && !revision.isOlderThan(
            new CodeRevision(
                checkpoint.getRebuildAtVersion(), checkpoint.getRebuildAtBuildNumber()));
  }

  /** Starts to compare a rerun's state with the current one, unless that is itself incomplete. */
  static void recordRerunRequest(PartitionState state, Checkpoint.Builder checkpoint) {
    if (!checkpoint.hasRerunStateDifference()
        && !checkpoint.hasRebuildAtVersion()
        && !state.needsRebuild(checkpoint.build())
        && !checkpoint.hasRerunVersion()
        && checkpoint.getCursor() >= checkpoint.getRebuildUntilOffset()) {
      checkpoint.setRerunStateDifference(0);
    }
  }

  /**
   * @param removedHashSum of the entries that the reset deletes
   */
  static void recordReset(
      PartitionState state, Checkpoint previous, Checkpoint.Builder result, long removedHashSum) {
    if (previous.getStateBytes() > 0) {
      setWriter(result, getNewestWriter(state, previous));
    }
    if (previous.getStateVersion() != result.getStateVersion()) {
      result.clearRerunStateDifference();
    } else if (previous.hasRerunStateDifference()) {
      result.setRerunStateDifference(previous.getRerunStateDifference() + removedHashSum);
    }
  }

  static void recordCommit(
      PartitionState state,
      Checkpoint previous,
      Checkpoint.Builder result,
      CodeRevision revision,
      StateChanges changes) {
    CodeRevision writer = getNewestWriter(state, previous);
    boolean isOlderCode = revision.isOlderThan(writer);
    if (!changes.isEmpty()) {
      boolean isUnordered = revision.version() == writer.version() && revision.buildNumber() == 0;
      setWriter(result, isOlderCode || isUnordered ? writer : revision);
    }
    long rebuildEndOffset = previous.getRebuildUntilOffset();
    if (isOlderCode && previous.getCursor() < rebuildEndOffset) {
      requireRepeatedRebuild(state, result, revision);
    }
    if (!previous.hasRerunStateDifference()) {
      return;
    }
    boolean isKeyScan = SupersedeKeyScan.isActive(previous);
    if (result.getCursor() > rebuildEndOffset && !isKeyScan) {
      result.clearRerunStateDifference();
      return;
    }
    result.setRerunStateDifference(
        previous.getRerunStateDifference() + changes.getHashDifference());
    if (result.getCursor() == rebuildEndOffset
        && !isKeyScan
        && result.getRerunStateDifference() == 0) {
      result.clearRebuildAtVersion().clearRebuildAtBuildNumber();
    }
  }

  /** Any version that was registered may have written a state from before feature version 2. */
  static CodeRevision getNewestWriter(PartitionState state, Checkpoint checkpoint) {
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
    listHighestDefinitions(state, processorId)
        .filter(definition -> definition.getStateVersion() == checkpoint.getStateVersion())
        .filter(definition -> definition.getVersion() > revision.version())
        .forEach(each -> lowerRebuildRevision(checkpoint, new CodeRevision(each.getVersion(), 0)));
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
