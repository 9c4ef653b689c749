package dev.surety.core.memory;

import dev.surety.protocol.ResourceBudget;

/** The budgets that a node's partitions share, and the limits of each replica. Thread-safe. */
public final class PartitionMemory {
  public static final int MAX_BUFFER_BYTES = 8 << 20;
  private static final int MIN_BUFFER_BYTES = 32 << 10;
  private static final int SPILL_BUFFER_COUNT = 3;
  private static final int MIN_SPILL_BYTES = 3 << 20;

  public final ResourceBudget calls;
  public final ResourceBudget commands;
  public final ResourceBudget configurations;
  public final ResourceBudget deliveries;
  public final ResourceBudget extraLanes;
  public final ResourceBudget replayedEntries;
  public final ResourceBudget stateLoads;
  public final ResourceBudget waits;
  private final long totalBufferBytes;
  private volatile int leaderCount;
  private volatile int replicaCount;
  private volatile int bufferBytes = MAX_BUFFER_BYTES;

  /** Uses pools of its own, for a heap of {@code heapBytes}. */
  public PartitionMemory(long heapBytes) {
    this(new NodeMemory(heapBytes));
  }

  public PartitionMemory(NodeMemory node) {
    totalBufferBytes = node.writeBufferBytes;
    calls = node.calls;
    commands = node.commands;
    configurations = node.configurations;
    deliveries = node.deliveries;
    extraLanes = node.lanes;
    replayedEntries = node.replayedEntries;
    stateLoads = node.stateLoads;
    waits = node.waits;
  }

  public static PartitionMemory createUnlimited() {
    return new PartitionMemory(Long.MAX_VALUE);
  }

  public void setReplicaCount(int replicaCount) {
    this.replicaCount = replicaCount;
    long shareBytes = totalBufferBytes / replicaCount;
    bufferBytes = Math.clamp(shareBytes, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
  }

  /** Returns the size at which a replica flushes its write buffer. */
  public int getBufferBytes() {
    return bufferBytes;
  }

  /** Takes 1 when a replica starts to lead, and -1 when it stops. */
  public synchronized void addLeaders(int count) {
    leaderCount += count;
  }

  /**
   * Returns how many write buffers a leader fills before it flushes. A follower that installs
   * changes buffers none, so each leader also gets the share of one follower, unless the heap is
   * small.
   */
  public int getLeaderBufferCount() {
    return bufferBytes >= MAX_BUFFER_BYTES / 2 && 2 * leaderCount <= replicaCount ? 2 : 1;
  }

  /** Returns the size at which a replica writes changes before the end of their log entry. */
  public int getSpillBytes() {
    return Math.max(MIN_SPILL_BYTES, SPILL_BUFFER_COUNT * bufferBytes);
  }

  /** Reduces a replica's {@code maxLimit} by the same factor as its write buffer. */
  public int scaleLimit(int maxLimit) {
    return (int) ((long) maxLimit * bufferBytes / MAX_BUFFER_BYTES);
  }
}
