package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.effect.Contracts;
import dev.surety.core.leader.ArchiveBarrier;
import dev.surety.core.port.Clock;
import dev.surety.core.port.PeerGateway;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.Contract;
import dev.surety.protocol.LostSuffix;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Sender;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides, on the monotonic clock alone, when attempts lapse. The wait starts once the sender is
 * known to have stopped. A change of leader proves nothing, because a paused ex-leader can still
 * send when it wakes.
 */
final class LapseClock {
  private static final long PROBE_INTERVAL_NS = MILLISECONDS.toNanos(250);

  /**
   * @param nextReconcileNs when to reconcile again, for the next lapse or the next probe of a
   *     sender
   * @param lastLapseNs when the last open attempt lapses, as far as is known
   */
  record Reading(List<Integer> lapsedAttemptNumbers, long nextReconcileNs, long lastLapseNs) {
    static final Reading NONE = new Reading(List.of(), Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** The wait starts again if a call closes later than max_sender_pause had allowed for. */
  record CallState(int attemptNumber, boolean closed) {}

  private final Clock clock;
  private final PeerGateway peers;
  private final PartitionState state;
  private final Map<Sender, Long> stoppedNs = new HashMap<>();
  private final Map<Sender, Long> probedNs = new HashMap<>();

  LapseClock(Clock clock, PeerGateway peers, PartitionState state) {
    this.state = state;
    this.clock = clock;
    this.peers = peers;
  }

  Reading readLapses(
      HeadProgress progress, OpenObligation obligation, ProviderDefinition provider) {
    Contract contract = provider.getContract();
    if (!contract.hasRequestLifetimeMs()) {
      return Reading.NONE;
    }
    long nowNs = clock.getMonotonicNs();
    long waitNs = MILLISECONDS.toNanos(getWaitMs(contract));
    long maxSendDelayNs = getMaxSendDelayNs(provider);
    List<Integer> lapsed = new ArrayList<>();
    long nextReconcileNs = Long.MAX_VALUE;
    long lastLapseNs = Long.MIN_VALUE;
    Map<CallState, Long> previousStopsNs = new HashMap<>(progress.senderStopsNs);
    progress.senderStopsNs.clear();
    for (Attempt attempt : obligation.getHistory().getAttemptsList()) {
      if (!attempt.getOpen()) {
        continue;
      }
      var call = new CallState(attempt.getNumber(), attempt.getCallClosed());
      long stopNs =
          call.closed()
              ? nowNs
              : stoppedNs.getOrDefault(
                  attempt.getSender(), getLatestLeaseStartNs(attempt, nowNs) + maxSendDelayNs);
      stopNs = Math.min(stopNs, previousStopsNs.getOrDefault(call, stopNs));
      if (attempt.hasStoppedForMs()) {
        stopNs = Math.min(stopNs, nowNs - MILLISECONDS.toNanos(attempt.getStoppedForMs()));
      }
      progress.senderStopsNs.put(call, stopNs);
      if (stopNs > nowNs) {
        probeSender(attempt.getSender(), nowNs);
        nextReconcileNs = Math.min(nextReconcileNs, nowNs + PROBE_INTERVAL_NS);
      }
      long lapseNs = stopNs + waitNs;
      if (lapseNs <= nowNs) {
        lapsed.add(attempt.getNumber());
      } else {
        nextReconcileNs = Math.min(nextReconcileNs, lapseNs);
      }
      if (contract.getEnforcesDeadline()) {
        // Only a hint for when to ask: the provider's clock decides.
        long remainingMs = attempt.getNotAfterMs() + contract.getLookupLagMs() - clock.getWallMs();
        lapseNs = nowNs + MILLISECONDS.toNanos(remainingMs + 5);
      }
      lastLapseNs = Math.max(lastLapseNs, lapseNs);
    }
    return new Reading(lapsed, nextReconcileNs, lastLapseNs);
  }

  /** Returns the time of each open attempt that a later leader would otherwise have to wait for. */
  List<Attempt> listUncommittedTimes(
      HeadProgress progress, OpenObligation obligation, Contract contract) {
    List<Attempt> times = new ArrayList<>();
    for (Attempt attempt : obligation.getHistory().getAttemptsList()) {
      Long stopNs =
          progress.senderStopsNs.get(new CallState(attempt.getNumber(), attempt.getCallClosed()));
      if (attempt.getOpen() && stopNs != null && attempt.getStoppedForMs() < getWaitMs(contract)) {
        times.add(
            Attempt.newBuilder()
                .setNumber(attempt.getNumber())
                .setCallClosed(attempt.getCallClosed())
                .setStoppedForMs(
                    Math.floorDiv(clock.getMonotonicNs() - stopNs, MILLISECONDS.toNanos(1)))
                .build());
      }
    }
    return times;
  }

  /** Whether {@code sender} has proved that it has stopped. If not, it is asked again. */
  boolean checkStopped(Sender sender) {
    boolean stopped = stoppedNs.containsKey(sender);
    if (!stopped) {
      probeSender(sender, clock.getMonotonicNs());
    }
    return stopped;
  }

  /** Returns the time after which a sender without any proof counts as stopped. */
  static long getMaxSendDelayNs(ProviderDefinition provider) {
    // A running sender that is cut off transmits until its call_timeout.
    long pauseMs = Math.max(provider.getMaxSenderPauseMs(), provider.getCallTimeoutMs());
    return MILLISECONDS.toNanos(Contracts.getSendLeaseMs(provider.getContract()) + pauseMs);
  }

  /** Returns the time from the stop of a sender to the lapse of its attempt. */
  static long getWaitMs(Contract contract) {
    return contract.getRequestLifetimeMs() + contract.getLookupLagMs();
  }

  /** The attempts of one lost suffix all count from its recovery, also through restarts. */
  private long getLatestLeaseStartNs(Attempt attempt, long nowNs) {
    for (LostSuffix suffix : state.getArchive().getLostSuffixesList()) {
      if (attempt.hasLostEpoch() && attempt.getLostEpoch() == suffix.getEpoch()) {
        long leaseNs =
            suffix.getHadLongLease()
                ? ArchiveBarrier.LONG_UPLOAD_LEASE_NS
                : ArchiveBarrier.UPLOAD_LEASE_NS;
        return nowNs + leaseNs - MILLISECONDS.toNanos(suffix.getElapsedMs());
      }
    }
    return nowNs;
  }

  private void probeSender(Sender sender, long nowNs) {
    if (sender.getNodeId().isEmpty()) {
      return;
    }
    Long lastProbeNs = probedNs.get(sender);
    if (lastProbeNs == null || nowNs - lastProbeNs >= PROBE_INTERVAL_NS) {
      probedNs.put(sender, nowNs);
      peers.probeSender(sender, () -> stoppedNs.putIfAbsent(sender, clock.getMonotonicNs()));
    }
  }
}
