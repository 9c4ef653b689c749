package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A circuit breaker for each stream's calls to one account. It stops a stream whose targets hang or
 * fail before that stream takes the permits of the others. Its lanes wait here, holding none.
 */
final class StreamBreakers {
  /** This many lanes that fail in a row open a breaker, and so do as many overdue calls. */
  private static final int TRIP_CALL_COUNT = 8;

  /** Half of a node's default permits. */
  private static final int MAX_UNANSWERED_COUNT = 512;

  /** So the calls of a stream that recovers double with each round trip. */
  private static final int RELEASES_PER_REPLY = 2;

  /** A first send can add a doubt, so a backlog of them probes once in this many intervals. */
  private static final int INTERVALS_PER_FIRST_SEND = 8;

  private static final int PROBE_AGE_DIVISOR = 16;
  private static final long MIN_PROBE_INTERVAL_MS = 250;
  private static final long MAX_PROBE_INTERVAL_MS = 5_000;
  private static final long IDLE_RETENTION_NS = SECONDS.toNanos(60);

  private record Key(String stream, String provider, String account) {}

  /**
   * The state for one stream, provider and account. It exists only while it has something to say.
   */
  static final class Breaker {
    private final Key key;
    private final ProviderLanes group;
    private final SequencedSet<Lane> waitingDoubts = new LinkedHashSet<>();
    private final SequencedSet<Lane> waitingSends = new LinkedHashSet<>();
    private int permitCount;

    /** The part of {@link #permitCount} that is for doubts and polls. */
    private int doubtPermitCount;

    /** Grows with each reply. Only a call that began after the last one can count as a fault. */
    private long replyCount;

    private int unansweredCount;
    private long firstUnansweredNs;
    private int failureCount;
    private long firstFailureNs;
    private long lastUseNs;

    /** The probe intervals since no first send waited. */
    private int sendIntervalCount;

    private boolean timerScheduled;

    private Breaker(Key key, ProviderLanes group) {
      this.key = key;
      this.group = group;
    }

    private boolean hasWaitingLane() {
      return !waitingDoubts.isEmpty() || !waitingSends.isEmpty();
    }
  }

  private final LeaderContext context;
  private final Consumer<Lane> markLane;
  private final Map<Key, Breaker> breakers = new HashMap<>();

  StreamBreakers(LeaderContext context, Consumer<Lane> markLane) {
    this.context = context;
    this.markLane = markLane;
  }

  /** Returns whether {@code lane} may ask for a permit. If not, it is marked later. */
  boolean tryPass(Lane lane, PermitRequest request) {
    Breaker breaker = breakers.get(createKey(request));
    // Otherwise one error of a healthy target would queue it behind every hanging doubt.
    boolean continuesProbe = lane.hasSentProbe && request.purpose() == PermitRequest.Purpose.DOUBT;
    if (breaker == null || lane.isProbe || continuesProbe || !isBlocking(breaker)) {
      removeLane(lane);
      return true;
    }
    SequencedSet<Lane> queue =
        request.purpose() == PermitRequest.Purpose.SEND
            ? breaker.waitingSends
            : breaker.waitingDoubts;
    if (!queue.contains(lane)) {
      removeLane(lane);
      queue.add(lane);
      lane.breaker = breaker;
    }
    scheduleTimer(breaker);
    return false;
  }

  /** Whether a lane that is no probe would have to wait with {@code request}. */
  boolean isBlocking(PermitRequest request) {
    Breaker breaker = breakers.get(createKey(request));
    return breaker != null && isBlocking(breaker);
  }

  /** Returns {@code permit} in a form that also reports its call to the stream's breaker. */
  @Nullable Permit watchCall(Lane lane, PermitRequest request, @Nullable Permit permit) {
    if (permit == null) {
      return null;
    }
    boolean isSend = request.purpose() == PermitRequest.Purpose.SEND;
    // The second call of a probe must not delay the probe of the waiting doubts.
    boolean isForDoubt = !isSend && !lane.hasSentProbe;
    lane.hasSentProbe = lane.isProbe && isSend;
    lane.isProbe = false;
    Breaker breaker =
        breakers.computeIfAbsent(createKey(request), key -> new Breaker(key, lane.group));
    return new WatchedPermit(breaker, permit, lane.isUnanswered(), isForDoubt);
  }

  void removeLane(Lane lane) {
    if (lane.breaker != null) {
      lane.breaker.waitingDoubts.remove(lane);
      lane.breaker.waitingSends.remove(lane);
      lane.breaker = null;
    }
  }

  private static Key createKey(PermitRequest request) {
    return new Key(request.stream(), request.provider(), request.account());
  }

  private boolean isBlocking(Breaker breaker) {
    return breaker.failureCount >= TRIP_CALL_COUNT
        || breaker.unansweredCount >= MAX_UNANSWERED_COUNT
        || (breaker.unansweredCount >= TRIP_CALL_COUNT
            && context.getMonotonicNs() - breaker.firstUnansweredNs
                > breaker.group.latency.getMaxSilenceNs());
  }

  private void scheduleTimer(Breaker breaker) {
    if (breaker.timerScheduled) {
      return;
    }
    breaker.timerScheduled = true;
    long ageNs = breaker.failureCount == 0 ? 0 : context.getMonotonicNs() - breaker.firstFailureNs;
    context.scheduleAfter(
        Math.clamp(
            NANOSECONDS.toMillis(ageNs) / PROBE_AGE_DIVISOR,
            MIN_PROBE_INTERVAL_MS,
            MAX_PROBE_INTERVAL_MS),
        () -> runTimer(breaker));
  }

  private void runTimer(Breaker breaker) {
    breaker.timerScheduled = false;
    breaker.sendIntervalCount = breaker.waitingSends.isEmpty() ? 0 : breaker.sendIntervalCount + 1;
    // A doubt blocks only its own lane, so new work does not wait for hanging probes.
    boolean isSendDue =
        !breaker.waitingSends.isEmpty()
            && breaker.unansweredCount < MAX_UNANSWERED_COUNT
            && (Math.min(breaker.waitingSends.size(), breaker.sendIntervalCount) <= TRIP_CALL_COUNT
                || breaker.sendIntervalCount % INTERVALS_PER_FIRST_SEND == 0);
    if (!isBlocking(breaker)) {
      releaseLanes(breaker, MAX_UNANSWERED_COUNT);
    } else {
      if (isSendDue
          || (breaker.permitCount == 0
              && breaker.waitingDoubts.isEmpty()
              && !breaker.waitingSends.isEmpty())) {
        startProbe(pollLane(breaker, /* prefersSend= */ true));
      }
      if (breaker.doubtPermitCount == 0 && !breaker.waitingDoubts.isEmpty()) {
        startProbe(pollLane(breaker, /* prefersSend= */ false));
      }
    }
    if (!breaker.hasWaitingLane() && isIdle(breaker)) {
      breaker.failureCount = 0;
    }
    retainIfNeeded(breaker);
  }

  private void startProbe(Lane lane) {
    lane.isProbe = true;
    markLane.accept(lane);
  }

  private boolean isIdle(Breaker breaker) {
    return breaker.permitCount == 0
        && context.getMonotonicNs() - breaker.lastUseNs >= IDLE_RETENTION_NS;
  }

  private void retainIfNeeded(Breaker breaker) {
    if (breaker.hasWaitingLane() || breaker.failureCount > 0) {
      scheduleTimer(breaker);
    } else if (breaker.permitCount == 0) {
      breakers.remove(breaker.key, breaker);
    }
  }

  private void releaseLanes(Breaker breaker, int maxCount) {
    for (int count = 0; count < maxCount && breaker.hasWaitingLane(); count++) {
      markLane.accept(pollLane(breaker, /* prefersSend= */ count % 2 == 1));
    }
  }

  private Lane pollLane(Breaker breaker, boolean prefersSend) {
    boolean takesSend =
        breaker.waitingDoubts.isEmpty() || (prefersSend && !breaker.waitingSends.isEmpty());
    Lane lane = (takesSend ? breaker.waitingSends : breaker.waitingDoubts).removeFirst();
    lane.breaker = null;
    return lane;
  }

  private final class WatchedPermit implements Permit {
    private final Breaker breaker;
    private final Permit permit;

    /** The retries of a lane that keeps failing say nothing more about its stream. */
    private final boolean hasFailedBefore;

    private final boolean isForDoubt;
    private final long replyCountAtStart;
    private final long startNs = context.getMonotonicNs();

    WatchedPermit(Breaker breaker, Permit permit, boolean hasFailedBefore, boolean isForDoubt) {
      this.isForDoubt = isForDoubt;
      this.breaker = breaker;
      this.permit = permit;
      this.hasFailedBefore = hasFailedBefore;
      replyCountAtStart = breaker.replyCount;
      breaker.permitCount++;
      breaker.doubtPermitCount += isForDoubt ? 1 : 0;
      if (breaker.unansweredCount++ == 0) {
        breaker.firstUnansweredNs = startNs;
      }
    }

    @Override
    public void recordCommit() {
      permit.recordCommit();
    }

    @Override
    public boolean tryStart() {
      return permit.tryStart();
    }

    @Override
    public void cancel() {
      permit.cancel();
      endCall();
      retainIfNeeded(breaker);
    }

    @Override
    public void complete(Evidence evidence) {
      permit.complete(evidence);
      boolean followsLastReply = endCall();
      EvidenceKind kind = evidence.getKind();
      if (kind != EvidenceKind.EVIDENCE_KIND_UNKNOWN
          && kind != EvidenceKind.EVIDENCE_KIND_NOT_SENT
          && kind != EvidenceKind.EVIDENCE_KIND_NOT_APPLIED) {
        breaker.group.latency.recordReply(breaker.lastUseNs - startNs);
        breaker.replyCount++;
        breaker.unansweredCount = 0;
        breaker.failureCount = 0;
        releaseLanes(breaker, RELEASES_PER_REPLY);
      } else if (followsLastReply
          && !hasFailedBefore
          && !evidence.getOutdatedSettings()
          && breaker.failureCount++ == 0) {
        breaker.firstFailureNs = breaker.lastUseNs;
      }
      retainIfNeeded(breaker);
    }

    /** Returns whether no other call has been answered since this one began. */
    private boolean endCall() {
      breaker.permitCount--;
      breaker.doubtPermitCount -= isForDoubt ? 1 : 0;
      breaker.lastUseNs = context.getMonotonicNs();
      boolean followsLastReply = replyCountAtStart == breaker.replyCount;
      if (followsLastReply) {
        breaker.unansweredCount--;
      }
      return followsLastReply;
    }
  }
}
