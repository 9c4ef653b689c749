package dev.surety.core.control;

import dev.surety.protocol.HealthSignals;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;

/**
 * Measures the delay of this node's links by their shortest recent round trips, to which load adds
 * little. An increase tells a link that has degraded from one that was always long. A longer delay
 * that lasts for a whole window without packet loss becomes the link's baseline. Thread-safe.
 */
public final class LinkDelays {
  private static final int SAMPLE_COUNT = 5;

  /** Ten minutes of status requests. */
  private static final int WINDOW_SAMPLE_COUNT = 3000;

  /** A round trip that exceeds the link's delay by this much may include a retransmission. */
  private static final int MIN_RETRANSMISSION_MS = 100;

  /** A window with more such round trips indicates a lossy link. */
  private static final int MAX_RETRANSMISSION_COUNT = WINDOW_SAMPLE_COUNT / 100;

  private static final class Link {
    final long peerBootId;
    final Deque<Integer> roundTripsMs = new ArrayDeque<>();
    int delayMs;
    int minDelayMs = Integer.MAX_VALUE;
    int windowMinDelayMs = Integer.MAX_VALUE;
    int windowSampleCount;
    int windowRetransmissionCount;

    Link(long peerBootId) {
      this.peerBootId = peerBootId;
    }
  }

  private final Map<String, Link> links = new HashMap<>();

  /** Takes only requests that had a reply. A peer that has restarted may be at another location. */
  public synchronized void recordRoundTrip(String peerId, long peerBootId, int roundTripMs) {
    Link link =
        links.compute(
            peerId,
            (unused, old) ->
                old != null && old.peerBootId == peerBootId ? old : new Link(peerBootId));
    link.roundTripsMs.addLast(roundTripMs);
    if (link.roundTripsMs.size() > SAMPLE_COUNT) {
      link.roundTripsMs.removeFirst();
    }
    link.delayMs = Collections.min(link.roundTripsMs);
    link.minDelayMs = Math.min(link.minDelayMs, link.delayMs);
    updateBaseline(link, roundTripMs);
  }

  /** A lossy link keeps its baseline, or its node would get leaders that it cannot serve. */
  private static void updateBaseline(Link link, int roundTripMs) {
    link.windowMinDelayMs = Math.min(link.windowMinDelayMs, link.delayMs);
    if (roundTripMs - link.delayMs >= MIN_RETRANSMISSION_MS) {
      link.windowRetransmissionCount++;
    }
    if (++link.windowSampleCount == WINDOW_SAMPLE_COUNT) {
      if (link.windowRetransmissionCount <= MAX_RETRANSMISSION_COUNT) {
        link.minDelayMs = link.windowMinDelayMs;
      }
      link.windowMinDelayMs = Integer.MAX_VALUE;
      link.windowSampleCount = 0;
      link.windowRetransmissionCount = 0;
    }
  }

  /** Sets the fields of {@code signals} that describe the links to {@code peerIds}. */
  public synchronized void describeLinks(
      Collection<String> peerIds, HealthSignals.Builder signals) {
    List<Link> measured = peerIds.stream().map(links::get).filter(Objects::nonNull).toList();
    signals
        .setLinkDelayMs(computeMedian(measured, link -> link.delayMs))
        .setLinkDelayIncreaseMs(computeMedian(measured, link -> link.delayMs - link.minDelayMs));
  }

  /** Returns the lower median, so that one peer's bad link does not count for this node. */
  private static int computeMedian(List<Link> measured, ToIntFunction<Link> getDelayMs) {
    int[] delaysMs = measured.stream().mapToInt(getDelayMs).sorted().toArray();
    return delaysMs.length == 0 ? 0 : delaysMs[(delaysMs.length - 1) / 2];
  }
}
