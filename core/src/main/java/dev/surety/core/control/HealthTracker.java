package dev.surety.core.control;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.HealthSignals;
import dev.surety.protocol.Member;
import dev.surety.protocol.NodeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Evaluates each node by its response time: the round trip that most of its peers measure, plus the
 * stall of its event loops and the sync of its log. A node is slow only in comparison with the
 * others, so a slow network or a load that affects all of them makes none unhealthy. While only its
 * event loops stall, its commit time counts too. The stall of a node that is only saturated does
 * not count, because its leaders would saturate the next node. See journal/saturated-or-sick.md.
 */
final class HealthTracker {
  private static final int MIN_SLOW_MS = 100;
  private static final int SLOW_RATIO = 4;

  /**
   * A node whose event loops wait less for a core is not starved, however long its commits take.
   */
  private static final int MIN_STARVED_STALL_MS = 10;

  /** A longer stall is a pause of the process, and no wait for a core. */
  private static final int MAX_SATURATED_STALL_MS = 1000;

  /** Workers, the kernel and bursts need the rest of a node's cores. */
  private static final double MAX_SUSTAINABLE_CPU_SHARE = 0.6;

  /** A node that gets less of the others' CPU time is starved. */
  private static final double MIN_SATURATED_CPU_RATIO = 0.5;

  /** So that one window with slow commits makes no node unhealthy. */
  private static final int MAX_SCORED_COMMIT_MS = 150;

  /** The integral of a slow node's response time: 400 ms for 0.75 s, or 100 ms for 3 s. */
  private static final double SICK_SCORE = 300;

  /** A node without a symptom for this long is healthy. It gets leaders after as long again. */
  private static final long RECOVERY_NS = TimeUnit.SECONDS.toNanos(5);

  /** Bounds that second wait, which doubles if the node is slow again within this time. */
  private static final long MAX_PROBATION_NS = TimeUnit.SECONDS.toNanos(80);

  /** Longer than the nodes disagree about the metadata leader during an election. */
  private static final long MAX_TIME_WITHOUT_LEADER_NS = TimeUnit.SECONDS.toNanos(3);

  /** Longer than a new worker takes to connect to all nodes. */
  private static final long MAX_TIME_WITHOUT_WORKER_NS = TimeUnit.SECONDS.toNanos(2);

  /** Each round trip of a worker's connection, TLS and registration waits for an event loop. */
  private static final int WORKER_ROUND_TRIP_COUNT = 8;

  /** {@code typicalMs} is the upper median of the other nodes. */
  private record Comparison(int ownMs, int typicalMs) {
    boolean isOutlier(int minMs) {
      return ownMs >= minMs && ownMs >= SLOW_RATIO * typicalMs;
    }
  }

  private static final class Health {
    long bootId;
    double score;
    String slowness = "";
    String unhealthyReason = "";
    long unhealthySinceNs;
    long timeWithoutLeaderNs;
    long timeWithoutWorkerNs;
    int maxPollDelayMs;
    Set<String> missingProcessorIds = Set.of();
    long probationNs = RECOVERY_NS;
    long recurrenceWindowEndNs;
    long probationEndNs = Long.MAX_VALUE;
  }

  private final Map<String, Health> nodes = new HashMap<>();
  private final CommitWindows commits = new CommitWindows();

  void evaluateNodes(ClusterMetadata metadata, ObservedStatus observed, long stepNs, long nowNs) {
    Map<String, Integer> responsesMs = new HashMap<>();
    observed
        .nodes()
        .forEach(
            (id, node) -> {
              HealthSignals signals = node.getSignals();
              responsesMs.put(
                  id,
                  computeRoundTripMs(id, observed) + signals.getStallMs() + signals.getSyncMs());
            });
    commits.recordStatus(metadata, observed, nowNs);
    nodes.keySet().removeAll(metadata.getRemovedMemberIdsList());
    boolean hasMetadataLeader =
        observed.nodes().values().stream().anyMatch(node -> !node.getMetadataLeaderId().isEmpty());
    var coverage = new WorkerCoverage(metadata.getConfiguration(), observed);
    for (Member member : metadata.getMembersList()) {
      String id = member.getId();
      NodeStatus node = observed.getNode(id);
      Health health = getHealth(id);
      boolean isContinuing =
          observed.isRunning(id)
              && health.bootId == node.getBootId()
              && health.probationEndNs != Long.MAX_VALUE;
      health.bootId = node.getBootId();
      if (isContinuing) {
        scoreResponse(health, node, observed, responsesMs, stepNs, nowNs);
      } else {
        health.score = 0;
        health.slowness = "";
      }
      boolean lacksLeader =
          isContinuing && hasMetadataLeader && node.getMetadataLeaderId().isEmpty();
      health.timeWithoutLeaderNs = lacksLeader ? health.timeWithoutLeaderNs + stepNs : 0;
      health.missingProcessorIds = coverage.listMissingProcessorIds(id);
      boolean lacksWorker = isContinuing && !health.missingProcessorIds.isEmpty();
      health.timeWithoutWorkerNs = lacksWorker ? health.timeWithoutWorkerNs + stepNs : 0;
      if (!lacksWorker) {
        health.maxPollDelayMs = 0;
      } else if (health.unhealthyReason.isEmpty()) {
        health.maxPollDelayMs = Math.max(health.maxPollDelayMs, node.getSignals().getPollDelayMs());
      }
      if (health.unhealthyReason.isEmpty()) {
        health.unhealthySinceNs = nowNs;
      }
      health.unhealthyReason =
          health.slowness.isEmpty() ? findReportedFault(node, health) : health.slowness;
      if (!isContinuing || !health.unhealthyReason.isEmpty()) {
        health.probationEndNs =
            nowNs + (nowNs < health.recurrenceWindowEndNs ? health.probationNs : RECOVERY_NS);
      }
    }
  }

  boolean isUnhealthy(String nodeId) {
    return !getHealth(nodeId).unhealthyReason.isEmpty();
  }

  /** Returns zero for a node that is not unhealthy. */
  long getUnhealthyDurationNs(String nodeId, long nowNs) {
    return isUnhealthy(nodeId) ? nowNs - getHealth(nodeId).unhealthySinceNs : 0;
  }

  /** Whether the node has been healthy for long enough to get more leaders. */
  boolean isSteady(String nodeId, long nowNs) {
    Health health = getHealth(nodeId);
    return nowNs >= health.probationEndNs
        && health.score == 0
        && health.missingProcessorIds.isEmpty();
  }

  Map<String, String> getUnhealthyReasons() {
    return nodes.keySet().stream()
        .filter(this::isUnhealthy)
        .collect(Collectors.toUnmodifiableMap(id -> id, id -> getHealth(id).unhealthyReason));
  }

  private Health getHealth(String nodeId) {
    return nodes.computeIfAbsent(nodeId, unused -> new Health());
  }

  private void scoreResponse(
      Health health,
      NodeStatus node,
      ObservedStatus observed,
      Map<String, Integer> responsesMs,
      long stepNs,
      long nowNs) {
    String nodeId = node.getNodeId();
    Comparison response = compareNodes(nodeId, observed, id -> responsesMs.getOrDefault(id, 0));
    Comparison stall =
        compareNodes(nodeId, observed, id -> observed.getNode(id).getSignals().getStallMs());
    // A node that commits nothing would need at least its response time.
    Comparison commit =
        compareNodes(
            nodeId,
            observed,
            id -> Math.max(commits.getMeanCommitMs(id), responsesMs.getOrDefault(id, 0)));
    boolean respondsSlowly = response.isOutlier(MIN_SLOW_MS);
    // A probe waits for a core once, and a commit many times.
    boolean isStarved = stall.isOutlier(MIN_STARVED_STALL_MS) && commit.isOutlier(MIN_SLOW_MS);
    if (isSaturated(node, observed)) {
      // The round trip and the sync each include a wait for a core too.
      int syncMs = node.getSignals().getSyncMs();
      int roundTripMs = response.ownMs() - stall.ownMs() - syncMs;
      int deviceMs = Math.max(0, roundTripMs - stall.ownMs()) + Math.max(0, syncMs - stall.ownMs());
      respondsSlowly =
          new Comparison(deviceMs, response.typicalMs()).isOutlier(MIN_SLOW_MS)
              && LeaderLoad.isSaturated(deviceMs * 1e6, commit.typicalMs() * 1e6);
      isStarved = false;
    }
    boolean isSlow = respondsSlowly || isStarved;
    int responseMs =
        respondsSlowly ? response.ownMs() : Math.min(commit.ownMs(), MAX_SCORED_COMMIT_MS);
    double change = isSlow ? responseMs * (stepNs / 1e9) : -SICK_SCORE * stepNs / RECOVERY_NS;
    health.score = Math.clamp(health.score + change, 0, SICK_SCORE);
    if (health.score == 0) {
      health.slowness = "";
    } else if (health.score == SICK_SCORE && isSlow) {
      if (health.slowness.isEmpty()) {
        health.probationNs =
            nowNs < health.recurrenceWindowEndNs
                ? Math.min(2 * health.probationNs, MAX_PROBATION_NS)
                : RECOVERY_NS;
      }
      health.recurrenceWindowEndNs = nowNs + health.probationNs + MAX_PROBATION_NS;
      health.slowness =
          respondsSlowly
              ? describeSlowness(node.getSignals(), responseMs, response.typicalMs())
              : "It is starved of CPU: it commits in %d ms and the others in %d ms, with an event loop stall of %d ms"
                  .formatted(commit.ownMs(), commit.typicalMs(), stall.ownMs());
    }
  }

  /**
   * Whether the node uses about as much CPU time as the other healthy nodes, which have no cores
   * for its work. {@link LeaderPenalty} then relieves it by one leader at a time.
   */
  private boolean isSaturated(NodeStatus node, ObservedStatus observed) {
    HealthSignals own = node.getSignals();
    List<HealthSignals> others =
        observed.listOtherNodes(node.getNodeId()).stream()
            .filter(other -> observed.isRunning(other.getNodeId()))
            .filter(other -> !isUnhealthy(other.getNodeId()))
            .map(NodeStatus::getSignals)
            .filter(signals -> signals.getCoreCount() > 0)
            .toList();
    long otherMillicores = others.stream().mapToLong(HealthSignals::getUsedMillicores).sum();
    long otherCoreCount = others.stream().mapToLong(HealthSignals::getCoreCount).sum();
    return own.getStallMs() < MAX_SATURATED_STALL_MS
        && !others.isEmpty()
        && own.getUsedMillicores() >= MIN_SATURATED_CPU_RATIO * otherMillicores / others.size()
        && own.getUsedMillicores() + otherMillicores
            > MAX_SUSTAINABLE_CPU_SHARE * 1000 * otherCoreCount;
  }

  private static Comparison compareNodes(
      String nodeId, ObservedStatus observed, ToIntFunction<String> getTimeMs) {
    int ownMs = getTimeMs.applyAsInt(nodeId);
    int[] othersMs =
        observed.nodes().keySet().stream()
            .filter(id -> !id.equals(nodeId))
            .mapToInt(getTimeMs)
            .sorted()
            .toArray();
    return new Comparison(ownMs, othersMs.length == 0 ? ownMs : othersMs[othersMs.length / 2]);
  }

  /** Returns the lower median, so that one unhealthy observer of two marks no other node. */
  private static int computeRoundTripMs(String nodeId, ObservedStatus observed) {
    int[] roundTripsMs =
        observed.nodes().values().stream()
            .mapToInt(peer -> peer.getSignals().getRoundTripMsOrDefault(nodeId, -1))
            .filter(roundTripMs -> roundTripMs >= 0)
            .sorted()
            .toArray();
    return roundTripsMs.length == 0 ? 0 : roundTripsMs[(roundTripsMs.length - 1) / 2];
  }

  private static String describeSlowness(HealthSignals signals, int responseMs, int typicalMs) {
    return "It responds in %d ms and the others in %d ms: round trip %d ms, event loop stall %d ms, log sync %d ms"
        .formatted(
            responseMs,
            typicalMs,
            responseMs - signals.getStallMs() - signals.getSyncMs(),
            signals.getStallMs(),
            signals.getSyncMs());
  }

  private static String findReportedFault(NodeStatus node, Health health) {
    if (node.getDiskFull()) {
      return "Its disk is nearly full";
    }
    if (node.getClockOutlier()) {
      return "Its clock is off by " + node.getClockOffsetMs() + " ms";
    }
    if (health.timeWithoutLeaderNs > MAX_TIME_WITHOUT_LEADER_NS) {
      return "It cannot reach the metadata leader, which issues the permits for calls";
    }
    long pollDelayNs =
        TimeUnit.MILLISECONDS.toNanos(Math.min(health.maxPollDelayMs, MAX_SATURATED_STALL_MS));
    if (health.timeWithoutWorkerNs
        > MAX_TIME_WITHOUT_WORKER_NS + WORKER_ROUND_TRIP_COUNT * pollDelayNs) {
      return "The workers of %s are connected only to other nodes. Check that they can reach %s"
          .formatted(health.missingProcessorIds, node.getMember().getUrl());
    }
    return node.getControl().getProviderFault();
  }
}
