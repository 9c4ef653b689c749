package dev.surety.harness.check;

import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.digest.DigestTable;
import dev.surety.harness.digest.Digests;
import dev.surety.harness.provider.Effect;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.RestMocks;
import java.nio.file.Path;
import java.util.List;

/**
 * Checks the providers' log against the recorded obligations (promises 3 and 4). Add every
 * obligation, then pass every log entry in order, then call {@link #checkOutcomes}.
 */
@SuppressWarnings("EnumOrdinal") // The table lives as long as this object.
final class EffectCheck implements AutoCloseable {
  private static final int CONTENT_HASH = 0;
  private static final int BODY_HASH = 1;
  private static final int PREDECESSOR = 2;
  private static final int LOCATION = 3;
  private static final int FLAGS = 4;

  // FLAGS holds the ordinal of the outcome in its low byte.
  private static final long APPLIED = 1 << 8;
  private static final long DECLINED = 1 << 9;
  private static final long INVALID = 1 << 10;
  private static final long UNREAD = 1 << 11;
  private static final long SUCCESSOR_ISSUED = 1 << 12;

  private static final int OFFSET_BITS = 36;
  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

  private final List<String> streams;
  private final Findings findings;
  private final DigestTable table;

  EffectCheck(List<String> streams, Path directory, Findings findings) {
    this.streams = streams;
    this.findings = findings;
    this.table = new DigestTable(FLAGS + 1, directory);
  }

  /**
   * @param predecessorKeyHash of the nearest earlier fulfilled obligation of the lane, or zero
   */
  synchronized void addObligation(
      int streamIndex, RecordedObligation obligation, long predecessorKeyHash) {
    long row = table.insertRow(obligation.keyHash);
    if (row == DigestTable.NO_ROW) {
      String detail =
          "its key is also that of offset %d of stream %s"
              .formatted(obligation.offset, streams.get(streamIndex));
      report(Kind.REUSED_KEY, table.findRow(obligation.keyHash), detail);
      return;
    }
    table.set(row, CONTENT_HASH, obligation.contentHash);
    table.set(row, PREDECESSOR, predecessorKeyHash);
    table.set(row, LOCATION, (long) streamIndex << OFFSET_BITS | obligation.offset);
    table.set(row, FLAGS, obligation.outcome.ordinal());
  }

  /** For a run with unread streams: lets {@link #checkEntry} compare the entries of any key. */
  void addUnreadObligation(ProviderLogEntry entry) {
    long row = table.insertRow(Digests.hashTexts(entry.provider(), entry.effect().key()));
    if (row != DigestTable.NO_ROW) {
      table.set(row, FLAGS, UNREAD | Outcome.OPEN.ordinal());
    }
  }

  void checkEntry(ProviderLogEntry entry) {
    boolean issued = entry.call() == Call.SEND || entry.isEffect();
    long row = table.findRow(Digests.hashTexts(entry.provider(), entry.effect().key()));
    if (row == DigestTable.NO_ROW) {
      if (issued) {
        findings.report(Kind.UNRECORDED_EFFECT, "no obligation has the key of " + entry);
      }
      return;
    }
    if (entry.call() == Call.SEND) {
      checkRequest(row, entry);
    }
    long predecessor = table.get(row, PREDECESSOR);
    if (issued && predecessor != 0 && !hasFlag(table.findRow(predecessor), APPLIED)) {
      String earlier = describeRow(table.findRow(predecessor));
      report(Kind.EFFECT_ORDER, row, "issued before the effect of " + earlier + ": " + entry);
    }
    if (issued && predecessor != 0) {
      setFlag(table.findRow(predecessor), SUCCESSOR_ISSUED);
    }
    switch (entry.result()) {
      case APPLIED -> {
        findings.addCount("effect_count", 1);
        if (hasFlag(row, APPLIED) && RestMocks.isRepeatable(entry.provider())) {
          findings.addCount("allowed_repeat_count", 1);
          if (hasFlag(row, SUCCESSOR_ISSUED)) {
            report(Kind.EFFECT_ORDER, row, "repeated after its successor was issued: " + entry);
          }
        } else if (hasFlag(row, APPLIED)) {
          report(Kind.DUPLICATE_EFFECT, row, "applied again: " + entry);
        }
        setFlag(row, APPLIED);
      }
      case DECLINED -> setFlag(row, DECLINED);
      case INVALID -> setFlag(row, INVALID);
      case ABORTED, THROTTLED, UNAVAILABLE, DISCARDED, RECEIVED -> {}
    }
  }

  void checkOutcomes() {
    table.forEachRow(this::checkOutcome);
  }

  @Override
  public void close() {
    table.close();
  }

  private void checkRequest(long row, ProviderLogEntry entry) {
    Effect effect = entry.effect();
    if (!hasFlag(row, UNREAD)
        && effect.contentHash() != 0
        && effect.contentHash() != table.get(row, CONTENT_HASH)) {
      report(Kind.CHANGED_REQUEST, row, "not the recorded stream, target and payload: " + entry);
    }
    long firstBodyHash = table.get(row, BODY_HASH);
    if (firstBodyHash == 0) {
      table.set(row, BODY_HASH, effect.bodyHash());
    } else if (effect.bodyHash() != 0 && effect.bodyHash() != firstBodyHash) {
      report(Kind.CHANGED_REQUEST, row, "not the bytes of the first attempt: " + entry);
    }
  }

  private void checkOutcome(long row) {
    Outcome outcome = OUTCOMES.get((int) (table.get(row, FLAGS) & 0xff));
    boolean applied = hasFlag(row, APPLIED);
    if (outcome == Outcome.FULFILLED && !applied) {
      report(Kind.MISSING_EFFECT, row, "fulfilled, but the provider never applied it");
    }
    boolean failed = outcome == Outcome.DECLINED || outcome == Outcome.INVALID;
    if (applied && (failed || outcome == Outcome.EXPIRED)) {
      report(Kind.FORBIDDEN_EFFECT, row, "the provider applied it, but its outcome is " + outcome);
    }
    if (failed && !hasFlag(row, outcome == Outcome.DECLINED ? DECLINED : INVALID)) {
      report(Kind.UNJUSTIFIED_FAILURE, row, "the provider never answered " + outcome);
    }
  }

  private boolean hasFlag(long row, long flag) {
    return (table.get(row, FLAGS) & flag) != 0;
  }

  private void setFlag(long row, long flag) {
    table.set(row, FLAGS, table.get(row, FLAGS) | flag);
  }

  private String describeRow(long row) {
    if (hasFlag(row, UNREAD)) {
      return "an unread obligation";
    }
    long location = table.get(row, LOCATION);
    return "stream %s, offset %d"
        .formatted(
            streams.get((int) (location >>> OFFSET_BITS)), location & ((1L << OFFSET_BITS) - 1));
  }

  private void report(Kind kind, long row, String detail) {
    findings.report(kind, describeRow(row) + ": " + detail);
  }
}
