package dev.surety.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.port.LanePriority;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides how long a leader's queued commands wait for their entry although the log could take it:
 * under load, while a lane has {@link LanePriority}, and while nothing waits for them. See
 * journal/wake-ups.md.
 */
public final class EntryPacer {
  static final long MAX_DEFERRAL_NS = MILLISECONDS.toNanos(40);

  /** More commands than this repay an entry. */
  private static final int MAX_DEFERRED_COUNT = 8;

  /** So that the entries of one event on a quiet partition are never delayed. */
  private static final int BURST_ENTRY_COUNT = 3;

  /** A busy partition leaves this long for each command of its last entry, beyond the first few. */
  private static final long GAP_NS_PER_COMMAND = 150_000;

  private static final int MAX_GAPLESS_COMMAND_COUNT = 8;
  private static final long MAX_GAP_NS = MILLISECONDS.toNanos(10);

  private final @Nullable LanePriority priority;

  /** The stream of each queued command that may wait. */
  private final List<String> deferredStreams = new ArrayList<>();

  private long deferredUntilNs;
  private long pacedUntilNs = Long.MIN_VALUE / 2;
  private long gapEndNs = Long.MIN_VALUE;
  private int laneLagMs;

  /** Without {@code priority}, no command waits. */
  EntryPacer(@Nullable LanePriority priority) {
    this.priority = priority;
  }

  /** Whether {@link #deferCommand} could delay a queue of {@code queuedCount} commands. */
  boolean canDefer(int queuedCount) {
    return priority != null
        && queuedCount <= MAX_DEFERRED_COUNT
        && queuedCount == deferredStreams.size() + 1;
  }

  /** Lets the last queued command wait for another one. */
  void deferCommand(String stream, long nowNs) {
    if (deferredStreams.isEmpty()) {
      deferredUntilNs = nowNs + MAX_DEFERRAL_NS;
    }
    deferredStreams.add(stream);
  }

  /** Ends the wait of the deferred commands if one of their streams {@code isWatched}. */
  public void endDeferralIf(Predicate<String> isWatched) {
    deferredStreams.removeIf(isWatched);
  }

  /** Takes the lag of a lane whose rate is limited by commits, and which waits for the next. */
  public void reportLaneLag(long lagMs) {
    laneLagMs = Math.clamp(lagMs, laneLagMs, Integer.MAX_VALUE);
  }

  /** Returns the earliest time of an entry for {@code queuedCount} commands that are not urgent. */
  long getProposalNs(int queuedCount, long nowNs) {
    if (priority == null) {
      return nowNs;
    }
    long pacedNs = Math.max(gapEndNs, pacedUntilNs + priority.getIntervalNs(nowNs));
    return Math.max(pacedNs, queuedCount == deferredStreams.size() ? deferredUntilNs : nowNs);
  }

  boolean isSpacing(long nowNs) {
    return priority != null && priority.getIntervalNs(nowNs) > 0;
  }

  /** Returns the {@code lane_lag_ms} of the entry that is being proposed. */
  int takeLaneLag(long nowNs) {
    int lagMs = laneLagMs;
    laneLagMs = 0;
    if (priority == null) {
      return 0;
    }
    priority.recordLag(lagMs, nowNs);
    return lagMs;
  }

  /** Counts an entry with {@code commandCount} of the queued commands. */
  void recordProposal(int commandCount, long nowNs) {
    long gapNs = (commandCount - MAX_GAPLESS_COMMAND_COUNT) * GAP_NS_PER_COMMAND;
    gapEndNs = nowNs + Math.clamp(gapNs, 0, MAX_GAP_NS);
    deferredStreams.clear();
    long intervalNs = priority == null ? 0 : priority.getIntervalNs(nowNs);
    pacedUntilNs =
        Math.clamp(pacedUntilNs + intervalNs, nowNs - (BURST_ENTRY_COUNT - 1) * intervalNs, nowNs);
  }
}
