package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.ByteString;
import dev.surety.connectors.ConnectorRegistry;
import dev.surety.core.port.Clock;
import dev.surety.node.server.Node;
import dev.surety.node.server.NodeCommand;
import dev.surety.node.server.NodeOptions;
import dev.surety.node.server.SystemClock;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Event;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.SnapshotPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Real nodes in this JVM, which take a snapshot every few events, and what they acknowledged. */
final class TestCluster implements AutoCloseable {
  static final int PARTITION_COUNT = 3;
  private static final int STREAM_COUNT = 12;
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  /** Applies to each node that starts later. */
  long snapshotBytesPerSecond = 100L << 20;

  long logBytesPerSnapshot = 32 << 10;

  /** Replaces the built-in connectors of each node that starts later. */
  @Nullable ConnectorRegistry connectors;

  /** A restarted node listens on the port that it had. */
  boolean keepsApiPorts;

  /** By node id, the only nodes that its --peers lists. */
  final Map<String, List<String>> listedIds = new HashMap<>();

  /** The nodes whose --peers lists only themselves. */
  final Set<String> selfListingIds = new HashSet<>();

  /** The failures that would have ended a node's process, as "reason: cause". */
  final List<String> failures = new CopyOnWriteArrayList<>();

  /** How far each node's wall clock is ahead. A change takes effect at once. */
  final Map<String, Long> wallOffsetsMs = new ConcurrentHashMap<>();

  final Map<String, Integer> apiPorts = new ConcurrentHashMap<>();

  private final Path directory;
  private final Map<String, Integer> peerPorts = new TreeMap<>();
  private final Map<String, Node> nodes = new ConcurrentHashMap<>();
  private final Map<String, List<String>> acknowledgedIds = new HashMap<>();
  private int eventCount;

  TestCluster(Path directory) throws IOException {
    this.directory = directory;
    Files.writeString(directory.resolve("token"), "test-token\n");
  }

  /** Lists {@code ids} in the --peers of each node that starts later. */
  void addPeers(String... ids) {
    for (String id : ids) {
      peerPorts.put(id, TestPorts.findFreePort());
    }
  }

  void startCluster(String... ids) throws IOException {
    addPeers(ids);
    for (String id : ids) {
      startNode(id);
    }
    waitUntilReady();
  }

  void startNode(String id, String... extraArguments) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(extraArguments));
    arguments.add("--id=" + id);
    arguments.add("--witness-directory=" + Files.createDirectories(getWitnessDirectory()));
    arguments.add("--member-directory=" + getWitnessDirectory().resolveSibling("members"));
    arguments.add("--data=" + getDataDirectory(id));
    if (!keepsApiPorts || !apiPorts.containsKey(id)) {
      apiPorts.put(id, TestPorts.findFreePort());
    }
    arguments.add("--listen=127.0.0.1:" + apiPorts.get(id));
    arguments.add("--token-file=" + directory.resolve("token"));
    arguments.addAll(List.of("--partitions=" + PARTITION_COUNT, "--threads=1"));
    if (!peerPorts.isEmpty()) {
      arguments.add(
          peerPorts.entrySet().stream()
              .filter(peer -> !selfListingIds.contains(id) || peer.getKey().equals(id))
              .filter(
                  peer -> !listedIds.containsKey(id) || listedIds.get(id).contains(peer.getKey()))
              .map(peer -> peer.getKey() + "=127.0.0.1:" + peer.getValue())
              .collect(Collectors.joining(",", "--peers=", "")));
    }
    NodeOptions parsed =
        CommandLine.populateCommand(new NodeCommand(), arguments.toArray(String[]::new))
            .createOptions();
    var snapshots =
        new SnapshotPolicy(logBytesPerSnapshot, Duration.ofMinutes(5), 0, snapshotBytesPerSecond);
    var options =
        new NodeOptions(
            parsed.dataDirectory(),
            parsed.cluster(),
            parsed.createRaftOptions().andThen(raft -> raft.withSnapshots(snapshots)),
            parsed.api(),
            Objects.requireNonNullElse(connectors, parsed.connectors()),
            parsed.eventLoopCount(),
            parsed.storageMemoryBytes(),
            parsed.tracing());
    nodes.put(
        id,
        Node.start(
            options, createClock(id), (reason, cause) -> failures.add(reason + ": " + cause)));
  }

  private Clock createClock(String id) {
    var systemClock = new SystemClock();
    return new Clock() {
      @Override
      public long getWallMs() {
        return systemClock.getWallMs() + wallOffsetsMs.getOrDefault(id, 0L);
      }

      @Override
      public long getMonotonicNs() {
        return systemClock.getMonotonicNs();
      }
    };
  }

  void startNodes(String... ids) throws IOException {
    for (String id : ids) {
      startNode(id);
    }
    waitUntilReady();
  }

  void runScript(String script) throws Exception {
    Process process =
        new ProcessBuilder("sh", "-c", script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    List<String> output = process.inputReader().readAllLines();
    assertThat(process.waitFor()).as("%s: %s", script, output).isZero();
  }

  void stopNode(String id) {
    nodes.remove(id).close();
  }

  void stopNode(String id, Consumer<Runnable> runWithTimeout) {
    nodes.remove(id).close(runWithTimeout);
  }

  void stopAll() {
    List.copyOf(nodes.keySet()).parallelStream().forEach(this::stopNode);
  }

  NodeContext getNode(String id) {
    return nodes.get(id).getContext();
  }

  List<Long> listAppliedIndexes(String id) {
    return getNode(id).status().getLocalStatus().getReplicasList().stream()
        .map(replica -> replica.getAppliedIndex())
        .toList();
  }

  Path getDataDirectory(String id) {
    return directory.resolve(id);
  }

  /** Deleting it imitates a reboot of every machine. */
  Path getWitnessDirectory() {
    return directory.resolve("witnesses");
  }

  /** Returns a task that forgets every event that is acknowledged after this call. */
  Runnable markAcknowledgedEvents() {
    Map<String, List<String>> marked = new HashMap<>();
    acknowledgedIds.forEach((stream, ids) -> marked.put(stream, List.copyOf(ids)));
    return () -> {
      acknowledgedIds.clear();
      marked.forEach((stream, ids) -> acknowledgedIds.put(stream, new ArrayList<>(ids)));
    };
  }

  /** Expects the events of a cluster that this one is restored from. */
  void adoptAcknowledgedEvents(TestCluster old) {
    old.acknowledgedIds.forEach((stream, ids) -> acknowledgedIds.put(stream, new ArrayList<>(ids)));
    eventCount = old.eventCount;
  }

  /** Returns each partition's highest applied index on any node. */
  Map<Integer, Long> findAppliedIndexes() {
    return nodes.keySet().stream()
        .flatMap(id -> getNode(id).status().getLocalStatus().getReplicasList().stream())
        .collect(
            Collectors.toMap(
                ReplicaStatus::getPartition, ReplicaStatus::getAppliedIndex, Math::max));
  }

  void waitUntilReady() {
    waitUntil(
        "every node is ready",
        () ->
            nodes.keySet().stream()
                .allMatch(id -> getNode(id).status().getNotReadyReason() == null));
  }

  void waitUntilReplicated(String nodeId, int replicaCount) {
    waitUntil(
        "every partition has " + replicaCount + " replicas",
        () ->
            getNode(nodeId).metadata().getMetadata().getPartitionsList().stream()
                .allMatch(placement -> placement.getReplicaIdsCount() == replicaCount));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNs) {
        fail(
            "Timed out until %s; failures: %s; statuses: %s",
            description,
            failures,
            nodes.keySet().stream().map(id -> getNode(id).status().getLocalStatus()).toList());
      }
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  /** Appends {@code count} events of 4 KiB through one node, in turn to each stream. */
  void appendEvents(String nodeId, int count) {
    for (int index = 0; index < count; index++) {
      String stream = "stream-" + eventCount % STREAM_COUNT;
      Event event =
          Event.newBuilder()
              .setId("event-" + eventCount++)
              .setType("test")
              .setData(ByteString.copyFromUtf8('"' + "x".repeat(4096) + '"'))
              .build();
      List<String> ids = acknowledgedIds.computeIfAbsent(stream, _ -> new ArrayList<>());
      PartitionRequest.Builder request =
          PartitionRequest.newBuilder()
              .setStream(stream)
              .setAppend(AppendRequest.newBuilder().addEvents(event));
      assertThat(runRequest(nodeId, request).getAppend().getOffsetsList())
          .containsExactly((long) ids.size());
      ids.add(event.getId());
    }
  }

  /** Reads every stream through one node, and expects exactly the acknowledged events. */
  void checkEvents(String nodeId) {
    acknowledgedIds.forEach(
        (stream, ids) -> {
          PartitionRequest.Builder request =
              PartitionRequest.newBuilder()
                  .setStream(stream)
                  .setRead(ReadRequest.newBuilder().setLimit(1000));
          assertThat(runRequest(nodeId, request).getRead().getRecordsList())
              .extracting(record -> record.getEvent().getId())
              .isEqualTo(ids);
        });
  }

  @Override
  public void close() {
    stopAll();
    assertThat(failures).isEmpty();
  }

  /** Repeats the request while it is unavailable, as a client does. */
  PartitionResponse runRequest(String nodeId, PartitionRequest.Builder request) {
    List<PartitionResponse> responses = new ArrayList<>();
    waitUntil(
        "a request succeeds",
        () -> {
          responses.add(getNode(nodeId).router().routeRequest(request.build()).join());
          return !responses.getLast().hasError();
        });
    return responses.getLast();
  }
}
