package dev.surety.node.cluster;

import com.google.protobuf.ByteString;
import dev.surety.node.Messages;
import dev.surety.node.PeerServices;
import dev.surety.node.ScrubbedReplica;
import dev.surety.protocol.RangeDigest;
import dev.surety.protocol.ScrubRequest;
import dev.surety.raft.CorruptLogException;
import dev.surety.raft.PeerNetwork;
import dev.surety.raft.ReplicatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares a range of keys on all replicas of a partition, at one applied index. The leader flushes
 * at that index, and a follower stays at the index of a flush until the next one arrives.
 */
final class ReplicaComparison {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_POLL_COUNT = 100;
  private static final Executor POLL_DELAY =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);
  private static final CompletableFuture<RangeDigest> NO_DIGEST =
      CompletableFuture.completedFuture(RangeDigest.getDefaultInstance());

  private final String nodeId;
  private final PeerNetwork network;
  private final ReplicaSet replicas;

  ReplicaComparison(String nodeId, PeerNetwork network, ReplicaSet replicas) {
    this.nodeId = nodeId;
    this.network = network;
    this.replicas = replicas;
    network.registerHandler(
        PeerServices.SCRUB_RANGE,
        (_, bytes) ->
            answerRequest(Messages.parseMessage(ScrubRequest.parser(), bytes))
                .thenApply(RangeDigest::toByteArray));
  }

  /**
   * Tells each replica whose digest differs from that of a majority. Blocks, and returns the
   * majority's digest, or null if there is none.
   */
  @Nullable RangeDigest compareRange(int partition, ScrubbedReplica leader, ByteString fromKey) {
    ReplicatedLog log = replicas.getLog(partition);
    Set<String> voterIds = log == null ? Set.of() : log.getVoterIds();
    if (voterIds.size() < 3) {
      return null; // No replica can be outvoted.
    }
    ScrubbedReplica.Capture own = leader.captureRange(_ -> true, fromKey).join();
    ScrubRequest request =
        ScrubRequest.newBuilder()
            .setPartition(partition)
            .setAppliedIndex(own.appliedIndex())
            .setFromKey(fromKey)
            .build();
    Map<String, CompletableFuture<RangeDigest>> replies = new HashMap<>();
    for (String voterId : voterIds) {
      replies.put(
          voterId,
          voterId.equals(nodeId)
              ? Objects.requireNonNull(own.digest())
              : sendRequest(voterId, request));
    }
    Map<RangeDigest, List<String>> votersByDigest = new HashMap<>();
    replies.forEach(
        (id, reply) ->
            votersByDigest.computeIfAbsent(reply.join(), _ -> new ArrayList<>()).add(id));
    votersByDigest.remove(RangeDigest.getDefaultInstance());
    RangeDigest agreed =
        votersByDigest.entrySet().stream()
            .filter(entry -> entry.getValue().size() > voterIds.size() / 2)
            .map(Map.Entry::getKey)
            .findAny()
            .orElse(null);
    if (agreed != null) {
      votersByDigest.remove(agreed);
      ScrubRequest verdict = request.toBuilder().setOutvoted(true).build();
      votersByDigest.values().forEach(ids -> ids.forEach(id -> sendRequest(id, verdict).join()));
    }
    return agreed;
  }

  private CompletableFuture<RangeDigest> sendRequest(String voterId, ScrubRequest request) {
    return network
        .sendRequest(voterId, PeerServices.SCRUB_RANGE, request.toByteArray(), REPLY_TIMEOUT)
        .thenApply(bytes -> Messages.parseMessage(RangeDigest.parser(), bytes))
        .exceptionally(_ -> RangeDigest.getDefaultInstance());
  }

  private CompletableFuture<RangeDigest> answerRequest(ScrubRequest request) {
    int partition = request.getPartition();
    if (!(replicas.getReplica(partition) instanceof ScrubbedReplica replica)) {
      return NO_DIGEST;
    }
    if (request.getOutvoted()) {
      // Its snapshot may have the same difference, so it is not rebuilt from its own log.
      String message = "its state at index %d differs from that of the other replicas";
      replicas.reportDamage(
          partition,
          replica,
          new CorruptLogException(message.formatted(request.getAppliedIndex())));
      return NO_DIGEST;
    }
    return pollDigest(replica, request, MAX_POLL_COUNT)
        .exceptionally(
            failure -> {
              replicas.reportDamage(partition, replica, failure);
              return RangeDigest.getDefaultInstance();
            });
  }

  private static CompletableFuture<RangeDigest> pollDigest(
      ScrubbedReplica replica, ScrubRequest request, int remainingPollCount) {
    return replica
        .captureRange(index -> index == request.getAppliedIndex(), request.getFromKey())
        .thenCompose(
            capture -> {
              CompletableFuture<RangeDigest> digest = capture.digest();
              if (digest != null) {
                return digest;
              }
              return capture.appliedIndex() > request.getAppliedIndex() || remainingPollCount == 0
                  ? NO_DIGEST
                  : NO_DIGEST.thenComposeAsync(
                      _ -> pollDigest(replica, request, remainingPollCount - 1), POLL_DELAY);
            });
  }
}
