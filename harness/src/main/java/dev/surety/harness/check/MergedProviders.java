package dev.surety.harness.check;

import dev.surety.harness.digest.DigestTable;
import dev.surety.harness.digest.Digests;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import dev.surety.harness.provider.Stall;
import dev.surety.harness.provider.StandardMocks;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Several instant mocks as one provider with one table of idempotency keys. A new leader repeats a
 * call at another mock, which cannot know the key. Within the key retention, that is a deduplicated
 * request. After it, or under another key, it is a second effect.
 */
public final class MergedProviders implements Checker.Providers {
  /** The log of one mock. */
  public interface PagedLog {
    /** Passes on some entries from {@code position}, none at the end. Returns the next position. */
    long readPage(long position, Consumer<ProviderLogEntry> consumer) throws IOException;
  }

  private static final int APPLIED_AT = 0;

  private final List<PagedLog> logs;
  private final String streamPrefix;
  private final Consumer<ProviderLogEntry> listener;
  private final Findings findings;

  /**
   * @param streamPrefix entries for streams without it belong to other load generators
   * @param listener gets each entry that the checker gets
   */
  public MergedProviders(
      List<PagedLog> logs,
      String streamPrefix,
      Consumer<ProviderLogEntry> listener,
      Findings findings) {
    this.logs = logs;
    this.streamPrefix = streamPrefix;
    this.listener = listener;
    this.findings = findings;
  }

  @Override
  public Map<String, Double> getLimits() {
    return Map.of();
  }

  /** Only the check of a limit uses stalls. */
  @Override
  public List<Stall> listStalls() {
    return List.of();
  }

  @Override
  public void readLog(Consumer<ProviderLogEntry> consumer) throws IOException {
    var cursors =
        new PriorityQueue<Cursor>(
            Comparator.comparingLong(it -> it.entries.element().timeMicros()));
    for (PagedLog log : logs) {
      var cursor = new Cursor(log);
      if (cursor.loadEntries()) {
        cursors.add(cursor);
      }
    }
    try (var appliedKeys = new DigestTable(APPLIED_AT + 1, null)) {
      while (!cursors.isEmpty()) {
        Cursor cursor = cursors.remove();
        ProviderLogEntry entry = deduplicateEntry(cursor.entries.remove(), appliedKeys);
        listener.accept(entry);
        consumer.accept(entry);
        if (cursor.loadEntries()) {
          cursors.add(cursor);
        }
      }
    }
  }

  private ProviderLogEntry deduplicateEntry(ProviderLogEntry entry, DigestTable appliedKeys) {
    if (!entry.isEffect()) {
      return entry;
    }
    long digest = Digests.hashTexts(entry.provider(), entry.effect().key());
    long row = appliedKeys.insertRow(digest);
    if (row != DigestTable.NO_ROW) {
      appliedKeys.set(row, APPLIED_AT, entry.timeMicros());
      return entry;
    }
    long ageMicros = entry.timeMicros() - appliedKeys.get(appliedKeys.findRow(digest), APPLIED_AT);
    if (ageMicros > 1000 * StandardMocks.INSTANT_KEY_RETENTION_MS) {
      return entry;
    }
    findings.addCount("cross_mock_repeat_count", 1);
    return new ProviderLogEntry(
        entry.timeMicros(), entry.provider(), entry.call(), Result.RECEIVED, entry.effect());
  }

  private final class Cursor {
    private final PagedLog log;
    private final ArrayDeque<ProviderLogEntry> entries = new ArrayDeque<>();
    private long position;

    Cursor(PagedLog log) {
      this.log = log;
    }

    /** Returns false at the end of the log. */
    boolean loadEntries() throws IOException {
      while (entries.isEmpty()) {
        long nextPosition = log.readPage(position, this::addEntry);
        if (nextPosition == position) {
          return false;
        }
        position = nextPosition;
      }
      return true;
    }

    private void addEntry(ProviderLogEntry entry) {
      if (entry.belongsTo(streamPrefix)) {
        entries.add(entry);
      }
    }
  }
}
