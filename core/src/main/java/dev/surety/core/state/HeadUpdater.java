package dev.surety.core.state;

import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.Deployments;
import dev.surety.protocol.GenerationRange;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProcessorDeployment;
import dev.surety.protocol.ProcessorOffsets;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamHeadOrBuilder;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies to a stored head the deploys that happened since it was written. No record was appended
 * meanwhile, so each of them happened at the head's next offset. It reads no record.
 */
public final class HeadUpdater {
  private HeadUpdater() {}

  /**
   * Returns the head for a client, in which a checkpoint's lag includes a rebuild that has not
   * started and the work of a version that is about to take over.
   *
   * @param findSuccessor returns the definition that waits for its registration, by processor id
   * @param stateProcessorId the processor whose state is read with the head, or empty. Its cursor
   *     stays that of the state, which is whole until the rebuild starts
   */
  public static StreamHead describeHead(
      PartitionState state,
      StreamKeys keys,
      Function<String, @Nullable ProcessorDefinition> findSuccessor,
      String stateProcessorId) {
    StreamHead.Builder head = state.getHead(keys).toBuilder();
    List<ProcessorDefinition> processors = state.getConfiguration().getProcessorsList();
    for (int index = 0; index < processors.size() && head.getNextOffset() > 0; index++) {
      ProcessorDefinition processor = processors.get(index);
      ProcessorDefinition successor = findSuccessor.apply(processor.getId());
      if (successor != null && state.isAbsent(processor.getId())) {
        boolean rebuilds =
            state.hasCommitted(Rule.DECLARED_STATE_CHANGES)
                ? successor.getStateVersion() > processor.getStateVersion()
                    && Declarations.allowsRebuild(successor)
                : successor.getStateVersion() != processor.getStateVersion();
        handOverCheckpoint(
            state,
            head,
            index,
            getOffsets(head, index).getAbsenceOffset(),
            rebuilds,
            /* isRaised= */ false);
      }
    }
    for (Checkpoint.Builder checkpoint : head.getCheckpointsBuilderList()) {
      if (state.needsRebuild(checkpoint.build())
          && !state.isRemoved(checkpoint.getProcessorId())
          && !checkpoint.getProcessorId().equals(stateProcessorId)) {
        checkpoint.setCursor(Math.min(checkpoint.getStartOffset(), checkpoint.getPendingEnd() - 1));
      } else if (CheckpointPhases.isScanningKeys(checkpoint)) {
        checkpoint.setCursor(
            Math.min(checkpoint.getCursor(), checkpoint.getRebuildUntilOffset() - 1));
      }
    }
    return head.build();
  }

  static StreamHead updateHead(PartitionState state, StreamHead stored) {
    Deployments deployments = state.getDeployments();
    if (stored.getGeneration() == deployments.getGeneration()) {
      return stored;
    }
    List<ProcessorDefinition> processors = state.getConfiguration().getProcessorsList();
    StreamHead.Builder head = stored.toBuilder().setKnownProcessorCount(processors.size());
    long nextOffset = stored.getNextOffset();
    for (int index = stored.getKnownProcessorCount(); index < processors.size(); index++) {
      long startOffset =
          computeStartOffset(stored, processors.get(index), deployments.getProcessors(index));
      if (startOffset < nextOffset) {
        head.addCheckpoints(
            createCheckpoint(processors.get(index), startOffset)
                .setCursor(startOffset)
                .setPendingEnd(nextOffset));
      }
    }
    if (state.isApplyingUnversionedEntry()) {
      return head.build();
    }
    head.setGeneration(deployments.getGeneration()).clearProcessorOffsets();
    long recoveryGeneration = deployments.getRecoveryGeneration();
    head.setRecoveryOffset(
        recoveryGeneration == 0 ? 0 : getRecoveryOffset(stored, recoveryGeneration));
    for (int index = 0; index < processors.size() && nextOffset > 0; index++) {
      ProcessorDeployment deployment = deployments.getProcessors(index);
      ProcessorOffsets offsets = computeOffsets(stored, index, processors.get(index), deployment);
      if (offsets.getStartOffset() > 0
          || offsets.getAbsenceOffset() > 0
          || offsets.getPauseOffset() > 0) {
        head.addProcessorOffsets(offsets);
      }
      boolean rebuilds =
          stored.getGeneration() < deployment.getRebuildGeneration()
              || hasUnversionedRebuild(stored, processors.get(index));
      if (rebuilds || stored.getGeneration() < deployment.getHandoverGeneration()) {
        long handoverOffset =
            isInInheritedAbsence(stored, deployment)
                ? getOffsets(stored, index).getAbsenceOffset()
                : nextOffset;
        boolean isRaised = stored.getGeneration() < deployment.getRaiseGeneration();
        handOverCheckpoint(state, head, index, handoverOffset, rebuilds, isRaised);
      }
      if (deployment.getReplacedTypesCount() > 0) {
        recordBacklogTypes(stored, head, index, processors.get(index).getId(), deployment);
      }
    }
    return head.build();
  }

  public static ProcessorOffsets getOffsets(StreamHeadOrBuilder head, int processorIndex) {
    for (int index = 0; index < head.getProcessorOffsetsCount(); index++) {
      if (head.getProcessorOffsets(index).getProcessorIndex() == processorIndex) {
        return head.getProcessorOffsets(index);
      }
    }
    return ProcessorOffsets.getDefaultInstance();
  }

  /** Returns -1 if the processor has no checkpoint in {@code head}. */
  static int findCheckpointIndex(StreamHeadOrBuilder head, String processorId) {
    for (int index = 0; index < head.getCheckpointsCount(); index++) {
      if (head.getCheckpoints(index).getProcessorId().equals(processorId)) {
        return index;
      }
    }
    return -1;
  }

  public static Checkpoint.Builder createCheckpoint(
      ProcessorDefinition processor, long startOffset) {
    return Checkpoint.newBuilder()
        .setProcessorId(processor.getId())
        .setStateVersion(processor.getStateVersion())
        .setStartOffset(startOffset);
  }

  public static boolean startsAtEarliest(ProcessorDefinition processor) {
    return processor.getStartPosition() == StartPosition.START_POSITION_EARLIEST;
  }

  /** Whether a new processor gets records that idle streams already have. */
  public static boolean startsBeforeRegistration(
      ProcessorDefinition processor, ProcessorDeployment deployment) {
    return startsAtEarliest(processor) || deployment.getStartGeneration() > 0;
  }

  /** Requires that {@code processor} was registered after {@code stored} was written. */
  private static long computeStartOffset(
      StreamHead stored, ProcessorDefinition processor, ProcessorDeployment deployment) {
    if (startsAtEarliest(processor)) {
      return 0;
    }
    return deployment.getStartGeneration() == 0
        ? stored.getNextOffset()
        : getRecoveryOffset(stored, deployment.getStartGeneration());
  }

  private static long getRecoveryOffset(StreamHead stored, long recoveryGeneration) {
    return stored.getGeneration() < recoveryGeneration
        ? stored.getNextOffset()
        : stored.getRecoveryOffset();
  }

  private static ProcessorOffsets computeOffsets(
      StreamHead stored, int index, ProcessorDefinition processor, ProcessorDeployment deployment) {
    ProcessorOffsets.Builder offsets = getOffsets(stored, index).toBuilder();
    if (!startsAtEarliest(processor)) {
      if (index >= stored.getKnownProcessorCount()) {
        offsets.setStartOffset(computeStartOffset(stored, processor, deployment));
      } else if (stored.getGeneration() == 0) {
        int checkpointIndex = findCheckpointIndex(stored, processor.getId());
        offsets
            .setStartIsUpperBound(true)
            .setStartOffset(
                checkpointIndex < 0
                    ? stored.getNextOffset()
                    : stored.getCheckpoints(checkpointIndex).getStartOffset());
      }
    }
    if (!deployment.hasAbsenceGeneration()) {
      offsets.clearAbsenceOffset();
    } else if (stored.getGeneration() < deployment.getAbsenceGeneration()) {
      offsets.setAbsenceOffset(stored.getNextOffset());
    }
    if (deployment.getPauseGeneration() == 0) {
      offsets.clearPauseOffset();
    } else if (stored.getGeneration() < deployment.getPauseGeneration()) {
      offsets.setPauseOffset(stored.getNextOffset());
    }
    return offsets.setProcessorIndex(index).build();
  }

  private static void recordBacklogTypes(
      StreamHead stored,
      StreamHead.Builder head,
      int processorIndex,
      String processorId,
      ProcessorDeployment deployment) {
    int index = findCheckpointIndex(head, processorId);
    if (index < 0
        || stored.getGeneration() >= deployment.getReplacedTypesList().getLast().getEnd()) {
      return;
    }
    boolean isInAbsence =
        isInInheritedAbsence(stored, deployment)
            || (deployment.hasAbsenceGeneration()
                && stored.getGeneration() >= deployment.getAbsenceGeneration());
    Checkpoint.Builder checkpoint = head.getCheckpoints(index).toBuilder();
    AddedTypes.recordBacklog(
        checkpoint,
        deployment,
        stored,
        isInAbsence
            ? getOffsets(stored, processorIndex).getAbsenceOffset()
            : stored.getNextOffset());
    head.setCheckpoints(index, checkpoint);
  }

  /** Whether an unversioned entry changed the state version, and the state is not yet discarded. */
  private static boolean hasUnversionedRebuild(StreamHead stored, ProcessorDefinition processor) {
    int index = stored.getGeneration() == 0 ? findCheckpointIndex(stored, processor.getId()) : -1;
    return index >= 0
        && stored.getCheckpoints(index).getStateVersion() != processor.getStateVersion();
  }

  private static boolean isInInheritedAbsence(StreamHead stored, ProcessorDeployment deployment) {
    for (GenerationRange range : deployment.getInheritedAbsencesList()) {
      if (range.getStart() <= stored.getGeneration() && stored.getGeneration() < range.getEnd()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Makes every record pending that the previous code has not passed: its backlog, and all records
   * from {@code handoverOffset} on. The dispatcher filters them by the new code's event types.
   *
   * @param rebuilds whether the state is discarded whatever its version is
   * @param isRaised whether a stream without a checkpoint has missed a declared rebuild
   */
  private static void handOverCheckpoint(
      PartitionState state,
      StreamHead.Builder head,
      int processorIndex,
      long handoverOffset,
      boolean rebuilds,
      boolean isRaised) {
    ProcessorDefinition processor = state.getConfiguration().getProcessors(processorIndex);
    int index = findCheckpointIndex(head, processor.getId());
    if (index < 0) {
      ProcessorDeployment deployment = state.getDeployments().getProcessors(processorIndex);
      boolean historyMayMatch =
          deployment.getFormerEventTypesCount() > 0 || deployment.hasUnversionedDefinition();
      if (handoverOffset == head.getNextOffset() && !((rebuilds || isRaised) && historyMayMatch)) {
        return;
      }
      index = head.getCheckpointsCount();
      head.addCheckpoints(
          createCheckpoint(processor, getOffsets(head, processorIndex).getStartOffset())
              .setStateVersion(
                  isRaised ? deployment.getRaisedFromStateVersion() : processor.getStateVersion()));
    }
    Checkpoint old = head.getCheckpoints(index);
    boolean hasBacklog = old.getCursor() < old.getPendingEnd();
    head.setCheckpoints(
        index,
        old.toBuilder()
            .setCursor(hasBacklog ? Math.min(old.getCursor(), handoverOffset) : handoverOffset)
            .setPendingEnd(head.getNextOffset())
            .setHandoverEndOffset(head.getNextOffset())
            .setRebuildRequired(old.getRebuildRequired() || rebuilds));
  }
}
