package dev.surety.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.core.port.ArchivedLog;
import dev.surety.core.port.Clock;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.AdvanceEpoch;
import dev.surety.protocol.ArchiveConfiguration;
import dev.surety.protocol.ArchiveState;
import dev.surety.protocol.Command;
import dev.surety.protocol.Rule;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets one leader's calls and replies wait for the archive, and advances the epoch. */
public final class ArchiveBarrier {
  /** A request is written within this time of the start of an upload, and so of a fence. */
  public static final long UPLOAD_LEASE_NS = MILLISECONDS.toNanos(5_000);

  /** The same for a slow store, once the archive has the record of that, which a restore reads. */
  public static final long LONG_UPLOAD_LEASE_NS = MILLISECONDS.toNanos(15_000);

  /** Leaves an attempt time to commit and to connect. */
  public static final long MIN_REMAINING_LEASE_NS = MILLISECONDS.toNanos(1_500);

  private static final long EPOCH_MS = 10_000;
  private static final long STALL_NS = MILLISECONDS.toNanos(1_000);

  /** A wait for an upload. */
  public static final class Waiter {
    private final long index;
    private final long sequence;
    private final Consumer<Boolean> onResult;
    private WakeQueue.@Nullable Wake timeout;

    Waiter(long index, long sequence, Consumer<Boolean> onResult) {
      this.index = index;
      this.sequence = sequence;
      this.onResult = onResult;
    }
  }

  private final PartitionState state;
  private final CommandBatcher batcher;
  private final WakeQueue wakes;
  private final Clock clock;
  private final ArchivedLog log;
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.<Waiter>comparingLong(each -> each.index)
              .thenComparingLong(each -> each.sequence));
  private long nextSequence;

  /** When the waiters began to wait, or an upload last completed. */
  private long lastProgressNs;

  /** A wait was cancelled since {@link #lastProgressNs}, which does not end a stall. */
  private boolean hasCancelledWaiter;

  private long seenUploadStartNs = Long.MIN_VALUE;
  private long seenIndex;
  private long uploadIntervalNs;

  /** The consecutive uploads, up to two, that have left no usable part of the ordinary lease. */
  private int slowUploadCount;

  /** The last upload took at most half of what the ordinary lease allows. */
  private boolean wasUploadFast;

  private long measuredSinceNs;
  private long nextEpochNs = Long.MIN_VALUE;
  private boolean closed;
  private boolean isAdvancingEpoch;

  public ArchiveBarrier(
      PartitionState state, CommandBatcher batcher, WakeQueue wakes, Clock clock, ArchivedLog log) {
    this.state = state;
    this.batcher = batcher;
    this.wakes = wakes;
    this.clock = clock;
    this.log = log;
    measuredSinceNs = clock.getMonotonicNs();
  }

  /** Whether a restored cluster waits for its operator's declaration. */
  public boolean awaitsConfirmation() {
    return state.getConfiguration().getArchive().getAwaitsConfirmation();
  }

  public boolean allowsCalls() {
    ArchiveConfiguration archive = state.getConfiguration().getArchive();
    return !archive.getAwaitsConfirmation()
        && !archive.getTestCopy()
        && !state.getConfiguration().getAwaitsDiskConfirmation();
  }

  public long getArchivedIndex() {
    return log.getArchivedIndex();
  }

  public boolean isArchived(long index) {
    return !state.hasBarrier() || log.getArchivedIndex() >= index;
  }

  /** Returns the monotonic time from which no send or prepare call may be written. */
  public long getLeaseEndNs() {
    return state.hasBarrier() ? log.getUploadStartNs() + getLeaseNs() : Long.MAX_VALUE;
  }

  private long getLeaseNs() {
    long index = state.getArchive().getLongLeaseIndex();
    return index > 0 && isArchived(index) ? LONG_UPLOAD_LEASE_NS : UPLOAD_LEASE_NS;
  }

  /** Whether a request that starts now is likely to be written within the lease. */
  public boolean hasLease() {
    return getLeaseEndNs() > clock.getMonotonicNs() + MIN_REMAINING_LEASE_NS;
  }

  /**
   * Returns how long an attempt may wait for the archive at any load: for the upload in progress,
   * and for its own. Zero without a barrier.
   */
  public long getUsualWaitMs() {
    return state.hasBarrier() ? 2 * NANOSECONDS.toMillis(uploadIntervalNs) : 0;
  }

  /** Whether work has waited so long that more reservations would only add doubts to a restore. */
  public boolean isStalled() {
    return isUploadAwaited() && clock.getMonotonicNs() - lastProgressNs >= STALL_NS;
  }

  /**
   * Calls {@code onResult} once: with true after the next upload that leaves {@code index} archived
   * or when the barrier is off, and with false at the term's end.
   */
  public Waiter awaitUpload(long index, Consumer<Boolean> onResult) {
    return addWaiter(index, onResult);
  }

  /** Like the other overload, but also passes false after {@code timeoutMs}. */
  public void awaitUpload(long index, long timeoutMs, Consumer<Boolean> onResult) {
    Waiter waiter = addWaiter(index, onResult);
    waiter.timeout =
        wakes.schedule(
            clock.getMonotonicNs() + MILLISECONDS.toNanos(timeoutMs),
            () -> finishWaiter(waiter, false));
  }

  /** Ends a wait that has no timeout, without a result. */
  public void cancelWaiter(Waiter waiter) {
    hasCancelledWaiter |= waiters.remove(waiter);
  }

  public void runPending() {
    if (state.hasBarrier()) {
      advanceEpoch();
    }
    long uploadStartNs = log.getUploadStartNs();
    long archivedIndex = log.getArchivedIndex();
    if (state.hasBarrier() && uploadStartNs == seenUploadStartNs && archivedIndex == seenIndex) {
      return;
    }
    if (uploadStartNs != seenUploadStartNs && seenUploadStartNs != Long.MIN_VALUE) {
      uploadIntervalNs = Math.clamp(uploadStartNs - seenUploadStartNs, 0, STALL_NS);
      long durationNs = clock.getMonotonicNs() - uploadStartNs;
      long maxDurationNs = UPLOAD_LEASE_NS - MIN_REMAINING_LEASE_NS;
      slowUploadCount = durationNs < maxDurationNs ? 0 : Math.min(slowUploadCount + 1, 2);
      wasUploadFast = durationNs <= maxDurationNs / 2;
    }
    seenUploadStartNs = uploadStartNs;
    seenIndex = archivedIndex;
    lastProgressNs = clock.getMonotonicNs();
    hasCancelledWaiter = false;
    if (waiters.isEmpty()) {
      return;
    }
    List<Waiter> archived = waiters.stream().takeWhile(each -> isArchived(each.index)).toList();
    if (archived.size() < waiters.size()) {
      log.requestUpload();
    }
    archived.forEach(waiter -> finishWaiter(waiter, true));
  }

  public void close() {
    closed = true;
    List.copyOf(waiters).forEach(waiter -> finishWaiter(waiter, false));
  }

  private boolean isUploadAwaited() {
    return !waiters.isEmpty() || hasCancelledWaiter;
  }

  private Waiter addWaiter(long index, Consumer<Boolean> onResult) {
    var waiter = new Waiter(index, nextSequence++, onResult);
    if (!isUploadAwaited()) {
      lastProgressNs = clock.getMonotonicNs();
    }
    waiters.add(waiter);
    if (closed) {
      finishWaiter(waiter, false);
    } else {
      log.requestUpload();
    }
    return waiter;
  }

  private void finishWaiter(Waiter waiter, boolean isArchived) {
    if (waiters.remove(waiter)) {
      if (waiter.timeout != null) {
        wakes.cancel(waiter.timeout);
      }
      waiter.onResult.accept(isArchived);
    }
  }

  /**
   * An epoch lasts until its entry is archived, so no reservation expires before it is archived.
   */
  private void advanceEpoch() {
    ArchiveState archive = state.getArchive();
    if (isAdvancingEpoch
        || !isArchived(archive.getEpochIndex())
        || clock.getTimeRange().getMaxDistanceMs(archive.getEpochStartedAtMs()) < EPOCH_MS
        || clock.getMonotonicNs() < nextEpochNs) {
      return;
    }
    long nowNs = clock.getMonotonicNs();
    AdvanceEpoch.Builder command =
        AdvanceEpoch.newBuilder()
            .setExpectedEpoch(archive.getEpoch())
            .setElapsedMs(NANOSECONDS.toMillis(nowNs - measuredSinceNs));
    // One slow upload also ends each outage of the store.
    command.setNeedsLongLease(
        archive.getLongLeaseIndex() > 0
            ? !wasUploadFast
            : slowUploadCount > 1 && state.hasCommitted(Rule.LONG_UPLOAD_LEASES));
    measuredSinceNs = nowNs;
    nextEpochNs = nowNs + MILLISECONDS.toNanos(EPOCH_MS);
    isAdvancingEpoch = true;
    batcher.submit(
        Command.newBuilder().setAdvanceEpoch(command), result -> isAdvancingEpoch = false);
  }
}
