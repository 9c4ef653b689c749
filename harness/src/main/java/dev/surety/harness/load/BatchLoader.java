package dev.surety.harness.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterClient;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Builds a long history through batch appends, as fast as the cluster takes them. */
public final class BatchLoader {
  private static final int BATCH_EVENT_COUNT = 2000;
  private static final int THREAD_COUNT = 4;

  /** Random, like most clients' ids: sequential ones would be cheap to index. */
  private static final int ID_LENGTH = 16;

  private BatchLoader() {}

  /** Appends relay events without effects, and returns the offset after the last one. */
  public static long appendEvents(ClusterClient client, String stream, long eventCount) {
    return IntStream.range(0, THREAD_COUNT)
        .parallel()
        .mapToLong(
            threadIndex -> {
              long endOffset = 0;
              for (long index = (long) threadIndex * BATCH_EVENT_COUNT;
                  index < eventCount;
                  index += THREAD_COUNT * BATCH_EVENT_COUNT) {
                endOffset =
                    appendBatch(
                        client, stream, (int) Math.min(BATCH_EVENT_COUNT, eventCount - index));
              }
              return endOffset;
            })
        .max()
        .orElseThrow();
  }

  private static long appendBatch(ClusterClient client, String stream, int eventCount) {
    var event = new LoadEvent(stream, EventData.RELAY_TYPE, "{" + EventData.NO_EFFECTS + "}");
    var body = new StringJoiner(",", "[", "]");
    RandomGenerator random = ThreadLocalRandom.current();
    for (int index = 0; index < eventCount; index++) {
      body.add(event.formatJson(EventData.createText(random, ID_LENGTH)));
    }
    String path = ClusterClient.getStreamPath(stream) + "/events";
    JsonNode reply = client.sendJson("POST", path, body.toString().getBytes(US_ASCII));
    return reply.path("offsets").required(eventCount - 1).asLong() + 1;
  }
}
