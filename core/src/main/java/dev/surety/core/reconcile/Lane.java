package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.leader.ArchiveBarrier;
import dev.surety.core.leader.WakeQueue;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.core.share.FairShare;
import dev.surety.core.state.LaneHead;
import dev.surety.protocol.OpenObligation;
import org.jspecify.annotations.Nullable;

/** What a leader is doing about one lane. None of it is needed for safety after the term ends. */
final class Lane {
  record Id(String stream, String provider, String target) {
    /**
     * A lane counts once more against the cache's capacity for each time its names have this
     * length.
     */
    private static final int NAME_LENGTH_PER_LANE = 256;

    int getCost() {
      return 1 + (stream.length() + target.length()) / NAME_LENGTH_PER_LANE;
    }
  }

  static final long UNKNOWN_HEAD_OFFSET = -1;

  /** The last obligation of the lane has settled. */
  static final long NO_HEAD_OFFSET = -2;

  /** An evicted lane loses its backoff, so this bounds the rate of the calls that evictions add. */
  private static final long MIN_CACHED_NS = SECONDS.toNanos(15);

  /** A lane that has had no reply loses its position in a queue, and a doubt its clocks. */
  private static final long MIN_WAITING_CACHED_NS = SECONDS.toNanos(60);

  /** A queued permit request. A grant for any other instance is out of date. */
  static final class PermitWait {
    final String account;
    final PermitRequest.Purpose purpose;
    PermitSource.@Nullable Ticket ticket;

    PermitWait(PermitRequest request) {
      account = request.account();
      purpose = request.purpose();
    }
  }

  final Id id;
  final ProviderLanes group;
  private final long loadedNs;

  /** The lane's entry in the index, unless a mark was lost. */
  LaneHead head;

  /**
   * The offset of the head as of the last mark, or one of the two constants. It saves reading the
   * lane's ends, and is out of date if a mark was lost.
   */
  long headOffset = UNKNOWN_HEAD_OFFSET;

  /** When the head was recorded, or its not-before time if that is later. */
  long dueAtMs = Long.MAX_VALUE;

  /** The last rescan that has read the lane's entry, or 0. */
  int rescanNumber;

  boolean isRemoved;

  /** Commands and calls that are under way. The lane is looked at again after the last one. */
  int pendingCount;

  /** The only thing under way is the outcome of the lane's last obligation. */
  boolean emptying;

  /** Set while the cache is divided into shares. */
  @Nullable CacheShare share;

  /** Set while the lane waits for the breaker of its stream. */
  StreamBreakers.@Nullable Breaker breaker;

  /** Its next call may pass that breaker. */
  boolean isProbe;

  /** Its last call was a first send as a probe. If that left a doubt, one more call may pass. */
  boolean hasSentProbe;

  boolean awaitsArchive;

  /** Its last wait for the archive, which holds on to the lane until it ends or is cancelled. */
  ArchiveBarrier.@Nullable Waiter archiveWaiter;

  /** {@link RetentionScanner} has loaded it, so it is not evicted while it is marked. */
  boolean isRetentionEnding;

  /** Grows with each cycle that a commit dominated. See {@link LaneCycles}. */
  int commitBoundScore;

  /** How many obligations the last reservation for the head included. */
  int reservedCount;

  long reservedNs;

  /** How often in a row its sent events were not delivered. */
  int deliveryFailureCount;

  /** Set while the lane is in the queue of marked lanes. */
  FairShare.@Nullable Item<String, Lane> mark;

  /** Set while the lane waits for the memory of a call. */
  CallAdmission.@Nullable Wait memoryWait;

  CredentialGate.@Nullable Wait credentialWait;
  @Nullable PermitWait permitWait;
  WakeQueue.@Nullable Wake wake;
  @Nullable HeadProgress progress;

  private boolean inDoubt;
  private boolean refused;
  private boolean outdatedSettings;
  private boolean unanswered;

  Lane(LaneHead head, ProviderLanes group, long loadedNs) {
    this.head = head;
    this.group = group;
    this.loadedNs = loadedNs;
    id = new Id(head.stream(), group.provider, head.target());
  }

  void recordDueTime(OpenObligation obligation) {
    dueAtMs = Math.max(obligation.getRecordedAtMs(), obligation.getNotBeforeMs());
  }

  /** A head that has settled gets an instance that is not kept, for a reply that is late. */
  HeadProgress getProgress(long offset) {
    if (progress != null && progress.offset > offset) {
      return new HeadProgress(offset);
    }
    if (progress == null || progress.offset != offset) {
      progress = new HeadProgress(offset);
    }
    return progress;
  }

  /** Counts the conditions of the lane's head in its provider's statistics. */
  void setConditions(
      boolean inDoubt, boolean refused, boolean outdatedSettings, boolean unanswered) {
    group.inDoubtCount += Boolean.compare(inDoubt, this.inDoubt);
    group.refusedCount += Boolean.compare(refused, this.refused);
    group.outdatedSettingsCount += Boolean.compare(outdatedSettings, this.outdatedSettings);
    group.unansweredCount += Boolean.compare(unanswered, this.unanswered);
    this.unanswered = unanswered;
    this.inDoubt = inDoubt;
    this.refused = refused;
    this.outdatedSettings = outdatedSettings;
  }

  /** Whether neither an operation nor an operator's resolution depends on the lane. */
  boolean isEvictable() {
    return pendingCount == 0
        && !(isRetentionEnding && mark != null)
        && (progress == null
            || (!progress.awaitsDenial
                && progress.resolutionCount == 0
                && progress.resolutionHoldEndNs == Long.MIN_VALUE));
  }

  /** Whether the lane has been cached for so long that any uncached one may replace it. */
  boolean isExpired(long nowNs) {
    boolean isShortLived = !inDoubt && progress != null && progress.isBackingOff();
    return nowNs - loadedNs >= (isShortLived ? MIN_CACHED_NS : MIN_WAITING_CACHED_NS)
        && mark == null
        && !awaitsArchive
        && isEvictable();
  }

  /** Whether the lane can be evicted, and has no call due. */
  boolean isSleeping() {
    return wake != null && mark == null && isEvictable();
  }

  boolean isUnanswered() {
    return unanswered;
  }

  void clearConditions() {
    setConditions(false, false, false, false);
  }

  void cancelPermitWait() {
    if (permitWait != null && permitWait.ticket != null) {
      permitWait.ticket.cancel();
    }
    setPermitWait(null);
  }

  void setCredentialWait(CredentialGate.@Nullable Wait wait) {
    group.credentialWaitCount += Boolean.compare(wait != null, credentialWait != null);
    credentialWait = wait;
  }

  void setPermitWait(@Nullable PermitWait wait) {
    group.permitWaitCount += Boolean.compare(wait != null, permitWait != null);
    permitWait = wait;
  }
}
