package dev.surety.core.query;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.core.processor.RegistrationBounds;
import dev.surety.core.processor.TrimmedHistory;
import dev.surety.core.record.EventFilter;
import dev.surety.core.rerun.LaterOutputs;
import dev.surety.core.rerun.RerunRules;
import dev.surety.core.rerun.UnmarkedFollowUps;
import dev.surety.core.rerun.UnmarkedIndirectOutputs;
import dev.surety.core.state.AddedTypes;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.BulkItem;
import dev.surety.protocol.BulkPage;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RequestRerun;
import dev.surety.protocol.RerunEvent;
import dev.surety.protocol.RerunPosition;
import dev.surety.protocol.Rule;
import dev.surety.protocol.Selector;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds one page of events to run again, each with its obligations. No index leads from an event to
 * them, but first runs record them in the order of their events, so a merge join finds them.
 */
final class RerunScanner {
  /** Receives one stream's command, and the page's items for its events. */
  interface Submitter {
    void submitRerun(
        String stream,
        RequestRerun.Builder rerun,
        List<BulkItem.Builder> items,
        boolean isLastPage);
  }

  private static final int MAX_STREAM_COUNT = 128;
  private static final int MAX_RECORD_COUNT = 4096;

  /**
   * One event's obligations are separated only by a few outcomes and notes. This bounds the search
   * after its last one, which any number of those can follow.
   */
  private static final int MAX_OBLIGATION_DISTANCE = 256;

  private final PartitionState state;
  private final Selector selector;
  private final List<String> overrides;
  private final ProcessorDefinition processor;
  private final int limit;
  private final BulkPage.Builder page;
  private final Submitter submitter;

  /** Identifies the request in each stream in which this page marks its first event. */
  private final long requestId;

  private final RerunPosition.Builder position;
  private int recordCount;
  private long readBytes;

  RerunScanner(
      PartitionState state,
      BulkRequest request,
      int limit,
      BulkPage.Builder page,
      long requestId,
      Submitter submitter) {
    this.requestId = requestId;
    this.state = state;
    this.limit = limit;
    this.page = page;
    this.submitter = submitter;
    selector = request.getSelector();
    overrides = request.getOverridesList();
    processor = state.getProcessor(selector.getProcessorId());
    try {
      position = RerunPosition.newBuilder().mergeFrom(request.getPageToken());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("page_token: expected a RerunPosition", e);
    }
  }

  /** Returns why the request cannot continue with this page, or null. */
  @Nullable String findConflict() {
    if (!overrides.isEmpty() && !state.hasCommitted(Rule.LATER_OUTPUTS)) {
      return "override: needs feature version 4. Upgrade every node";
    }
    if (state.hasCommitted(Rule.DECLARED_STATE_CHANGES) && !Declarations.allowsRebuild(processor)) {
      return ("A rerun rebuilds the state, and version %d of '%s' does not declare onStateVersionChange = REBUILD."
              + " Deploy code that declares it, if the state depends only on the stream's events")
          .formatted(processor.getVersion(), processor.getId());
    }
    return position.hasProcessorVersion()
            && position.getProcessorVersion() != processor.getVersion()
        ? "Version %d has replaced version %d since the rerun began. Request it again"
            .formatted(processor.getVersion(), position.getProcessorVersion())
        : null;
  }

  /** Scans the stream of {@code scope}, or all streams if its name is empty. */
  void scanStreams(StreamKeys scope) {
    List<String> streams = scope.getStream().isEmpty() ? listStreams() : List.of(scope.getStream());
    for (int index = 0; index < streams.size(); index++) {
      String stream = streams.get(index);
      if (!stream.equals(position.getStream())) {
        position.clear().setStream(stream).setProcessorVersion(processor.getVersion());
      }
      if (index == MAX_STREAM_COUNT
          || (stream.startsWith(selector.getStreamPrefix())
              && !scanStream(new StreamKeys(stream)))) {
        page.setNextPageToken(position.build().toByteString());
        return;
      }
    }
  }

  /** Returns one more stream than a page scans, unless the partition ends before it. */
  private List<String> listStreams() {
    List<String> streams = new ArrayList<>();
    Key from =
        position.getStream().isEmpty()
            ? Table.STREAMS.createKey()
            : new StreamKeys(position.getStream()).createKey(Table.STREAMS);
    while (from != null && streams.size() <= MAX_STREAM_COUNT) {
      var heads =
          state.scan(Table.STREAMS.createKey(), from, MAX_STREAM_COUNT + 1, StreamHead.parser());
      heads.entries().forEach(entry -> streams.add(StreamKeys.parseStream(entry.key())));
      from = heads.nextKey();
    }
    return streams;
  }

  /** Returns whether the scan has reached the stream's end. */
  private boolean scanStream(StreamKeys keys) {
    var rules = new RerunRules(state, keys.getStream(), processor.getId());
    if (TrimmedHistory.preventsRebuild(state, keys, processor.getId())) {
      return refuseTrimmedStream(keys, rules);
    }
    Checkpoint checkpoint = state.findCheckpoint(keys, processor.getId());
    long maxStartOffset =
        RegistrationBounds.getUpperBound(state, keys, processor.getId(), checkpoint);
    long minStartOffset = checkpoint == null ? 0 : checkpoint.getMinStartOffset();
    if (maxStartOffset == 0) {
      position.setEventOffset(Math.max(position.getEventOffset(), rules.getStartOffset()));
    } else if (!searchStartOffset(keys, rules.getStartOffset(), minStartOffset)) {
      return false;
    }
    long endOffset = rules.getEndOffset();
    long nextOffset = state.getHead(keys).getNextOffset();
    if (!position.getHasMarks()) {
      position.setRequestId(requestId);
    }
    RequestRerun.Builder rerun =
        RequestRerun.newBuilder()
            .setRequestId(position.getRequestId())
            .setProcessorId(processor.getId())
            .setProcessorVersion(processor.getVersion());
    var unmarkedOutputs = new UnmarkedIndirectOutputs(state, keys, processor.getId());
    LaterOutputs laterOutputs =
        state.hasCommitted(Rule.LATER_OUTPUTS)
            ? new LaterOutputs(
                state,
                keys,
                processor.getId(),
                position.getOutputSearchBuilder(),
                recordOffset -> readRecord(keys, recordOffset),
                this::mayBeSelected)
            : null;
    List<BulkItem.Builder> items = new ArrayList<>();
    long offset = position.getEventOffset();
    for (; offset < endOffset && !isPageFull(); offset++) {
      StreamRecord record = readRecord(keys, offset);
      if (!mayBeSelected(record) && !hasDroppedType(record)) {
        continue;
      }
      RerunEvent event = joinObligations(keys, offset, nextOffset);
      if (event == null) {
        break;
      }
      if (!Selectors.matchesTime(selector, record.getTimeMs())
          && !hasSelectedObligation(keys, rules, event)) {
        continue;
      }
      if (!mayBeSelected(record)) {
        recordKeptOutput(rules, event);
        continue;
      }
      boolean predatesMarks = unmarkedOutputs.predatesMarks(record);
      if (predatesMarks && !searchUnmarkedOutput(unmarkedOutputs, offset, nextOffset)) {
        undoJoin(event);
        break;
      }
      RerunRules.Refusal refusal = rules.findRefusal(event, processor.getVersion());
      if (refusal == null) {
        refusal = findUnmarkedFollowUp(keys, rules.listObligationOffsets(event));
      }
      if (refusal == null
          && predatesMarks
          && offset < position.getUnmarkedOutputOffset()
          && !overrides.contains(RerunRules.PREDATES_UPGRADE)) {
        refusal = new RerunRules.Refusal(RerunRules.PREDATES_UPGRADE, -1);
      }
      if (refusal == null && offset < maxStartOffset) {
        refusal = new RerunRules.Refusal("may_precede_registration", -1);
      }
      if (refusal == null && laterOutputs != null) {
        long causeOffset = laterOutputs.findCauseOffset(offset);
        if (!laterOutputs.searchFrom(causeOffset, overrides, this::isPageFull)) {
          undoJoin(event);
          break;
        }
        refusal = laterOutputs.findRefusal(causeOffset, overrides);
      }
      if (refusal == null && position.getHasEarlierOutput()) {
        refusal = new RerunRules.Refusal(RerunRules.EARLIER_OUTPUT, -1);
      }
      BulkItem.Builder item = page.addItemsBuilder().setStream(keys.getStream()).setOffset(offset);
      if (refusal == null) {
        rerun.addEvents(event);
        items.add(item);
        position.setHasMarks(true);
      } else {
        recordKeptOutput(rules, event);
        item.setRefusal(refusal.reason());
        if (refusal.obligationOffset() >= 0) {
          item.setObligationOffset(refusal.obligationOffset());
        }
      }
    }
    position.setEventOffset(offset);
    boolean isLastPage = offset >= endOffset && refuseBacklog(keys, checkpoint);
    if (laterOutputs != null) {
      rerun
          .addAllOverrides(overrides)
          .setOutputCheck(
              position.getOutputSearch().getCheck().toBuilder()
                  .setOverridden(overrides.contains(RerunRules.LATER_OUTPUT)));
    }
    // The next page may never be requested, and each accepted event must run.
    rerun.setStartsRebuild(
        laterOutputs != null ? !items.isEmpty() : isLastPage && position.getHasMarks());
    if (!items.isEmpty() || (isLastPage && position.getHasMarks())) {
      submitter.submitRerun(keys.getStream(), rerun, items, isLastPage);
    }
    return isLastPage;
  }

  /**
   * Refuses the backlog's selected events that get no first run, because their type was added after
   * them. Returns false if the page is full before the last one.
   */
  private boolean refuseBacklog(StreamKeys keys, @Nullable Checkpoint checkpoint) {
    if (checkpoint == null || checkpoint.getBacklogTypesCount() == 0) {
      return true;
    }
    long endOffset = checkpoint.getBacklogTypesList().getLast().getEnd();
    long offset = Math.max(position.getEventOffset(), state.log.getFirstOffset(keys));
    for (; offset < endOffset && !isPageFull(); offset++) {
      StreamRecord record = readRecord(keys, offset);
      if (isSelected(record)
          && AddedTypes.getTreatment(checkpoint, offset, record) != AddedTypes.Treatment.RUN) {
        page.addItemsBuilder().setStream(keys.getStream()).setOffset(offset).setRefusal("behind");
      }
    }
    position.setEventOffset(offset);
    return offset >= endOffset;
  }

  /** Makes the stream's later events depend on an override if {@code refused} has an output. */
  private void recordKeptOutput(RerunRules rules, RerunEvent refused) {
    if (!position.getHasEarlierOutput()
        && state.hasCommitted(Rule.LATER_OUTPUTS)
        && !overrides.contains(RerunRules.EARLIER_OUTPUT)) {
      position.setHasEarlierOutput(rules.keepsOutput(refused, processor.getVersion()));
    }
  }

  /** Lets the next page find the obligations of {@code event} again. */
  private void undoJoin(RerunEvent event) {
    if (event.getObligationOffsetsCount() > 0) {
      position.setObligationOffset(event.getObligationOffsets(0));
    }
  }

  /** Refuses each selected event, and adds one item for the trimmed ones that may be selected. */
  private boolean refuseTrimmedStream(StreamKeys keys, RerunRules rules) {
    long endOffset = rules.getEndOffset();
    StreamHead head = state.getHead(keys);
    long offset = Math.max(position.getEventOffset(), head.getFirstOffset());
    // An earlier page may have marked events, which now get no rebuild.
    if (position.getHasMarks()
        || (position.getEventOffset() < head.getFirstOffset()
            && selector.getSinceMs() <= head.getTrim().getMaxRecordTimeMs())) {
      addTrimmedItem(keys, head.getFirstOffset() - 1);
    }
    for (; offset < endOffset && !isPageFull(); offset++) {
      StreamRecord record = readRecord(keys, offset);
      if (!mayBeSelected(record)) {
        continue;
      }
      RerunEvent event = joinObligations(keys, offset, head.getNextOffset());
      if (event == null) {
        break;
      }
      if (isSelected(record) || hasSelectedObligation(keys, rules, event)) {
        addTrimmedItem(keys, offset);
      }
    }
    position.setEventOffset(offset).clearHasMarks();
    return offset >= endOffset;
  }

  private void addTrimmedItem(StreamKeys keys, long offset) {
    page.addItemsBuilder()
        .setStream(keys.getStream())
        .setOffset(offset)
        .setRefusal(RerunRules.TRIMMED);
  }

  private boolean isSelected(StreamRecord record) {
    return mayBeSelected(record) && Selectors.matchesTime(selector, record.getTimeMs());
  }

  private boolean mayBeSelected(StreamRecord record) {
    return !record.getImported()
        && (!selector.hasUntilMs() || record.getTimeMs() < selector.getUntilMs())
        && EventFilter.matches(processor, record);
  }

  /** Whether only earlier code declared {@code record}, so that the rebuild omits it. */
  private boolean hasDroppedType(StreamRecord record) {
    return !EventFilter.matches(processor, record)
        && EventFilter.wasDeclared(processor, state.getDeployment(processor.getId()), record);
  }

  /** An event that waited has its obligations recorded long after its own time. */
  private boolean hasSelectedObligation(StreamKeys keys, RerunRules rules, RerunEvent event) {
    return rules.listObligationOffsets(event).stream()
        .flatMap(firstOffset -> rules.listChainOffsets(firstOffset).stream())
        .anyMatch(offset -> Selectors.matchesTime(selector, readRecord(keys, offset).getTimeMs()));
  }

  /**
   * Searches backwards from {@code startOffset} for the lower bound of the processor's
   * registration, and moves {@code event_offset} there. Returns false if the page is full before
   * that is known.
   */
  private boolean searchStartOffset(StreamKeys keys, long startOffset, long minStartOffset) {
    long offset = position.hasStartSearchOffset() ? position.getStartSearchOffset() : startOffset;
    while (offset > minStartOffset
        && !RegistrationBounds.precedesRegistration(
            state, processor.getId(), readRecord(keys, offset - 1))) {
      position.setStartSearchOffset(--offset);
      if (isPageFull()) {
        return false;
      }
    }
    position.setStartSearchOffset(0).setEventOffset(Math.max(position.getEventOffset(), offset));
    return true;
  }

  /**
   * Moves {@code unmarked_output_offset} past {@code eventOffset} if the stream has such an output.
   * All calls together read a stream once. Returns false if the page is full before that is known.
   */
  private boolean searchUnmarkedOutput(
      UnmarkedIndirectOutputs outputs, long eventOffset, long nextOffset) {
    while (position.getUnmarkedOutputOffset() <= eventOffset
        && !position.getOutputSearchComplete()) {
      long offset = Math.max(position.getOutputSearchOffset(), eventOffset + 1);
      if (offset >= nextOffset) {
        position.setOutputSearchComplete(true);
        if (outputs.mayHavePendingTimer()) {
          position.setUnmarkedOutputOffset(Long.MAX_VALUE);
        }
        return true;
      }
      position.setOutputSearchOffset(offset + 1);
      if (outputs.isUnmarkedOutput(readRecord(outputs.keys(), offset))) {
        position.setUnmarkedOutputOffset(offset);
      } else if (isPageFull()) {
        return false;
      }
    }
    return true;
  }

  private RerunRules.@Nullable Refusal findUnmarkedFollowUp(
      StreamKeys keys, List<Long> obligationOffsets) {
    for (ProcessorDefinition follower : state.getConfiguration().getProcessorsList()) {
      var followUps =
          new UnmarkedFollowUps(state, keys, follower.getId(), offset -> readRecord(keys, offset));
      for (long offset : obligationOffsets) {
        if (followUps.mayExist(
            offset, new RerunRules(state, keys.getStream(), follower.getId()).getEndOffset())) {
          return new RerunRules.Refusal("followed_up", offset);
        }
      }
    }
    return null;
  }

  /** Returns null if the page is full before the event's obligations are known. */
  private @Nullable RerunEvent joinObligations(StreamKeys keys, long eventOffset, long nextOffset) {
    RerunEvent.Builder event = RerunEvent.newBuilder().setOffset(eventOffset);
    long endOffset = nextOffset;
    for (long offset = Math.max(position.getObligationOffset(), eventOffset + 1);
        offset < endOffset;
        offset++) {
      StreamRecord record = readRecord(keys, offset);
      long sourceOffset = getFirstRunSourceOffset(record);
      if (sourceOffset > eventOffset
          || (event.getObligationOffsetsCount() > 0
              && sourceOffset != eventOffset
              && !record.hasObligationSettled()
              && !record.hasObligationNote())) {
        break;
      }
      position.setObligationOffset(offset + 1);
      if (sourceOffset == eventOffset) {
        event.addObligationOffsets(offset);
        endOffset = Math.min(nextOffset, offset + MAX_OBLIGATION_DISTANCE + 1);
      } else if (event.getObligationOffsetsCount() == 0 && isPageFull()) {
        return null;
      }
    }
    return event.build();
  }

  /**
   * Returns -1 unless {@code record} is an obligation from the processor's first run of an event.
   */
  private long getFirstRunSourceOffset(StreamRecord record) {
    ObligationRecorded recorded = record.getObligationRecorded();
    return recorded.getProcessorId().equals(processor.getId())
            && !recorded.hasResubmittedFromOffset()
            && !recorded.getRerun()
        ? recorded.getSourceOffset()
        : -1;
  }

  private StreamRecord readRecord(StreamKeys keys, long offset) {
    StreamRecord record = state.log.getRecord(keys, offset);
    recordCount++;
    readBytes += record.getSerializedSize();
    return record;
  }

  private boolean isPageFull() {
    return page.getItemsCount() >= limit
        || recordCount >= MAX_RECORD_COUNT
        || readBytes >= Responses.MAX_PAGE_BYTES;
  }
}
