package dev.surety.node.http.stream;

import dev.surety.core.stream.OffsetConflicts;
import dev.surety.node.ProcessLimits;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.ClientBudget;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.QueryParameters;
import dev.surety.node.http.Route;
import dev.surety.node.http.Route.Access;
import dev.surety.node.http.TenantShares;
import dev.surety.node.http.event.AppendParser;
import dev.surety.node.http.event.MediaTypes;
import dev.surety.node.http.event.RecordWriter;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.AppendResponse;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.Limits;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.ReadResponse;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Appends to a stream, reads it, and starts live tails. */
public final class EventRoutes {
  private static final String PATH = "/v1/streams/{stream}/events";
  private static final int DEFAULT_PAGE_SIZE = 1000;
  static final long MAX_OFFSET = 1L << 62;
  static final int MAX_BODY_BYTES =
      Math.clamp(
          ProcessLimits.MEMORY.maxAppendBytes, 2 * Limits.MAX_DATA_BYTES, Limits.MAX_BATCH_BYTES);

  private final ApiContext api;
  private final TenantShares tailShares;
  private final WaitSlots waitSlots;
  private final Counter appendedEvents;

  public EventRoutes(ApiContext api, MeterRegistry registry) {
    this.api = api;
    int tailCount = api.capacity().tailCount();
    tailShares = new TenantShares("live tails", tailCount);
    waitSlots = new WaitSlots(api, tailShares);
    appendedEvents =
        Counter.builder("surety.appended.events")
            .description("Events that this node acknowledged to clients, repeats included")
            .register(registry);
    Gauge.builder("surety.http.tails", api.tailBudget()::getUsed)
        .description("Open live tails and waiting requests")
        .register(registry);
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.post(
            PATH,
            Access.APPEND,
            this::appendEvents,
            "expected_offset",
            "import",
            "keep_timers",
            "wait",
            "timeout"),
        new StateRoute(api, waitSlots).createRoute(),
        Route.get(PATH, Access.READ, this::readEvents, "from", "limit"));
  }

  private void appendEvents(Exchange exchange) {
    HttpHeaders headers = exchange.getRequest().headers();
    AppendParser.Mode mode = AppendParser.findMode(headers);
    if (mode == null) {
      String contentType = headers.get(HttpHeaderNames.CONTENT_TYPE);
      throw new ApiException(
          415,
          "content-type: expected %s, %s, %s or the ce- headers of binary mode, actual %s"
              .formatted(
                  MediaTypes.JSON,
                  MediaTypes.STRUCTURED,
                  MediaTypes.BATCH,
                  contentType == null ? "none" : Refusals.quoteValue(contentType)));
    }
    String stream = exchange.getStream();
    long expectedOffset = exchange.getLong("expected_offset", -1, 0, MAX_OFFSET);
    boolean imported = QueryParameters.parseFlag(exchange, "import");
    boolean keepsTimers = QueryParameters.parseFlag(exchange, "keep_timers");
    if (keepsTimers) {
      if (!imported) {
        throw Refusals.createInvalid("keep_timers", "requires import=true");
      }
      api.requireThirdVersion("keep_timers");
    }
    AppendWait wait = AppendWait.parseWait(api, waitSlots, exchange);
    exchange.addHeader(
        "surety-partition-count", Integer.toString(api.backend().router().getPartitionCount()));
    exchange.readBody(
        MAX_BODY_BYTES,
        body ->
            exchange.computeValue(
                body.length,
                () ->
                    createAppend(
                        stream,
                        AppendParser.parseAppend(stream, mode, headers, body)
                            .setImported(imported)
                            .setKeepsTimers(keepsTimers),
                        expectedOffset),
                request -> submitAppend(exchange, request, wait)));
  }

  private void submitAppend(
      Exchange exchange, PartitionRequest request, @Nullable AppendWait wait) {
    if (wait == null) {
      exchange.whenComplete(runAppend(request), response -> sendOffsets(exchange, response));
    } else {
      wait.appendAndWait(request.getAppend().getEventsCount(), () -> runAppend(request));
    }
  }

  private CompletableFuture<AppendResponse> runAppend(PartitionRequest request) {
    AppendRequest append = request.getAppend();
    if (append.getEventsCount() > 0) {
      return api.runRequest(request)
          .thenApply(
              response -> {
                countEvents(response.getAppend());
                return response.getAppend();
              });
    }
    // An empty batch stores nothing, so a read of the stream's end decides it.
    return api.runRequest(
            request.toBuilder().setRead(ReadRequest.newBuilder().setFromOffset(-1)).build())
        .thenApply(
            response -> {
              long endOffset = response.getRead().getEndOffset();
              if (append.hasExpectedOffset() && append.getExpectedOffset() != endOffset) {
                throw new ApiException(
                    409, OffsetConflicts.formatMessage(append.getExpectedOffset(), endOffset));
              }
              return AppendResponse.getDefaultInstance();
            });
  }

  PartitionRequest createAppend(String stream, AppendRequest.Builder events, long expectedOffset) {
    if (expectedOffset >= 0) {
      events.setExpectedOffset(expectedOffset);
    }
    AppendRequest append = events.build();
    if (append.getEventsCount() > 0) {
      InputValidator.validateAppend(stream, append);
    }

    return PartitionRequest.newBuilder().setStream(stream).setAppend(append).build();
  }

  void countEvents(AppendResponse response) {
    appendedEvents.increment(response.getOffsetsCount());
  }

  private static void sendOffsets(Exchange exchange, AppendResponse response) {
    var json = new StringBuilder(32).append("{\"offsets\":[");
    for (int index = 0; index < response.getOffsetsCount(); index++) {
      json.append(index == 0 ? "" : ",").append(response.getOffsets(index));
    }
    exchange.sendBody(
        MediaTypes.JSON, json.append("]}").toString().getBytes(StandardCharsets.UTF_8));
  }

  private void readEvents(Exchange exchange) {
    long fromOffset =
        exchange.getLong(
            "from", /* the first retained record */ -MAX_OFFSET, -MAX_OFFSET, MAX_OFFSET);
    int limit = (int) exchange.getLong("limit", DEFAULT_PAGE_SIZE, 1, Limits.MAX_PAGE_SIZE);
    String accept = exchange.getRequest().headers().get(HttpHeaderNames.ACCEPT);
    if (accept != null && accept.contains(LiveTail.MEDIA_TYPE)) {
      startTail(exchange, fromOffset, limit);
      return;
    }
    exchange.whenComplete(
        api.pages().readRecords(exchange.getStream(), fromOffset, limit),
        page -> sendRecords(exchange, page));
  }

  private static void sendRecords(Exchange exchange, ReadResponse page) {
    var writer = new RecordWriter(exchange.getStream());
    exchange.sendPage(
        RecordWriter.estimateBytes(exchange.getStream(), page),
        json -> {
          json.writeArrayFieldStart("records");
          for (int index = 0; index < page.getRecordsCount(); index++) {
            writer.writeRecord(json, page.getFirstOffset() + index, page.getRecords(index));
          }
          json.writeEndArray();
          json.writeNumberField("next_offset", page.getFirstOffset() + page.getRecordsCount());
          json.writeNumberField("first_offset", page.getRetainedOffset());
          json.writeNumberField("end_offset", page.getEndOffset());
        });
  }

  private void startTail(Exchange exchange, long fromOffset, int limit) {
    String header = exchange.getRequest().headers().get(TailId.HEADER);
    TailId lastId = header == null || header.isEmpty() ? null : TailId.parseId(header);
    exchange.whenComplete(
        TailStart.locateOffset(
            api, exchange.getStream(), lastId == null ? fromOffset : lastId.offset() + 1),
        start -> {
          if (lastId != null) {
            start.requirePreviousRecord(lastId, api.getMetadata().getConfiguration());
          }
          tailShares.reserveAmount(exchange.getPrincipal(), 1);
          ClientBudget.Holding tail = api.tailBudget().createHolding(exchange);
          if (!tail.tryAdd(1, 0)) {
            tailShares.releaseAmount(exchange.getPrincipal(), 1);
            throw new ApiException(
                429, "live tails: the limit is " + api.capacity().tailCount() + " for one node");
          }
          tail.allowEviction(exchange.getConnection()::abort);
          exchange.whenClosed(tail::close);
          exchange.whenClosed(() -> tailShares.releaseAmount(exchange.getPrincipal(), 1));
          new LiveTail(api, exchange, limit).startStreaming(start);
        });
  }
}
