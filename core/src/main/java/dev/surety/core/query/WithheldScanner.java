package dev.surety.core.query;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.UnconfirmedTimers;
import dev.surety.core.obligation.LaneProgress;
import dev.surety.core.obligation.OutcomeResolutions;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.rerun.ResubmitRules;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkItem;
import dev.surety.protocol.BulkPage;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.ResolveDoubt;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerReference;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Selects one page of the obligations or timers that {@link RestorePolicy} withholds. */
final class WithheldScanner {
  static final PartitionResponse UPGRADE_REQUIRED =
      Responses.createError(
          ErrorCode.ERROR_CODE_CONFLICT,
          "Work from before a recovery needs feature version 3. Finish upgrading the nodes");

  private static final int MAX_SCAN_COUNT = 2048;

  /** The refusals of a resubmit that a later command of the operator can end. */
  private static final Set<String> TEMPORARY_REFUSALS =
      Set.of("predates_restore", "unknown_provider", "behind_earlier", "overtaken");

  private final LeaderContext context;
  private final PartitionState state;
  private final BulkRequest request;
  private final int limit;
  private final BulkPage.Builder page;
  private final BiConsumer<BulkItem.Builder, OperatorRequest.Builder> onDecision;
  private long readBytes;
  private @Nullable ResubmitOrder order;

  /**
   * @param onDecision gets each item of {@code page} that is not refused
   */
  WithheldScanner(
      LeaderContext context,
      BulkRequest request,
      int limit,
      BulkPage.Builder page,
      BiConsumer<BulkItem.Builder, OperatorRequest.Builder> onDecision) {
    this.context = context;
    this.state = context.state();
    this.request = request;
    this.limit = limit;
    this.page = page;
    this.onDecision = onDecision;
  }

  void scanPage(StreamKeys scope) {
    if (request.getAction() == BulkAction.BULK_ACTION_CONFIRM_TIMERS) {
      scanTable(scope, Table.TIMERS, PendingTimer.parser(), this::visitTimer);
    } else if (request.getAction() == BulkAction.BULK_ACTION_CANCEL) {
      scanTable(scope, Table.WITHHELD, OffsetValue.parser(), entry -> visitCancel(entry.key()));
    } else if (request.getAction() == BulkAction.BULK_ACTION_RESUBMIT) {
      scanTable(scope, Table.WITHHELD, OffsetValue.parser(), entry -> visitResubmit(entry.key()));
    } else {
      scanTable(scope, Table.WITHHELD, OffsetValue.parser(), entry -> visitResolve(entry.key()));
    }
  }

  private <T extends MessageLite> void scanTable(
      StreamKeys scope, Table table, Parser<T> parser, Consumer<BufferedStore.Entry<T>> visitor) {
    BufferedStore.Page<T> entries =
        state.scan(
            ObligationQueries.createPrefix(scope, table),
            Responses.parsePageToken(request.getPageToken()),
            MAX_SCAN_COUNT,
            parser);
    Key nextKey = entries.nextKey();
    for (BufferedStore.Entry<T> entry : entries.entries()) {
      if (page.getItemsCount() == limit || readBytes >= Responses.MAX_PAGE_BYTES) {
        nextKey = entry.key();
        break;
      }
      visitor.accept(entry);
    }
    page.setNextPageToken(Responses.createPageToken(nextKey));
  }

  private void visitTimer(BufferedStore.Entry<PendingTimer> entry) {
    String stream = StreamKeys.parseStream(entry.key());
    TimerReference timer =
        TimerReference.newBuilder()
            .setProcessorId(StreamKeys.parseScope(entry.key()))
            .setName(StreamKeys.parseName(entry.key()))
            .setEventId(entry.value().getEventId())
            .setDueAtMs(entry.value().getDueAtMs())
            .build();
    readBytes += entry.value().getSerializedSize();
    if (!UnconfirmedTimers.isUnconfirmed(state, entry)
        || !Selectors.matchesTimer(request.getSelector(), stream, timer)) {
      return;
    }
    BulkItem.Builder item = page.addItemsBuilder().setStream(stream).setTimer(timer);
    if (request.getSelector().getTimerName().isEmpty() && isRescheduled(stream, entry.value())) {
      item.setRefusal("rescheduled");
    } else {
      onDecision.accept(item, OperatorRequest.newBuilder().setConfirmTimer(timer));
    }
  }

  /**
   * Whether {@code timer} was set after a recovery, or its event can be dated after one. A lost
   * history may have had that event earlier, so the due time does not show that the timer has not
   * fired there.
   */
  private boolean isRescheduled(String stream, PendingTimer timer) {
    if (timer.getRescheduled() || !timer.hasOrigin()) {
      return timer.getRescheduled();
    }
    var keys = new StreamKeys(stream);
    long sourceOffset = timer.getOrigin().getSourceOffset();
    // A trimmed source counts as the latest trimmed record, and as no client's event.
    StreamRecord source =
        state.log.isTrimmed(keys, sourceOffset)
            ? StreamRecord.newBuilder()
                .setTimeMs(state.getHead(keys).getTrim().getMaxRecordTimeMs())
                .build()
            : state.log.getRecord(keys, sourceOffset);
    readBytes += source.getSerializedSize();
    RestorePolicy policy = state.getRestorePolicy();
    // The time of an earlier recovery is not stored. Only a client's event is sure to precede it.
    boolean mayFollowEarlierRecovery =
        policy.predatesLoss(timer.getRecoveryCount() + 1)
            && (!source.hasEvent() || source.hasOriginTimeMs());
    return mayFollowEarlierRecovery || RecordEvents.getTimeMs(source) >= policy.recoveredAtMs();
  }

  private void visitResolve(Key key) {
    String stream = StreamKeys.parseStream(key);
    long offset = StreamKeys.parseOffset(key);
    StreamRecord record = readRecord(key);
    ObligationRecorded recorded = record.getObligationRecorded();
    if (Selectors.matchesObligation(request.getSelector(), stream, record)
        && !state.getRestorePolicy().isDenied(recorded)) {
      addItem(
          key,
          findResolveRefusal(stream, recorded),
          OperatorRequest.newBuilder()
              .setResolve(
                  ResolveDoubt.newBuilder().setOffset(offset).setOutcome(request.getFinding())));
    }
  }

  private void visitCancel(Key key) {
    StreamRecord record = readRecord(key);
    if (Selectors.matchesObligation(request.getSelector(), StreamKeys.parseStream(key), record)) {
      Cause withdrawal = record.getObligationRecorded().getRestoreMark().getWithdrawalCause();
      addItem(
          key,
          withdrawal == Cause.CAUSE_NONE ? "" : "already_withdrawn",
          OperatorRequest.newBuilder().setCancelOffset(StreamKeys.parseOffset(key)));
    }
  }

  private void visitResubmit(Key key) {
    String stream = StreamKeys.parseStream(key);
    if (order == null || !order.getKeys().getStream().equals(stream)) {
      boolean startsPage = order == null;
      order = new ResubmitOrder(state, stream);
      if (startsPage) {
        checkEarlierPages(order, key);
      }
    }
    String refusal = checkResubmit(order, key, /* isInPage= */ true);
    if (refusal != null) {
      addItem(
          key,
          refusal,
          OperatorRequest.newBuilder()
              .setResubmitOffset(StreamKeys.parseOffset(key))
              .setKeepsDeadline(state.hasCommitted(Rule.RESTORED_COPIES))
              .setKeepsOrder(
                  state.hasCommitted(Rule.WITHHELD_DECISIONS) && !request.getIncludesOvertaken()));
    }
  }

  /**
   * Reads what the stream still lists before {@code firstKey}. The leader keeps no page's state.
   */
  private void checkEarlierPages(ResubmitOrder lanes, Key firstKey) {
    Key prefix = lanes.getKeys().createKey(Table.WITHHELD);
    int count = 0;
    for (Key next = prefix;
        next != null && next.compareTo(firstKey) < 0 && count < MAX_SCAN_COUNT; ) {
      BufferedStore.Page<OffsetValue> entries =
          state.scan(prefix, next, MAX_SCAN_COUNT / 4, OffsetValue.parser());
      for (BufferedStore.Entry<OffsetValue> entry : entries.entries()) {
        if (entry.key().compareTo(firstKey) < 0) {
          checkResubmit(lanes, entry.key(), /* isInPage= */ false);
          count++;
        }
      }
      next = entries.nextKey();
    }
    // A dry run removes no item, so only there a long list does not mean that items were omitted.
    if (count >= MAX_SCAN_COUNT && !request.getDryRun()) {
      lanes.blockAllLanes();
    }
    readBytes = 0;
  }

  /**
   * Returns the refusal of the obligation at {@code key}, or null if it is not selected. Blocks its
   * lane if it stays listed, unless no later bulk resubmit will send it.
   */
  private @Nullable String checkResubmit(ResubmitOrder lanes, Key key, boolean isInPage) {
    String stream = StreamKeys.parseStream(key);
    long offset = StreamKeys.parseOffset(key);
    StreamRecord record = readRecord(key);
    ObligationRecorded recorded = record.getObligationRecorded();
    String refusal = findResubmitRefusal(stream, offset, recorded);
    if (refusal.isEmpty()
        && !request.getIncludesOvertaken()
        && LaneProgress.isOvertaken(state, lanes.getKeys(), offset, recorded.getRequest())) {
      refusal = "overtaken";
    } else if (refusal.isEmpty() && lanes.isBlocked(offset, recorded.getRequest())) {
      refusal = "behind_earlier";
    }
    boolean isSelected = Selectors.matchesObligation(request.getSelector(), stream, record);
    boolean isResubmitted = isSelected && (isInPage || request.getDryRun());
    if (refusal.isEmpty() ? !isResubmitted : TEMPORARY_REFUSALS.contains(refusal)) {
      lanes.blockLane(recorded.getRequest());
    }
    return isSelected ? refusal : null;
  }

  private StreamRecord readRecord(Key key) {
    StreamRecord record =
        state.log.getStoredRecord(
            new StreamKeys(StreamKeys.parseStream(key)), StreamKeys.parseOffset(key));
    readBytes += record.getSerializedSize();
    return record;
  }

  private void addItem(Key key, String refusal, OperatorRequest.Builder decision) {
    long offset = StreamKeys.parseOffset(key);
    BulkItem.Builder item =
        page.addItemsBuilder()
            .setStream(StreamKeys.parseStream(key))
            .setOffset(offset)
            .setObligationOffset(offset)
            .setRefusal(refusal);
    if (refusal.isEmpty()) {
      // The decision reads the payload too.
      readBytes +=
          state.log.getRecord(new StreamKeys(item.getStream()), offset).getSerializedSize();
      onDecision.accept(item, decision);
    }
  }

  /** Findings, lookups and timers withhold more work, which the operator has not compared. */
  private String findResolveRefusal(String stream, ObligationRecorded recorded) {
    // A sent event that its target has lost is listed by a note.
    long listingOffset =
        recorded.hasDelivery() ? recorded.getNoteOffsets(0) : recorded.getSettledOffset();
    StreamRecord outcome = state.log.getRecord(new StreamKeys(stream), listingOffset);
    if (request.hasListedAtMs() && outcome.getTimeMs() >= request.getListedAtMs()) {
      return "not_listed";
    }
    Contract contract = state.getCurrentProvider(recorded.getRequest().getProvider()).getContract();
    return OutcomeResolutions.deniesEffect(request.getFinding())
            && state.getRestorePolicy().getRemainingLapseMs(contract, context.getTimeRange()) > 0
        ? "too_early"
        : "";
  }

  /** Without the recovery, a withdrawn or overdue obligation would not have been sent either. */
  private String findResubmitRefusal(String stream, long offset, ObligationRecorded recorded) {
    ResubmitRules.Refusal refusal = new ResubmitRules(state, stream).findRefusal(offset);
    if (refusal != null) {
      return refusal.reason();
    }
    Cause withdrawal = recorded.getRestoreMark().getWithdrawalCause();
    if (withdrawal == Cause.CAUSE_DEADLINE
        || (recorded.hasExpiresAtMs() && recorded.getExpiresAtMs() <= context.getWallMs())) {
      return "overdue";
    }
    return withdrawal == Cause.CAUSE_NONE ? "" : "withdrawn";
  }
}
