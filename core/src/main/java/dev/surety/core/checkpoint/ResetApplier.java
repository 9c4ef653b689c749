package dev.surety.core.checkpoint;

import dev.surety.core.processor.StateRebuilds;
import dev.surety.core.processor.TrimmedHistory;
import dev.surety.core.replay.StateWriters;
import dev.surety.core.state.AddedTypes;
import dev.surety.core.state.CheckpointPhases;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.InlineStates;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.SpilledValues;
import dev.surety.core.state.StreamWriter;
import dev.surety.core.state.Table;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ResetState;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StateEntry;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Discards a host's state and moves its cursor back, which starts a rebuild. */
public final class ResetApplier {
  private ResetApplier() {}

  public static CommandResult applyReset(StreamWriter stream, ResetState command) {
    Checkpoint checkpoint = stream.findCheckpoint(command.getCondition());
    if (checkpoint == null
        || checkpoint.hasUnmergedChanges()
        || FailureApplier.isBarred(stream.state, checkpoint, command.getProcessorVersion())
        || !isDue(stream.state, checkpoint)
        || TrimmedHistory.preventsRebuild(stream.state, stream.keys, checkpoint.getProcessorId())) {
      return CommandResult.STALE;
    }
    String processorId = checkpoint.getProcessorId();
    Checkpoint.Builder result = checkpoint.toBuilder().setEpoch(command.getNewEpoch());
    result.clearSpilledValues();
    if (command.hasPartialBytes()) {
      checkpoint.getSpilledValuesList().stream()
          .filter(listed -> !command.getSpilledKeysList().contains(listed.getKey()))
          .forEach(result::addSpilledValues);
      result
          .setRebuildRequired(true)
          .setSpilledEntryCount(checkpoint.getSpilledEntryCount() - command.getSpilledKeysCount())
          .setStateBytes(checkpoint.getStateBytes() - command.getPartialBytes());
    } else {
      long startOffset =
          command.hasStartOffset() ? command.getStartOffset() : checkpoint.getStartOffset();
      result
          .clearRebuildRequired()
          .clearRebuildAtVersion()
          .clearRebuildAtBuildNumber()
          .setKeyScanEndOffset(
              CheckpointPhases.isScanningKeys(checkpoint) ? checkpoint.getPendingEnd() : 0)
          .clearSpilledEntryCount()
          .clearStateBytes()
          .clearFailure()
          .setStartOffset(startOffset)
          .setCursor(startOffset)
          .setStateVersion(stream.state.getProcessor(processorId).getStateVersion())
          .setRebuildUntilOffset(CheckpointPhases.getProcessedEndOffset(checkpoint));
      AddedTypes.recordRebuild(result);
    }
    Supplier<List<StateEntry>> removedEntries =
        () -> listRemovedEntries(stream, checkpoint, command);
    if (stream.state.isApplying(Rule.BUILD_IDS)) {
      StateRebuilds.recordReset(stream, checkpoint, result, command, removedEntries);
    } else if (stream.state.isApplying(Rule.STATE_WRITERS)) {
      StateWriters.recordReset(
          stream.state,
          checkpoint,
          result,
          checkpoint.hasRerunStateDifference() ? removedEntries.get() : List.of());
    }
    for (String name : command.getSpilledKeysList()) {
      stream.store.delete(stream.keys.createKey(Table.SPILLED_STATE, processorId, name));
    }
    if (!command.hasPartialBytes()) {
      InlineStates.deleteEntries(stream, checkpoint, result);
    }
    stream.setCheckpoint(result);
    if (result.getRebuildingBuildId() != 0) {
      StateRebuilds.finishRebuild(stream, processorId); // The stream may have no earlier event.
    }
    return CommandResult.APPLIED;
  }

  private static boolean isDue(PartitionState state, Checkpoint checkpoint) {
    return state.needsRebuild(checkpoint)
        || (state.isApplying(Rule.BUILD_IDS)
            ? StateRebuilds.isUnfinished(checkpoint)
            : checkpoint.hasRebuildAtVersion());
  }

  private static List<StateEntry> listRemovedEntries(
      StreamWriter stream, Checkpoint checkpoint, ResetState command) {
    return Stream.concat(
            command.hasPartialBytes()
                ? Stream.empty()
                : InlineStates.listEntries(stream.state, stream.keys, checkpoint).stream(),
            command.getSpilledKeysList().stream()
                .flatMap(
                    name ->
                        Stream.ofNullable(
                            SpilledValues.findEntry(stream.state, stream.keys, checkpoint, name))))
        .toList();
  }
}
