package dev.surety.node.http.stream;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.node.auth.Principal;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.Problems;
import dev.surety.node.http.Route;
import dev.surety.node.http.Router;
import dev.surety.node.http.event.AppendParser;
import dev.surety.node.http.event.MediaTypes;
import dev.surety.node.http.event.MultiAppendParser;
import dev.surety.node.http.event.MultiAppendParser.StreamAppend;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.AppendResponse;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.PartitionRequest;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Appends to several streams in one request. Each append is atomic, and has its own result. */
public final class MultiAppendRoute {
  private final ApiContext api;
  private final EventRoutes eventRoutes;

  public MultiAppendRoute(ApiContext api, EventRoutes eventRoutes) {
    this.api = api;
    this.eventRoutes = eventRoutes;
  }

  public Route createRoute() {
    return Route.post("/v1/appends", Route.Access.APPEND_FILTERED, this::readAppends);
  }

  private void readAppends(Exchange exchange) {
    HttpHeaders headers = exchange.getRequest().headers();
    if (AppendParser.findMode(headers) != AppendParser.Mode.PLAIN) {
      throw new ApiException(415, "content-type: expected " + MediaTypes.JSON);
    }
    Principal principal = exchange.getPrincipal();
    exchange.readBody(
        EventRoutes.MAX_BODY_BYTES,
        body ->
            exchange.computeValue(
                body.length,
                () ->
                    MultiAppendParser.parseAppends(body).stream()
                        .map(append -> createRequest(append, principal, headers))
                        .toList(),
                requests -> submitAppends(exchange, requests)));
  }

  /** Returns a completed future, which has failed if the append is refused. */
  private CompletableFuture<PartitionRequest> createRequest(
      StreamAppend append, Principal principal, HttpHeaders headers) {
    try {
      String stream = append.stream();
      InputValidator.validateName("stream", stream);
      if (!principal.canAccessStream(stream)) {
        throw Router.createPrefixRefusal(principal);
      }
      String offsetText = append.expectedOffset();
      long expectedOffset =
          offsetText == null
              ? -1
              : Exchange.parseLong("expected_offset", offsetText, 0, EventRoutes.MAX_OFFSET);
      AppendRequest.Builder events =
          AppendParser.parseAppend(stream, AppendParser.Mode.PLAIN, headers, append.events());
      if (events.getEventsCount() == 0) {
        throw Refusals.createInvalid("events", "expected at least one event");
      }
      return CompletableFuture.completedFuture(
          eventRoutes.createAppend(stream, events, expectedOffset));
    } catch (ApiException | InvalidInputException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void submitAppends(
      Exchange exchange, List<CompletableFuture<PartitionRequest>> requests) {
    List<CompletableFuture<Json.Content>> results =
        requests.stream().map(request -> submitAppend(exchange, request)).toList();
    exchange.sendJson(
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)),
        (json, ignored) -> {
          Json.writeObjects(
              json, "results", results, (item, result) -> result.join().writeTo(item));
          json.writeNumberField("partition_count", api.backend().router().getPartitionCount());
        });
  }

  private CompletableFuture<Json.Content> submitAppend(
      Exchange exchange, CompletableFuture<PartitionRequest> request) {
    return request
        .thenCompose(api::runRequest)
        .handle(
            (response, failure) ->
                json -> {
                  if (failure == null) {
                    writeOffsets(json, response.getAppend());
                  } else {
                    ApiException problem = Problems.toApiException(failure);
                    exchange.recordItemStatus(problem.getStatus());
                    writeFailure(json, problem);
                  }
                });
  }

  private void writeOffsets(JsonGenerator json, AppendResponse response) throws IOException {
    eventRoutes.countEvents(response);
    json.writeNumberField("status", 200);
    json.writeArrayFieldStart("offsets");
    for (long offset : response.getOffsetsList()) {
      json.writeNumber(offset);
    }
    json.writeEndArray();
  }

  private static void writeFailure(JsonGenerator json, ApiException failure) throws IOException {
    json.writeNumberField("status", failure.getStatus());
    json.writeStringField("detail", failure.getMessage());
    if (failure.getStatus() == 429 || failure.getStatus() == 503) {
      json.writeNumberField("retry_after", failure.getRetryAfterSeconds());
    }
  }
}
