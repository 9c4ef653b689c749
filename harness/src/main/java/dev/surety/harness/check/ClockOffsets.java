package dev.surety.harness.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.provider.WallClock;
import dev.surety.protocol.StreamHash;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Gatherers;

/** Measures how far the clocks of nodes on other machines are behind this machine's. */
public final class ClockOffsets {
  /** A larger offset shortens TTLs noticeably, so the checker reports it as an early expiry. */
  private static final long MAX_TOLERATED_LAG_MS = 500;

  private static final int SAMPLE_COUNT = 5;
  private static final String PROBE_JSON = "{\"id\":\"%s\",\"type\":\"clock.probed\",\"data\":{}}";

  private ClockOffsets() {}

  /** Returns an upper bound over the leaders of all partitions. Appends a few events to each. */
  public static Duration measureMaxLag(ClusterClient client) {
    int partitionCount = client.getJson("/v1/cluster/leaders").path("leaders").size();
    Map<Integer, String> streamsByPartition = new HashMap<>();
    for (int index = 0; streamsByPartition.size() < partitionCount; index++) {
      String stream = "clock-probe-" + index;
      streamsByPartition.putIfAbsent(StreamHash.getPartition(stream, partitionCount), stream);
    }
    return Duration.ofMillis(
        streamsByPartition.values().stream()
            .gather(Gatherers.mapConcurrent(partitionCount, stream -> measureLagMs(client, stream)))
            .reduce(0L, Math::max));
  }

  /** A leader dates an event before it acknowledges it, so each sample is an upper bound. */
  private static long measureLagMs(ClusterClient client, String stream) {
    String path = ClusterClient.getStreamPath(stream) + "/events";

    long lagMs = MAX_TOLERATED_LAG_MS;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      byte[] body = PROBE_JSON.formatted(UUID.randomUUID()).getBytes(UTF_8);
      long offset = client.sendJson("POST", path, body).at("/offsets/0").asLong();
      long acknowledgedMs = Math.ceilDiv(WallClock.getEpochMicros(), 1000);
      JsonNode page = client.getJson(path + "?from=" + offset + "&limit=1");
      long committedMs = RecordedObligation.parseTimeMs(page.at("/records/0/committed_at"));
      lagMs = Math.min(lagMs, acknowledgedMs - committedMs);
    }
    return lagMs;
  }
}
