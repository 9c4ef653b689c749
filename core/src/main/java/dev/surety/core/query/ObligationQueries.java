package dev.surety.core.query;

import com.google.protobuf.ByteString;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.obligation.LaneHoldApplier;
import dev.surety.core.obligation.OutcomeResolutions;
import dev.surety.core.obligation.WithheldIndex;
import dev.surety.core.reconcile.Reconciler;
import dev.surety.core.rerun.RerunRules;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.LaneHold;
import dev.surety.protocol.Limits;
import dev.surety.protocol.ListObligationsRequest;
import dev.surety.protocol.ObligationFilter;
import dev.surety.protocol.ObligationPage;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.Selector;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.WaitReason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes obligations, with the reason why each open one is waiting. */
final class ObligationQueries {
  /** Entries that one filtered request reads, so that it cannot stall the partition. */
  private static final int FILTERED_SCAN_COUNT = 4096;

  /**
   * The keys that may match, each ending in an offset, and where the listing continues.
   *
   * @param scanned the open obligations that the scan has already read, by key
   */
  private record Candidates(
      List<Key> keys, @Nullable Key nextKey, Map<Key, OpenObligation> scanned) {
    Candidates(List<Key> keys, @Nullable Key nextKey) {
      this(keys, nextKey, Map.of());
    }
  }

  private record LaneId(String stream, String provider, String target) {}

  private final PartitionState state;
  private final Reconciler reconciler;

  ObligationQueries(PartitionState state, Reconciler reconciler) {
    this.state = state;
    this.reconciler = reconciler;
  }

  PartitionResponse getObligation(StreamKeys keys, long offset) {
    StreamRecord record = state.log.findRecord(keys, offset);
    if (record == null || !record.hasObligationRecorded()) {
      return Responses.createError(
          ErrorCode.ERROR_CODE_NOT_FOUND, "No obligation is recorded at offset " + offset);
    }
    return PartitionResponse.newBuilder()
        .setObligation(createView(keys, offset, record, null, new HashMap<>()))
        .build();
  }

  PartitionResponse listObligations(StreamKeys keys, ListObligationsRequest request) {
    ObligationFilter filter = request.getFilter();
    boolean readsHistory =
        filter == ObligationFilter.OBLIGATION_FILTER_SETTLED
            || filter == ObligationFilter.OBLIGATION_FILTER_ALL;
    if (readsHistory && keys.getStream().isEmpty()) {
      return Responses.createError(
          ErrorCode.ERROR_CODE_INVALID, "state: settled obligations are listed by stream");
    }
    int limit = Math.clamp(request.getLimit(), 1, Limits.MAX_PAGE_SIZE);
    Key from = Responses.parsePageToken(request.getPageToken());
    if (readsHistory && from != null && !isRecordKey(keys, from)) {
      return Responses.createError(
          ErrorCode.ERROR_CODE_INVALID, "page token: it belongs to another listing");
    }
    Candidates candidates =
        request.getOffsetsCount() > 0
            ? listOffsets(keys, request)
            : readsHistory
                ? listRecords(keys, from, request.getSelector())
                : scanIndex(keys, request, from, limit);
    ObligationPage.Builder page = ObligationPage.newBuilder();
    Key nextKey = candidates.nextKey();
    Map<LaneId, LaneEnds> lanes = new HashMap<>();
    long readBytes = 0;
    for (Key key : candidates.keys()) {
      if (page.getObligationsCount() == limit || readBytes >= Responses.MAX_PAGE_BYTES) {
        nextKey = key;
        break;
      }
      var streamKeys = new StreamKeys(StreamKeys.parseStream(key));
      long offset = StreamKeys.parseOffset(key);
      StreamRecord record = state.log.getRecord(streamKeys, offset);
      readBytes += record.getSerializedSize();
      if (record.hasObligationRecorded()
          && Selectors.matchesObligation(request.getSelector(), streamKeys.getStream(), record)
          && matchesProvider(request, record.getObligationRecorded().getRequest().getProvider())) {
        ObligationView view =
            createView(streamKeys, offset, record, candidates.scanned().get(key), lanes);
        readBytes += view.getSerializedSize() - view.getRecorded().getSerializedSize();
        if (matchesFilter(filter, view)) {
          page.addObligations(view);
        }
      }
    }
    ByteString token = Responses.createPageToken(nextKey);
    return PartitionResponse.newBuilder().setObligations(page.setNextPageToken(token)).build();
  }

  private Candidates scanIndex(
      StreamKeys keys, ListObligationsRequest request, @Nullable Key from, int limit) {
    boolean doubtsOnly = request.getFilter() == ObligationFilter.OBLIGATION_FILTER_IN_DOUBT;
    int scanCount =
        doubtsOnly
                || !request.getProvider().isEmpty()
                || request.getSelector().getSerializedSize() > 0
            ? FILTERED_SCAN_COUNT
            : limit + 1;
    boolean listsWithheld =
        request.getFilter() == ObligationFilter.OBLIGATION_FILTER_WITHHELD
            || request.getFilter() == ObligationFilter.OBLIGATION_FILTER_DENIED;
    if (listsWithheld
        || request.getFilter() == ObligationFilter.OBLIGATION_FILTER_OUTCOME_UNKNOWN) {
      Key prefix = createPrefix(keys, listsWithheld ? Table.WITHHELD : Table.UNKNOWN_OUTCOMES);
      var page =
          state.scan(
              prefix, from, listsWithheld ? FILTERED_SCAN_COUNT : scanCount, OffsetValue.parser());
      return new Candidates(
          page.entries().stream().map(BufferedStore.Entry::key).toList(), page.nextKey());
    }
    Key prefix = createPrefix(keys, Table.OPEN_OBLIGATIONS);
    var page = state.scan(prefix, from, scanCount, OpenObligation.parser());
    Map<Key, OpenObligation> matches = new LinkedHashMap<>();
    for (var entry : page.entries()) {
      var streamKeys = new StreamKeys(StreamKeys.parseStream(entry.key()));
      OpenObligation open =
          state.accountForRecovery(streamKeys, StreamKeys.parseOffset(entry.key()), entry.value());
      if (matchesProvider(request, open.getProvider())
          && (!doubtsOnly || EffectRules.mayHaveEffect(open))) {
        matches.put(entry.key(), open);
      }
    }
    return new Candidates(List.copyOf(matches.keySet()), page.nextKey(), matches);
  }

  private static Candidates listOffsets(StreamKeys keys, ListObligationsRequest request) {
    return new Candidates(
        request.getOffsetsList().stream()
            .map(offset -> keys.createKey(Table.RECORDS, offset))
            .toList(),
        null);
  }

  /** Starts at the first retained record, unless the listing selects a time that is trimmed. */
  private Candidates listRecords(StreamKeys keys, @Nullable Key from, Selector selector) {
    StreamHead head = state.getHead(keys);
    long endOffset = head.getNextOffset();
    long offset = from == null ? head.getFirstOffset() : StreamKeys.parseOffset(from);
    if (from == null
        && selector.hasSinceMs()
        && selector.getSinceMs() <= head.getTrim().getMaxRecordTimeMs()) {
      state.log.requireRetained(keys, offset - 1);
    }
    List<Key> recordKeys = new ArrayList<>();
    for (; offset < endOffset && recordKeys.size() < FILTERED_SCAN_COUNT; offset++) {
      recordKeys.add(keys.createKey(Table.RECORDS, offset));
    }
    return new Candidates(
        recordKeys, offset < endOffset ? keys.createKey(Table.RECORDS, offset) : null);
  }

  /**
   * @param scanned the open obligation at {@code offset}, or null if the caller has not read it
   * @param lanes the lanes that this request has already read
   */
  private ObligationView createView(
      StreamKeys keys,
      long offset,
      StreamRecord record,
      @Nullable OpenObligation scanned,
      Map<LaneId, LaneEnds> lanes) {
    ObligationRecorded recorded = record.getObligationRecorded();
    ObligationView.Builder view =
        ObligationView.newBuilder()
            .setStream(keys.getStream())
            .setOffset(offset)
            .setRecordedAtMs(record.getTimeMs())
            .setRecorded(recorded);
    recorded
        .getDecisionOffsetsList()
        .forEach(decision -> view.addDecisions(state.log.getRecord(keys, decision)));
    if (recorded.hasSettledOffset()) {
      StreamRecord settled = state.log.getRecord(keys, recorded.getSettledOffset());
      recorded.getNoteOffsetsList().forEach(note -> view.addNotes(state.log.getRecord(keys, note)));
      boolean isFinal =
          view.getNotesCount() == 0
              && settled.getObligationSettled().getOutcome().getCause()
                  != Cause.CAUSE_OUTCOME_UNKNOWN;
      StreamRecord finding =
          OutcomeResolutions.findEffectiveNote(
              settled.getObligationSettled().getOutcome(), view.getNotesList());
      if (finding != null) {
        view.setFinding(finding);
      }
      boolean requiresDenial = OutcomeResolutions.requiresDenial(state, keys, offset);
      return view.setRequiresDenial(requiresDenial)
          .setSettled(settled.getObligationSettled())
          .setNeedsAttention(
              !isFinal
                  && (OutcomeResolutions.requiresManualResolution(state, keys, offset)
                      || WithheldIndex.isListed(state, keys, offset)))
          .setAcceptsFinding(
              requiresDenial
                  || (!isFinal && OutcomeResolutions.acceptsFinding(state, keys, offset)))
          .setReplacedByRerun(
              settled.getObligationSettled().getOutcome().getKind()
                      != OutcomeKind.OUTCOME_KIND_FULFILLED
                  && new RerunRules(state, keys.getStream(), recorded.getProcessorId())
                      .isReplaced(recorded, offset))
          .setSettledAtMs(settled.getTimeMs())
          .build();
    }
    OpenObligation open = scanned == null ? state.getOpenObligation(keys, offset) : scanned;
    WaitReason reason = reconciler.getWaitReason(keys.getStream(), open);
    LaneEnds lane =
        lanes.computeIfAbsent(
            new LaneId(keys.getStream(), open.getProvider(), open.getTarget()),
            id -> state.findLane(keys, id.provider(), id.target()));
    if (lane != null && lane.getHeadOffset() != offset) {
      view.setBlockedByOffset(lane.getHeadOffset());
    }
    if (reason == WaitReason.WAIT_REASON_CREDENTIALS) {
      view.setCredentialsError(reconciler.getCredentialsError(keys.getStream(), open));
    } else if (reason == WaitReason.WAIT_REASON_EARLIER_REQUEST) {
      LaneHold hold = LaneHoldApplier.findHold(state, keys, open.getProvider(), open.getTarget());
      view.setBlockedByOffset(Objects.requireNonNull(hold).getOffset());
    }
    // An attempt whose own call is in flight is no doubt yet; an earlier unanswered one is.
    boolean inFlight = reason == WaitReason.WAIT_REASON_CALL_IN_FLIGHT;
    int lastNumber = open.getHistory().getAttemptCount();
    boolean inDoubt =
        open.getAccepted()
            ? open.getAcceptanceInDoubt()
            : open.getHistory().getAttemptsList().stream()
                .filter(attempt -> attempt.getOpen())
                .anyMatch(
                    attempt ->
                        !inFlight || attempt.getCallClosed() || attempt.getNumber() != lastNumber);
    reconciler.getRepinGate().describePin(open, view);
    return view.setOpen(open)
        .setWaitReason(reason)
        .setInDoubt(inDoubt)
        .setOutdatedSettings(reconciler.awaitsRepin(open))
        .build();
  }

  private static boolean isRecordKey(StreamKeys keys, Key key) {
    return key.getBytes().length > Long.BYTES
        && StreamKeys.parseOffset(key) >= 0
        && keys.createKey(Table.RECORDS, StreamKeys.parseOffset(key)).equals(key);
  }

  private static boolean matchesProvider(ListObligationsRequest request, String provider) {
    return request.getProvider().isEmpty() || request.getProvider().equals(provider);
  }

  private boolean matchesFilter(ObligationFilter filter, ObligationView view) {
    return switch (filter) {
      case OBLIGATION_FILTER_IN_DOUBT -> view.getInDoubt();
      case OBLIGATION_FILTER_SETTLED -> view.hasSettled();
      case OBLIGATION_FILTER_WITHHELD -> !state.getRestorePolicy().isDenied(view.getRecorded());
      case OBLIGATION_FILTER_DENIED -> state.getRestorePolicy().isDenied(view.getRecorded());
      default -> true;
    };
  }

  static Key createPrefix(StreamKeys keys, Table table) {
    return keys.getStream().isEmpty() ? table.createKey() : keys.createKey(table);
  }
}
