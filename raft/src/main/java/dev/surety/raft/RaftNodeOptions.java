package dev.surety.raft;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a {@code RaftNode}.
 *
 * @param nodeId this node's id: 1 to 64 letters, digits, dots, underscores and hyphens
 * @param dataDirectory holds the write-ahead log and the snapshots, and nothing else
 * @param listenAddress where peers connect, or null for a node that stays alone
 * @param peerAddresses the initially known nodes by id; may include this node
 * @param secrets shared by all nodes of the cluster, and never sent. Read at each handshake: this
 *     node proves the first and accepts any, so a secret can be rotated. Must not block
 * @param tls mutual TLS between nodes, or null for plain TCP
 * @param electionTimeout how long a silent, still connected leader keeps its followers
 * @param snapshots when snapshots are taken, and how much log is kept behind them
 * @param limits the memory and descriptors that the node may use
 * @param disk the witness, and whether the directory was restored
 */
public record RaftNodeOptions(
    String nodeId,
    Path dataDirectory,
    @Nullable InetSocketAddress listenAddress,
    Map<String, InetSocketAddress> peerAddresses,
    Supplier<List<String>> secrets,
    @Nullable PeerTls tls,
    Duration electionTimeout,
    SnapshotPolicy snapshots,
    RaftLimits limits,
    DiskOptions disk) {
  public static final Duration DEFAULT_ELECTION_TIMEOUT = Duration.ofSeconds(1);
  private static final Pattern NODE_ID = Pattern.compile("[A-Za-z0-9._-]{1,64}");
  private static final Duration MIN_ELECTION_TIMEOUT = Duration.ofMillis(100);

  public RaftNodeOptions {
    if (!NODE_ID.matcher(nodeId).matches()) {
      throw new IllegalArgumentException(
          "nodeId must match " + NODE_ID + ", but is '" + nodeId + "'");
    }
    if (secrets.get().isEmpty() || secrets.get().contains("")) {
      throw new IllegalArgumentException("secrets must have at least one secret, and no empty one");
    }
    if (electionTimeout.compareTo(MIN_ELECTION_TIMEOUT) < 0) {
      throw new IllegalArgumentException(
          "electionTimeout must be at least 100 ms, but is " + electionTimeout.toMillis() + " ms");
    }
  }

  /** Returns options with plain TCP and the default timeout and snapshot policy. */
  public static RaftNodeOptions of(
      String nodeId,
      Path dataDirectory,
      @Nullable InetSocketAddress listenAddress,
      Map<String, InetSocketAddress> peerAddresses,
      String secret) {
    return new RaftNodeOptions(
        nodeId,
        dataDirectory,
        listenAddress,
        peerAddresses,
        () -> List.of(secret),
        null,
        DEFAULT_ELECTION_TIMEOUT,
        SnapshotPolicy.DEFAULT,
        RaftLimits.DEFAULT,
        DiskOptions.NONE);
  }

  public RaftNodeOptions withSecrets(Supplier<List<String>> newSecrets) {
    return new RaftNodeOptions(
        nodeId,
        dataDirectory,
        listenAddress,
        peerAddresses,
        newSecrets,
        tls,
        electionTimeout,
        snapshots,
        limits,
        disk);
  }

  public RaftNodeOptions withTls(@Nullable PeerTls newTls) {
    return new RaftNodeOptions(
        nodeId,
        dataDirectory,
        listenAddress,
        peerAddresses,
        secrets,
        newTls,
        electionTimeout,
        snapshots,
        limits,
        disk);
  }

  public RaftNodeOptions withElectionTimeout(Duration timeout) {
    return new RaftNodeOptions(
        nodeId,
        dataDirectory,
        listenAddress,
        peerAddresses,
        secrets,
        tls,
        timeout,
        snapshots,
        limits,
        disk);
  }

  public RaftNodeOptions withSnapshots(SnapshotPolicy policy) {
    return new RaftNodeOptions(
        nodeId,
        dataDirectory,
        listenAddress,
        peerAddresses,
        secrets,
        tls,
        electionTimeout,
        policy,
        limits,
        disk);
  }

  public RaftNodeOptions withLimits(RaftLimits newLimits) {
    return new RaftNodeOptions(
        nodeId,
        dataDirectory,
        listenAddress,
        peerAddresses,
        secrets,
        tls,
        electionTimeout,
        snapshots,
        newLimits,
        disk);
  }

  public RaftNodeOptions withDisk(DiskOptions newDisk) {
    return new RaftNodeOptions(
        nodeId,
        dataDirectory,
        listenAddress,
        peerAddresses,
        secrets,
        tls,
        electionTimeout,
        snapshots,
        limits,
        newDisk);
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "RaftNodeOptions[nodeId=" + nodeId + ", dataDirectory=" + dataDirectory + "]";
  }
}
