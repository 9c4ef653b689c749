package dev.surety.client;

import java.util.List;

/** Detects that a restore has removed records that a reader has seen, and reused their offsets. */
final class RecordContinuity {
  private RecordContinuity() {}

  /** Throws a SuretyException with status 409 unless {@code stream} still has {@code seen}. */
  static void requireRecord(Transport transport, String stream, StreamRecord seen) {
    Request request =
        Request.createForStream("GET", stream, "events")
            .withQuery("from", seen.offset())
            .withQuery("limit", 1);
    List<StreamRecord> stored = RecordPage.parsePage(transport.fetchText(request)).records();
    // The text of a runtime record can differ between releases, so it is not compared.
    if (stored.isEmpty()
        || !stored.getFirst().committedAt().equals(seen.committedAt())
        || !stored.getFirst().id().equals(seen.id())) {
      throw createConflict(stream, seen.offset());
    }
  }

  static SuretyException createConflict(String stream, long offset) {
    return new SuretyException(
        409,
        "A restore or forced recovery has removed the record at offset %d of stream '%s'"
            .formatted(offset, stream),
        false,
        null);
  }
}
