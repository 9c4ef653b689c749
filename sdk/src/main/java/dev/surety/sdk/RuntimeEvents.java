package dev.surety.sdk;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;

/** Parses the data of the runtime's own events. */
final class RuntimeEvents {
  /** Marks a result as incomplete, without a change to the components of a released record. */
  record AbridgedResult(JsonNode fields) {}

  private RuntimeEvents() {}

  static Outcome parseOutcome(JsonNode data) {
    var obligation =
        new SettledObligation(
            data.path("obligation_id").asText(),
            data.path("idempotency_key").asText(),
            data.path("processor").asText(),
            data.path("provider").asText(),
            data.path("target").asText(),
            data.path("tag").asText(),
            data.path("operation").asText(),
            Optional.ofNullable(data.get("source_offset")).map(JsonNode::asLong),
            Optional.ofNullable(data.path("source_event_id").textValue()));
    String outcome = data.path("outcome").asText();
    String reason = data.path("reason").asText();
    String message = data.path("message").asText();
    return switch (outcome) {
      case "fulfilled" ->
          new Outcome.Fulfilled(obligation, parseResult(data), data.path("late").asBoolean());
      case "expired" ->
          new Outcome.Expired(
              obligation, parseEnum(Outcome.ExpiryCause.class, data.path("cause").asText()));
      case "failed" ->
          reason.equals("outcome_unknown")
              ? new Outcome.Unknown(obligation, message)
              : new Outcome.Failed(
                  obligation,
                  parseEnum(Outcome.FailureReason.class, reason),
                  message,
                  data.path("code").asText());
      default ->
          throw new IllegalArgumentException(
              "outcome: expected fulfilled, expired or failed, actual \"" + outcome + "\"");
    };
  }

  static Optional<Finding> parseFinding(JsonNode data) {
    String kind = data.path("kind").asText();
    if (!kind.equals("resolution") && !kind.equals("correction")) {
      return Optional.empty();
    }
    return Optional.of(
        new Finding(
            parseOutcome(data),
            kind.equals("correction"),
            Optional.ofNullable(data.path("operator").textValue()),
            Optional.ofNullable(data.path("resubmitted_as").textValue())));
  }

  static Timer parseTimer(JsonNode data) {
    return new Timer(
        data.path("name").asText(), Instant.parse(data.path("due_at").asText()), data.path("data"));
  }

  private static JsonNode parseResult(JsonNode data) {
    JsonNode fields = data.get("abridged_result");
    return fields == null ? data.path("result") : new POJONode(new AbridgedResult(fields));
  }

  private static <E extends Enum<E>> E parseEnum(Class<E> type, String name) {
    return Enum.valueOf(type, name.toUpperCase(Locale.ROOT));
  }
}
