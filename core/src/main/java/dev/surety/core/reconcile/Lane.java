package dev.surety.core.reconcile;

import dev.surety.core.leader.WakeQueue;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.protocol.WaitReason;
import org.jspecify.annotations.Nullable;

/** What a leader is doing about one lane. None of it is needed for safety after the term ends. */
final class Lane {
  record Id(String stream, String provider, String target) {
    /**
     * A lane counts once more against the table's limit for each time its names have this length.
     */
    private static final int NAME_LENGTH_PER_LANE = 256;

    int getCost() {
      return 1 + (stream.length() + target.length()) / NAME_LENGTH_PER_LANE;
    }
  }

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
  final long trackedSinceNs;

  /** The account of the lane's head. */
  String account;

  /** Commands and calls that are under way. The lane is looked at again after the last one. */
  int pendingCount;

  /** The only thing under way is the outcome of the lane's last obligation. */
  boolean emptying;

  /** Set if the lane is in the shared part of the table. */
  LaneShares.@Nullable Share share;

  /** Set while the lane waits for the breaker of its stream. */
  StreamBreakers.@Nullable Breaker breaker;

  /** Its next call may pass that breaker. */
  boolean isProbe;

  /** Its last call was a first send as a probe. If that left a doubt, one more call may pass. */
  boolean hasSentProbe;

  /** The lane counts against its provider's poll reserve, and not against the table's limit. */
  boolean isInPollReserve;

  boolean awaitsArchive;

  /** Grows with each cycle that a commit dominated. See {@link LaneCycles}. */
  int commitBoundScore;

  /** How many obligations the last reservation for the head included. */
  int reservedCount;

  long reservedNs;
  boolean marked;
  @Nullable PermitWait permitWait;
  WakeQueue.@Nullable Wake wake;
  @Nullable HeadProgress progress;

  private boolean inDoubt;
  private boolean refused;
  private boolean outdatedSettings;
  private boolean unanswered;

  Lane(Id id, ProviderLanes group, String account, long trackedSinceNs) {
    this.account = account;
    this.trackedSinceNs = trackedSinceNs;
    this.id = id;
    this.group = group;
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

  /** Whether forgetting the lane loses at most its backoff and its position in a queue. */
  boolean isEvictable() {
    return pendingCount == 0
        && !inDoubt
        && (progress == null
            || (!progress.awaitsDenial
                && progress.resolutionCount == 0
                && progress.resolutionHoldEndNs == Long.MIN_VALUE));
  }

  LaneRotation getRotation() {
    return isInPollReserve ? group.pollRotation : group.rotation;
  }

  /** Whether an operator's pause withholds the permit that the lane waits for. */
  boolean isPaused() {
    return permitWait != null
        && permitWait.ticket != null
        && permitWait.ticket.getWaitReason() == WaitReason.WAIT_REASON_PAUSED;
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

  void setPermitWait(@Nullable PermitWait wait) {
    group.permitWaitCount += Boolean.compare(wait != null, permitWait != null);
    permitWait = wait;
  }
}
