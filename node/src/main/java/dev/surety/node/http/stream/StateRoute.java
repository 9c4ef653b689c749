package dev.surety.node.http.stream;

import dev.surety.core.record.StoredJson;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.PageReader;
import dev.surety.node.http.QueryParameters;
import dev.surety.node.http.Route;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.WaitRequest;

/** Reads a processor's state, if need be after it has processed a given event. */
final class StateRoute {
  private final ApiContext api;
  private final WaitSlots slots;

  StateRoute(ApiContext api, WaitSlots slots) {
    this.api = api;
    this.slots = slots;
  }

  Route createRoute() {
    return Route.get(
        "/v1/streams/{stream}/processors/{processor}/state",
        Route.Access.READ,
        this::getState,
        "key",
        "min_offset",
        "timeout");
  }

  private void getState(Exchange exchange) {
    String processorId = exchange.getParameter("processor");
    if (api.getMetadata().getConfiguration().getProcessorsList().stream()
        .noneMatch(processor -> processor.getId().equals(processorId))) {
      throw new ApiException(
          404, "processor: " + Refusals.quoteValue(processorId) + " is not registered");
    }
    String key = QueryParameters.getNonEmpty(exchange, "key");
    long minOffset = exchange.getLong("min_offset", -1, 0, EventRoutes.MAX_OFFSET);
    int timeoutMs = WaitSlots.parseTimeoutMs(exchange, "min_offset");
    if (minOffset < 0) {
      readState(exchange, processorId, key, minOffset);
      return;
    }
    api.requireThirdVersion("min_offset");
    WaitRequest.Builder wait =
        WaitRequest.newBuilder()
            .setStateProcessorId(processorId)
            .addOffsetRanges(minOffset)
            .addOffsetRanges(minOffset + 1)
            .setTimeoutMs(timeoutMs);
    exchange.whenComplete(
        slots.runWait(exchange, slots.reserveSlot(exchange, 1), wait),
        response -> {
          if (response.hasError()) {
            throw new ApiException(response.getError());
          }
          exchange.requireValidToken();
          readState(exchange, processorId, key, minOffset);
        });
  }

  private void readState(Exchange exchange, String processorId, String key, long minOffset) {
    ClusterConfiguration configuration = api.getMetadata().getConfiguration();
    var processor =
        new PageReader.Processor(
            processorId,
            configuration.getProcessorsList().stream()
                .map(ProcessorDefinition::getId)
                .toList()
                .indexOf(processorId),
            configuration.getRemovedProcessorIdsList().contains(processorId));
    exchange.whenComplete(
        api.pages().readState(exchange.getStream(), processor, key),
        state -> {
          // No event is pending for a removed processor, although its state lacks the later ones.
          boolean isRemoved =
              api.getMetadata()
                  .getConfiguration()
                  .getRemovedProcessorIdsList()
                  .contains(processorId);
          long nextOffset = isRemoved ? state.cursor() : state.nextOffset();
          if (nextOffset <= minOffset) {
            throw new ApiException(
                    412,
                    "min_offset: the state does not include offset %d yet; its next_offset is %d"
                        .formatted(minOffset, nextOffset))
                .withNextOffset(nextOffset);
          }
          exchange.sendPage(
              EncodedStateEntries.countBytes(state.entries()),
              json -> {
                json.writeObjectFieldStart("state");
                for (StateEntry entry : state.entries()) {
                  StoredJson.writeField(json, entry.getKey(), entry.getValueJson());
                }
                json.writeEndObject();
                json.writeNumberField("next_offset", nextOffset);
              });
        });
  }
}
