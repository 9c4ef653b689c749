package dev.surety.core.query;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import java.util.function.Consumer;

/**
 * Delays the replies that a restore from the archive could contradict: those to an operator's
 * change or to sent events, and reads that can show an outcome.
 */
final class ArchivedReplies {
  static final PartitionResponse UNCONFIRMED =
      Responses.createError(
          ErrorCode.ERROR_CODE_CONFLICT,
          "The cluster was restored from an archive; run `surety recovery confirm` first");

  /** Ends before a request's own timeout, so that the client learns the cause. */
  private static final long TIMEOUT_MS = 3_000;

  private static final PartitionResponse CHANGE_NOT_ARCHIVED =
      Responses.createError(
          ErrorCode.ERROR_CODE_NOT_ARCHIVED,
          "The change is applied, but the archive does not have it yet; see `surety archive status`");

  private static final PartitionResponse READ_NOT_ARCHIVED =
      Responses.createError(
          ErrorCode.ERROR_CODE_NOT_ARCHIVED,
          "The archive does not have the latest outcomes yet; see `surety archive status`");

  private ArchivedReplies() {}

  /** A bulk request without an action only waits for a configuration that is already committed. */
  static boolean requiresConfirmation(PartitionRequest request) {
    return isOperatorChange(request)
        && !(request.hasBulk() && request.getBulk().getAction() == BulkAction.BULK_ACTION_NONE);
  }

  private static boolean isOperatorChange(PartitionRequest request) {
    return request.hasOperator()
        || request.hasErase()
        || (request.hasBulk() && !request.getBulk().getDryRun());
  }

  static Consumer<PartitionResponse> delayReply(
      LeaderContext context, PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    // A wait has its own timeout, and is delayed only if it has outcomes.
    if ((request.hasAppend() && !request.getAppend().hasSent())
        || request.hasWait()
        || request.hasLateEvidence()
        || request.hasGetStatistics()
        || request.hasAdvanceLog()
        || request.hasGetErasure()
        || request.hasListErasures()) {
      return onResponse;
    }
    return response -> {
      boolean isFinal =
          !response.hasError()
              || response.getError().getCode() == ErrorCode.ERROR_CODE_UNDELIVERABLE;
      boolean mayWait = context.state().hasBarrier() && isFinal;
      long index = mayWait ? getRequiredIndex(context.state(), request) : 0;
      if (context.barrier().isArchived(index)) {
        onResponse.accept(response);
        return;
      }
      PartitionResponse error = isOperatorChange(request) ? CHANGE_NOT_ARCHIVED : READ_NOT_ARCHIVED;
      context
          .barrier()
          .awaitUpload(
              index, TIMEOUT_MS, isArchived -> onResponse.accept(isArchived ? response : error));
    };
  }

  private static long getRequiredIndex(PartitionState state, PartitionRequest request) {
    if (isOperatorChange(request) || request.getAppend().hasSent()) {
      return state.getAppliedIndex();
    }
    if (!request.getStream().isEmpty()) {
      return state.getHead(new StreamKeys(request.getStream())).getUnfulfilledIndex();
    }
    // Of the reads of a whole partition, only the feed shows fulfilled outcomes.
    return Math.max(
        state.getArchive().getUnfulfilledIndex(),
        request.hasReadOutcomes() ? state.getArchive().getOutcomeIndex() : 0);
  }
}
