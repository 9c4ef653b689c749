package dev.surety.core.time;

import dev.surety.core.port.Clock;
import dev.surety.core.port.TimeRange;
import dev.surety.protocol.ClockReading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The time that a majority of the cluster's members confirms. It is estimated anew at each exchange
 * with a peer, and runs on the monotonic clock in between, so a read takes no lock.
 *
 * <p>An odd number of wall clocks gives their median. An even number can leave a range, as when one
 * of three nodes is down and another is wrong. Each node therefore also keeps a holdover clock: the
 * last confirmed time, continued on its monotonic clock. A majority of those narrows the range, but
 * never leaves it, so corrected wall clocks take effect. Without a majority of the members, no wall
 * clock counts, and the range spans all holdover clocks. A holdover clock that began as a wall
 * clock, as after a reboot, is provisional, and such clocks alone give no estimate. See
 * journal/confirmed-time.md.
 */
public final class ClusterClock implements Clock {
  /** How long a peer's reading counts. */
  public static final long MAX_SAMPLE_AGE_MS = 3_000;

  /** How long a starting node waits for a further peer to decide a disagreement. */
  static final long STARTUP_TIMEOUT_MS = 5_000;

  private static final long OUTLIER_THRESHOLD_MS = 1_000;

  /** The rounding error of a difference between two clocks that count whole milliseconds. */
  private static final long RESOLUTION_MS = 2;

  /** Two clocks drift apart by at most 1 ms in this time: twice NTP's greatest slew rate. */
  private static final long DRIFT_PERIOD_MS = 1_000;

  /** One node's clocks, read after the monotonic time {@code sentMs}. */
  private record Sample(
      long sentMs,
      OffsetRange wall,
      OffsetRange holdover,
      boolean starting,
      boolean holdoverConfirmed,
      boolean provisional) {}

  /** {@code matchesLocal} is whether the local wall clock is itself the confirmed time. */
  private record Estimate(OffsetRange offsets, boolean matchesLocal) {}

  private final Clock local;
  private final Map<String, Sample> peerSamples = new HashMap<>();
  private @Nullable Sample localSample;
  private long holdoverOffsetMs;
  private long startupDeadlineMs = Long.MAX_VALUE;
  private boolean continuesHoldover;
  private boolean holdoverConfirmed;
  private boolean provisional = true;
  private boolean majorityAbandoned;
  private boolean soleVoter;
  private int memberCount;
  private volatile @Nullable Estimate estimate;
  private volatile boolean outlier;

  public ClusterClock(Clock local) {
    this.local = local;
  }

  @Override
  public long getMonotonicNs() {
    return local.getMonotonicNs();
  }

  /** Returns the confirmed time that is nearest to the local wall clock. */
  @Override
  public long getWallMs() {
    TimeRange range = getTimeRange();
    return range.getUncertaintyMs() == 0 ? range.latestMs() : range.clampTime(local.getWallMs());
  }

  @Override
  public boolean isConfirmed() {
    return estimate != null;
  }

  @Override
  public TimeRange getTimeRange() {
    Estimate current = estimate;
    if (current == null) {
      return TimeRange.of(local.getWallMs());
    }
    long nowMs = toMillis(local.getMonotonicNs());
    var range = new TimeRange(nowMs + current.offsets().minMs(), nowMs + current.offsets().maxMs());
    if (current.matchesLocal()) {
      long wallMs = local.getWallMs();
      if (range.getMinDistanceMs(wallMs) <= 2 * RESOLUTION_MS) { // Otherwise it has just stepped.
        return TimeRange.of(wallMs);
      }
    }
    return range;
  }

  @Override
  public TimeRange getNarrowedTimeRange() {
    TimeRange range = getTimeRange();
    return range.getUncertaintyMs() <= OUTLIER_THRESHOLD_MS ? range : narrowToHoldover(range);
  }

  private synchronized TimeRange narrowToHoldover(TimeRange range) {
    return holdoverConfirmed
        ? TimeRange.of(range.clampTime(toMillis(local.getMonotonicNs()) + holdoverOffsetMs))
        : range;
  }

  /** Returns how far the local wall clock was ahead of the confirmed time at the last estimate. */
  public synchronized long getLocalOffsetMs() {
    Estimate current = estimate;
    if (current == null || localSample == null || current.matchesLocal()) {
      return 0;
    }
    long confirmedMs = current.offsets().clampOffset(localSample.wall().minMs());
    return localSample.wall().clampOffset(confirmedMs) - confirmedMs;
  }

  /** Whether a majority contradicts the local wall clock by over a second. */
  public boolean isOutlier() {
    return outlier;
  }

  /** Continues the holdover clock of an earlier process, which now reads {@code holdoverMs}. */
  public synchronized void continueHoldover(long holdoverMs) {
    holdoverOffsetMs = holdoverMs - toMillis(local.getMonotonicNs());
    continuesHoldover = true;
    provisional = false;
  }

  /** Takes the size of the cluster, which includes the nodes that are down. 0 if it is unknown. */
  public synchronized void setMemberCount(int count) {
    memberCount = count;
  }

  /** Takes whether a forced recovery has given up most members, whose clocks cannot be awaited. */
  public synchronized void setMajorityAbandoned(boolean isAbandoned) {
    majorityAbandoned = isAbandoned;
  }

  /** Returns the reply to a peer's request. */
  public synchronized ClockReading readLocalClocks() {
    ClockReading.Builder reading = ClockReading.newBuilder().setWallMs(local.getWallMs());
    if (isConfirmed()) {
      reading.setHoldoverMs(toMillis(local.getMonotonicNs()) + holdoverOffsetMs);
      reading.setHoldoverConfirmed(holdoverConfirmed).setHoldoverProvisional(provisional);
    }
    return reading.build();
  }

  /** Takes the reply to a request that this node sent at the monotonic time {@code sentNs}. */
  public synchronized void recordReading(String peerId, long sentNs, ClockReading reading) {
    Sample previous = peerSamples.get(peerId);
    if (previous == null || previous.sentMs() <= toMillis(sentNs)) {
      peerSamples.put(peerId, createSample(previous, toMillis(sentNs), reading));
      updateEstimate(soleVoter);
    }
  }

  /**
   * Reads the local wall clock again. Without enough readings, the last estimate runs on.
   *
   * @param isSoleVoter this node commits without any other, and so cannot wait for a second clock
   */
  public synchronized void updateEstimate(boolean isSoleVoter) {
    soleVoter = isSoleVoter;
    long nowMs = toMillis(local.getMonotonicNs());
    Sample own = createSample(localSample, nowMs, readLocalClocks());
    localSample = own;
    peerSamples.values().removeIf(sample -> nowMs - sample.sentMs() > MAX_SAMPLE_AGE_MS);
    if (peerSamples.isEmpty() && !soleVoter) {
      return;
    }
    if (!isConfirmed()) {
      holdoverOffsetMs = continuesHoldover ? holdoverOffsetMs : own.wall().minMs();
      startupDeadlineMs = Math.min(startupDeadlineMs, nowMs + STARTUP_TIMEOUT_MS);
    }
    int clockCount = peerSamples.size() + 1;
    int majorityCount = Math.max(clockCount, memberCount) / 2 + 1;
    boolean hasMajority = clockCount >= majorityCount;
    if (!hasMajority
        && !soleVoter
        && !majorityAbandoned
        && provisional
        && peerSamples.values().stream().allMatch(Sample::provisional)) {
      return; // Each of these clocks may be of the wrong minority.
    }
    int voteCount = Math.min(clockCount, majorityCount);
    OffsetRange holdover =
        combineSamples(
            new OffsetRange(holdoverOffsetMs, holdoverOffsetMs), Sample::holdover, voteCount);
    if (hasMajority && holdover.getWidthMs() > OUTLIER_THRESHOLD_MS) {
      holdover = narrowToConfirmedHalf(holdover);
    }
    OffsetRange offsets =
        hasMajority || soleVoter
            ? combineSamples(own.wall(), Sample::wall, voteCount).clampRange(holdover)
            : holdover;
    boolean awaitsFurtherPeer =
        isConfirmed()
            ? peerSamples.values().stream().anyMatch(Sample::starting)
            : nowMs < startupDeadlineMs;
    boolean isDecided =
        offsets.getWidthMs() <= OUTLIER_THRESHOLD_MS && (hasMajority || soleVoter || isConfirmed());
    if (isDecided || !awaitsFurtherPeer) {
      holdoverConfirmed |= isDecided && (hasMajority || soleVoter);
      provisional &= offsets.getWidthMs() > OUTLIER_THRESHOLD_MS;
      publishEstimate(offsets, own.wall().addMargin(RESOLUTION_MS).contains(offsets));
    }
  }

  /**
   * Half of the members exceeds every minority, so if that many holdover clocks are confirmed, the
   * others do not count. More than half need no rule, because they are a majority.
   */
  private OffsetRange narrowToConfirmedHalf(OffsetRange holdover) {
    List<OffsetRange> ranges = new ArrayList<>();
    if (holdoverConfirmed) {
      ranges.add(new OffsetRange(holdoverOffsetMs, holdoverOffsetMs));
    }
    peerSamples.values().stream()
        .filter(Sample::holdoverConfirmed)
        .forEach(sample -> ranges.add(sample.holdover()));
    return ranges.size() >= 2 && 2 * ranges.size() == memberCount
        ? holdover.clampRange(OffsetRange.computeConfirmedRange(ranges, ranges.size()))
        : holdover;
  }

  private void publishEstimate(OffsetRange offsets, boolean matchesLocal) {
    holdoverOffsetMs = offsets.clampOffset(holdoverOffsetMs);
    estimate = new Estimate(offsets, matchesLocal);
    // The hysteresis keeps an offset near the threshold from moving leaders back and forth.
    outlier = Math.abs(getLocalOffsetMs()) > OUTLIER_THRESHOLD_MS / (outlier ? 2 : 1);
  }

  /** A peer's clock that cannot be told from {@code own} confirms it, whatever the round trip. */
  private OffsetRange combineSamples(
      OffsetRange own, Function<Sample, OffsetRange> getClock, int voteCount) {
    List<OffsetRange> ranges = new ArrayList<>(List.of(own));
    for (Sample sample : peerSamples.values()) {
      OffsetRange peer = getClock.apply(sample);
      ranges.add(peer.addMargin(RESOLUTION_MS).overlaps(own) ? own : peer);
    }
    return OffsetRange.computeConfirmedRange(ranges, voteCount);
  }

  /** A slow exchange keeps the precision of {@code previous}, unless it contradicts it. */
  private Sample createSample(@Nullable Sample previous, long sentMs, ClockReading reading) {
    long receivedMs = toMillis(local.getMonotonicNs());
    var wall = new OffsetRange(reading.getWallMs() - receivedMs, reading.getWallMs() - sentMs);
    boolean starting = !reading.hasHoldoverMs();
    boolean isProvisional = starting || reading.getHoldoverProvisional();
    OffsetRange holdover =
        starting ? wall : wall.addOffset(reading.getHoldoverMs() - reading.getWallMs());
    if (previous == null) {
      return new Sample(
          sentMs, wall, holdover, starting, reading.getHoldoverConfirmed(), isProvisional);
    }
    long driftMs = Math.ceilDiv(receivedMs - previous.sentMs(), DRIFT_PERIOD_MS);
    return new Sample(
        sentMs,
        narrowRange(wall, previous.wall().addMargin(driftMs)),
        narrowRange(holdover, previous.holdover().addMargin(driftMs)),
        starting,
        reading.getHoldoverConfirmed(),
        isProvisional);
  }

  private static OffsetRange narrowRange(OffsetRange measured, OffsetRange expected) {
    return measured.overlaps(expected) ? measured.clampRange(expected) : measured;
  }

  private static long toMillis(long timeNs) {
    return Math.floorDiv(timeNs, 1_000_000);
  }
}
