package dev.surety.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;

/**
 * An obligation at the time of a request.
 *
 * @param json the whole document of docs/reference/http-api.md, with attempts and evidence
 */
public record ObligationStatus(JsonNode json) {
  /** Which obligations a listing has. The last two need a stream. */
  public enum Filter {
    OPEN,
    IN_DOUBT,
    OUTCOME_UNKNOWN,
    /** Withheld by a recovery, and without a finding since. */
    WITHHELD,
    /** Withheld and denied, but not resubmitted. */
    DENIED,
    SETTLED,
    ALL
  }

  public String id() {
    return json.path("obligation_id").asText();
  }

  public String stream() {
    return json.path("stream").asText();
  }

  public String provider() {
    return json.path("provider").asText();
  }

  public String target() {
    return json.path("target").asText();
  }

  /** Returns the offset of the event for which it was recorded. */
  public long sourceOffset() {
    return json.path("source_offset").asLong();
  }

  /** Returns that event's id, or nothing if release 0.3.0 has recorded the obligation. */
  public Optional<String> sourceEventId() {
    return findText("source_event_id");
  }

  public boolean isInDoubt() {
    return json.path("in_doubt").asBoolean();
  }

  /** Returns why an open obligation has no outcome yet, such as rate_limit or paused. */
  public Optional<String> waitingReason() {
    return findText("waiting_reason");
  }

  /** Returns fulfilled, expired or failed, or nothing while the obligation is open. */
  public Optional<String> outcome() {
    return findText("outcome");
  }

  /** True if it failed although the provider may have observed it. Never compensate for that. */
  public boolean isOutcomeUnknown() {
    return findText("reason").equals(Optional.of("outcome_unknown"));
  }

  /**
   * Returns fulfilled, expired or failed, if an operator or the provider has since resolved an
   * unknown outcome or corrected an operator's. {@link #outcome} stays as it was recorded.
   */
  public Optional<String> finding() {
    return Optional.ofNullable(json.at("/finding/outcome").textValue());
  }

  /** Whether the outcome feed repeats the obligation with this item, to report a finding. */
  public boolean isFindingEntry() {
    return findText("entry").equals(Optional.of("finding"));
  }

  /** Returns the operation, if the obligation names one. */
  public Optional<String> operation() {
    return findText("operation");
  }

  /** Returns the provider's code for a failure, if it gave one. */
  public Optional<String> code() {
    return findText("code");
  }

  private Optional<String> findText(String field) {
    return Optional.ofNullable(json.path(field).textValue());
  }
}
