package dev.surety.core.control;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ControlStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides membership, placement and leadership from the observed status, without I/O or a clock.
 *
 * <p>Every node runs one on the same gossiped measurements, and takes only the actions that are its
 * own. So no decision about an unhealthy node depends on that node, not even if it leads the
 * metadata group. Safety depends on none of them. Not thread-safe. See journal/cluster-control.md.
 */
public final class ClusterController {
  /** The time between two calls of {@link #reconcile}. */
  public static final Duration INTERVAL = Duration.ofMillis(100);

  /** A longer gap is a pause of this process, during which it has observed nothing. */
  private static final long MAX_STEP_NS = 3 * INTERVAL.toNanos();

  private final String nodeId;
  private final JoinPolicy join;
  private final ProviderReach providers = new ProviderReach();
  private final HealthTracker health = new HealthTracker();
  private final LoadTracker loads;
  private final LeaderPlanner leaders;
  private final MembershipPlanner membership;
  private @Nullable Long previousNs;

  /** The time for which this controller has observed the cluster. All of its timers use this. */
  private long observedNs;

  public ClusterController(ControllerOptions options) {
    nodeId = options.nodeId();
    join = new JoinPolicy(options);
    loads = new LoadTracker(nodeId);
    leaders = new LeaderPlanner(nodeId, health, loads);
    membership = new MembershipPlanner(nodeId, options.replaceAfter());
  }

  /** Returns the actions that this node has to start at the monotonic time {@code nowNs}. */
  public List<ControlAction> reconcile(
      ClusterMetadata metadata, ObservedStatus observed, long nowNs) {
    long stepNs = previousNs == null ? 0 : Math.min(nowNs - previousNs, MAX_STEP_NS);
    previousNs = nowNs;
    observedNs += stepNs;
    if (!observed.getNode(nodeId).getJoined()) {
      return join.planJoin(metadata, observed);
    }
    providers.compareCalls(observed.getNode(nodeId), observed.listOtherNodes(nodeId));
    health.evaluateNodes(metadata, observed, stepNs, observedNs);
    loads.sampleLoads(metadata.getPartitionsCount(), observed, nowNs);
    List<ControlAction> actions = new ArrayList<>(join.checkMembership(metadata, observed));
    actions.addAll(leaders.planLeaders(metadata, observed, observedNs));
    actions.addAll(membership.planMembership(metadata, observed, observedNs));
    return actions;
  }

  /** Returns the part of this node's status that the other controllers read. */
  public ControlStatus getStatus() {
    return ControlStatus.newBuilder()
        .setLeaderPenalty(loads.getPenalty())
        .putAllPartitionWeights(loads.getHotWeights())
        .setProviderFault(providers.getFault())
        .setProviderUnverified(providers.isUnverified())
        .build();
  }

  /** Whether a group that this node leads has a successor, or an election may need its vote. */
  public boolean isHandOverPending() {
    return leaders.isHandOverPending();
  }

  /** Returns by node id why each reachable but unhealthy node should lead nothing. */
  public Map<String, String> getUnhealthyReasons() {
    return health.getUnhealthyReasons();
  }
}
