package dev.surety.core.control;

import dev.surety.protocol.HealthSignals;
import dev.surety.protocol.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares one observation of a node with that of the others. A slow network or a load that affects
 * all of them is no symptom. Nor is the wait for a core on a node that is only saturated, because
 * its leaders would saturate the next node. See journal/saturated-or-sick.md.
 *
 * @param responsesMs by node id, the round trip that most of its peers measure, plus the stall of
 *     its event loops and the sync of its log
 */
record SymptomFinder(
    ObservedStatus observed,
    Map<String, Integer> responsesMs,
    CommitWindows commits,
    Predicate<String> isUnhealthy) {
  /** A longer stall is a pause of the process, and no wait for a core. */
  static final int MAX_SATURATED_STALL_MS = 1000;

  private static final int MIN_SLOW_MS = 100;
  private static final int SLOW_RATIO = 4;

  /**
   * A node whose event loops wait less for a core is not starved, however long its commits take.
   */
  private static final int MIN_STARVED_STALL_MS = 10;

  /** The wake-ups of nearly idle event loops wait less than this in total. */
  private static final int MIN_STARVED_WAIT_MILLICORES = 500;

  /** Workers, the kernel and bursts need the rest of a node's cores. */
  private static final double MAX_SUSTAINABLE_CPU_SHARE = 0.5;

  /** A node that gets less of the others' CPU time is starved. */
  private static final double MIN_SATURATED_CPU_RATIO = 0.5;

  private static final int MIN_BAD_LINK_MS = 25;

  /** So that one window with slow commits makes no node unhealthy. */
  private static final int MAX_SCORED_COMMIT_MS = 150;

  // The response times that these two symptoms count as.
  private static final int BAD_LINK_SCORE_MS = 200;
  private static final int RUN_QUEUE_SCORE_MS = 300;

  /** The longer {@code responseMs} is, the sooner the symptom makes its node unhealthy. */
  record Symptom(int responseMs, String description) {}

  /** {@code typical} is the upper median of the other nodes. */
  private record Comparison(int own, int typical) {
    boolean isOutlier(int min) {
      return own >= min && own >= (long) SLOW_RATIO * typical;
    }
  }

  /** Returns the node's worst symptom, or null. */
  @Nullable Symptom findSymptom(NodeStatus node) {
    boolean isSaturated = isSaturated(node);
    // A node that commits nothing would need at least its response time.
    Comparison commit =
        compareNodes(node, id -> Math.max(commits.getMeanCommitMs(id), getResponseMs(id)));
    return Stream.<@Nullable Symptom>of(
            findSlowResponse(node, commit, isSaturated),
            findBadLink(node, commit, isSaturated),
            isSaturated ? null : findRunQueueWait(node),
            isSaturated ? null : findStalledCommits(node, commit))
        .filter(Objects::nonNull)
        .max(Comparator.comparingInt(Symptom::responseMs))
        .orElse(null);
  }

  private @Nullable Symptom findSlowResponse(
      NodeStatus node, Comparison commit, boolean isSaturated) {
    Comparison response = compareNodes(node, this::getResponseMs);
    int stallMs = node.getSignals().getStallMs();
    int syncMs = node.getSignals().getSyncMs();
    int roundTripMs = response.own() - stallMs - syncMs;
    // The round trip and the sync each include a wait for a core too.
    int deviceMs = Math.max(0, roundTripMs - stallMs) + Math.max(0, syncMs - stallMs);
    boolean isSlow =
        isSaturated
            ? new Comparison(deviceMs, response.typical()).isOutlier(MIN_SLOW_MS)
                && LeaderLoad.isSaturated(deviceMs * 1e6, commit.typical() * 1e6)
            : response.isOutlier(MIN_SLOW_MS);
    return isSlow
        ? new Symptom(
            response.own(),
            "It responds in %d ms and the others in %d ms: round trip %d ms, event loop stall %d ms, log sync %d ms"
                .formatted(response.own(), response.typical(), roundTripMs, stallMs, syncMs))
        : null;
  }

  /**
   * A probe is rarely lost, but under load every commit waits for a lost packet. A link that was
   * always long, as to another region, is bad only if commits are slow too.
   */
  private @Nullable Symptom findBadLink(NodeStatus node, Comparison commit, boolean isSaturated) {
    HealthSignals signals = node.getSignals();
    Comparison link = compareNodes(node, id -> getSignals(id).getLinkDelayMs());
    int delayMs = link.own() - signals.getStallMs();
    boolean hasDegraded =
        signals.getLinkDelayIncreaseMs() - signals.getStallMs() >= MIN_BAD_LINK_MS;
    boolean isBad =
        new Comparison(delayMs, link.typical()).isOutlier(MIN_BAD_LINK_MS)
            && (hasDegraded || commit.isOutlier(MIN_SLOW_MS))
            && (!isSaturated || delayMs >= commit.typical());
    return isBad
        ? new Symptom(
            BAD_LINK_SCORE_MS,
            "Its network is slow: its shortest round trips take %d ms and those of the others %d ms"
                .formatted(link.own(), link.typical()))
        : null;
  }

  private @Nullable Symptom findRunQueueWait(NodeStatus node) {
    Comparison slowdown = compareNodes(node, id -> computeSlowdownPercent(getSignals(id)));
    return node.getSignals().getLoopWaitMillicores() >= MIN_STARVED_WAIT_MILLICORES
            && slowdown.isOutlier(100 * SLOW_RATIO)
        ? new Symptom(
            RUN_QUEUE_SCORE_MS,
            "It is starved of CPU: its event loops wait for a core for %d%% of the time that they run, and those of the others for %d%%"
                .formatted(slowdown.own() - 100, slowdown.typical() - 100))
        : null;
  }

  /**
   * A probe waits for a core once, and a commit many times. Unlike the run queue, both show the
   * time that the host of a virtual machine withholds.
   */
  private @Nullable Symptom findStalledCommits(NodeStatus node, Comparison commit) {
    Comparison stall = compareNodes(node, id -> getSignals(id).getStallMs());
    return stall.isOutlier(MIN_STARVED_STALL_MS) && commit.isOutlier(MIN_SLOW_MS)
        ? new Symptom(
            Math.min(commit.own(), MAX_SCORED_COMMIT_MS),
            "It is starved of CPU: it commits in %d ms and the others in %d ms, with an event loop stall of %d ms"
                .formatted(commit.own(), commit.typical(), stall.own()))
        : null;
  }

  /**
   * Whether the node uses about as much CPU time as the other healthy nodes, which have no cores
   * for its work. {@link LeaderPenalty} then relieves it by one leader at a time.
   */
  private boolean isSaturated(NodeStatus node) {
    HealthSignals own = node.getSignals();
    List<HealthSignals> others =
        observed.listOtherNodes(node.getNodeId()).stream()
            .filter(other -> observed.isRunning(other.getNodeId()))
            .filter(other -> !isUnhealthy.test(other.getNodeId()))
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

  /** Returns 100 for event loops that never wait for a core, or whose waits are unknown. */
  private static int computeSlowdownPercent(HealthSignals signals) {
    return 100
        + 100 * signals.getLoopWaitMillicores() / Math.max(1, signals.getLoopRunMillicores());
  }

  private int getResponseMs(String nodeId) {
    return responsesMs.getOrDefault(nodeId, 0);
  }

  private HealthSignals getSignals(String nodeId) {
    return observed.getNode(nodeId).getSignals();
  }

  private Comparison compareNodes(NodeStatus node, ToIntFunction<String> getValue) {
    int own = getValue.applyAsInt(node.getNodeId());
    int[] others =
        observed.nodes().keySet().stream()
            .filter(id -> !id.equals(node.getNodeId()))
            .mapToInt(getValue)
            .sorted()
            .toArray();
    return new Comparison(own, others.length == 0 ? own : others[others.length / 2]);
  }
}
