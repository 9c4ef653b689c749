package dev.surety.client;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Selects outcomes of the feed. Immutable. A null argument matches every outcome. */
public final class OutcomeFilter {
  public static final OutcomeFilter ALL = new OutcomeFilter(Map.of());

  private final Map<String, String> parameters;

  private OutcomeFilter(Map<String, String> parameters) {
    this.parameters = parameters;
  }

  public OutcomeFilter withProvider(@Nullable String provider) {
    return withParameter("provider", provider);
  }

  public OutcomeFilter withProcessor(@Nullable String processor) {
    return withParameter("processor", processor);
  }

  public OutcomeFilter withStreamPrefix(@Nullable String prefix) {
    return withParameter("prefix", prefix);
  }

  /** Selects fulfilled, expired or failed. */
  public OutcomeFilter withOutcome(@Nullable String outcome) {
    return withParameter("outcome", outcome);
  }

  /** Selects a failure's reason or an expiry's cause, such as declined or deadline. */
  public OutcomeFilter withReason(@Nullable String reason) {
    return withParameter("reason", reason);
  }

  /** Selects what settled at {@code since} or later. */
  public OutcomeFilter withSince(@Nullable Instant since) {
    return withParameter("since", since);
  }

  /** Selects what settled before {@code until}. */
  public OutcomeFilter withUntil(@Nullable Instant until) {
    return withParameter("until", until);
  }

  Request createRequest() {
    Request request = Request.create("GET", "outcomes");
    for (var parameter : parameters.entrySet()) {
      request = request.withQuery(parameter.getKey(), parameter.getValue());
    }
    return request;
  }

  private OutcomeFilter withParameter(String name, @Nullable Object value) {
    Map<String, String> changed = new HashMap<>(parameters);
    changed.put(name, Objects.toString(value, ""));
    return new OutcomeFilter(changed);
  }
}
