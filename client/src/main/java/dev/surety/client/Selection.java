package dev.surety.client;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Selects obligations, events or timers. Immutable. A null argument matches all. */
public final class Selection {
  public static final Selection ALL = new Selection(Map.of());

  private final Map<String, String> parameters;

  private Selection(Map<String, String> parameters) {
    this.parameters = parameters;
  }

  /** Selects what this version of the processor recorded or failed at. */
  public Selection withVersion(@Nullable Integer version) {
    return withParameter("version", version);
  }

  /** Selects the streams that are parked for {@code reason}, such as {@code state_rebuilt}. */
  public Selection withFailureReason(@Nullable String reason) {
    return withParameter("reason", reason);
  }

  /**
   * For a rerun: also selects the events that it would refuse for these reasons, such as {@code
   * later_output}. Each stream records them.
   */
  public Selection withOverrides(List<String> refusals) {
    return withParameter("override", refusals.isEmpty() ? null : String.join(",", refusals));
  }

  /** Selects timers by their exact name, or by a prefix that ends in {@code *}. */
  public Selection withTimerName(@Nullable String pattern) {
    return withParameter("timer_name", pattern);
  }

  /** For timers, and what a recovery has withheld. The other actions name their processor. */
  public Selection withProcessor(@Nullable String processorId) {
    return withParameter("processor", processorId);
  }

  public Selection withProvider(@Nullable String provider) {
    return withParameter("provider", provider);
  }

  public Selection withStream(@Nullable String stream) {
    return withParameter("stream", stream);
  }

  public Selection withStreamPrefix(@Nullable String prefix) {
    return withParameter("prefix", prefix);
  }

  /** Selects what was committed at {@code since} or later, and before {@code until}. */
  public Selection withTimeRange(@Nullable Instant since, @Nullable Instant until) {
    return withParameter("since", since).withParameter("until", until);
  }

  Request addQuery(Request base) {
    Request request = base;
    for (var parameter : parameters.entrySet()) {
      request = request.withQuery(parameter.getKey(), parameter.getValue());
    }
    return request;
  }

  Request createListing(String resource) {
    String stream = parameters.get("stream");
    return withStream(null)
        .addQuery(
            stream == null
                ? Request.create("GET", resource)
                : Request.createForStream("GET", stream, resource));
  }

  private Selection withParameter(String name, @Nullable Object value) {
    Map<String, String> changed = new HashMap<>(parameters);
    if (value == null) {
      changed.remove(name);
    } else {
      changed.put(name, value.toString());
    }
    return new Selection(changed);
  }
}
