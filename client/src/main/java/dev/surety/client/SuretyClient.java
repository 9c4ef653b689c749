package dev.surety.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client of one Surety cluster. Thread-safe; share one. Every method repeats a failed request on
 * other nodes until the retry timeout, and then throws {@link SuretyException}.
 *
 * <p>Appends to one stream are stored in the order of the calls. Concurrent appends share requests,
 * also across streams, and an event that is refused fails only its own call.
 *
 * <p>At most 256 requests are in flight, apart from tails and hedges. An operator's decision whose
 * result is unknown is not repeated.
 */
public final class SuretyClient implements AutoCloseable {
  /**
   * As the offset of a read or a tail: the first record that the retention has left. An offset
   * before that record gives status 410.
   */
  public static final long FIRST_RECORD = -(1L << 62);

  private static final Duration LEADER_REFRESH_INTERVAL = Duration.ofMillis(500);
  private static final Duration LEADER_REFRESH_TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;
  private final AppendBatcher batcher;
  private final @Nullable Thread leaderRefresher;

  SuretyClient(
      Transport transport, NodeDirectory nodes, int maxBufferedBytes, boolean discoverLeaders) {
    this.transport = transport;
    batcher =
        new AppendBatcher(
            new AppendMultiplexer(transport), Thread::startVirtualThread, maxBufferedBytes);
    leaderRefresher =
        discoverLeaders
            ? Thread.startVirtualThread(
                () -> refreshLeaders(transport.withTimeout(LEADER_REFRESH_TIMEOUT), nodes))
            : null;
  }

  /** Starts with the base URLs of some or all nodes, such as {@code http://127.0.0.1:7400}. */
  public static ClientBuilder builder(String... nodeUrls) {
    return new ClientBuilder(List.of(nodeUrls));
  }

  /** Returns the event's offset once a quorum has stored it. A repeat returns the first offset. */
  public long append(String stream, NewEvent event) {
    return appendBatch(stream, List.of(event)).getFirst();
  }

  /** Like {@link #append}, but blocks only while the client's buffer is full. */
  public CompletableFuture<Long> appendAsync(String stream, NewEvent event) {
    return batcher.submitEvents(
        stream, List.of(event), null, offsets -> offsets.thenApply(List::getFirst));
  }

  /** Stores all of {@code events} or none, and returns their offsets. */
  public List<Long> appendBatch(String stream, List<NewEvent> events) {
    return SuretyException.waitForResult(appendBatchAsync(stream, events), true);
  }

  /** Fails with status 409 unless the stream's next offset is {@code expectedOffset}. */
  public List<Long> appendBatch(String stream, List<NewEvent> events, long expectedOffset) {
    return SuretyException.waitForResult(
        batcher.submitEvents(stream, events, expectedOffset), true);
  }

  public CompletableFuture<List<Long>> appendBatchAsync(String stream, List<NewEvent> events) {
    return batcher.submitEvents(stream, events, null);
  }

  /** Like {@link #appendAndWait(String, List, WaitCondition, Duration)}, for one event. */
  public WaitResult appendAndWait(
      String stream, NewEvent event, WaitCondition condition, Duration timeout) {
    return appendAndWait(stream, List.of(event), condition, timeout);
  }

  /**
   * Stores all of {@code events} or none, and then waits up to {@code timeout}, which is at most 60
   * s. A timeout throws nothing, so check {@link WaitResult#isComplete}.
   */
  public WaitResult appendAndWait(
      String stream, List<NewEvent> events, WaitCondition condition, Duration timeout) {
    Request request =
        Request.createAppend(stream, events)
            .withQuery("wait", condition.name().toLowerCase(Locale.ROOT));
    if (timeout.isNegative() || timeout.compareTo(Duration.ofSeconds(60)) > 0) {
      throw new SuretyException(
          400, "timeout: expected at most 60 s, actual " + timeout, false, null);
    }
    // The batcher keeps the order of calls. The request that waits is a repeat, and delays no
    // other.
    boolean isStored = !appendBatch(stream, events).isEmpty();
    try {
      return new WaitResult(
          transport.fetchAfterWait(request.withEvents(stream, request.body().bytes), timeout));
    } catch (SuretyException e) {
      throw isStored ? e.asPartialFailure() : e;
    }
  }

  /** Reads up to {@code limit} records. A negative {@code fromOffset} counts from the end. */
  public RecordPage read(String stream, long fromOffset, int limit) {
    return RecordPage.parsePage(
        transport.fetchText(
            Request.createForStream("GET", stream, "events")
                .withQuery("from", fromOffset)
                .withQuery("limit", limit)));
  }

  /**
   * Reads up to {@code limit} records lazily, in as many pages as that takes. It ends at the length
   * that the stream has now. A negative {@code fromOffset} counts from the end. It throws with
   * status 409 if a restore removes records in between.
   */
  public Stream<StreamRecord> listRecords(String stream, long fromOffset, long limit) {
    RecordPage first = readPage(stream, fromOffset, limit);
    long firstOffset = first.nextOffset() - first.records().size();
    long endOffset = firstOffset + Math.min(limit, first.endOffset() - firstOffset);
    return Pages.streamPages(
            first,
            page -> page.nextOffset() < endOffset ? readNextPage(stream, page, endOffset) : null)
        .flatMap(page -> page.records().stream());
  }

  /** Follows the stream. A negative {@code fromOffset} counts from the end. */
  public Tail tail(String stream, long fromOffset) {
    return new Tail(transport, stream, fromOffset);
  }

  /** Returns the stream's length, and each processor's cursor and failure. */
  public JsonNode getStream(String stream) {
    return transport.fetchJson(Request.create("GET", "streams", stream));
  }

  /** Returns an object with the processor's state keys and values. */
  public JsonNode getProcessorState(String stream, String processorId) {
    return readProcessorState(stream, processorId, null).state();
  }

  /** Reads the entry {@code key}, or all if that is null. It can lack the latest events. */
  public ProcessorSnapshot readProcessorState(
      String stream, String processorId, @Nullable String key) {
    return parseSnapshot(transport.fetchJson(createStateRead(stream, processorId, key)));
  }

  /**
   * Waits until the state includes the event at {@code minOffset}. Throws with status 412 after
   * {@code timeout}, which is at most 60 s.
   */
  public ProcessorSnapshot readProcessorState(
      String stream, String processorId, @Nullable String key, long minOffset, Duration timeout) {
    return parseSnapshot(
        transport.fetchAfterWait(
            createStateRead(stream, processorId, key).withQuery("min_offset", minOffset), timeout));
  }

  /**
   * Lists pending timers lazily, unsorted. The selection's time range applies to their due times.
   */
  public Stream<JsonNode> listTimers(Selection selection) {
    return Pages.streamItems(transport, selection.createListing("timers"), "timers");
  }

  /** Like {@link #listTimers}, for the timers that imports have not set. */
  public Stream<JsonNode> listDiscardedTimers(Selection selection) {
    return Pages.streamItems(
        transport, selection.createListing("timers").withQuery("discarded", true), "timers");
  }

  public ObligationStatus getObligation(String obligationId) {
    return new ObligationStatus(
        transport.fetchJson(Request.create("GET", "obligations", obligationId)));
  }

  /** Lists lazily. A null {@code stream} or {@code provider} means all. */
  public Stream<ObligationStatus> listObligations(
      @Nullable String stream, ObligationStatus.Filter filter, @Nullable String provider) {
    Request request =
        (stream == null
                ? Request.create("GET", "obligations")
                : Request.createForStream("GET", stream, "obligations"))
            .withQuery("state", filter.name().toLowerCase(Locale.ROOT))
            .withQuery("provider", provider);
    return Pages.streamItems(transport, request, "obligations").map(ObligationStatus::new);
  }

  /** Lists the streams whose name starts with {@code prefix}, lazily and in no particular order. */
  public Stream<JsonNode> listStreams(String prefix) {
    return Pages.streamItems(
        transport, Request.create("GET", "streams").withQuery("prefix", prefix), "streams");
  }

  /**
   * Returns the streams that have used the most in the last 30 to 60 s, as GET /v1/usage does.
   *
   * @param by events, bytes, processing or calls
   * @param limit from 1 to 50
   */
  public JsonNode getUsage(String by, String prefix, int limit) {
    return transport.fetchJson(
        Request.create("GET", "usage")
            .withQuery("by", by)
            .withQuery("prefix", prefix)
            .withQuery("limit", limit));
  }

  /** Lists the settled obligations of all streams lazily, until the feed is caught up. */
  public Stream<ObligationStatus> listOutcomes(OutcomeFilter filter) {
    return Pages.streamPages(
            readOutcomes(filter, null),
            page -> page.caughtUp() ? null : readOutcomes(filter, page.cursor()))
        .flatMap(page -> page.outcomes().stream());
  }

  /** Reads one page of the outcome feed. A null {@code cursor} is its start. */
  public OutcomePage readOutcomes(OutcomeFilter filter, @Nullable String cursor) {
    JsonNode page =
        transport.fetchJson(
            filter
                .createRequest()
                .withQuery("limit", Pages.LISTING_PAGE_SIZE)
                .withQuery("cursor", cursor));
    return new OutcomePage(
        page.path("outcomes").valueStream().map(ObligationStatus::new).toList(),
        page.path("cursor").asText(),
        page.path("caught_up").asBoolean());
  }

  /** Returns the operator's calls, most of which need the admin scope. */
  public AdminClient getAdmin() {
    return new AdminClient(transport);
  }

  /**
   * Waits until the future of each pending append is complete, then closes the connections. A
   * callback of such a future runs on another thread, and may not have finished.
   */
  @Override
  public void close() {
    try {
      batcher.flushCalls();
    } finally {
      if (leaderRefresher != null) {
        leaderRefresher.interrupt();
      }
      transport.close();
    }
  }

  private static Request createStateRead(String stream, String processorId, @Nullable String key) {
    return Request.create("GET", "streams", stream, "processors", processorId, "state")
        .withQuery("key", key);
  }

  private static ProcessorSnapshot parseSnapshot(JsonNode json) {
    return new ProcessorSnapshot(json.path("state"), json.path("next_offset").asLong(-1));
  }

  private RecordPage readNextPage(String stream, RecordPage previous, long endOffset) {
    RecordPage page = readPage(stream, previous.nextOffset(), endOffset - previous.nextOffset());
    if (page.endOffset() < endOffset) {
      throw RecordContinuity.createConflict(stream, endOffset - 1);
    }
    if (!previous.records().isEmpty()) {
      RecordContinuity.requireRecord(transport, stream, previous.records().getLast());
    }
    return page;
  }

  private RecordPage readPage(String stream, long fromOffset, long remainingCount) {
    return read(
        stream, fromOffset, Math.clamp(remainingCount, Integer.MIN_VALUE, Limits.MAX_PAGE_SIZE));
  }

  private static void refreshLeaders(Transport transport, NodeDirectory nodes) {
    try {
      while (true) {
        try {
          nodes.updateLeaders(transport.fetchJson(Request.create("GET", "cluster", "leaders")));
        } catch (RuntimeException e) {
          // Requests work without leaders, and report the same failure to their callers.
        }
        Thread.sleep(LEADER_REFRESH_INTERVAL);
      }
    } catch (InterruptedException e) {
      // The client is closed.
    }
  }
}
