package dev.surety.sdk;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.Locale;

/** Parses the data of the runtime's own events. */
final class RuntimeEvents {
  private RuntimeEvents() {}

  static Outcome parseOutcome(JsonNode data) {
    var obligation =
        new SettledObligation(
            data.path("obligation_id").asText(),
            data.path("idempotency_key").asText(),
            data.path("processor").asText(),
            data.path("provider").asText(),
            data.path("target").asText(),
            data.path("tag").asText());
    String outcome = data.path("outcome").asText();
    String reason = data.path("reason").asText();
    String message = data.path("message").asText();
    return switch (outcome) {
      case "fulfilled" ->
          new Outcome.Fulfilled(obligation, data.path("result"), data.path("late").asBoolean());
      case "expired" ->
          new Outcome.Expired(
              obligation, parseEnum(Outcome.ExpiryCause.class, data.path("cause").asText()));
      case "failed" ->
          reason.equals("outcome_unknown")
              ? new Outcome.Unknown(obligation, message)
              : new Outcome.Failed(
                  obligation, parseEnum(Outcome.FailureReason.class, reason), message);
      default ->
          throw new IllegalArgumentException(
              "outcome: expected fulfilled, expired or failed, actual \"" + outcome + "\"");
    };
  }

  static Timer parseTimer(JsonNode data) {
    return new Timer(
        data.path("name").asText(), Instant.parse(data.path("due_at").asText()), data.path("data"));
  }

  private static <E extends Enum<E>> E parseEnum(Class<E> type, String name) {
    return Enum.valueOf(type, name.toUpperCase(Locale.ROOT));
  }
}
