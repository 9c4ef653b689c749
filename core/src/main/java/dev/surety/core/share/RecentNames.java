package dev.surety.core.share;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The last three distinct names that were recorded in the last 10 s. Not thread-safe. */
public final class RecentNames {
  public static final int MAX_COUNT = 3;

  private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(10);

  private final @Nullable String[] names = new String[MAX_COUNT];
  private final long[] timesNs = new long[MAX_COUNT];

  public void recordName(String name, long nowNs) {
    int chosenIndex = 0;
    for (int index = 0; index < MAX_COUNT; index++) {
      if (names[index] == null || name.equals(names[index])) {
        chosenIndex = index;
        break;
      }
      if (timesNs[index] - timesNs[chosenIndex] < 0) {
        chosenIndex = index;
      }
    }
    names[chosenIndex] = name;
    timesNs[chosenIndex] = nowNs;
  }

  public int countNames(long nowNs) {
    int count = 0;
    for (int index = 0; index < MAX_COUNT; index++) {
      count += isRecent(index, nowNs) ? 1 : 0;
    }
    return count;
  }

  public boolean hasOtherName(String name, long nowNs) {
    for (int index = 0; index < MAX_COUNT; index++) {
      if (isRecent(index, nowNs) && !name.equals(names[index])) {
        return true;
      }
    }
    return false;
  }

  private boolean isRecent(int index, long nowNs) {
    return names[index] != null && nowNs - timesNs[index] < RETENTION_NS;
  }
}
