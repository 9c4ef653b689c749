package dev.surety.core.control;

import dev.surety.core.control.SymptomFinder.Symptom;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.HealthSignals;
import dev.surety.protocol.Member;
import dev.surety.protocol.NodeStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which nodes are unhealthy: those that report a fault, and those for which {@link
 * SymptomFinder} has found symptoms for long enough.
 */
final class HealthTracker {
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

  /** Twice the interval of the uploads by which the other nodes show that the store works. */
  private static final long MAX_UPLOAD_AGE_MS = 2000;

  /** Exceeds that age, so that the start of an outage of the store makes no node unhealthy. */
  private static final long MAX_TIME_WITHOUT_ARCHIVE_NS = TimeUnit.SECONDS.toNanos(3);

  /** Each round trip of a worker's connection, TLS and registration waits for an event loop. */
  private static final int WORKER_ROUND_TRIP_COUNT = 8;

  private static final class Health {
    long bootId;
    double score;
    String slowness = "";
    String unhealthyReason = "";
    long unhealthySinceNs;
    long timeWithoutLeaderNs;
    long timeWithoutWorkerNs;
    int maxPollDelayMs;
    long timeWithoutArchiveNs;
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
    boolean isStoreAvailable =
        observed.nodes().values().stream()
            .map(node -> node.getSignals().getUploads())
            .anyMatch(
                it ->
                    !it.getFailing() && it.hasLastAgeMs() && it.getLastAgeMs() < MAX_UPLOAD_AGE_MS);
    var symptoms = new SymptomFinder(observed, responsesMs, commits, this::isUnhealthy);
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
        scoreSymptom(health, symptoms.findSymptom(node), stepNs, nowNs);
      } else {
        health.score = 0;
        health.slowness = "";
      }
      boolean lacksLeader =
          isContinuing && hasMetadataLeader && node.getMetadataLeaderId().isEmpty();
      health.timeWithoutLeaderNs = lacksLeader ? health.timeWithoutLeaderNs + stepNs : 0;
      boolean lacksArchive =
          isContinuing && isStoreAvailable && node.getSignals().getUploads().getFailing();
      health.timeWithoutArchiveNs = lacksArchive ? health.timeWithoutArchiveNs + stepNs : 0;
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
        && health.timeWithoutArchiveNs == 0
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

  private static void scoreSymptom(
      Health health, @Nullable Symptom symptom, long stepNs, long nowNs) {
    int responseMs = symptom == null ? 0 : symptom.responseMs();
    double change =
        symptom != null ? responseMs * (stepNs / 1e9) : -SICK_SCORE * stepNs / RECOVERY_NS;
    health.score = Math.clamp(health.score + change, 0, SICK_SCORE);
    if (health.score == 0) {
      health.slowness = "";
    } else if (health.score == SICK_SCORE && symptom != null) {
      if (health.slowness.isEmpty()) {
        health.probationNs =
            nowNs < health.recurrenceWindowEndNs
                ? Math.min(2 * health.probationNs, MAX_PROBATION_NS)
                : RECOVERY_NS;
      }
      health.recurrenceWindowEndNs = nowNs + health.probationNs + MAX_PROBATION_NS;
      health.slowness = symptom.description();
    }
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
    if (health.timeWithoutArchiveNs > MAX_TIME_WITHOUT_ARCHIVE_NS) {
      return "Its uploads to the archive fail while those of another node succeed. See: surety archive status";
    }
    long pollDelayNs =
        TimeUnit.MILLISECONDS.toNanos(
            Math.min(health.maxPollDelayMs, SymptomFinder.MAX_SATURATED_STALL_MS));
    if (health.timeWithoutWorkerNs
        > MAX_TIME_WITHOUT_WORKER_NS + WORKER_ROUND_TRIP_COUNT * pollDelayNs) {
      return "The workers of %s are connected only to other nodes. Check that they can reach %s"
          .formatted(health.missingProcessorIds, node.getMember().getUrl());
    }
    return node.getControl().getProviderFault();
  }
}
