package dev.surety.core.dispatch;

import dev.surety.core.state.CommandResult;
import dev.surety.protocol.CheckpointCondition;
import dev.surety.protocol.Command;
import dev.surety.protocol.Commit;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.StateEntry;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/** Turns the result of an unassigned host's delivery into an atomic commit, a failure, or both. */
final class ResultCommitter {
  private final HostTable hosts;
  private final StateMerger merger;
  private final BiConsumer<String, List<EventOutput>> onCommitSubmitted;

  ResultCommitter(
      HostTable hosts,
      StateMerger merger,
      BiConsumer<String, List<EventOutput>> onCommitSubmitted) {
    this.hosts = hosts;
    this.merger = merger;
    this.onCommitSubmitted = onCommitSubmitted;
  }

  /** Requires a valid result with a processed event or an error. */
  void commitResult(
      PendingDelivery delivery, DeliveryResult result, List<StateEntry> storedEntries) {
    if (result.getProcessedCount() == 0) {
      submitFailure(delivery, result);
      return;
    }
    Host host = delivery.host;
    host.enterState(Host.State.COMMITTING);
    host.adaptEventLimit(result.getProcessedCount(), result.getOutputsCount());
    Commit.Builder commit = HostCommands.createCommit(delivery, result);
    if (host.queue.workers.hasRollout()) {
      commit.setEventCount(result.getProcessedCount());
    }
    if (delivery.spans != null) {
      delivery.spans.exportSpans(result);
      commit.setSpanSeed(delivery.spans.getSeed());
    }
    merger.prepareCommit(
        host.id.stream(), commit, storedEntries, () -> submitCommit(delivery, result, commit));
  }

  /** Repeats the events singly to find the one that is invalid, and fails that one. */
  void handleInvalidResult(PendingDelivery delivery, DeliveryResult result, String error) {
    Host host = delivery.host;
    if (result.getProcessedCount() > 1
        && !host.isInRejectedCommit(delivery.condition.getCursor())) {
      host.singleFromOffset = delivery.condition.getCursor();
      host.singleUntilOffset = delivery.range.endOffset();
      hosts.resumeHost(host);
    } else {
      submitFailure(delivery, DeliveryResult.newBuilder().setError(error).build());
    }
  }

  void submitWorkerExit(PendingDelivery delivery) {
    submitFailure(
        delivery,
        DeliveryResult.newBuilder()
            .setError("The worker exited or stopped responding during this event")
            .setEndangersWorker(true)
            .build());
  }

  private void submitCommit(
      PendingDelivery delivery, DeliveryResult result, Commit.Builder commit) {
    Host host = delivery.host;
    long newCursor = commit.getNewCursor();
    boolean isChunked = commit.hasStateTotals();
    hosts.awaitCommand(
        host,
        Command.newBuilder().setCommit(commit),
        outcome -> {
          if (isChunked) {
            merger.mergeChanges(host.id.stream(), host.id.processorId(), () -> {});
          }
          if (outcome instanceof CommandResult.Rejected(ErrorCode code, String message)
              && code == ErrorCode.ERROR_CODE_INVALID) {
            handleInvalidResult(delivery, result, message);
          } else if (outcome instanceof CommandResult.Applied && !result.getError().isEmpty()) {
            CheckpointCondition condition =
                delivery.condition.toBuilder()
                    .setCursor(newCursor)
                    .setEpoch(result.getEpoch())
                    .clearSkippedCount()
                    .build();
            submitFailure(delivery, result, condition, newCursor);
          } else {
            hosts.resumeHost(host);
          }
        });
    onCommitSubmitted.accept(host.id.stream(), result.getOutputsList());
  }

  private void submitFailure(PendingDelivery delivery, DeliveryResult result) {
    if (delivery.spans != null) {
      delivery.spans.exportSpans(result);
    }
    submitFailure(delivery, result, delivery.condition, delivery.getCursorAfter(0));
  }

  private void submitFailure(
      PendingDelivery delivery, DeliveryResult result, CheckpointCondition condition, long offset) {
    Host host = delivery.host;
    host.failedWorkerWeight = OptionalLong.of(delivery.slot.getWeight(host.id.stream()));
    boolean exhaustsHeap = result.getOutOfMemory() && delivery.isRunningAlone();
    hosts.submitFailure(
        host,
        HostCommands.createFailure(condition, delivery.slot.build, offset, result.getError())
            .setEndangersWorker(result.getEndangersWorker() || exhaustsHeap),
        result.getOutOfMemory());
  }
}
