package dev.surety.simulation.cluster;

import java.util.List;

/** Skews and steps the wall clocks of one, two or all nodes, as the seed decides. */
final class ClockFaults {
  /** Exceeds the key window of most scenarios, and is short enough to simulate a wait for it. */
  static final long MAX_UNDECIDED_OFFSET_MS = 45_000;

  private static final List<Long> MAX_SINGLE_OFFSETS_MS =
      List.of(5_000L, MAX_UNDECIDED_OFFSET_MS, 7_200_000L, 864_000_000L);

  /** Lets the readings of a larger offset expire before a starting node stops waiting. */
  private static final long MAX_UNCONFIRMED_MS = 1_800;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final int faultyCount;

  ClockFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    timeline = cluster.timeline;
    faultyCount = timeline.drawItem(List.of(1, 1, 2, cluster.scenario.replicaCount()));
  }

  void stepClocks() {
    List<SimulatedNode> faultyNodes = cluster.nodes.subList(0, faultyCount);
    long maxOffsetMs =
        faultyCount == 1
            ? timeline.drawItem(MAX_SINGLE_OFFSETS_MS)
            : cluster.scenario.maxClockOffsetMs();
    if (!cluster.nodes.stream().allMatch(node -> node.getProcess().clock.isConfirmed())) {
      maxOffsetMs = Math.min(maxOffsetMs, MAX_UNDECIDED_OFFSET_MS);
    }
    long offsetMs =
        timeline.drawChance(0.3) ? 0 : timeline.random.nextLong(-maxOffsetMs, maxOffsetMs);
    for (SimulatedNode node :
        timeline.drawChance(0.5) ? faultyNodes : List.of(timeline.drawItem(faultyNodes))) {
      node.wallOffsetMs = offsetMs;
    }
    if (faultyCount > 1) {
      cluster.checker.time.allowMajorityError(Math.abs(offsetMs));
    }
  }

  /** Restarts a node with a wrong clock while another is down, so that no majority agrees. */
  void startDisagreement() {
    stepClocks();
    SimulatedNode restarted = cluster.nodes.getFirst();
    SimulatedNode absent = cluster.nodes.getLast();
    restarted.getProcess().kill();
    absent.getProcess().kill();
    timeline.schedule(timeline.drawNs(500), restarted::restartIfDead);
    timeline.schedule(timeline.drawNs(30_000), absent::restartIfDead);
  }

  /** A disagreement can delay timers by its size, and a run cannot wait for days. */
  void boundDisagreement(NodeProcess starting) {
    timeline.schedule(
        MAX_UNCONFIRMED_MS * Timeline.NS_PER_MS,
        () -> {
          if (!starting.clock.isConfirmed()) {
            cluster.nodes.getFirst().wallOffsetMs %= MAX_UNDECIDED_OFFSET_MS;
          }
        });
  }

  void correctClocks() {
    cluster.nodes.forEach(node -> node.wallOffsetMs = 0);
    timeline.schedule(
        2 * Scenario.MAX_PAUSE_MS * Timeline.NS_PER_MS, cluster.checker.time::requireCorrection);
  }
}
