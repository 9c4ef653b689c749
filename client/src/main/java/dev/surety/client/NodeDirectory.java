package dev.surety.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.protocol.StreamHash;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Picks a node for each attempt. Any node serves any stream; its leader only saves a hop. */
final class NodeDirectory {
  static final int UNKNOWN_PARTITION = -1;

  private static final long CONFIRMATION_POLL_MS = 2;

  private final List<String> seedUrls;
  private final Function<String, CompletableFuture<Integer>> sendProbe;
  private final Map<String, NodeHealth> healthByUrl = new ConcurrentHashMap<>();
  private volatile int partitionCount;
  private volatile List<String> urls;

  /** By partition. An empty string is an unknown leader. */
  private volatile List<String> leaderUrls = List.of();

  /** {@code sendProbe} takes a node's URL, and returns the status of its readiness check. */
  NodeDirectory(List<String> seedUrls, Function<String, CompletableFuture<Integer>> sendProbe) {
    this.seedUrls = seedUrls;
    this.sendProbe = sendProbe;
    this.urls = seedUrls;
  }

  /**
   * Returns the leader, else a node without a recent failure, else the one that failed first, else
   * one that is not ready, else one that does not answer. Returns null if no node is eligible.
   */
  @Nullable String selectNode(@Nullable String stream, Predicate<String> isEligible) {
    String leader = findLeader(stream);
    if (!leader.isEmpty()
        && isEligible.test(leader)
        && rankNode(leader) == NodeHealth.FAILURE_MEMORY_NS) {
      return leader;
    }
    String best = null;
    long bestRank = Long.MIN_VALUE;
    for (String url : urls) {
      long rank = isEligible.test(url) ? rankNode(url) : Long.MIN_VALUE;
      if (rank > bestRank) {
        best = url;
        bestRank = rank;
      }
    }
    return best;
  }

  NodeHealth getHealth(String url) {
    return healthByUrl.computeIfAbsent(url, key -> new NodeHealth(() -> sendProbe.apply(key)));
  }

  /**
   * Called periodically by whatever waits for {@code url}. Probes the node, and returns whether it
   * is suspected while another one is not.
   */
  boolean detectFailure(String url) {
    if (urls.stream().allMatch(other -> other.equals(url) || rankNode(other) < 0)) {
      return false;
    }
    NodeHealth health = getHealth(url);
    health.startProbe();
    boolean suspected = health.isSuspected();
    if (suspected) {
      health.recordFailure();
    }
    return suspected;
  }

  /** Blocks until the node has answered or is suspected, unless there is no other node. */
  boolean confirmNode(String url) throws InterruptedException {
    NodeHealth health = getHealth(url);
    while (urls.size() > 1 && !health.hasRecentResponse() && !health.isSuspected()) {
      health.startProbe();
      Thread.sleep(CONFIRMATION_POLL_MS);
    }
    return !health.isSuspected();
  }

  int findPartition(String stream) {
    int count = partitionCount;
    return count <= 0 ? UNKNOWN_PARTITION : StreamHash.getPartition(stream, count);
  }

  /** Returns the URL of the stream's leader, or "" if it is unknown. */
  String findLeader(@Nullable String stream) {
    List<String> leaders = leaderUrls;
    return stream == null || leaders.isEmpty()
        ? ""
        : leaders.get(StreamHash.getPartition(stream, leaders.size()));
  }

  boolean hasPartitionCount() {
    return partitionCount > 0;
  }

  void setPartitionCount(int count) {
    partitionCount = count;
  }

  /** Takes the response of /v1/cluster/leaders. Never moves from HTTPS to HTTP. */
  void updateLeaders(JsonNode response) {
    String scheme = seedUrls.getFirst().startsWith("https:") ? "https:" : "http:";
    Set<String> known = new LinkedHashSet<>(seedUrls);
    for (JsonNode url : response.path("urls")) {
      if (url.asText().startsWith(scheme) && isUsableUrl(url.asText())) {
        known.add(url.asText());
      }
    }
    List<String> leaders = new ArrayList<>();
    for (JsonNode leader : response.path("leaders")) {
      String url = response.path("urls").path(leader.asText("")).asText();
      leaders.add(known.contains(url) ? url : "");
    }
    urls = List.copyOf(known);
    leaderUrls = leaders;
    partitionCount = leaders.size();
  }

  /** Returns whether the JDK's HTTP client accepts {@code url}. It refuses "_" in a host name. */
  static boolean isUsableUrl(String url) {
    try {
      return url.matches("https?://[^?#\\s]+") && new URI(url).getHost() != null;
    } catch (URISyntaxException e) {
      return false;
    }
  }

  /** Higher is better. A suspected node is below zero, and is probed so that it can recover. */
  private long rankNode(String url) {
    NodeHealth health = getHealth(url);
    if (!health.isSuspected()) {
      return health.getFailureAgeNs();
    }
    health.startProbe();
    return health.getFailureAgeNs() - (health.isUnready() ? 2 : 4) * NodeHealth.FAILURE_MEMORY_NS;
  }
}
