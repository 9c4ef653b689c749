package dev.surety.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.node.RaftNode;
import dev.surety.raft.replica.Replica;
import dev.surety.raft.replica.ReplicaProbes;
import dev.surety.raft.snapshot.SnapshotStore;
import dev.surety.raft.wal.DurableFiles;
import dev.surety.raft.wal.Markers;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Nodes in this JVM, on real sockets and files, with one group. */
final class TestCluster implements AutoCloseable {
  static final String GROUP_ID = "group";
  static final List<String> VOTER_IDS = List.of("a", "b", "c");

  /** More than twice the election timeout. */
  static final Duration ELECTION_WINDOW = Duration.ofMillis(2500);

  static final SnapshotPolicy SMALL_LOG =
      new SnapshotPolicy(16 << 10, Duration.ofHours(1), 64 << 10, 100 << 20);

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int LARGE_ENTRY_BYTES = 20_000;
  private static final int PORT_COUNT = 250;

  /** Each test JVM that runs at the same time has its own range. */
  private static final int FIRST_PORT =
      12_000 + Integer.getInteger("test.forkNumber", 0) % 8 * PORT_COUNT;

  private static final AtomicInteger NEXT_PORT_INDEX =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

  private final Path directory;
  private final String secret = UUID.randomUUID().toString();
  private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final Map<String, InetSocketAddress> dialAddresses = new ConcurrentHashMap<>();
  private final Map<String, RaftNode> nodes = new ConcurrentHashMap<>();
  private final Map<String, RecordingListener> listeners = new ConcurrentHashMap<>();
  final List<String> acknowledged = new ArrayList<>();
  SnapshotPolicy policy = new SnapshotPolicy(1 << 20, Duration.ofHours(1), 4 << 20, 100 << 20);
  Duration electionTimeout = RaftNodeOptions.DEFAULT_ELECTION_TIMEOUT;
  RaftLimits limits = RaftLimits.DEFAULT;
  StartMode startMode = StartMode.CHECKED;
  String clusterId = "first";

  /** By node id, the machine on which the node starts. Each machine has its own witnesses. */
  final Map<String, String> machineNames = new ConcurrentHashMap<>();

  TestCluster(Path directory) {
    this.directory = directory;
    List.of("a", "b", "c", "d").forEach(nodeId -> addresses.put(nodeId, findFreeAddress()));
    dialAddresses.putAll(addresses);
  }

  /** Makes the nodes that start after this call connect to each other through {@code proxy}. */
  void routeConnections(CorruptingProxy proxy) throws IOException {
    for (Map.Entry<String, InetSocketAddress> entry : addresses.entrySet()) {
      dialAddresses.put(entry.getKey(), proxy.addRoute(entry.getValue()));
    }
  }

  /**
   * Returns consecutive ports, so that no two nodes get the same. They are below the ephemeral
   * range, which can start at 16384, so that no outgoing connection takes a stopped node's port.
   */
  static InetSocketAddress findFreeAddress() {
    while (true) {
      try (var socket =
          new ServerSocket(
              FIRST_PORT + NEXT_PORT_INDEX.getAndIncrement() % PORT_COUNT,
              1,
              InetAddress.getLoopbackAddress())) {
        return (InetSocketAddress) socket.getLocalSocketAddress();
      } catch (IOException e) {
        Thread.onSpinWait();
      }
    }
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    assertThat(holdsWithin(TIMEOUT, condition)).as("waiting until " + description).isTrue();
  }

  static boolean holdsWithin(Duration timeout, BooleanSupplier condition) {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        return false;
      }
      LockSupport.parkNanos(5_000_000);
    }
    return true;
  }

  void startNodes(String... nodeIds) throws IOException {
    for (String nodeId : nodeIds) {
      startNode(nodeId, VOTER_IDS, startMode);
    }
  }

  void startNode(String nodeId, List<String> voterIds, StartMode mode) throws IOException {
    nodes.put(
        nodeId,
        RaftNode.open(
            RaftNodeOptions.of(
                    nodeId, getDirectory(nodeId), addresses.get(nodeId), dialAddresses, secret)
                .withSnapshots(policy)
                .withLimits(limits)
                .withDisk(
                    new DiskOptions(Files.createDirectories(getWitnessDirectory(nodeId)), false))
                .withElectionTimeout(electionTimeout)));
    nodes.get(nodeId).setClusterId(clusterId);
    openLog(nodeId, voterIds, mode);
  }

  void openLog(String nodeId, List<String> voterIds, StartMode mode) throws IOException {
    var listener = new RecordingListener();
    listener.log =
        nodes.get(nodeId).openReplica(GROUP_ID, KnownVoters.of(voterIds), listener, mode);
    listeners.put(nodeId, listener);
  }

  void reopenLog(String nodeId) throws IOException {
    var listener = new RecordingListener();
    listener.log = nodes.get(nodeId).openLog(GROUP_ID, KnownVoters.of(VOTER_IDS), listener);
    listeners.put(nodeId, listener);
  }

  void stopNodes(String... nodeIds) {
    for (String nodeId : nodeIds) {
      listeners.remove(nodeId);
      nodes.remove(nodeId).close();
    }
  }

  /**
   * Closes the connections first, as a killed process does, so that no leadership is handed over.
   */
  void crashNode(String nodeId) throws Exception {
    ((AutoCloseable) nodes.get(nodeId).getNetwork()).close();
    stopNodes(nodeId);
  }

  RaftNode getNode(String nodeId) {
    return nodes.get(nodeId);
  }

  RecordingListener getListener(String nodeId) {
    return listeners.get(nodeId);
  }

  String getQuarantineReason(String nodeId) {
    return Objects.toString(listeners.get(nodeId).log.getQuarantineReason(), "");
  }

  Path getDirectory(String nodeId) {
    return directory.resolve(nodeId);
  }

  Path getWitnessDirectory(String nodeId) {
    return directory.resolve("witnesses-" + machineNames.getOrDefault(nodeId, nodeId));
  }

  boolean hasSnapshot(String nodeId) {
    try {
      return SnapshotStore.findNewestIndex(
              getDirectory(nodeId).resolve("snapshots").resolve(GROUP_ID))
          > 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void wipeDisk(String nodeId) throws IOException {
    DurableFiles.deleteRecursively(getDirectory(nodeId));
  }

  /** Replaces the directory {@code target} with a copy of the files of {@code source}. */
  void copyDisk(String source, String target) throws IOException {
    wipeDisk(target);
    try (Stream<Path> paths = Files.walk(getDirectory(source))) {
      for (Path path :
          paths.filter(path -> !path.endsWith("spare") && !path.endsWith("marker.tmp")).toList()) {
        Files.copy(path, getDirectory(target).resolve(getDirectory(source).relativize(path)));
      }
    }
  }

  /** Like {@link #copyDisk}, but the marker stays valid, as in an image of the block device. */
  void copyImage(String source, String target) throws IOException {
    copyDisk(source, target);
    Markers.bindToFile(getDirectory(target).resolve("marker"));
  }

  /** A replica that was empty during a peer's check gets that peer's token a moment later. */
  void waitUntilTokensAreHeld() {
    waitUntil(
        "every replica holds the token of every other",
        () ->
            listeners.values().stream()
                .allMatch(
                    listener ->
                        ReplicaProbes.countHeldTokens(listener.log) == listeners.size() - 1));
  }

  String findLeaderId() {
    return listeners.entrySet().stream()
        .filter(entry -> entry.getValue().leaderTerm > 0)
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(null);
  }

  String waitForLeader() {
    String[] leaderId = new String[1];
    waitUntil(
        "there is a leader",
        () -> {
          leaderId[0] = findLeaderId();
          return leaderId[0] != null;
        });
    return leaderId[0];
  }

  void moveLeadership(String nodeId) {
    waitUntil(
        nodeId + " leads",
        () -> {
          listeners.values().forEach(listener -> listener.log.transferLeadership(nodeId));
          return holdsWithin(Duration.ofSeconds(2), () -> nodeId.equals(findLeaderId()));
        });
  }

  /**
   * Moves the leadership to {@code nodeId}, and suspends the election timeout of the running
   * replicas until {@link #unpinLeader}, so that a stall of this process starts no election.
   */
  void pinLeader(String nodeId) {
    waitUntil(
        nodeId + " leads without an election timeout",
        () -> {
          unpinLeader();
          moveLeadership(nodeId);
          setElectionTimeout(Duration.ofHours(1));
          // Shows that no election started before the timeout was suspended.
          return getListener(nodeId)
                  .log
                  .awaitReadBarrier()
                  .handle((_, error) -> error == null)
                  .join()
              && listeners.values().stream()
                  .allMatch(each -> nodeId.equals(each.log.getLeaderId()));
        });
  }

  void unpinLeader() {
    setElectionTimeout(electionTimeout);
  }

  private void setElectionTimeout(Duration timeout) {
    listeners.values().forEach(listener -> ReplicaProbes.setElectionTimeout(listener.log, timeout));
  }

  /** Commits new entries of at least {@code entryBytes}, and records them as acknowledged. */
  void commitEntries(int entryCount, int entryBytes) {
    int targetCount = acknowledged.size() + entryCount;
    waitUntil(
        "the entries are committed",
        () -> {
          RecordingListener leader = listeners.get(waitForLeader());
          if (leader == null) {
            return false;
          }
          List<String> entries =
              Stream.generate(() -> UUID.randomUUID() + "x".repeat(entryBytes))
                  .limit(targetCount - acknowledged.size())
                  .toList();
          List<CompletableFuture<Void>> results =
              entries.stream().map(leader::proposeEntry).toList();
          for (int i = 0; i < entries.size(); i++) {
            if (results
                .get(i)
                .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .handle((_, error) -> error == null)
                .join()) {
              acknowledged.add(entries.get(i));
            }
          }
          return acknowledged.size() == targetCount;
        });
  }

  /**
   * Commits {@code minEntryCount} large entries, and more until every running replica has released
   * the first, so that a stopped replica needs a snapshot. A small count of segments does not show
   * that: a compaction that runs before the snapshot copies the entries into one new segment.
   */
  void commitUntilCompacted(int minEntryCount) {
    List<Replica> replicas = listeners.values().stream().map(each -> (Replica) each.log).toList();
    long firstIndex =
        1
            + replicas.stream()
                .mapToLong(replica -> replica.callCore(core -> core.getLog().getLastIndex()).join())
                .max()
                .orElseThrow();
    for (int i = 1; i < minEntryCount; i++) {
      commitEntries(1, LARGE_ENTRY_BYTES);
    }
    waitUntil(
        "entry " + firstIndex + " is released",
        () -> {
          commitEntries(1, LARGE_ENTRY_BYTES);
          return holdsWithin(
              Duration.ofMillis(500),
              () -> replicas.stream().allMatch(replica -> hasReleasedEntry(replica, firstIndex)));
        });
  }

  private static boolean hasReleasedEntry(Replica replica, long index) {
    return replica.callCore(core -> core.getLog().getBaseIndex() >= index).join();
  }

  void discardAndReopen(String nodeId) throws IOException {
    getListener(nodeId).log.close();
    getNode(nodeId).getStoredLogs().discardLog(GROUP_ID);
    openLog(nodeId, VOTER_IDS, StartMode.CHECKED);
  }

  /** Returns no files if they change meanwhile. */
  List<Path> listFiles(String nodeId, String directory) {
    try (Stream<Path> paths = Files.walk(getDirectory(nodeId).resolve(directory))) {
      return paths.filter(Files::isRegularFile).toList();
    } catch (IOException | UncheckedIOException e) {
      return List.of();
    }
  }

  /** Flips one bit of {@code entry} in every file that contains it. */
  void corruptEntry(String nodeId, String directory, String entry) throws IOException {
    int fileCount = 0;
    for (Path path : listFiles(nodeId, directory)) {
      int offset = Files.readString(path, ISO_8859_1).indexOf(entry);
      if (offset >= 0) {
        fileCount++;
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          file.seek(offset);
          file.write(entry.charAt(0) ^ 1);
        }
      }
    }
    assertThat(fileCount).isPositive();
  }

  void changeVoters(String... nodeIds) {
    waitUntil(
        "the voters change",
        () ->
            getListener(waitForLeader())
                .log
                .changeVoters(Set.of(nodeIds))
                .handle((_, error) -> error == null)
                .join());
  }

  /** Waits until the replicas are equal, out of quarantine and have every acknowledged entry. */
  void verifyReplicas(String... nodeIds) {
    commitEntries(1, 0);
    for (String nodeId : nodeIds) {
      waitUntil(
          nodeId + " has the last entry",
          () -> getListener(nodeId).getEntries().contains(acknowledged.getLast()));
      List<String> entries = getListener(nodeId).getEntries();
      assertThat(entries.stream().filter(Set.copyOf(acknowledged)::contains).toList())
          .isEqualTo(acknowledged);
      assertThat(entries).isEqualTo(getListener(nodeIds[0]).getEntries());
      assertThat(getListener(nodeId).failure).isNull();
      // A replica can deliver an entry that only the other two have synced.
      ReplicaProbes.awaitWrites(getListener(nodeId).log);
      assertThat(getQuarantineReason(nodeId)).isEmpty();
    }
  }

  @Override
  public void close() {
    nodes.values().forEach(RaftNode::close);
  }
}
