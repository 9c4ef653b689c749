package dev.surety.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.check.ProcessorModel.Expected;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.digest.Digests;
import java.time.Duration;
import java.util.ArrayDeque;

/** Checks that one processor saw each event of one stream exactly once, in order. */
final class ProcessorCheck {
  private record Pending(
      long sourceOffset,
      String provider,
      String target,
      long payloadHash,
      long eventCount,
      long eventTimeMs,
      long expiresAtMs) {}

  private final String stream;
  private final ProcessorModel model;
  private final Findings findings;
  private final ArrayDeque<Pending> pending = new ArrayDeque<>();
  private long eventCount;
  private long contentHash;

  /** The events that have rewritten the content since one stored it. */
  private long rewriteCount;

  ProcessorCheck(String stream, ProcessorModel model, Findings findings) {
    this.stream = stream;
    this.model = model;
    this.findings = findings;
  }

  /** Notes the obligations and the state that an event of the processor's type has to cause. */
  void addEvent(long offset, JsonNode record, long sentAtMicros, Duration clockTolerance) {
    JsonNode event = record.path("event");
    JsonNode data = event.path("data");
    eventCount++;
    JsonNode content = model.getEventContent(data);
    if (!content.isMissingNode()) {
      contentHash = hashContent(content);
      rewriteCount = 0;
    }
    rewriteCount += model.rewritesContent(data) ? 1 : 0;
    for (Expected expected : model.listObligations(event.path("id").asText(), eventCount, data)) {
      long committedAtMs = RecordedObligation.parseTimeMs(record.path("committed_at"));
      long expiresAtMs = RecordedObligation.NEVER_MS;
      if (expected.ttlMs() != ProcessorModel.NO_TTL) {
        if (committedAtMs < sentAtMicros / 1_000 - clockTolerance.toMillis()) {
          report(Kind.EARLY_EXPIRY, offset, "its TTL counts from before the event was sent");
        }
        expiresAtMs = committedAtMs + expected.ttlMs();
      }
      pending.add(
          new Pending(
              offset,
              expected.provider(),
              expected.target(),
              hashFields(expected.payload()),
              eventCount,
              committedAtMs,
              expiresAtMs));
    }
  }

  void skipEvents(long count) {
    eventCount += count;
  }

  void checkObligation(RecordedObligation obligation, JsonNode data) {
    long sourceOffset = data.path("source_offset").asLong();
    reportMissingBefore(sourceOffset);
    if (pending.isEmpty() || pending.element().sourceOffset() != sourceOffset) {
      report(Kind.UNEXPECTED_OBLIGATION, sourceOffset, "extra obligation at " + obligation.offset);
      return;
    }
    Pending expected = pending.remove();
    obligation.eventTimeMs = expected.eventTimeMs();
    if (!expected.provider().equals(obligation.provider)
        || !expected.target().equals(obligation.target)
        || expected.payloadHash() != hashFields(data.path("payload"))
        || expected.expiresAtMs() != obligation.expiresAtMs) {
      report(Kind.WRONG_OBLIGATION, sourceOffset, "expected " + expected + ", actual " + data);
    }
  }

  boolean hasPendingObligation() {
    return !pending.isEmpty();
  }

  /** Reports each unrecorded obligation of the events below {@code offset}. */
  void reportMissingBefore(long offset) {
    while (!pending.isEmpty() && pending.element().sourceOffset() < offset) {
      Pending expected = pending.remove();
      report(Kind.MISSING_OBLIGATION, expected.sourceOffset(), "never recorded " + expected);
    }
  }

  boolean isExpectedState(JsonNode state) {
    return model.getEventCount(state) == eventCount
        && contentHash
            == hashContent(FileRewrites.undoRewrites(model.getStateContent(state), rewriteCount));
  }

  void reportState(JsonNode state) {
    long actualCount = model.getEventCount(state);
    findings.report(
        Kind.WRONG_STATE,
        "stream %s, processor %s: %s"
            .formatted(
                stream,
                model.id(),
                actualCount == eventCount
                    ? "the content is not that of the last event"
                    : "event_count: expected " + eventCount + ", actual " + actualCount));
  }

  /** A workspace that no event has given files has an empty list. */
  private static long hashContent(JsonNode content) {
    return content.isTextual() || !content.isEmpty() ? Digests.hashJson(content) : 0;
  }

  /** The order of a payload's own fields is the processor's choice. */
  private static long hashFields(JsonNode payload) {
    return payload
        .propertyStream()
        .mapToLong(
            field ->
                Digests.combine(
                    Digests.hashText(field.getKey()), Digests.hashJson(field.getValue())))
        .sum();
  }

  private void report(Kind kind, long sourceOffset, String detail) {
    findings.report(
        kind,
        "stream %s, offset %d, processor %s: %s"
            .formatted(stream, sourceOffset, model.id(), detail));
  }
}
