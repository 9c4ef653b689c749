package dev.surety.core.share;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Counts several figures for the heaviest streams in bounded memory, by the Misra-Gries algorithm
 * with batched decrements. A stream's count is low by at most 1/65 of that figure's total, and is
 * exact if the stream was never evicted. See journal/heaviest-streams.md.
 */
final class UsageCounts {
  /** For each figure, this many streams survive a purge. */
  static final int RETAINED_COUNT = 64;

  static final int MAX_STREAM_COUNT = 512;

  private final int figureCount;

  /** Each figure's count since the stream's last eviction, and then each count less decrements. */
  private final Map<String, long[]> rows = new HashMap<>();

  private final long[] totals;

  UsageCounts(int figureCount) {
    this.figureCount = figureCount;
    totals = new long[figureCount];
  }

  void addAmount(String stream, int figure, long amount) {
    long[] row = rows.get(stream);
    if (row == null) {
      if (rows.size() == MAX_STREAM_COUNT) {
        purgeRows();
      }
      row = new long[2 * figureCount];
      rows.put(stream, row);
    }
    row[figure] += amount;
    row[figureCount + figure] += amount;
    totals[figure] += amount;
  }

  Set<String> getStreams() {
    return rows.keySet();
  }

  long getAmount(String stream, int figure) {
    long[] row = rows.get(stream);
    return row == null ? 0 : row[figure];
  }

  long getTotal(int figure) {
    return totals[figure];
  }

  private void purgeRows() {
    long[][] table = rows.values().toArray(long[][]::new);
    long[] weights = new long[table.length];
    for (int column = figureCount; column < 2 * figureCount; column++) {
      for (int index = 0; index < table.length; index++) {
        weights[index] = table[index][column];
      }
      Arrays.sort(weights);
      long decrement = weights[weights.length - 1 - RETAINED_COUNT];
      for (long[] row : table) {
        row[column] = Math.max(0, row[column] - decrement);
      }
    }
    rows.values().removeIf(this::hasNoWeight);
  }

  private boolean hasNoWeight(long[] row) {
    for (int column = figureCount; column < row.length; column++) {
      if (row[column] > 0) {
        return false;
      }
    }
    return true;
  }
}
