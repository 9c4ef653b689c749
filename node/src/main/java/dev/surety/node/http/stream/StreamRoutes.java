package dev.surety.node.http.stream;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.surety.core.processor.Failures;
import dev.surety.core.record.WireNames;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.Listing;
import dev.surety.node.http.RequestFields;
import dev.surety.node.http.Route;
import dev.surety.node.http.Route.Access;
import dev.surety.node.http.event.Refusals;
import dev.surety.node.http.obligation.ObligationRoutes;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.FailureView;
import dev.surety.protocol.GetStreamRequest;
import dev.surety.protocol.ListFailuresRequest;
import dev.surety.protocol.ListStreamsRequest;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamSummary;
import dev.surety.protocol.TrimBlocker;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiFunction;

/** Describes a stream and its processors, and releases parked events. */
public final class StreamRoutes {
  private static final String PROCESSOR_PATH = "/v1/streams/{stream}/processors/{processor}";

  private static final class FailureSource implements Listing.Source<FailureView> {
    @Override
    public String getField() {
      return "failures";
    }

    @Override
    public PartitionRequest.Builder createRequest(ByteString pageToken, int limit) {
      return PartitionRequest.newBuilder()
          .setListFailures(
              ListFailuresRequest.newBuilder().setPageToken(pageToken).setLimit(limit));
    }

    @Override
    public List<FailureView> getItems(PartitionResponse response) {
      return response.getFailures().getFailuresList();
    }

    @Override
    public ByteString getNextPageToken(PartitionResponse response) {
      return response.getFailures().getNextPageToken();
    }

    @Override
    public String getStream(FailureView item) {
      return item.getStream();
    }

    @Override
    public void writeFields(JsonGenerator json, FailureView item) throws IOException {
      json.writeStringField("stream", item.getStream());
      json.writeStringField("processor", item.getProcessorId());
      writeFailure(json, item.getFailure());
    }
  }

  private record StreamSource(String prefix) implements Listing.Source<StreamSummary> {
    @Override
    public String getField() {
      return "streams";
    }

    @Override
    public PartitionRequest.Builder createRequest(ByteString pageToken, int limit) {
      return PartitionRequest.newBuilder()
          .setListStreams(
              ListStreamsRequest.newBuilder()
                  .setPrefix(prefix)
                  .setPageToken(pageToken)
                  .setLimit(limit));
    }

    @Override
    public List<StreamSummary> getItems(PartitionResponse response) {
      return response.getStreams().getStreamsList();
    }

    @Override
    public ByteString getNextPageToken(PartitionResponse response) {
      return response.getStreams().getNextPageToken();
    }

    @Override
    public String getStream(StreamSummary item) {
      return item.getStream();
    }

    @Override
    public void writeFields(JsonGenerator json, StreamSummary item) throws IOException {
      json.writeStringField("stream", item.getStream());
      json.writeNumberField("next_offset", item.getNextOffset());
      json.writeNumberField("record_count", item.getNextOffset() - item.getFirstOffset());
      json.writeNumberField("open_obligation_count", item.getOpenObligationCount());
    }
  }

  private final ApiContext api;

  public StreamRoutes(ApiContext api) {
    this.api = api;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.get(
            "/v1/streams",
            Access.READ_FILTERED,
            this::listStreams,
            "prefix",
            "limit",
            "page_token"),
        Route.get("/v1/streams/{stream}", Access.READ, this::getStream),
        Route.post(
            PROCESSOR_PATH + "/retry",
            Access.ADMIN,
            exchange -> releaseEvent(exchange, OperatorRequest.Builder::setRetry)),
        Route.post(
            PROCESSOR_PATH + "/skip",
            Access.ADMIN,
            exchange -> releaseEvent(exchange, OperatorRequest.Builder::setSkip)),
        Route.get(
            "/v1/failures",
            Access.READ_FILTERED,
            exchange -> new Listing<>(api, exchange, new FailureSource()).fillPage(),
            "limit",
            "page_token"));
  }

  private void listStreams(Exchange exchange) {
    new Listing<>(api, exchange, new StreamSource(Listing.getStreamPrefix(exchange))).fillPage();
  }

  private void getStream(Exchange exchange) {
    sendStream(
        exchange,
        PartitionRequest.newBuilder().setGetStream(GetStreamRequest.getDefaultInstance()));
  }

  private void releaseEvent(
      Exchange exchange,
      BiFunction<OperatorRequest.Builder, ParkedEvent, OperatorRequest.Builder> setAction) {
    RequestFields.readFields(
        exchange,
        List.of("event_offset", "failure_id", "comment"),
        fields -> {
          ParkedEvent event =
              ParkedEvent.newBuilder()
                  .setProcessorId(exchange.getParameter("processor"))
                  .setEventOffset(fields.getLong("event_offset", 0, Long.MAX_VALUE))
                  .setFailureId(parseFailureId(fields.getName("failure_id")))
                  .build();
          var action = setAction.apply(ObligationRoutes.createAction(exchange, fields), event);
          sendStream(
              exchange,
              PartitionRequest.newBuilder()
                  .setOperator(action)
                  .setDeadlineMs(exchange.getDeadlineMs()));
        });
  }

  /** Returns 0 if {@code text} is empty. */
  private static long parseFailureId(String text) {
    if (!text.isEmpty() && !text.matches("(?!0{16})[0-9a-f]{16}")) {
      throw Refusals.createUnexpected(
          "failure_id", "the 16 hexadecimal digits of a listed failure", text);
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  private void sendStream(Exchange exchange, PartitionRequest.Builder request) {
    exchange.sendJson(
        api.runRequest(request.setStream(exchange.getStream()).build()),
        (json, response) -> {
          StreamHead head = response.getStream().getHead();
          json.writeStringField("stream", exchange.getStream());
          json.writeNumberField("first_offset", head.getFirstOffset());
          json.writeNumberField("next_offset", head.getNextOffset());
          TrimBlocker blocker = head.getTrim().getBlocker();
          json.writeStringField(
              "trim_blocker",
              blocker == TrimBlocker.TRIM_BLOCKER_NONE ? null : WireNames.getName(blocker));
          json.writeNumberField("open_obligation_count", head.getOpenObligationCount());
          json.writeNumberField("discarded_timer_count", head.getDiscardedTimerCount());
          json.writeNumberField("overdue_timer_count", head.getOverdueTimerCount());
          Json.writeObjects(
              json,
              "processors",
              head.getCheckpointsList(),
              (output, checkpoint) -> {
                writeCheckpoint(output, checkpoint);
                HostWaitJson.writeFields(output, response.getStream(), checkpoint.getProcessorId());
              });
        });
  }

  private static void writeCheckpoint(JsonGenerator json, Checkpoint checkpoint)
      throws IOException {
    json.writeStringField("id", checkpoint.getProcessorId());
    json.writeNumberField("cursor", checkpoint.getCursor());
    json.writeBooleanField("behind", checkpoint.getCursor() < checkpoint.getPendingEnd());
    json.writeNumberField("lag", Math.max(0, checkpoint.getPendingEnd() - checkpoint.getCursor()));
    json.writeNumberField("state_bytes", checkpoint.getStateBytes());
    json.writeNumberField("state_version", checkpoint.getStateVersion());
    Json.writeObject(
        json,
        "failure",
        checkpoint.hasFailure(),
        checkpoint.getFailure(),
        StreamRoutes::writeFailure);
  }

  private static void writeFailure(JsonGenerator json, ProcessorFailure failure)
      throws IOException {
    json.writeStringField("failure_id", HexFormat.of().toHexDigits(Failures.getId(failure)));
    json.writeStringField("reason", WireNames.getName(Failures.getReason(failure)));
    json.writeNumberField("event_offset", failure.getEventOffset());
    json.writeBooleanField("parked", failure.getParked());
    json.writeBooleanField("replay", failure.getReplay());
    json.writeBooleanField("auto_retry", !failure.getParked() || Failures.allowsRetries(failure));
    json.writeNumberField("failure_count", failure.getFailureCount());
    json.writeStringField("error", failure.getError());
    Json.writeTime(json, "time", failure.getTimeMs());
    json.writeNumberField("processor_version", failure.getProcessorVersion());
    Json.writeStrings(
        json,
        "failed_build_ids",
        failure.getFailedBuildIdsList().stream().map(HexFormat.of()::toHexDigits).toList());
  }
}
