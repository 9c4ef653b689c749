package dev.surety.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.provider.RestMocks;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/**
 * Checks that each obligation of one stream has exactly one outcome (promise 2). It keeps an
 * obligation only until it and its predecessors in the lane are settled.
 */
final class OutcomeCheck {
  private static final class Lane {
    final ArrayDeque<RecordedObligation> obligations = new ArrayDeque<>(2);
    long fulfilledKeyHash;
  }

  private final String stream;
  private final Findings findings;
  private final ObjLongConsumer<RecordedObligation> sink;
  private final Map<String, RecordedObligation> openById = new HashMap<>();
  private final Map<List<String>, Lane> lanes = new HashMap<>();

  /**
   * @param sink takes each obligation, with the key hash of its nearest fulfilled predecessor
   */
  OutcomeCheck(String stream, Findings findings, ObjLongConsumer<RecordedObligation> sink) {
    this.stream = stream;
    this.findings = findings;
    this.sink = sink;
  }

  void addObligation(String id, RecordedObligation obligation) {
    findings.addCount("obligation_count", 1);
    if (openById.putIfAbsent(id, obligation) != null) {
      report(Kind.UNEXPECTED_OBLIGATION, obligation.offset, "obligation_id " + id + " is in use");
    }
    getLane(obligation).obligations.add(obligation);
  }

  void checkSettlement(long offset, JsonNode record) {
    JsonNode data = record.path("event").path("data");
    RecordedObligation obligation = openById.remove(data.path("obligation_id").asText());
    if (obligation == null) {
      report(Kind.UNEXPECTED_OUTCOME, offset, "settles no open obligation: " + data);
      return;
    }
    obligation.outcome = parseOutcome(data);
    obligation.settledAtMs = RecordedObligation.parseTimeMs(record.path("committed_at"));
    if (obligation.outcome == Outcome.UNKNOWN) {
      report(Kind.OUTCOME_UNKNOWN, offset, data.toString());
    } else if (obligation.outcome == Outcome.EXPIRED
        && obligation.settledAtMs < obligation.expiresAtMs) {
      report(Kind.EARLY_EXPIRY, offset, "expired before its deadline: " + record);
    }
    Lane lane = getLane(obligation);
    while (!lane.obligations.isEmpty() && lane.obligations.element().outcome != Outcome.OPEN) {
      removeHead(lane);
    }
  }

  boolean hasOpenObligation(Set<String> backlogProviders) {
    return openById.values().stream().anyMatch(open -> !backlogProviders.contains(open.provider));
  }

  /** Call this at the end of the stream. */
  void finishStream(Set<String> backlogProviders) {
    openById.forEach(
        (id, open) -> {
          if (!backlogProviders.contains(open.provider)) {
            report(Kind.OPEN_OBLIGATION, open.offset, id + " at " + open.provider + " is open");
          }
        });
    for (Lane lane : lanes.values()) {
      while (!lane.obligations.isEmpty()) {
        removeHead(lane);
      }
    }
  }

  private void removeHead(Lane lane) {
    RecordedObligation head = lane.obligations.remove();
    findings.addCount(head.outcome.countName, 1);
    sink.accept(head, lane.fulfilledKeyHash);
    if (head.outcome == Outcome.FULFILLED) {
      lane.fulfilledKeyHash = head.keyHash;
    }
  }

  private Lane getLane(RecordedObligation obligation) {
    return lanes.computeIfAbsent(List.of(obligation.provider, obligation.target), _ -> new Lane());
  }

  /** No workload cancels or supersedes, so a deadline is the only cause of an expiry. */
  private static Outcome parseOutcome(JsonNode data) {
    String cause = data.path("cause").asText() + data.path("reason").asText();
    return switch (data.path("outcome").asText() + ":" + cause) {
      case "fulfilled:" -> Outcome.FULFILLED;
      case "expired:deadline" -> Outcome.EXPIRED;
      case "failed:declined" -> Outcome.DECLINED;
      case "failed:invalid" -> Outcome.INVALID;
      // A declined repeat cannot speak for a request without an answer. The mocks decline by key,
      // so the checks of a decline hold.
      case "failed:outcome_unknown" ->
          RestMocks.isRepeatable(data.path("provider").asText()) && data.has("code")
              ? Outcome.DECLINED
              : Outcome.UNKNOWN;
      default -> Outcome.UNKNOWN;
    };
  }

  private void report(Kind kind, long offset, String detail) {
    findings.report(kind, "stream %s, offset %d: %s".formatted(stream, offset, detail));
  }
}
