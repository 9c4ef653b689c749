package dev.surety.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.digest.DigestTable;
import dev.surety.harness.digest.Digests;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** An index of the send log, against which each event of a stream is checked (promise 1). */
final class SentEvents implements AutoCloseable {
  private static final int CONTENT_HASH = 0;
  private static final int SENT_AT = 1;
  private static final int ACKNOWLEDGED_AT = 2;
  private static final int OFFSET = 3;
  private static final int FOUND = 4;

  private final SendLog log;
  private final Findings findings;
  private final DigestTable table;
  private final Set<String> streams = new LinkedHashSet<>();

  SentEvents(SendLog log, Findings findings) throws IOException {
    this.log = log;
    this.findings = findings;
    this.table = new DigestTable(FOUND + 1, log.getDirectory());
    log.forEach(this::addEvent);
  }

  List<String> listStreams() {
    return List.copyOf(streams);
  }

  /**
   * Checks an event that a stream holds. Calls for different streams may be concurrent.
   *
   * @param latestSendMicros the latest send time of the events at lower offsets
   * @return when the event was sent, or zero if it never was
   */
  long checkEvent(String stream, long offset, JsonNode event, long latestSendMicros) {
    String id = event.path("id").asText();
    long row = table.findRow(Digests.hashTexts(stream, id));
    if (row == DigestTable.NO_ROW) {
      report(Kind.UNSENT_EVENT, stream, id, offset, "no client sent it");
      return 0;
    }
    long acknowledgedOffset = table.get(row, OFFSET);
    if (table.get(row, FOUND) != 0) {
      report(Kind.DUPLICATE_EVENT, stream, id, offset, "it is also at a lower offset");
    } else if (acknowledgedOffset == SentEvent.UNACKNOWLEDGED) {
      findings.addCount("unacknowledged_stored_event_count", 1);
    } else if (acknowledgedOffset != offset) {
      report(Kind.WRONG_OFFSET, stream, id, offset, "acknowledged at " + acknowledgedOffset);
    } else if (table.get(row, ACKNOWLEDGED_AT) < latestSendMicros) {
      report(Kind.EVENT_ORDER, stream, id, offset, "acknowledged before a predecessor was sent");
    }
    table.set(row, FOUND, 1);
    long contentHash =
        hashContent(event.path("type").asText(), Digests.hashJson(event.path("data")));
    if (table.get(row, CONTENT_HASH) != contentHash) {
      report(Kind.CHANGED_EVENT, stream, id, offset, "its type or data is not what was sent");
    }
    return table.get(row, SENT_AT);
  }

  /** Call this after {@code readStreams} have been read to their ends. */
  void reportLostEvents(Set<String> readStreams) throws IOException {
    log.forEach(
        event -> {
          long row = table.findRow(Digests.hashTexts(event.stream(), event.id()));
          if (event.isAcknowledged()
              && readStreams.contains(event.stream())
              && table.get(row, FOUND) == 0) {
            report(
                Kind.LOST_EVENT,
                event.stream(),
                event.id(),
                event.offset(),
                "acknowledged at " + event.acknowledgedAtMicros() + " us, and not in the stream");
          }
        });
  }

  @Override
  public void close() {
    table.close();
  }

  private void addEvent(SentEvent event) {
    streams.add(event.stream());
    long digest = Digests.hashTexts(event.stream(), event.id());
    long row = table.insertRow(digest);
    if (row == DigestTable.NO_ROW) {
      row = table.findRow(digest);
    } else {
      findings.addCount("sent_event_count", 1);
      table.set(row, CONTENT_HASH, hashContent(event.type(), event.dataHash()));
      table.set(row, SENT_AT, Long.MAX_VALUE);
      table.set(row, ACKNOWLEDGED_AT, Long.MAX_VALUE);
      table.set(row, OFFSET, SentEvent.UNACKNOWLEDGED);
    }
    table.set(row, SENT_AT, Math.min(table.get(row, SENT_AT), event.sentAtMicros()));
    if (!event.isAcknowledged()) {
      return;
    }
    long earlierOffset = table.get(row, OFFSET);
    if (earlierOffset == SentEvent.UNACKNOWLEDGED) {
      findings.addCount("acknowledged_event_count", 1);
      table.set(row, OFFSET, event.offset());
    } else if (earlierOffset != event.offset()) {
      String detail = "also acknowledged at " + earlierOffset;
      report(Kind.WRONG_OFFSET, event.stream(), event.id(), event.offset(), detail);
    }
    table.set(
        row,
        ACKNOWLEDGED_AT,
        Math.min(table.get(row, ACKNOWLEDGED_AT), event.acknowledgedAtMicros()));
  }

  private static long hashContent(String type, long dataHash) {
    return Digests.combine(Digests.hashText(type), dataHash);
  }

  private void report(Kind kind, String stream, String id, long offset, String detail) {
    findings.report(
        kind, "stream %s, offset %d, event %s: %s".formatted(stream, offset, id, detail));
  }
}
