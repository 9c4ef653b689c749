package dev.surety.node.partition;

import com.google.protobuf.ByteString;
import dev.surety.node.PeerServices;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.FlushedChangesPart;
import dev.surety.raft.PeerNetwork;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Sends one partition's flushed changes to its followers, without retries. */
final class ChangeSender {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Entries share the connection, and on a slow link must not wait behind megabytes. */
  private static final int MAX_PART_BYTES = 256 << 10;

  /**
   * A message has one part in flight for each time it has this size. A large one means a high rate
   * of entries, with which single parts cannot keep up, and so also a fast link.
   */
  private static final int MESSAGE_BYTES_PER_PART_IN_FLIGHT = 1 << 20;

  /** A follower with more unacknowledged messages is told to apply the entries instead. */
  private static final int MAX_TRANSFER_COUNT = 2;

  private final int partitionIndex;
  private final String nodeId;
  private final PeerNetwork network;

  /** By follower, the ends of its transfers, oldest first. Belongs to the partition's thread. */
  private final Map<String, Deque<CompletableFuture<?>>> transfers = new HashMap<>();

  ChangeSender(int partitionIndex, String nodeId, PeerNetwork network) {
    this.partitionIndex = partitionIndex;
    this.nodeId = nodeId;
    this.network = network;
  }

  void sendChanges(FlushedChanges changes, Set<String> replicaIds) {
    ByteString header = encodeHeader(changes);
    ByteString message = header.concat(changes.getChanges());
    long messageId = ThreadLocalRandom.current().nextLong();
    for (String replicaId : replicaIds) {
      if (replicaId.equals(nodeId)) {
        continue;
      }
      var pending = transfers.computeIfAbsent(replicaId, _ -> new ArrayDeque<>());
      pending.removeIf(CompletableFuture::isDone);
      if (pending.size() < MAX_TRANSFER_COUNT) {
        CompletableFuture<?> previous =
            pending.isEmpty() ? CompletableFuture.completedFuture(null) : pending.getLast();
        pending.addLast(
            previous
                .thenCompose(_ -> sendParts(replicaId, messageId, message, 0))
                .exceptionally(_ -> null));
      } else {
        sendParts(replicaId, messageId, header, 0);
      }
    }
  }

  /** Completes once {@code followerId} has all earlier changes, or their transfer has failed. */
  CompletableFuture<?> awaitTransfers(String followerId) {
    Deque<CompletableFuture<?>> pending = transfers.get(followerId);
    return pending == null || pending.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : pending.getLast();
  }

  /** Returns a length byte and every field but the changes, which then need not be copied. */
  private static ByteString encodeHeader(FlushedChanges changes) {
    ByteString fields = changes.toBuilder().clearChanges().build().toByteString();
    return ByteString.copyFrom(new byte[] {(byte) fields.size()}).concat(fields);
  }

  private CompletableFuture<Void> sendParts(
      String followerId, long messageId, ByteString message, int offset) {
    int partCount = Math.max(1, message.size() / MESSAGE_BYTES_PER_PART_IN_FLIGHT);
    int endOffset = Math.min(message.size(), offset + partCount * MAX_PART_BYTES);
    List<CompletableFuture<byte[]>> replies = new ArrayList<>();
    for (int partOffset = offset; partOffset < endOffset; partOffset += MAX_PART_BYTES) {
      replies.add(sendPart(followerId, messageId, message, partOffset));
    }
    var answered = CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new));
    return endOffset == message.size()
        ? answered
        : answered.thenCompose(_ -> sendParts(followerId, messageId, message, endOffset));
  }

  private CompletableFuture<byte[]> sendPart(
      String followerId, long messageId, ByteString message, int offset) {
    int endOffset = Math.min(message.size(), offset + MAX_PART_BYTES);
    FlushedChangesPart part =
        FlushedChangesPart.newBuilder()
            .setPartition(partitionIndex)
            .setMessageId(messageId)
            .setOffset(offset)
            .setMessageSize(message.size())
            .setData(message.substring(offset, endOffset))
            .build();
    return network.sendRequest(
        followerId, PeerServices.INSTALL_CHANGES, part.toByteArray(), TIMEOUT);
  }
}
