package dev.surety.examples;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.surety.sdk.Event;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import org.jspecify.annotations.Nullable;

/** Posts a chat message to the target channel. */
@ProcessorSpec(
    id = "chat",
    start = StartPosition.EARLIEST,
    eventTypes = "message.requested",
    onStateVersionChange = StateChange.REBUILD)
public final class ChatProcessor implements Processor {
  record Request(
      String target,
      @JsonProperty(required = true) String text,
      @JsonProperty("ttl_ms") @Nullable Long ttlMs) {}

  record Message(@JsonUnwrapped @Nullable Source source, String text) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    Request request = event.dataAs(Request.class);
    var message = new Message(Source.countEvent(event, context), request.text());
    context.recordObligation(
        Obligations.create("chat", request.target(), message, request.ttlMs()));
  }
}
