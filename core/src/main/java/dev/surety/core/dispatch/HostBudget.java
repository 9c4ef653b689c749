package dev.surety.core.dispatch;

import dev.surety.core.leader.LeaderContext;

/**
 * Bounds the heap of one leader's hosts in one state. The processors share most of it, and each has
 * a reserved part, so that the backlog of one does not exclude the others.
 */
final class HostBudget {
  /** The objects of a host, apart from the characters of its stream's name. */
  private static final int HOST_BYTES = 256;

  /** The reserved parts together are this fraction of the shared limit. */
  private static final int RESERVED_DIVISOR = 3;

  private final LeaderContext context;
  private final int maxSharedBytes;
  private long totalBytes;

  /**
   * @param maxSharedBytes the limit with a write buffer of full size
   */
  HostBudget(LeaderContext context, int maxSharedBytes) {
    this.context = context;
    this.maxSharedBytes = maxSharedBytes;
  }

  private static long estimateBytes(Host host) {
    return HOST_BYTES + (long) Character.BYTES * host.id.stream().length();
  }

  /** The hosts of one processor. */
  final class Share {
    private long usedBytes;

    /** Is true while the processor has no host. */
    boolean hasCapacity() {
      int sharedBytes = context.settings().memory().scaleLimit(maxSharedBytes);
      return totalBytes < sharedBytes
          || usedBytes * context.state().getConfiguration().getProcessorsCount()
              <= sharedBytes / RESERVED_DIVISOR;
    }

    /** Leaves half of the shared part to live hosts. Is true while the processor has no host. */
    boolean hasBackgroundCapacity() {
      return usedBytes == 0
          || totalBytes < context.settings().memory().scaleLimit(maxSharedBytes) / 2;
    }

    void addHost(Host host) {
      addBytes(estimateBytes(host));
    }

    void removeHost(Host host) {
      addBytes(-estimateBytes(host));
    }

    private void addBytes(long byteCount) {
      usedBytes += byteCount;
      totalBytes += byteCount;
    }
  }
}
