package dev.surety.node.cluster;

import dev.surety.core.metadata.ArchiveRules;
import dev.surety.core.metadata.MetadataTables;
import dev.surety.core.metadata.RecoveryHistory;
import dev.surety.core.metadata.RestoreRules;
import dev.surety.core.time.ClusterClock;
import dev.surety.node.Messages;
import dev.surety.node.PeerServices;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.DeltaBaseException;
import dev.surety.protocol.Gossip;
import dev.surety.protocol.Member;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.RestoreSource;
import dev.surety.raft.PeerNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Exchanges statuses and clock readings with every other node, and fetches newer metadata. */
public final class Gossiper {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);

  /** Gossip is encoded and parsed on the thread that carries every heartbeat. */
  private static final int MAX_INLINE_TABLE_BYTES = 256 << 10;

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);
  private static final int FETCHED_BYTES_PER_SECOND = 2 << 20;

  private final ClusterOptions options;
  private final PeerNetwork network;
  private final ClusterView view;
  private final MetadataCopy copy;
  private final BooleanSupplier awaitsRestore;
  private final ClusterClock clock;
  private final Set<String> peerIds = ConcurrentHashMap.newKeySet();

  /** Nodes that dialed this one while it had no metadata. */
  private final Set<String> unlistedIds = ConcurrentHashMap.newKeySet();

  private final Set<String> divergedIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean needsWholeMetadata = new AtomicBoolean();
  private final Map<String, String> learnedAddresses = new HashMap<>();

  /** By peer. Fetches run one at a time, so the later ones of a version return nothing. */
  private final Map<String, CompletableFuture<Void>> fetches = new ConcurrentHashMap<>();

  private final Executor fetchThread = SerialExecutors.createExecutor("metadata-fetch");
  private final Executor replyThread = SerialExecutors.createExecutor("metadata-reply");

  public Gossiper(
      ClusterOptions options,
      PeerNetwork network,
      ClusterView view,
      MetadataCopy copy,
      ClusterClock clock,
      BooleanSupplier awaitsRestore) {
    this.awaitsRestore = awaitsRestore;
    this.options = options;
    this.network = network;
    this.view = view;
    this.copy = copy;
    this.clock = clock;
    peerIds.addAll(options.peerAddresses().keySet());
    copy.addListener(this::updateAddresses);
    network.registerControlHandler(PeerServices.EXCHANGE_GOSSIP, this::answerGossip);
    network.registerHandler(PeerServices.FETCH_METADATA, this::answerFetch);
  }

  /** Completes once every peer has replied or failed, and any newer metadata is adopted. */
  public CompletableFuture<Void> sendStatus(NodeStatus status) {
    return sendStatus(status, _ -> {});
  }

  /** Sends {@code status}, and returns the peers whose reply has since updated the view. Blocks. */
  public Set<String> exchangeStatuses(NodeStatus status) {
    Map<String, CompletableFuture<byte[]>> replies = new HashMap<>();
    sendStatus(status, replies::putAll).join();
    replies.values().removeIf(CompletableFuture::isCompletedExceptionally);
    return replies.keySet();
  }

  /** Also passes each peer's future reply to {@code onSent}. */
  public CompletableFuture<Void> sendStatus(
      NodeStatus status, Consumer<Map<String, CompletableFuture<byte[]>>> onSent) {
    view.recordStatus(status);
    clock.setMemberCount(Math.max(copy.get().getMembersCount(), countListedMembers()));
    clock.setMajorityAbandoned(RecoveryHistory.hasAbandonedMajority(copy.get()));
    clock.updateEstimate(isSoleVoter());
    boolean acceptsDeltas = !needsWholeMetadata.getAndSet(false);
    Gossip gossip =
        Gossip.newBuilder()
            .setStatus(status)
            .setAcceptsDeltas(acceptsDeltas)
            .setFetchesMetadata(true)
            .build();
    byte[] request = gossip.toByteArray();
    List<CompletableFuture<Void>> exchanges = new ArrayList<>();
    Map<String, CompletableFuture<byte[]>> replies = new HashMap<>();
    Set<String> recipientIds = new HashSet<>(peerIds);
    if (copy.get().getVersion() == 0) {
      recipientIds.addAll(unlistedIds);
    }
    for (String peerId : recipientIds) {
      if (!peerId.equals(options.getNodeId())) {
        long sentNs = clock.getMonotonicNs();
        long leaseStartNs = System.nanoTime();
        CompletableFuture<byte[]> reply =
            network.sendRequest(peerId, PeerServices.EXCHANGE_GOSSIP, request, REPLY_TIMEOUT);
        replies.put(peerId, reply);
        exchanges.add(
            reply
                .thenApply(bytes -> Messages.parseMessage(Gossip.parser(), bytes))
                .thenCompose(
                    answer ->
                        readReply(peerId, sentNs, gossip, answer)
                            .thenRun(() -> extendLease(peerId, leaseStartNs, answer.getStatus())))
                .exceptionally(_ -> null));
      }
    }
    onSent.accept(replies);
    return CompletableFuture.allOf(exchanges.toArray(CompletableFuture[]::new));
  }

  /** A node without data knows only its options. */
  private int countListedMembers() {
    return copy.get().getVersion() == 0 ? options.peerAddresses().size() : 0;
  }

  private boolean isSoleVoter() {
    List<String> ownIds = List.of(options.getNodeId());
    return copy.get().getPartitionsList().stream()
        .anyMatch(placement -> placement.getReplicaIdsList().equals(ownIds));
  }

  private CompletableFuture<Void> readReply(
      String peerId, long sentNs, Gossip request, Gossip reply) {
    if (reply.hasClock()) {
      clock.recordReading(peerId, sentNs, reply.getClock());
    }
    if (reply.hasStatus()) {
      view.recordStatus(reply.getStatus());
    }
    if (reply.getOmittedMetadataBytes() == 0) {
      return adoptMetadata(peerId, reply.getStatus(), reply);
    }
    Duration timeout =
        FETCH_TIMEOUT.plusSeconds(reply.getOmittedMetadataBytes() / FETCHED_BYTES_PER_SECOND);
    return fetches.compute(
        peerId,
        (_, running) ->
            running != null && !running.isDone()
                ? running
                : CompletableFuture.runAsync(
                    () -> fetchMetadata(peerId, reply.getStatus(), request, timeout), fetchThread));
  }

  /** Blocks until the metadata of {@code peerId} is adopted, if it is still newer. */
  private void fetchMetadata(String peerId, NodeStatus peer, Gossip gossip, Duration timeout) {
    Gossip.Builder request = gossip.toBuilder();
    request.getStatusBuilder().setMetadataVersion(copy.get().getVersion());
    byte[] reply =
        network
            .sendRequest(
                peerId, PeerServices.FETCH_METADATA, request.build().toByteArray(), timeout)
            .join();
    adoptMetadata(peerId, peer, Messages.parseMessage(Gossip.parser(), reply)).join();
  }

  /** {@code peer} is the status from the gossip, which the reply to a fetch lacks. */
  private CompletableFuture<Void> adoptMetadata(String peerId, NodeStatus peer, Gossip reply) {
    ClusterMetadata metadata;
    try {
      metadata = copy.recentVersions.decodeMetadata(reply.getMetadata());
    } catch (DeltaBaseException e) {
      needsWholeMetadata.set(true);
      return CompletableFuture.failedFuture(e);
    }
    boolean hasOwnCluster = reply.hasMetadata() && isOwnCluster(peerId, metadata, peer);
    if (hasOwnCluster && RecoveryHistory.haveDiverged(copy.get(), metadata)) {
      divergedIds.add(peerId);
      copy.checkDivergedPeers(
          divergedIds, metadata, view.matchRecoveries(copy.get()), awaitsRestore.getAsBoolean());
    } else {
      divergedIds.remove(peerId);
    }
    return hasOwnCluster
        ? copy.offerPeerMetadata(metadata)
        : CompletableFuture.completedFuture(null);
  }

  private void extendLease(String peerId, long sentNs, NodeStatus peer) {
    ClusterMetadata own = copy.get();
    if (peer.getMetadataVersion() > 0
        && peer.getMetadataVersion() <= own.getVersion()
        && peer.getClusterId().equals(own.getConfiguration().getClusterId())) {
      view.metadataLease.recordConfirmation(peerId, sentNs);
    }
  }

  private CompletableFuture<byte[]> answerGossip(String senderId, byte[] bytes) {
    Gossip request = Messages.parseMessage(Gossip.parser(), bytes);
    NodeStatus sender = request.getStatus();
    view.recordStatus(sender);
    Gossip.Builder reply = Gossip.newBuilder().setClock(clock.readLocalClocks());
    NodeStatus own = view.getStatus(options.getNodeId());
    if (own != null) {
      reply.setStatus(own);
    }
    ClusterMetadata metadata = copy.get();
    ClusterMetadata encoded = selectMetadata(metadata, request);
    if (encoded != null) {
      int tableBytes = MetadataTables.measureTables(encoded);
      if (request.getFetchesMetadata() && tableBytes > MAX_INLINE_TABLE_BYTES) {
        reply.setOmittedMetadataBytes(tableBytes);
      } else {
        reply.setMetadata(encoded);
      }
    }
    if ((mayHaveDiverged(metadata, sender) || metadata.getVersion() < sender.getMetadataVersion())
        && sender.getClusterId().equals(metadata.getConfiguration().getClusterId())) {
      // An old copy of the metadata may name no node that has a newer one.
      peerIds.add(senderId);
    } else if (metadata.getVersion() == 0 && sender.getMetadataVersion() > 0) {
      // Every node that this one lists may have been removed, or have lost its data too.
      unlistedIds.add(senderId);
    }
    return CompletableFuture.completedFuture(reply.build().toByteArray());
  }

  private CompletableFuture<byte[]> answerFetch(String senderId, byte[] bytes) {
    return CompletableFuture.supplyAsync(
        () -> {
          ClusterMetadata encoded =
              selectMetadata(copy.get(), Messages.parseMessage(Gossip.parser(), bytes));
          Gossip.Builder reply = Gossip.newBuilder();
          return (encoded == null ? reply : reply.setMetadata(encoded)).build().toByteArray();
        },
        replyThread);
  }

  /** Returns {@code metadata} encoded for the sender of {@code request}, unless it needs none. */
  private @Nullable ClusterMetadata selectMetadata(ClusterMetadata metadata, Gossip request) {
    NodeStatus sender = request.getStatus();
    if (mayHaveDiverged(metadata, sender)) {
      return metadata;
    }
    if (metadata.getVersion() <= sender.getMetadataVersion()) {
      return null;
    }
    return request.getAcceptsDeltas()
        ? copy.recentVersions.encodeMetadata(metadata, sender.getMetadataVersion())
        : metadata;
  }

  private static boolean mayHaveDiverged(ClusterMetadata metadata, NodeStatus sender) {
    return RestoreRules.getLastSoleStartId(metadata) != sender.getLastSoleStartId()
        || (sender.hasRecoveryId()
            && sender.getRecoveryId() != RecoveryHistory.computeHistoryId(metadata));
  }

  /**
   * Another cluster may dial a reused address, so an unlisted node's metadata must name this one.
   */
  private boolean isOwnCluster(String peerId, ClusterMetadata metadata, NodeStatus peer) {
    String clusterId = copy.get().getConfiguration().getClusterId();
    if (!clusterId.isEmpty()) {
      return clusterId.equals(metadata.getConfiguration().getClusterId());
    }
    if (peerIds.contains(peerId)) {
      return true;
    }
    // A node that has kept the option after its restore rejoins, but only a cluster that works.
    RestoreSource source = options.restoreSource();
    return (source == null
            || (ArchiveRules.isSameRestore(source, metadata)
                && !peer.getMetadataLeaderId().isEmpty()))
        && metadata.getMembersList().stream()
            .anyMatch(
                member ->
                    member.getId().equals(options.getNodeId())
                        && member.getPeerAddress().equals(options.member().getPeerAddress()));
  }

  /** An address in this node's options takes precedence, since it may be a route of its own. */
  private void updateAddresses(ClusterMetadata metadata) {
    for (Member member : metadata.getMembersList()) {
      String address = member.getPeerAddress();
      if (!address.isEmpty()
          && !options.peerAddresses().containsKey(member.getId())
          && !address.equals(learnedAddresses.put(member.getId(), address))) {
        network.setAddress(member.getId(), HostPorts.parseAddress(address));
        peerIds.add(member.getId());
      }
    }
    for (String removedId : metadata.getRemovedMemberIdsList()) {
      if (peerIds.remove(removedId)) {
        network.removeAddress(removedId);
      }
    }
  }
}
