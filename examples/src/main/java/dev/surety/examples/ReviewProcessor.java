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

/** Opens a code review in the target repository. */
@ProcessorSpec(
    id = "review",
    start = StartPosition.EARLIEST,
    eventTypes = "review.requested",
    onStateVersionChange = StateChange.REBUILD)
public final class ReviewProcessor implements Processor {
  record Request(
      String target,
      @JsonProperty(required = true) String title,
      @JsonProperty(required = true) String branch,
      @JsonProperty("ttl_ms") @Nullable Long ttlMs) {}

  record Review(@JsonUnwrapped @Nullable Source source, String title, String branch) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    Request request = event.dataAs(Request.class);
    var review = new Review(Source.countEvent(event, context), request.title(), request.branch());
    context.recordObligation(
        Obligations.create("reviews", request.target(), review, request.ttlMs()));
  }
}
