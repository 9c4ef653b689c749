package dev.surety.node.http;

import dev.surety.core.query.Checkpoints;
import dev.surety.core.query.Responses;
import dev.surety.core.state.InlineStates;
import dev.surety.node.ProcessLimits;
import dev.surety.node.RequestRouter;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.GetStreamRequest;
import dev.surety.protocol.Limits;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.ReadResponse;
import dev.surety.protocol.ResourceBudget;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.StreamHash;
import dev.surety.protocol.StreamHead;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the reads whose response may be large. Small and large ones have separate limiters, so that
 * a small one never waits in the queue of the large. Its futures fail with an ApiException.
 */
public final class PageReader {
  /**
   * A processor's state.
   *
   * @param nextOffset the first event that it lacks
   * @param cursor the same, if the processor is removed
   */
  public record State(List<StateEntry> entries, long nextOffset, long cursor) {}

  /**
   * The processor whose state is read.
   *
   * @param index in this node's configuration
   */
  public record Processor(String id, int index, boolean isRemoved) {}

  public static final int SMALL_PAGE_BYTES = 32 << 10;

  /** The heap that a parsed state entry takes beyond its serialized size. */
  private static final long STATE_ENTRY_OVERHEAD_BYTES = 128;

  /** Allows 2 full pages at once from each partition. */
  private final ReadLimiter largeReads =
      new ReadLimiter(
          ProcessLimits.MEMORY.reads, 2L * Responses.MAX_PAGE_BYTES, Exchange.BACKGROUND);

  private final ReadLimiter smallReads =
      new ReadLimiter(
          new ResourceBudget(192L * SMALL_PAGE_BYTES), 32L * SMALL_PAGE_BYTES, Exchange.BACKGROUND);

  /** Counts requests instead of bytes. */
  private final ReadLimiter mergeWaits =
      new ReadLimiter(new ResourceBudget(192), 32, Exchange.BACKGROUND);

  private final RequestRouter router;

  PageReader(RequestRouter router) {
    this.router = router;
  }

  /** Reads a small page first, because a page's size is unknown until it is read. */
  public CompletableFuture<ReadResponse> readRecords(String stream, long fromOffset, int limit) {
    return readItem(createRead(stream, fromOffset, limit, SMALL_PAGE_BYTES))
        .thenApply(PartitionResponse::getRead)
        .thenCompose(
            page ->
                page.getRecordsCount()
                        >= Math.min(limit, page.getEndOffset() - page.getFirstOffset())
                    ? CompletableFuture.completedFuture(page)
                    : readLargeRecords(stream, fromOffset, limit));
  }

  /** Returns the same as {@link #readRecords}, for a caller that expects a large page. */
  public CompletableFuture<ReadResponse> readLargeRecords(
      String stream, long fromOffset, int limit) {
    return readPage(getPartition(stream), createRead(stream, fromOffset, limit, 0))
        .thenApply(PartitionResponse::getRead);
  }

  /**
   * Reads the checkpoint first, which has a small state itself and the size of a large one.
   *
   * @param key selects one entry, or all if it is empty
   */
  public CompletableFuture<State> readState(String stream, Processor processor, String key) {
    return readItem(createGetStream(stream, "", ""))
        .thenCompose(
            response ->
                readCheckpointState(stream, response.getStream().getHead(), processor, key));
  }

  /** Runs a request that reads a few keys. */
  public CompletableFuture<PartitionResponse> readItem(PartitionRequest request) {
    return runRead(smallReads, getPartition(request.getStream()), request, SMALL_PAGE_BYTES);
  }

  public CompletableFuture<PartitionResponse> readPage(int partition, PartitionRequest request) {
    return runRead(largeReads, partition, request, Responses.MAX_PAGE_BYTES);
  }

  private CompletableFuture<State> readCheckpointState(
      String stream, StreamHead head, Processor processor, String key) {
    Checkpoint checkpoint = Checkpoints.getCheckpoint(head, processor.id());
    // Before a rebuild, this head has the cursor of the lag, and not that of the state.
    boolean mayAwaitRebuild =
        checkpoint.getCursor() <= checkpoint.getStartOffset()
            && checkpoint.getCursor() < checkpoint.getPendingEnd();
    if (!mayAwaitRebuild) {
      requireWholeState(checkpoint, processor);
    }
    long maxSpilledCount =
        (long) checkpoint.getSpilledEntryCount() + checkpoint.getUnmergedChanges().getChangeCount();
    if (maxSpilledCount == 0 && !mayAwaitRebuild && !InlineStates.hasSeparateEntries(checkpoint)) {
      return CompletableFuture.completedFuture(
          createState(head, processor, InlineStates.listHeadEntries(checkpoint), key));
    }
    PartitionRequest request = createGetStream(stream, processor.id(), key);
    long stateBytes = checkpoint.getStateBytes() + STATE_ENTRY_OVERHEAD_BYTES * maxSpilledCount;
    long heapBytes = key.isEmpty() ? stateBytes : Math.min(stateBytes, Limits.MAX_DATA_BYTES);
    return awaitMerge(stream, checkpoint)
        .thenCompose(_ -> runRead(largeReads, getPartition(stream), request, heapBytes))
        .thenApply(PartitionResponse::getStream)
        // A leader of an earlier release sends parsed entries, and ignores the key.
        .thenApply(
            view ->
                createState(
                    view.getHead(),
                    processor,
                    EncodedStateEntries.selectEntries(view.getStateList(), view.getEncodedState()),
                    key));
  }

  private static State createState(
      StreamHead head, Processor processor, List<StateEntry> entries, String key) {
    Checkpoint checkpoint = Checkpoints.getCheckpoint(head, processor.id());
    requireWholeState(checkpoint, processor);
    return new State(
        key.isEmpty()
            ? entries
            : entries.stream().filter(entry -> entry.getKey().equals(key)).toList(),
        Checkpoints.getStateEndOffset(head, checkpoint, processor.index()),
        checkpoint.getCursor());
  }

  /** A read that waited for the merge itself would hold its share of {@link #largeReads}. */
  private CompletableFuture<PartitionResponse> awaitMerge(String stream, Checkpoint checkpoint) {
    if (!checkpoint.hasUnmergedChanges()) {
      return CompletableFuture.completedFuture(PartitionResponse.getDefaultInstance());
    }
    PartitionRequest request =
        PartitionRequest.newBuilder()
            .setStream(stream)
            .setGetStream(
                GetStreamRequest.newBuilder().setMergingProcessorId(checkpoint.getProcessorId()))
            .build();
    return runRead(mergeWaits, getPartition(stream), request, 1);
  }

  private static void requireWholeState(Checkpoint checkpoint, Processor processor) {
    if (Checkpoints.isStateIncomplete(checkpoint) && processor.isRemoved()) {
      throw new ApiException(
          410, "state: the processor was removed during a rebuild, which had discarded the state");
    }
    // Before feature version 3, the deletion of the spilled entries named no build.
    if (Checkpoints.isStateIncomplete(checkpoint)
        || (checkpoint.getRebuildRequired() && checkpoint.getSpilledEntryCount() > 0)) {
      throw new ApiException(
          503, "state: it is being rebuilt, and is incomplete until the processor has caught up");
    }
  }

  private CompletableFuture<PartitionResponse> runRead(
      ReadLimiter limiter, int partition, PartitionRequest request, long byteCount) {
    return limiter
        .runRead(
            partition,
            request,
            byteCount,
            () ->
                request.getStream().isEmpty()
                    ? router.routeRequest(partition, request)
                    : router.routeRequest(request))
        .thenApply(ApiContext::checkResponse);
  }

  /** Selects only the queue: it is 0 until this node knows the partition count. */
  private int getPartition(String stream) {
    return StreamHash.getPartition(stream, router.getPartitionCount());
  }

  private static PartitionRequest createRead(
      String stream, long fromOffset, int limit, int maxBytes) {
    return PartitionRequest.newBuilder()
        .setStream(stream)
        .setRead(
            ReadRequest.newBuilder()
                .setFromOffset(fromOffset)
                .setLimit(limit)
                .setMaxBytes(maxBytes))
        .build();
  }

  private static PartitionRequest createGetStream(
      String stream, String stateProcessorId, String key) {
    return PartitionRequest.newBuilder()
        .setStream(stream)
        .setGetStream(
            GetStreamRequest.newBuilder()
                .setStateProcessorId(stateProcessorId)
                .setStateKey(key)
                .setAcceptsEncodedState(true))
        .build();
  }
}
