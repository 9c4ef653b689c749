package dev.surety.simulation.control;

import dev.surety.core.control.ClusterController;
import dev.surety.core.control.ControlAction;
import dev.surety.core.control.ControllerOptions;
import dev.surety.core.control.ObservedStatus;
import dev.surety.core.metadata.Groups;
import dev.surety.protocol.AccountCalls;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A production {@link ClusterController}, and a model of the node that it observes and controls.
 */
final class ModelNode {
  static final Duration REPLACE_AFTER = Duration.ofSeconds(20);
  private static final long REACHABLE_MS = 1000;

  /** The commands a second that the leaders of an ordinary machine can serve. */
  private static final double CAPACITY_PER_SECOND = 40_000;

  private record Received(NodeStatus status, long timeMs) {}

  final String id;
  final Map<Integer, ReplicaStatus.Builder> replicas = new TreeMap<>();
  ClusterMetadata metadata;
  ClusterController controller;
  NodeFault fault = NodeFault.NONE;
  double speed = 1;

  /** The share of the machine's capacity that one leader's thread can use. */
  double threadShare = 1;

  /** Is added to each commit, as by a host that withholds CPU time between the probes. */
  int commitDelayMs;

  /** In replicas, each of which stores one byte. */
  long diskCapacity = Integer.MAX_VALUE;

  /** What each replica that the node opens reports, until a test changes that. */
  long initialReplayBytes;

  /** If set, the node announces this leader penalty instead of the one that it measures. */
  @Nullable Integer fixedPenalty;

  /** When each replica ends its disk check. */
  private final Map<Integer, Long> checkEndsMs = new HashMap<>();

  private final Map<String, Received> received = new TreeMap<>();
  private long bootId = 1;
  private long firstFailureMs = -1;
  private long lastFailureMs;
  private long lastSuccessMs;

  ModelNode(String id, ClusterMetadata metadata) {
    this.id = id;
    this.metadata = metadata;
    controller = createController(id);
  }

  void setFault(NodeFault next) {
    if (next == NodeFault.KILLED) {
      bootId++;
      controller = createController(id);
      replicas.clear();
      received.clear();
      firstFailureMs = -1;
    }
    fault = next;
  }

  boolean isRunning(long nowMs) {
    return fault != NodeFault.KILLED
        && fault != NodeFault.FROZEN
        && (fault != NodeFault.STUTTERING || nowMs % 800 == 0);
  }

  boolean canVote(int group, long nowMs) {
    return !fault.isSilent()
        && replicas.containsKey(group)
        && nowMs >= checkEndsMs.getOrDefault(group, 0L);
  }

  void updateReplicas(List<ModelGroup> groups, RandomGenerator random, long nowMs) {
    for (ModelGroup group : groups) {
      if (!Groups.includes(Groups.getPlacement(metadata, group.index), id)
          && !group.voterIds.contains(id)) {
        replicas.remove(group.index);
      } else if (!replicas.containsKey(group.index)) {
        replicas.put(
            group.index,
            ReplicaStatus.newBuilder()
                .setPartition(group.index)
                .setConfigurationVersion(1)
                .setReplayBytes(initialReplayBytes)
                .setStoredBytes(1));
        checkEndsMs.put(group.index, nowMs + random.nextInt(1500));
      }
    }
  }

  /** Serves one step's commands. Commit times grow with the utilization, as in a queue. */
  void serveLoad(List<ModelGroup> groups, RandomGenerator random, long nowMs) {
    List<ModelGroup> led =
        groups.stream()
            .filter(group -> id.equals(group.leaderId) && group.index != Groups.METADATA)
            .toList();
    var rates = led.stream().mapToDouble(group -> group.commandsPerSecond).summaryStatistics();
    double utilization =
        Math.max(rates.getSum(), rates.getMax() / threadShare) / (speed * CAPACITY_PER_SECOND);
    for (ModelGroup group : led) {
      ReplicaStatus.Builder replica = Objects.requireNonNull(replicas.get(group.index));
      double commandCount =
          group.commandsPerSecond * ModelCluster.STEP_MS / 1000 * random.nextDouble(0.5, 1.5);
      replica
          .setCommandCount(replica.getCommandCount() + (long) commandCount)
          .setBusyNs(
              replica.getBusyNs() + (long) (1e9 * commandCount / (speed * CAPACITY_PER_SECOND)))
          .setCommitCount(replica.getCommitCount() + 1)
          .setCommitNs(
              replica.getCommitNs()
                  + 1_000_000L * commitDelayMs
                  + (long) (2e6 / Math.max(0.02, 1 - utilization)));
    }
    if (!led.isEmpty() && fault == NodeFault.PROVIDER_UNREACHABLE) {
      firstFailureMs = firstFailureMs < 0 ? nowMs : firstFailureMs;
      lastFailureMs = nowMs;
    } else if (!led.isEmpty()) {
      firstFailureMs = -1;
      lastSuccessMs = nowMs;
    }
  }

  NodeStatus.Builder createStatus(List<ModelGroup> groups, long nowMs) {
    NodeStatus.Builder status =
        NodeStatus.newBuilder()
            .setNodeId(id)
            .setBootId(bootId)
            .setJoined(true)
            .setMetadataVersion(metadata.getVersion())
            .setControl(controller.getStatus())
            .setClockOutlier(fault == NodeFault.CLOCK_OUTLIER)
            .setDiskSpareBytes(diskCapacity - replicas.size())
            .setDiskFull(fault == NodeFault.DISK_FULL || replicas.size() >= diskCapacity);
    if (fixedPenalty != null) {
      status.getControlBuilder().setLeaderPenalty(fixedPenalty);
    }
    status
        .getSignalsBuilder()
        .setStallMs(fault == NodeFault.STARVED ? 300 : 0)
        .setSyncMs(fault == NodeFault.SLOW_SYNC ? 200 : 1)
        .addAccounts(describeCalls(nowMs));
    for (ModelGroup group : groups) {
      ReplicaStatus.Builder replica = replicas.get(group.index);
      if (replica != null) {
        replica
            .setLeading(id.equals(group.leaderId))
            .setTerm(replica.getLeading() ? group.term : 0)
            .setLeaderId(Objects.requireNonNullElse(group.leaderId, ""))
            .setQuarantineReason(canVote(group.index, nowMs) ? "" : "its disk is unchecked")
            .clearVoterIds()
            .addAllVoterIds(group.voterIds);
        if (group.index == Groups.METADATA) {
          status.setMetadataReplica(replica);
        } else {
          status.addReplicas(replica);
        }
      }
    }
    return status;
  }

  void receiveStatus(NodeStatus status, long nowMs) {
    received.put(status.getNodeId(), new Received(status, nowMs));
  }

  List<ControlAction> runController(long nowMs) {
    SortedMap<String, NodeStatus> nodes = new TreeMap<>();
    Map<Integer, String> leaderIds = new TreeMap<>();
    Map<Integer, Long> terms = new HashMap<>();
    for (Received each : received.values()) {
      NodeStatus node = each.status();
      if (nowMs - each.timeMs() <= REACHABLE_MS) {
        nodes.put(node.getNodeId(), node);
        for (ReplicaStatus replica : ObservedStatus.listReplicas(node)) {
          if (replica.getTerm() > terms.getOrDefault(replica.getPartition(), 0L)) {
            terms.put(replica.getPartition(), replica.getTerm());
            leaderIds.put(replica.getPartition(), node.getNodeId());
          }
        }
      }
    }
    return controller.reconcile(metadata, new ObservedStatus(nodes, leaderIds), nowMs * 1_000_000);
  }

  private AccountCalls describeCalls(long nowMs) {
    AccountCalls.Builder calls = AccountCalls.newBuilder();
    calls.getIdBuilder().setProvider("payments");
    calls.getSuccessfulBuilder().setFirstAgeMs(nowMs).setRecentAgeMs(nowMs - lastSuccessMs);
    if (firstFailureMs >= 0) {
      calls
          .getFailingBuilder()
          .setFirstAgeMs(nowMs - firstFailureMs)
          .setLastFailedAgeMs(nowMs - lastFailureMs);
    }
    return calls.build();
  }

  private static ClusterController createController(String id) {
    return new ClusterController(
        new ControllerOptions(id, List.of(id), CreateCluster.getDefaultInstance(), REPLACE_AFTER));
  }
}
