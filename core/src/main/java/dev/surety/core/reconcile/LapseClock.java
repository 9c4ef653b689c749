package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.effect.Contracts;
import dev.surety.core.port.Clock;
import dev.surety.core.port.PeerGateway;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.Contract;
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
   * @param nextLookNs when to look again, for the next lapse or the next probe of a sender
   * @param lastLapseNs when the last open attempt lapses, as far as is known
   */
  record Reading(List<Integer> lapsedAttemptNumbers, long nextLookNs, long lastLapseNs) {
    static final Reading NONE = new Reading(List.of(), Long.MAX_VALUE, Long.MAX_VALUE);
  }

  private final Clock clock;
  private final PeerGateway peers;
  private final Map<Sender, Long> stoppedNs = new HashMap<>();
  private final Map<Sender, Long> probedNs = new HashMap<>();

  LapseClock(Clock clock, PeerGateway peers) {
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
    long waitNs = MILLISECONDS.toNanos(contract.getRequestLifetimeMs() + contract.getLookupLagMs());
    long maxSendDelayNs =
        MILLISECONDS.toNanos(Contracts.getSendLeaseMs(contract) + provider.getMaxSenderPauseMs());
    List<Integer> lapsed = new ArrayList<>();
    long nextLookNs = Long.MAX_VALUE;
    long lastLapseNs = Long.MIN_VALUE;
    Map<Integer, Long> previouslySeenNs = new HashMap<>(progress.attemptSeenNs);
    progress.attemptSeenNs.clear();
    for (Attempt attempt : obligation.getHistory().getAttemptsList()) {
      if (!attempt.getOpen()) {
        continue;
      }
      int seenKey = attempt.getCallClosed() ? -attempt.getNumber() : attempt.getNumber();
      long seenNs = previouslySeenNs.getOrDefault(seenKey, nowNs);
      progress.attemptSeenNs.put(seenKey, seenNs);
      long stopNs =
          attempt.getCallClosed()
              ? seenNs
              : stoppedNs.getOrDefault(attempt.getSender(), seenNs + maxSendDelayNs);
      if (stopNs > nowNs) {
        probeSender(attempt.getSender(), nowNs);
        nextLookNs = Math.min(nextLookNs, nowNs + PROBE_INTERVAL_NS);
      }
      long lapseNs = stopNs + waitNs;
      if (lapseNs <= nowNs) {
        lapsed.add(attempt.getNumber());
      } else {
        nextLookNs = Math.min(nextLookNs, lapseNs);
      }
      if (contract.getEnforcesDeadline()) {
        // Only a hint for when to ask: the provider's clock decides.
        long remainingMs = attempt.getNotAfterMs() + contract.getLookupLagMs() - clock.getWallMs();
        lapseNs = nowNs + MILLISECONDS.toNanos(remainingMs + 5);
      }
      lastLapseNs = Math.max(lastLapseNs, lapseNs);
    }
    return new Reading(lapsed, nextLookNs, lastLapseNs);
  }

  private void probeSender(Sender sender, long nowNs) {
    Long lastProbeNs = probedNs.get(sender);
    if (lastProbeNs == null || nowNs - lastProbeNs >= PROBE_INTERVAL_NS) {
      probedNs.put(sender, nowNs);
      peers.probeSender(sender, () -> stoppedNs.putIfAbsent(sender, clock.getMonotonicNs()));
    }
  }
}
