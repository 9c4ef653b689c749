package dev.surety.examples.platform;

import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateKey;
import java.util.Map;
import java.util.Objects;

/** Has a language model review a pull request, and posts its result with the customer's token. */
@ProcessorSpec(
    id = ReviewProcessor.ID,
    start = StartPosition.EARLIEST,
    eventTypes = {"pull_request.opened", Outcome.EVENT_TYPE})
public final class ReviewProcessor implements Processor {
  static final String ID = "platform-review";

  /** An outcome does not repeat its payload, so the state keeps what the next step needs. */
  private static final StateKey<Destination> DESTINATION = StateKey.of("review", Destination.class);

  record PullRequest(String organization, String repository, long number, String diff) {
    PullRequest {
      Objects.requireNonNull(organization, "organization");
      Objects.requireNonNull(repository, "repository");
      Objects.requireNonNull(diff, "diff");
    }
  }

  record Destination(String organization, String repository, long number) {}

  record Comment(String repository, long number, Map<String, String> comment) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("pull_request.opened")) {
      requestReview(event.dataAs(PullRequest.class), Long.toString(event.offset()), context);
    } else {
      event
          .outcome()
          .filter(outcome -> outcome.obligation().processorId().equals(ID))
          .ifPresent(outcome -> handleOutcome(outcome, context));
    }
  }

  private static void requestReview(PullRequest pull, String reviewId, ProcessorContext context) {
    context.set(
        DESTINATION.forId(reviewId),
        new Destination(pull.organization(), pull.repository(), pull.number()));
    // Each review has a target of its own, so that a slow one delays no other.
    context.recordObligation(
        Obligation.of("platform-model", reviewId, Map.of("prompt", "Review:\n" + pull.diff())));
  }

  private static void handleOutcome(Outcome outcome, ProcessorContext context) {
    String reviewId = outcome.obligation().target();
    Destination destination = context.get(DESTINATION.forId(reviewId)).orElseThrow();
    if (outcome instanceof Outcome.Fulfilled review
        && outcome.obligation().provider().equals("platform-model")) {
      Map<String, String> body = Map.of("body", review.result().required("text").asText());
      var comment = new Comment(destination.repository(), destination.number(), body);
      context.recordObligation(
          Obligation.of("platform-comments", reviewId, comment)
              .withAccount(destination.organization()));
    } else {
      context.remove(DESTINATION.forId(reviewId));
      String type =
          switch (outcome) {
            case Outcome.Fulfilled posted -> "review.posted";
            case Outcome.Unknown unknown -> "review.unknown";
            case Outcome.Failed failed -> "review.failed";
            case Outcome.Expired expired -> "review.failed";
          };
      context.emitEvent(type, destination);
    }
  }
}
