package dev.surety.harness.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.digest.Digests;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Checks that the reads of one stream are linearizable. For an append-only log that means two
 * things: a read includes all that was acknowledged or read before it began, and all reads agree on
 * each offset. Thread-safe.
 */
final class ReadHistory {
  private final String stream;
  private final Findings findings;
  private final AtomicLong knownEndOffset = new AtomicLong();
  private final Map<Long, Long> recordHashes = new ConcurrentHashMap<>();

  ReadHistory(String stream, Findings findings) {
    this.stream = stream;
    this.findings = findings;
  }

  String getStream() {
    return stream;
  }

  /** Returns the offset after the highest one that any client knows to exist. */
  long getKnownEndOffset() {
    return knownEndOffset.get();
  }

  void recordAcknowledgement(long offset) {
    knownEndOffset.accumulateAndGet(offset + 1, Math::max);
  }

  /**
   * Checks the reply to a read and returns the offset after its last record.
   *
   * @param endOffsetBeforeRead {@link #getKnownEndOffset} from before the request was sent
   */
  long checkPage(String reader, long fromOffset, long endOffsetBeforeRead, JsonNode page) {
    long nextOffset = fromOffset;
    for (JsonNode record : page.path("records")) {
      nextOffset = checkRecord(reader, nextOffset, record);
    }
    long endOffset = page.path("end_offset").asLong();
    if (endOffset < endOffsetBeforeRead
        || (nextOffset == fromOffset && fromOffset < endOffsetBeforeRead)) {
      report(
          Kind.STALE_READ,
          reader,
          "%d records from %d and end_offset %d, but %d records were known to exist"
              .formatted(nextOffset - fromOffset, fromOffset, endOffset, endOffsetBeforeRead));
    }
    knownEndOffset.accumulateAndGet(endOffset, Math::max);
    return nextOffset;
  }

  /** Checks one record of a read or a live tail, and returns the offset after it. */
  long checkRecord(String reader, long expectedOffset, JsonNode record) {
    long offset = record.path("offset").asLong();
    if (offset != expectedOffset) {
      report(Kind.OFFSET_GAP, reader, "expected offset " + expectedOffset + ", actual " + offset);
    }
    long hash = Digests.hashJson(record);
    Long earlierHash = recordHashes.putIfAbsent(offset, hash);
    if (earlierHash != null && earlierHash != hash) {
      report(Kind.DIVERGENT_READ, reader, "an earlier read had another record than " + record);
    }
    knownEndOffset.accumulateAndGet(offset + 1, Math::max);
    return offset + 1;
  }

  private void report(Kind kind, String reader, String detail) {
    findings.report(kind, "stream " + stream + ", " + reader + ": " + detail);
  }
}
