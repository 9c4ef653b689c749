package dev.surety.core.dispatch;

import dev.surety.core.processor.Build;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.CheckpointCondition;
import dev.surety.protocol.Commit;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.Limits;
import dev.surety.protocol.RecordFailure;

/** Builds the commits and failures of hosts, each conditional on the checkpoint that it follows. */
record HostCommands(PartitionState state) {
  CheckpointCondition createCondition(Checkpoint checkpoint) {
    return CheckpointCondition.newBuilder()
        .setSkippedCount(checkpoint.getSkippedOffsetsCount())
        .setProcessorId(checkpoint.getProcessorId())
        .setCursor(checkpoint.getCursor())
        .setEpoch(checkpoint.getEpoch())
        .setOmissionCount(checkpoint.getOmissionCount())
        .setPauseCount(state.getDeployment(checkpoint.getProcessorId()).getPauseCount())
        .setHandoverGeneration(
            state.getDeployment(checkpoint.getProcessorId()).getHandoverGeneration())
        .build();
  }

  static Commit.Builder createCommit(PendingDelivery delivery, DeliveryResult result) {
    Commit.Builder commit =
        delivery
            .range
            .createCommit(delivery.getCursorAfter(result.getProcessedCount()))
            .setCondition(delivery.condition)
            .setNewEpoch(result.getEpoch())
            .setProcessorVersion(delivery.slot.build.getVersion())
            .addAllOutputs(result.getOutputsList());
    if (!result.getEncodedStateChanges().isEmpty()) {
      commit.setEncodedStateChanges(result.getEncodedStateChanges());
    } else {
      commit.addAllStateChanges(EncodedStateEntries.listChanges(result));
    }
    if (delivery.rebuilding
        || result.getStateChangesCount() > 0
        || !result.getEncodedStateChanges().isEmpty()
        || result.getOutputsCount() > 0) {
      commit.setBuildId(delivery.slot.build.id());
    }
    return commit;
  }

  Commit.Builder createEmptyCommit(Checkpoint checkpoint, Build build, DeliveryReader.Range range) {
    return range
        .createCommit(range.endOffset())
        .setCondition(createCondition(checkpoint))
        .setNewEpoch(checkpoint.getEpoch())
        .setProcessorVersion(build.getVersion())
        .setBuildId(build.id());
  }

  static RecordFailure.Builder createFailure(
      CheckpointCondition condition, Build build, long eventOffset, String error) {
    return RecordFailure.newBuilder()
        .setCondition(condition)
        .setEventOffset(eventOffset)
        .setError(InputValidator.truncateMessage(error, Limits.MAX_MESSAGE_LENGTH))
        .setReason(FailureReason.FAILURE_REASON_EVENT_FAILED)
        .setProcessorVersion(build.getVersion())
        .setBuildId(build.id());
  }

  /** Returns a failure that parks the host at its cursor, without a try. */
  RecordFailure.Builder createPark(
      StreamKeys keys, Checkpoint checkpoint, Build build, FailureReason reason) {
    String error = ParkErrors.createError(state, keys, checkpoint, build, reason);
    return createFailure(createCondition(checkpoint), build, checkpoint.getCursor(), error)
        .setReason(reason)
        .setPermanent(true)
        .setAwaitsRebuildDecision(reason == FailureReason.FAILURE_REASON_STATE_REBUILT);
  }
}
