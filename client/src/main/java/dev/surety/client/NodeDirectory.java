package dev.surety.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.protocol.StreamHash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Picks a node for each attempt. Any node serves any stream; its leader only saves a hop. */
final class NodeDirectory {
  private static final long FAILURE_MEMORY_NS = Duration.ofSeconds(10).toNanos();

  private final List<String> seedUrls;
  private final Map<String, Long> failureTimesNs = new ConcurrentHashMap<>();
  private volatile List<String> urls;

  /** By partition. An empty string is an unknown leader. */
  private volatile List<String> leaderUrls = List.of();

  NodeDirectory(List<String> seedUrls) {
    this.seedUrls = seedUrls;
    this.urls = seedUrls;
  }

  /** Returns the leader, else a node without a recent failure, else the one that failed first. */
  String selectNode(@Nullable String stream) {
    long nowNs = System.nanoTime();
    String leader = findLeader(stream);
    if (!leader.isEmpty() && getFailureAgeNs(leader, nowNs) == FAILURE_MEMORY_NS) {
      return leader;
    }
    String best = seedUrls.getFirst();
    for (String url : urls) {
      if (getFailureAgeNs(url, nowNs) > getFailureAgeNs(best, nowNs)) {
        best = url;
      }
    }
    return best;
  }

  /** Returns the URL of the stream's leader, or "" if it is unknown. */
  String findLeader(@Nullable String stream) {
    List<String> leaders = leaderUrls;
    return stream == null || leaders.isEmpty()
        ? ""
        : leaders.get(StreamHash.getPartition(stream, leaders.size()));
  }

  void markFailed(String url) {
    failureTimesNs.put(url, System.nanoTime());
  }

  /** Takes the response of /v1/cluster/leaders. Never moves from HTTPS to HTTP. */
  void updateLeaders(JsonNode response) {
    String scheme = seedUrls.getFirst().startsWith("https:") ? "https:" : "http:";
    Set<String> known = new LinkedHashSet<>(seedUrls);
    for (JsonNode url : response.path("urls")) {
      if (url.asText().startsWith(scheme)) {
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
  }

  private long getFailureAgeNs(String url, long nowNs) {
    Long failedNs = failureTimesNs.get(url);
    return failedNs == null ? FAILURE_MEMORY_NS : Math.min(nowNs - failedNs, FAILURE_MEMORY_NS);
  }
}
