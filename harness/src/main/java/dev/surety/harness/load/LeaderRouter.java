package dev.surety.harness.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.protocol.StreamHash;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Tracks the leader of each partition through {@code GET /v1/cluster/leaders}. Thread-safe. */
public final class LeaderRouter implements AutoCloseable {
  private static final String LEADERS_PATH = "/v1/cluster/leaders";
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final long MIN_REFRESH_INTERVAL_MS = 100;
  private static final long MAX_REFRESH_INTERVAL_MS = 1000;

  private final ClusterClient client;
  private final Semaphore refreshRequests = new Semaphore(0);
  private final Thread thread;
  private volatile int[] nodeIndexByPartition;
  private int statusNodeIndex;

  public LeaderRouter(ClusterClient client) {
    this.client = client;
    nodeIndexByPartition = parseLeaders(client.getJson(LEADERS_PATH));
    thread = Thread.ofPlatform().name("load-router").daemon().start(this::refreshUntilClosed);
  }

  /** Returns the index of the node that leads the stream's partition, or of any node. */
  int getNodeIndex(String stream) {
    int[] leaders = nodeIndexByPartition;
    return leaders[StreamHash.getPartition(stream, leaders.length)];
  }

  /**
   * Gets a path under {@code /v1/streams/STREAM} from the stream's leader, or else from any node.
   */
  public JsonNode getStreamJson(String path) {
    String stream = URLDecoder.decode(path.split("/", -1)[3], StandardCharsets.UTF_8);
    try {
      return client.getJson(client.getNodeUrls().get(getNodeIndex(stream)), path, STATUS_TIMEOUT);
    } catch (IOException e) {
      requestRefresh();
      return client.getJson(path);
    }
  }

  void requestRefresh() {
    if (refreshRequests.availablePermits() == 0) {
      refreshRequests.release();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void refreshUntilClosed() {
    try {
      while (true) {
        Thread.sleep(MIN_REFRESH_INTERVAL_MS);
        if (refreshRequests.tryAcquire(MAX_REFRESH_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
          refreshRequests.drainPermits();
        }
        refreshLeaders();
      }
    } catch (InterruptedException e) {
      // close() ends this thread.
    }
  }

  private void refreshLeaders() {
    List<URI> nodeUrls = client.getNodeUrls();
    try {
      URI nodeUrl = nodeUrls.get(statusNodeIndex);
      nodeIndexByPartition = parseLeaders(client.getJson(nodeUrl, LEADERS_PATH, STATUS_TIMEOUT));
    } catch (IOException e) {
      statusNodeIndex = (statusNodeIndex + 1) % nodeUrls.size();
      requestRefresh();
    }
  }

  private int[] parseLeaders(JsonNode status) {
    List<String> nodeUrls = client.getNodeUrls().stream().map(URI::toString).toList();
    JsonNode leaderIds = status.path("leaders");
    var leaders = new int[Math.max(1, leaderIds.size())];
    for (int partition = 0; partition < leaders.length; partition++) {
      int index =
          nodeUrls.indexOf(status.path("urls").path(leaderIds.path(partition).asText()).asText());
      leaders[partition] = index >= 0 ? index : partition % nodeUrls.size();
    }
    return leaders;
  }
}
