package dev.surety.harness.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.LoadEvent;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.load.Workload;
import dev.surety.harness.load.WorkspaceWorkload;
import dev.surety.harness.provider.Behavior;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.StreamFault;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/**
 * The load of one {@link Neighbor}. The checker reads the streams whose work can finish, and not
 * those with endless or bulk data, whose names are outside the testbed's prefix.
 */
final class NeighborLoad implements AutoCloseable {
  static final String LIMITED_PROVIDER = StandardMocks.REVIEWS;
  static final double LIMIT_PER_SECOND = Behavior.BALSA.requestsPerSecond();

  static final Duration FAILURE_RAMP = Duration.ofSeconds(20);

  private static final int SLOW_EVENT_COUNT = 100;
  private static final int EFFECTS_PER_SLOW_EVENT = 1000;
  private static final double FAN_OUT_EVENTS_PER_SECOND = 2;
  private static final int EFFECTS_PER_FAN_OUT_EVENT = 9000;
  private static final int FAILING_STREAM_COUNT = 300;
  private static final int BACKLOG_TARGET_COUNT = 64;
  private static final int HANGING_TARGET_COUNT = 2000;
  private static final int HANGING_STREAM_COUNT = 1500;
  private static final int WRITER_COUNT = 64;
  private static final int LARGE_EVENT_BYTES = 1_000_000;
  private static final double LARGE_REPLIES_PER_SECOND = 100;
  private static final int UPLOAD_COUNT_PER_NODE = 512;
  private static final int TAIL_COUNT_PER_NODE = 64;
  private static final int TAIL_EVENT_COUNT = 16;

  private final Testbed testbed;
  private final ClusterClient client;
  private final Duration duration;
  private final long endMs;
  private final String uncheckedStream;
  private final String largeData;
  private final byte[] uploadBody = new byte[LARGE_EVENT_BYTES];
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final List<Thread> threads = new ArrayList<>();

  /** The load lasts for {@code duration}, and starts after {@code ramp}. */
  NeighborLoad(Testbed testbed, Duration ramp, Duration duration) {
    this.testbed = testbed;
    this.duration = duration;
    client = testbed.getClient();
    endMs = System.currentTimeMillis() + ramp.plus(duration).toMillis();
    uncheckedStream = "unchecked-" + testbed.getStreamPrefix("noisy");
    largeData =
        '"'
            + EventData.createText(
                EventData.createRandom(testbed.createSeed(), 0), LARGE_EVENT_BYTES)
            + '"';
  }

  void startLoad(Neighbor neighbor) {
    switch (neighbor) {
      case HANGING_TARGETS ->
          startEffects(
              StreamFault.NO_REPLY,
              Double.POSITIVE_INFINITY,
              HANGING_TARGET_COUNT,
              HANGING_TARGET_COUNT);
      case THROTTLED_TARGET ->
          startEffects(StreamFault.STATUS_429, Double.POSITIVE_INFINITY, 10, 1);
      case SLOW_CALLS, SLOW_CALLS_SAME_ORIGIN ->
          testbed.startBurst(
              createFanOut(
                  createFaultyStream(StreamFault.SLOW_REPLY, "noisy"), EFFECTS_PER_SLOW_EVENT),
              SLOW_EVENT_COUNT);
      case FAN_OUT ->
          testbed.startRun(
              createFanOut(testbed.getStreamPrefix("noisy"), EFFECTS_PER_FAN_OUT_EVENT),
              FAN_OUT_EVENTS_PER_SECOND,
              duration);
      case FAILING_TARGETS -> startBacklog();
      case LARGE_REPLIES ->
          startEffects(
              StreamFault.LARGE_REPLY,
              LARGE_REPLIES_PER_SECOND,
              (int) (LARGE_REPLIES_PER_SECOND * duration.toSeconds()),
              HANGING_TARGET_COUNT);
      case LARGE_EVENTS ->
          IntStream.range(0, WRITER_COUNT)
              .forEach(writer -> startThread(() -> writeLargeEvents(writer)));
      case EMIT_LOOP ->
          appendEvent(
              "loop", "workspace.changed", "{\"block_ms\":0,\"effects\":[],\"emit_count\":2}");
      case STALLED_CONNECTIONS -> stallConnections();
      case HANGING_PROCESSOR -> {
        var streams =
            StreamSet.createUniform(testbed.getStreamPrefix("noisy"), HANGING_STREAM_COUNT);
        Workload events =
            RelayWorkload.createSequential(
                testbed.createSeed(), streams, EventData.NO_EFFECTS, false);
        testbed.startBurst(
            WorkspaceWorkload.createBlocking(events, (int) duration.toMillis()),
            HANGING_STREAM_COUNT);
      }
    }
  }

  /** Returns the length of the stream that has the endless or bulk data. */
  long countUncheckedRecords() {
    return client
        .getJson(ClusterClient.getStreamPath(uncheckedStream))
        .path("next_offset")
        .asLong();
  }

  @Override
  public void close() throws IOException {
    threads.forEach(Thread::interrupt);
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private String createFaultyStream(StreamFault fault, String role) {
    return fault.createStreamName(testbed.getStreamPrefix(role), endMs);
  }

  /** Each effect of each event has a target of its own. */
  private static Workload createFanOut(String stream, int effectCount) {
    String effects = EventData.formatEffects(StandardMocks.INSTANT, effectCount, effectCount);
    return index ->
        new LoadEvent(
            stream, EventData.RELAY_TYPE, "{" + effects.replace("target-", index + "-") + "}");
  }

  private static LoadEvent createEvent(String stream, String provider, String target) {
    return new LoadEvent(
        stream, EventData.RELAY_TYPE, "{" + EventData.formatEffect(provider, target, 0) + "}");
  }

  /** The targets begin to fail one by one. All at once, they would be an outage of the provider. */
  void startFailingTargets() {
    testbed.startRun(
        index ->
            createEvent(
                createFaultyStream(StreamFault.STATUS_503, "noisy-" + index),
                LIMITED_PROVIDER,
                "failing-" + index),
        (double) FAILING_STREAM_COUNT / FAILURE_RAMP.toSeconds(),
        FAILURE_RAMP);
  }

  /** Makes healthy work wait for the limit during the whole measurement. */
  private void startBacklog() {
    String stream = testbed.getStreamPrefix("backlog");
    testbed.startBurst(
        index -> createEvent(stream, LIMITED_PROVIDER, "backlog-" + index % BACKLOG_TARGET_COUNT),
        (int) (LIMIT_PER_SECOND / 2 * duration.toSeconds()));
  }

  private void startEffects(
      StreamFault fault, double eventsPerSecond, int eventCount, int targetCount) {
    String stream = createFaultyStream(fault, "noisy");
    Workload workload =
        index -> createEvent(stream, StandardMocks.INSTANT, "noisy-" + index % targetCount);
    if (Double.isInfinite(eventsPerSecond)) {
      testbed.startBurst(workload, eventCount);
    } else {
      testbed.startRun(workload, eventsPerSecond, duration);
    }
  }

  /** Each writer repeats a refused append after 50 ms, whatever Retry-After says. */
  private void writeLargeEvents(int writer) {
    for (int index = 0; System.currentTimeMillis() < endMs; index++) {
      appendEvent(writer + "-" + index, "file.uploaded", largeData);
    }
  }

  private void appendEvent(String id, String type, String data) {
    client.sendJson(
        "POST",
        ClusterClient.getStreamPath(uncheckedStream) + "/events",
        new LoadEvent(uncheckedStream, type, data).formatJson(id).getBytes(US_ASCII));
  }

  private void stallConnections() {
    String request =
        "{\"name\":\"%s\",\"scopes\":[\"append\",\"read\"],\"stream_prefix\":\"%1$s\"}"
            .formatted(uncheckedStream);
    String token =
        client.sendJson("POST", "/v1/tokens", request.getBytes(US_ASCII)).path("token").asText();
    IntStream.range(0, TAIL_EVENT_COUNT)
        .forEach(index -> appendEvent("tail-" + index, "file.uploaded", largeData));
    String head =
        ClusterClient.getStreamPath(uncheckedStream)
            + "/events HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer "
            + token
            + "\r\n";
    for (URI nodeUrl : client.getNodeUrls()) {
      startThread(
          () -> {
            for (int index = 0; index < TAIL_COUNT_PER_NODE; index++) {
              sendAndStall(nodeUrl, "GET " + head + "Accept: text/event-stream\r\n\r\n", 0);
            }
            // The sizes fall, so that the uploads leave no gap in the node's budget.
            for (int index = 0; index < UPLOAD_COUNT_PER_NODE; index++) {
              int byteCount =
                  LARGE_EVENT_BYTES >> Math.max(0, (index - UPLOAD_COUNT_PER_NODE / 2) / 16);
              sendAndStall(
                  nodeUrl,
                  "POST %sContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
                      .formatted(head, byteCount),
                  byteCount - 1);
            }
          });
    }
  }

  private void sendAndStall(URI nodeUrl, String head, int bodyBytes) {
    if (Thread.currentThread().isInterrupted()) {
      return;
    }
    try {
      Socket socket = client.openSocket(nodeUrl);
      sockets.add(socket);
      socket.getOutputStream().write(head.getBytes(US_ASCII));
      socket.getOutputStream().write(uploadBody, 0, bodyBytes);
    } catch (IOException e) {
      // A node may close the connection of a refused upload.
    }
  }

  private void startThread(Runnable task) {
    threads.add(
        Thread.ofPlatform()
            .name("neighbor")
            .daemon()
            .start(
                () -> {
                  try {
                    task.run();
                  } catch (ClusterException e) {
                    if (System.currentTimeMillis() < endMs) {
                      testbed.getProgress().printLine("  the neighbor gave up: %s", e.getMessage());
                    }
                  }
                }));
  }
}
