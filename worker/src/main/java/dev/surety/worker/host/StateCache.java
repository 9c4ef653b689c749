package dev.surety.worker.host;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The states that hosts keep between deliveries, in least-recently-used order. Eviction is always
 * safe: the host asks for its state again. Thread-safe.
 */
public final class StateCache {
  /** The heap that one host and one state entry take beyond their serialized size. */
  private static final int HOST_OVERHEAD_BYTES = 320;

  public static final int ENTRY_OVERHEAD_BYTES = 160;

  /**
   * @param state null records only that the host's state does not travel with its deliveries
   */
  record Entry(@Nullable HostState state, long epoch, long heapBytes, long lastUsedMs) {}

  private final long budgetBytes;
  private final SequencedMap<HostId, Entry> entries = new LinkedHashMap<>();
  private long heapBytes;
  private long nowMs;

  public StateCache(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  public synchronized int getHostCount() {
    return entries.size();
  }

  /** Advances the cache's time, and evicts the hosts that have been idle for the timeout. */
  public synchronized void evictIdleHosts(long nowMs, long idleTimeoutMs) {
    this.nowMs = nowMs;
    while (!entries.isEmpty()
        && nowMs - entries.firstEntry().getValue().lastUsedMs() >= idleTimeoutMs) {
      evictOldestHost();
    }
  }

  /** Returns 0 for a host that is not cached. */
  public synchronized long getHeapBytes(HostId host) {
    Entry entry = entries.get(host);
    return entry == null ? 0 : entry.heapBytes();
  }

  public synchronized void evictHostsAbove(long maxHeapBytes) {
    while (!entries.isEmpty() && heapBytes > maxHeapBytes) {
      evictOldestHost();
    }
  }

  public synchronized void evictAllHosts() {
    entries.clear();
    heapBytes = 0;
  }

  /** Removes the host's entry, so that the caller owns its state. */
  synchronized @Nullable Entry takeEntry(HostId host) {
    Entry entry = entries.remove(host);
    heapBytes -= entry == null ? 0 : entry.heapBytes();
    return entry;
  }

  synchronized void putEntry(HostId host, @Nullable HostState state, long epoch) {
    takeEntry(host);
    long entryBytes = (long) HOST_OVERHEAD_BYTES + host.stream().length();
    if (state != null) {
      entryBytes += state.getByteCount() + (long) state.getMaxEntryCount() * ENTRY_OVERHEAD_BYTES;
    }
    if (entryBytes > budgetBytes) {
      return;
    }
    entries.put(host, new Entry(state, epoch, entryBytes, nowMs));
    heapBytes += entryBytes;
    evictHostsAbove(budgetBytes);
  }

  private void evictOldestHost() {
    heapBytes -= entries.pollFirstEntry().getValue().heapBytes();
  }
}
