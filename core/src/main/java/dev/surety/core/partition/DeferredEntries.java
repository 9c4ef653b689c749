package dev.surety.core.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.core.apply.EntryVersions;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.state.StateObserver;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.SharedProviders;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The committed entries that a follower has not applied, because installing the leader's changes
 * for them costs far less. The state machine is deterministic, so both give the same state, and an
 * entry is applied after all whenever its changes are late, lost or start from another index.
 */
public final class DeferredEntries {
  /** With a write buffer of full size. A larger entry is applied at once. */
  public static final int MAX_DEFERRED_BYTES = 12 << 20;

  /** A further change set replaces the oldest. */
  public static final int MAX_WAITING_CHANGES_COUNT = 2;

  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** While the store has a backlog, the log delivers nothing, which bounds the entries. */
  private static final long BACKLOG_POLL_INTERVAL_NS = 5_000_000;

  /** Applying more in one step would hold up the leaders that share the thread. */
  private static final int STEP_BYTES = 64 << 10;

  /**
   * A step also ends after this many changes, because a small entry can delete thousands of keys.
   */
  private static final int STEP_CHANGE_COUNT = 4096;

  private record Entry(long index, ByteString batch, long deadlineNs) {}

  private final StateMachine machine;
  private final long timeoutNs;
  private final Deque<Entry> entries = new ArrayDeque<>();

  /** Changes can arrive before this replica learns that their last entry is committed. */
  private final Deque<FlushedChanges> waitingChanges = new ArrayDeque<>();

  private long deferredBytes;

  /** False until a leader has sent changes, so that a replay after a restart does not wait. */
  private boolean expectsChanges;

  /**
   * @param timeout how long an entry waits for the leader's changes
   */
  public DeferredEntries(StateMachine machine, Duration timeout) {
    this.machine = machine;
    timeoutNs = timeout.toNanos();
  }

  /** Returns what an entry of {@code batchBytes} counts against the limit. */
  static int measureEntry(int batchBytes) {
    return batchBytes + ENTRY_OVERHEAD_BYTES;
  }

  /** A leader flushes after entries of this size, so that a follower can defer all of them. */
  int getMaxUnflushedBytes() {
    return machine.getMemory().scaleLimit(MAX_DEFERRED_BYTES) / 4 * 3;
  }

  /**
   * Returns the size of the entries that may be added before the others should stay in the log. To
   * exceed {@link #MAX_DEFERRED_BYTES} would apply an entry, and so make the changes in transit
   * useless. There is no limit if only further entries let it advance.
   */
  public long getRemainingBytes() {
    FlushedChanges changes = waitingChanges.peekFirst();
    if (changes != null && !mustReplay() && changes.getAppliedIndex() > getLastIndex()) {
      return Long.MAX_VALUE;
    }
    return machine.getMemory().scaleLimit(MAX_DEFERRED_BYTES) / 8 * 7L - deferredBytes;
  }

  /** Returns the index of the last entry that is applied or deferred. */
  public long getLastIndex() {
    return entries.isEmpty() ? getAppliedIndex() : entries.getLast().index();
  }

  /** Changes are installed only for entries that were added, so this check also covers them. */
  public void addEntry(long index, ByteString batch, long nowNs) {
    EntryVersions.requireSupported(batch);
    entries.addLast(new Entry(index, batch, nowNs + timeoutNs));
    deferredBytes += measureEntry(batch.size());
    while (deferredBytes > machine.getMemory().scaleLimit(MAX_DEFERRED_BYTES)
        && !machine.hasWriteBacklog()) {
      applyFirstEntry();
    }
  }

  /**
   * Returns the size of the entries that it has to apply itself, instead of waiting for changes.
   */
  public long getReplayBytes() {
    return mustReplay() ? deferredBytes : 0;
  }

  long getDeferredBytes() {
    return deferredBytes;
  }

  public void addChanges(FlushedChanges changes) {
    expectsChanges = true;
    waitingChanges.addLast(changes);
    if (waitingChanges.size() > MAX_WAITING_CHANGES_COUNT) {
      waitingChanges.removeFirst();
    }
  }

  /** Installs or applies a bounded part of the entries. Returns whether none is left. */
  public boolean applyStep() {
    waitingChanges.removeIf(passed -> passed.getAppliedIndex() <= getAppliedIndex());
    FlushedChanges changes = waitingChanges.peekFirst();
    if (changes != null
        && startsAtAppliedIndex(changes)
        && changes.getAppliedIndex() <= getLastIndex()) {
      installChanges(waitingChanges.removeFirst());
      return entries.isEmpty();
    }
    long stopBytes = deferredBytes - STEP_BYTES;
    long stopCount = getChangeCount() + STEP_CHANGE_COUNT;
    while (!entries.isEmpty() && deferredBytes > stopBytes && getChangeCount() < stopCount) {
      applyFirstEntry();
    }
    return entries.isEmpty();
  }

  public void applyEntries() {
    while (!entries.isEmpty()) {
      applyFirstEntry();
    }
    waitingChanges.clear();
  }

  /** Installs changes or applies entries, and returns the monotonic time of the next step. */
  public long runPending(long nowNs) {
    machine.releaseWrittenChanges();
    long stopBytes = deferredBytes - STEP_BYTES;
    long stopCount = getChangeCount() + STEP_CHANGE_COUNT;
    while (true) {
      waitingChanges.removeIf(changes -> changes.getAppliedIndex() <= getAppliedIndex());
      if (entries.isEmpty()) {
        return Long.MAX_VALUE;
      } else if (deferredBytes <= stopBytes || getChangeCount() >= stopCount) {
        return nowNs;
      } else if (machine.hasWriteBacklog()) {
        return nowNs + BACKLOG_POLL_INTERVAL_NS;
      }
      expectsChanges &= nowNs < entries.getFirst().deadlineNs();
      FlushedChanges changes = waitingChanges.peekFirst();
      if (mustReplay()) {
        applyFirstEntry();
      } else if (changes == null || changes.getAppliedIndex() > getLastIndex()) {
        return entries.getFirst().deadlineNs();
      } else {
        installChanges(waitingChanges.removeFirst());
      }
    }
  }

  private boolean mustReplay() {
    FlushedChanges changes = waitingChanges.peekFirst();
    return !expectsChanges || (changes != null && !startsAtAppliedIndex(changes));
  }

  private boolean startsAtAppliedIndex(FlushedChanges changes) {
    return changes.getBaseIndex() == getAppliedIndex() && !changes.getChanges().isEmpty();
  }

  private void installChanges(FlushedChanges changes) {
    if (entries.stream().noneMatch(entry -> isLastEntryOf(entry, changes))) {
      expectsChanges = false;
      return;
    }
    machine.installChanges(changes.getChanges(), changes.getAppliedIndex());
    while (!entries.isEmpty() && entries.getFirst().index() <= changes.getAppliedIndex()) {
      removeFirstEntry();
    }
  }

  private static boolean isLastEntryOf(Entry entry, FlushedChanges changes) {
    return entry.index() == changes.getAppliedIndex()
        && StateMachine.computeChecksum(entry.batch()) == changes.getEntryChecksum();
  }

  private void applyFirstEntry() {
    Entry entry = removeFirstEntry();
    try {
      CommandBatch batch = SharedProviders.parseMessage(CommandBatch.parser(), entry.batch());
      machine.applyBatch(entry.index(), batch, StateObserver.NONE);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The entry at index " + entry.index() + " is invalid", e);
    }
  }

  private Entry removeFirstEntry() {
    Entry entry = entries.removeFirst();
    deferredBytes -= measureEntry(entry.batch().size());
    return entry;
  }

  private long getChangeCount() {
    return machine.getState().getChangeCount();
  }

  private long getAppliedIndex() {
    return machine.getState().getAppliedIndex();
  }
}
