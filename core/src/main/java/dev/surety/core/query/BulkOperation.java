package dev.surety.core.query;

import dev.surety.core.checkpoint.FailureDecisions;
import dev.surety.core.dispatch.Dispatcher;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.obligation.ObligationRecovery;
import dev.surety.core.processor.DiscardedTimers;
import dev.surety.core.processor.Failures;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkItem;
import dev.surety.protocol.BulkPage;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Command;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.ListTimersRequest;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.RequestRerun;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerPage;
import dev.surety.protocol.TimerReference;
import dev.surety.protocol.TimerView;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One page of an operator's action on many items. A page reads and changes a bounded amount, and
 * the leader retains nothing between pages.
 */
final class BulkOperation {
  private static final int MAX_ITEM_COUNT = 512;

  private final LeaderContext context;
  private final PartitionState state;
  private final Dispatcher dispatcher;
  private final BulkRequest request;
  private final Consumer<PartitionResponse> onResponse;
  private final BulkPage.Builder page = BulkPage.newBuilder();
  private final int limit;

  /** The commands without a result, and the scan itself. */
  private int pendingCount = 1;

  private boolean answered;

  BulkOperation(
      LeaderContext context,
      Dispatcher dispatcher,
      BulkRequest request,
      Consumer<PartitionResponse> onResponse) {
    this.context = context;
    this.state = context.state();
    this.dispatcher = dispatcher;
    this.request = request;
    this.onResponse = onResponse;
    limit = Math.clamp(request.getLimit(), 1, MAX_ITEM_COUNT);
  }

  void runPage(StreamKeys keys) {
    if (state.getConfiguration().getVersion() < request.getConfigurationVersion()) {
      sendResponse(
          Responses.createError(
              ErrorCode.ERROR_CODE_UNAVAILABLE,
              "The partition has not committed the current configuration yet"));
      return;
    }
    if (request.getAction() != BulkAction.BULK_ACTION_NONE && context.batcher().isOverloaded()) {
      sendResponse(
          Responses.createError(
              ErrorCode.ERROR_CODE_OVERLOADED, "The partition has too many writes queued"));
      return;
    }
    switch (request.getAction()) {
      case BULK_ACTION_CANCEL -> cancelObligations(keys);
      case BULK_ACTION_RETRY, BULK_ACTION_SKIP, BULK_ACTION_DELIVER_TIMERS ->
          releaseParkedEvents(keys);
      case BULK_ACTION_RERUN -> rerunEvents(keys);
      case BULK_ACTION_RESTORE_TIMERS -> restoreTimers(keys);
      case BULK_ACTION_RESOLVE, BULK_ACTION_RESUBMIT, BULK_ACTION_CONFIRM_TIMERS ->
          decideWithheldWork(keys);
      case BULK_ACTION_NONE, BULK_ACTION_CONFIRM_CREDENTIALS, UNRECOGNIZED -> {}
    }
    finishStep();
  }

  private void decideWithheldWork(StreamKeys scope) {
    if (state.hasCommitted(Rule.WITHHELD_WORK)) {
      new WithheldScanner(context, request, limit, page, this::submitDecision).scanPage(scope);
    } else {
      sendResponse(WithheldScanner.UPGRADE_REQUIRED);
    }
  }

  private void restoreTimers(StreamKeys scope) {
    ListTimersRequest listing =
        ListTimersRequest.newBuilder()
            .setSelector(request.getSelector())
            .setDiscarded(true)
            .setPageToken(request.getPageToken())
            .setLimit(limit)
            .build();
    TimerPage timers = TimerLister.listTimers(state, scope, listing).getTimers();
    page.setNextPageToken(timers.getNextPageToken());
    for (TimerView view : timers.getTimersList()) {
      TimerReference timer =
          TimerReference.newBuilder()
              .setProcessorId(view.getProcessorId())
              .setName(view.getName())
              .setEventId(view.getTimer().getEventId())
              .setDueAtMs(view.getTimer().getDueAtMs())
              .build();
      BulkItem.Builder item = page.addItemsBuilder().setStream(view.getStream()).setTimer(timer);
      item.setRefusal(
          view.getTimer().getOverdueAtImport() && !request.getIncludesOverdue()
              ? "overdue"
              : DiscardedTimers.findRefusal(state, new StreamKeys(view.getStream()), timer));
      if (item.getRefusal().isEmpty()) {
        submitDecision(item, OperatorRequest.newBuilder().setRestoreTimer(timer));
      }
    }
  }

  private void rerunEvents(StreamKeys scope) {
    var scanner = new RerunScanner(state, request, limit, page, createRerunId(), this::submitRerun);
    String conflict = scanner.findConflict();
    if (conflict == null) {
      scanner.scanStreams(scope);
    } else {
      sendResponse(Responses.createError(ErrorCode.ERROR_CODE_CONFLICT, conflict));
    }
  }

  private long createRerunId() {
    return context.ports().random().nextLong(1, Long.MAX_VALUE);
  }

  /** The withheld obligations follow the open ones, since an open one can become withheld. */
  private void cancelObligations(StreamKeys scope) {
    Key withheldPrefix = ObligationQueries.createPrefix(scope, Table.WITHHELD);
    if (request.getPageToken().startsWith(Responses.createPageToken(Table.WITHHELD.createKey()))) {
      decideWithheldWork(scope);
      return;
    }
    cancelOpenObligations(scope);
    if (page.getNextPageToken().isEmpty()
        && state.getRestorePolicy().lossyCount() > 0
        && state.hasCommitted(Rule.WITHHELD_DECISIONS)) {
      page.setNextPageToken(Responses.createPageToken(withheldPrefix));
    }
  }

  private void cancelOpenObligations(StreamKeys scope) {
    var entries =
        state.scan(
            ObligationQueries.createPrefix(scope, Table.OPEN_OBLIGATIONS),
            Responses.parsePageToken(request.getPageToken()),
            MAX_ITEM_COUNT,
            OpenObligation.parser());
    Key nextKey = entries.nextKey();
    long readBytes = 0;
    for (var entry : entries.entries()) {
      if (page.getItemsCount() == limit || readBytes >= Responses.MAX_PAGE_BYTES) {
        nextKey = entry.key();
        break;
      }
      String stream = StreamKeys.parseStream(entry.key());
      long offset = StreamKeys.parseOffset(entry.key());
      StreamRecord record = state.log.getRecord(new StreamKeys(stream), offset);
      readBytes += record.getSerializedSize();
      if (!Selectors.matchesObligation(request.getSelector(), stream, record)) {
        continue;
      }
      BulkItem.Builder item =
          page.addItemsBuilder().setStream(stream).setOffset(offset).setObligationOffset(offset);
      OpenObligation open = state.accountForRecovery(new StreamKeys(stream), offset, entry.value());
      if (!ObligationRecovery.canCancel(state, open)) {
        item.setRefusal("too_late");
      } else if (EffectRules.isWithdrawn(open)) {
        item.setRefusal("already_withdrawn");
      } else {
        submitDecision(item, OperatorRequest.newBuilder().setCancelOffset(offset));
      }
    }
    page.setNextPageToken(Responses.createPageToken(nextKey));
  }

  private void releaseParkedEvents(StreamKeys scope) {
    var entries =
        state.scan(
            ObligationQueries.createPrefix(scope, Table.FAILURES),
            Responses.parsePageToken(request.getPageToken()),
            limit,
            OffsetValue.parser());
    page.setNextPageToken(Responses.createPageToken(entries.nextKey()));
    for (var entry : entries.entries()) {
      String stream = StreamKeys.parseStream(entry.key());
      Checkpoint checkpoint =
          Objects.requireNonNull(
              state.findCheckpoint(new StreamKeys(stream), StreamKeys.parseScope(entry.key())));
      if (checkpoint.getFailure().getParked()
          && Selectors.matchesFailure(state, request.getSelector(), stream, checkpoint)) {
        releaseParkedEvent(stream, checkpoint);
      }
    }
  }

  /** A decision about a rebuild needs a request that selects the failure's reason. */
  private void releaseParkedEvent(String stream, Checkpoint checkpoint) {
    ProcessorFailure failure = checkpoint.getFailure();
    boolean skips = request.getAction() == BulkAction.BULK_ACTION_SKIP;
    ParkedEvent event =
        ParkedEvent.newBuilder()
            .setProcessorId(checkpoint.getProcessorId())
            .setEventOffset(failure.getEventOffset())
            .setFailureId(Failures.getId(failure))
            .setDeliversTimer(request.getAction() == BulkAction.BULK_ACTION_DELIVER_TIMERS)
            .build();
    BulkItem.Builder item =
        page.addItemsBuilder().setStream(stream).setOffset(failure.getEventOffset());
    FailureReason reason = Failures.getReason(failure);
    boolean hasFailureIds = state.hasCommitted(Rule.FAILURE_IDS);
    if (hasFailureIds
        && (Failures.decidesRebuild(reason)
            || (skips && FailureDecisions.discardsState(state, checkpoint)))
        && request.getSelector().getFailureReason() != reason) {
      item.setRefusal("needs_reason");
    } else if (hasFailureIds
        && FailureDecisions.findRefusal(state, checkpoint, event, skips) != null) {
      item.setRefusal("not_allowed");
    } else {
      OperatorRequest.Builder decision = OperatorRequest.newBuilder();
      submitDecision(item, skips ? decision.setSkip(event) : decision.setRetry(event));
    }
  }

  private void submitDecision(BulkItem.Builder item, OperatorRequest.Builder decision) {
    decision.setOperator(request.getOperator()).setComment(request.getComment());
    submitCommand(
        Command.newBuilder().setStream(item.getStream()).setOperator(decision),
        result -> {
          if (result instanceof CommandResult.Rejected) {
            item.setRefusal("changed");
          } else if (decision.hasSkip()) {
            dispatcher.reviewParkedHost(item.getStream(), decision.getSkip().getProcessorId());
          }
        });
  }

  private void submitRerun(
      String stream, RequestRerun.Builder rerun, List<BulkItem.Builder> items, boolean isLastPage) {
    if (rerun.getStartsRebuild() && !request.getDryRun() && !isLastPage) {
      dispatcher.delayRebuild(stream, rerun.getProcessorId());
    }
    rerun.setOperator(request.getOperator()).setComment(request.getComment());
    submitCommand(
        Command.newBuilder().setStream(stream).setRequestRerun(rerun),
        result -> {
          if (isLastPage) {
            dispatcher.endRebuildDelay(stream, rerun.getProcessorId());
          }
          Set<Long> markedOffsets =
              result instanceof CommandResult.Applied applied
                  ? Set.copyOf(applied.offsets())
                  : Set.of();
          items.stream()
              .filter(item -> !markedOffsets.contains(item.getOffset()))
              .forEach(item -> item.setRefusal("changed"));
        });
  }

  private void submitCommand(Command.Builder command, Consumer<CommandResult> onResult) {
    if (request.getDryRun()) {
      return;
    }
    pendingCount++;
    context
        .batcher()
        .submit(
            command,
            result -> {
              if (result instanceof CommandResult.Rejected(ErrorCode code, String message)
                  && code == ErrorCode.ERROR_CODE_UNAVAILABLE) {
                sendResponse(Responses.createError(code, message));
              } else {
                onResult.accept(result);
                finishStep();
              }
            });
  }

  private void finishStep() {
    if (--pendingCount == 0) {
      sendResponse(PartitionResponse.newBuilder().setBulk(page).build());
    }
  }

  private void sendResponse(PartitionResponse response) {
    if (!answered) {
      answered = true;
      onResponse.accept(response);
    }
  }
}
