package dev.surety.simulation.consensus;

import dev.surety.simulation.cluster.Timeline;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Links that can be cut in each direction, and that lose, delay, repeat and reorder messages. */
final class SimulatedNetwork {
  private record Link(String senderId, String recipientId) {}

  /** The probability of a loss, and of a late copy. */
  double faultProbability;

  long maxDelayMs = 3_000;

  private final Timeline timeline;
  private final long minLatencyNs;
  private final Set<Link> cutLinks = new HashSet<>();
  private final Map<Link, Long> lastArrivalNs = new HashMap<>();

  SimulatedNetwork(Timeline timeline, long minLatencyMs) {
    this.timeline = timeline;
    minLatencyNs = minLatencyMs * Timeline.NS_PER_MS;
  }

  void cutLink(String senderId, String recipientId) {
    cutLinks.add(new Link(senderId, recipientId));
  }

  void restoreLinks() {
    cutLinks.clear();
  }

  boolean isCut(String senderId, String recipientId) {
    return !cutLinks.isEmpty() && cutLinks.contains(new Link(senderId, recipientId));
  }

  void sendMessage(String senderId, String recipientId, Runnable onArrival) {
    if (!timeline.drawChance(faultProbability)) {
      sendInOrder(senderId, recipientId, onArrival);
    }
    if (!isCut(senderId, recipientId) && timeline.drawChance(faultProbability)) {
      timeline.schedule(minLatencyNs + timeline.drawNs(maxDelayMs), onArrival);
    }
  }

  /** Neither repeats nor reorders, like a connection. */
  void sendInOrder(String senderId, String recipientId, Runnable onArrival) {
    if (!isCut(senderId, recipientId)) {
      long nowNs = timeline.getNowNs();
      long latencyNs =
          minLatencyNs
              + timeline.drawNs(timeline.drawChance(faultProbability / 4) ? maxDelayMs : 2);
      long arrivalNs =
          lastArrivalNs.merge(new Link(senderId, recipientId), nowNs + latencyNs, Math::max);
      timeline.schedule(arrivalNs - nowNs, onArrival);
    }
  }
}
