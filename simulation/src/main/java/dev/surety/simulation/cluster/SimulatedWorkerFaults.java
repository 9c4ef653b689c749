package dev.surety.simulation.cluster;

import dev.surety.protocol.Delivery;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Faults that the cluster has to outlast without an operator or a deploy: an outage of a service
 * that the processors read, a worker that fails every event, and one that never starts any.
 */
final class SimulatedWorkerFaults {
  private static final long MAX_OUTAGE_MS = 20_000;

  final boolean isUsed;
  final Map<String, Long> counts = new TreeMap<>();

  private final Timeline timeline;
  private boolean hasOutage;

  SimulatedWorkerFaults(Timeline timeline, boolean isUsed) {
    this.timeline = timeline;
    this.isUsed = isUsed;
  }

  /** The first worker keeps its fault permanently. The outage can begin with any release. */
  void injectFaults(List<SimulatedWorker> workers) {
    if (!isUsed) {
      return;
    }
    workers.forEach(worker -> worker.failsDelivery = delivery -> hasOutage && recordCase("outage"));
    if (timeline.drawChance(0.5)) {
      workers.getFirst().failsDelivery = delivery -> recordCase("broken");
    } else {
      workers.getFirst().saturated = recordCase("saturated");
    }
    if (!hasOutage && timeline.drawChance(0.5)) {
      hasOutage = true;
      timeline.schedule(timeline.drawNs(MAX_OUTAGE_MS), () -> hasOutage = false);
    }
  }

  /** A worker may postpone a background delivery for as long as it has other work. */
  void checkDelivery(Delivery delivery) {
    if (delivery.getBackground()) {
      recordCase("background");
      PromiseChecker.require(
          delivery.getRebuildUntilOffset() > delivery.getEvents(0).getOffset(),
          "new event is background work",
          delivery.getStream());
    }
  }

  private boolean recordCase(String name) {
    counts.merge("worker/" + name, 1L, Long::sum);
    return true;
  }
}
