package dev.surety.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * The result of an append that has waited. Its events are stored even if the wait is incomplete.
 *
 * @param json the whole document of docs/guides/waiting.md
 */
public record WaitResult(JsonNode json) {
  public List<Long> offsets() {
    return json.path("offsets").valueStream().map(JsonNode::asLong).toList();
  }

  /** Returns processed, settled, timed_out, unavailable or unknown. */
  public String status() {
    return json.path("wait_status").asText();
  }

  /** Whether the condition holds. If not, the same call waits again and stores nothing twice. */
  public boolean isComplete() {
    return status().equals("processed") || status().equals("settled");
  }

  /** Returns the ids of the processors that had not passed the events at the timeout. */
  public List<String> pendingProcessors() {
    return json.path("pending_processors").valueStream().map(JsonNode::asText).toList();
  }

  /** Returns the settled obligations: up to 1,000 or 4 MiB of {@link #outcomeCount}. */
  public List<ObligationStatus> outcomes() {
    return json.path("outcomes").valueStream().map(ObligationStatus::new).toList();
  }

  public long outcomeCount() {
    return json.path("outcome_count").asLong();
  }

  public long openObligationCount() {
    return json.path("open_obligation_count").asLong();
  }

  /** After an import: the stream's future timers that were imported without being kept. */
  public long discardedTimerCount() {
    return json.path("discarded_timer_count").asLong();
  }

  /** After an import: the stream's timers that were to be kept, but were already due. */
  public long overdueTimerCount() {
    return json.path("overdue_timer_count").asLong();
  }
}
