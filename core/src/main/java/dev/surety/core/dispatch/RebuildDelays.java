package dev.surety.core.dispatch;

import dev.surety.core.leader.LeaderContext;
import java.util.HashMap;
import java.util.Map;

/**
 * Delays the rebuild of a host while further pages of its rerun arrive, each of which would restart
 * it. No result depends on the delay, so a new leader has none.
 */
final class RebuildDelays {
  private static final long DELAY_MS = 5_000;

  private final LeaderContext context;
  private final HostTable hosts;

  /** Identifies each host's latest delay. */
  private final Map<Host.Id, Long> delayNumbers = new HashMap<>();

  private long delayCount;

  RebuildDelays(LeaderContext context, HostTable hosts) {
    this.context = context;
    this.hosts = hosts;
  }

  boolean isDelayed(Host.Id id) {
    return delayNumbers.containsKey(id);
  }

  void startDelay(Host.Id id) {
    long number = ++delayCount;
    delayNumbers.put(id, number);
    context.scheduleAfter(
        DELAY_MS,
        () -> {
          if (delayNumbers.getOrDefault(id, 0L) == number) {
            endDelay(id);
          }
        });
  }

  void endDelay(Host.Id id) {
    if (delayNumbers.remove(id) != null) {
      hosts.getQueue(id.processorId()).releaseHeldHosts();
    }
  }
}
