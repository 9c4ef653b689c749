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

/** Provisions a sandbox for the target. */
@ProcessorSpec(
    id = "sandbox",
    start = StartPosition.EARLIEST,
    eventTypes = "sandbox.requested",
    onStateVersionChange = StateChange.REBUILD)
public final class SandboxProcessor implements Processor {
  record Request(
      String target,
      @JsonProperty(required = true) String image,
      @JsonProperty("ttl_ms") @Nullable Long ttlMs) {}

  record Sandbox(@JsonUnwrapped @Nullable Source source, String image) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    Request request = event.dataAs(Request.class);
    var sandbox = new Sandbox(Source.countEvent(event, context), request.image());
    context.recordObligation(
        Obligations.create("sandboxes", request.target(), sandbox, request.ttlMs()));
  }
}
