package dev.surety.raft.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.raft.CorruptLogException;
import dev.surety.raft.net.Lane;
import dev.surety.raft.net.PeerTransport;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.SnapshotRequest;
import dev.surety.raft.snapshot.Throttle;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Routes the messages and requests of other nodes' replicas to this node's. */
public final class ReplicaService {

  static final int DISK_REPORT = 2;
  static final int SNAPSHOT_CHUNK = 3;

  private final Map<String, Replica> replicas;
  private final Function<String, @Nullable DiskReport> describeAbsence;
  private final Executor blockingExecutor;
  private final Throttle sendThrottle;

  public ReplicaService(
      Map<String, Replica> replicas,
      Function<String, @Nullable DiskReport> describeAbsence,
      Executor blockingExecutor,
      Throttle sendThrottle) {
    this.sendThrottle = sendThrottle;
    this.replicas = replicas;
    this.describeAbsence = describeAbsence;
    this.blockingExecutor = blockingExecutor;
  }

  public void registerHandlers(PeerTransport transport) {
    transport.setMessageReader(
        (senderId, senderRunId, input) -> readMessage(transport, senderId, senderRunId, input));
    transport.registerInternalHandler(
        DISK_REPORT,
        Lane.CONTROL,
        (senderId, bytes) ->
            transport.acceptsReplicasOf(senderId)
                ? serveReport(senderId, bytes)
                : CompletableFuture.failedFuture(
                    new IllegalStateException("node " + senderId + " may have another history")));
    transport.registerInternalHandler(
        SNAPSHOT_CHUNK, Lane.BULK, (_, bytes) -> callBlocking(() -> serveSnapshot(bytes)));
  }

  private void readMessage(
      PeerTransport transport, String senderId, long senderRunId, ByteBuf input) {
    GroupMessage received = GroupMessage.decodeFrom(input);
    Replica replica = replicas.get(received.groupId());
    if (replica != null && transport.acceptsReplicasOf(senderId)) {
      replica.receiveMessage(senderId, senderRunId, received.message());
    }
  }

  private CompletableFuture<byte[]> serveReport(String senderId, byte[] bytes) {
    try {
      DiskReportRequest request = DiskReportRequest.parseFrom(bytes);
      if (request.getAcceptsAbsence() && !replicas.containsKey(request.getGroupId())) {
        DiskReport absence = describeAbsence.apply(request.getGroupId());
        if (absence != null) {
          return CompletableFuture.completedFuture(absence.toByteArray());
        }
      }
      return getReplica(request.getGroupId())
          .answerReportRequest(senderId, request)
          .thenApply(DiskReport::toByteArray);
    } catch (InvalidProtocolBufferException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private byte[] serveSnapshot(byte[] bytes) throws IOException {
    SnapshotRequest request = SnapshotRequest.parseFrom(bytes);
    Replica replica = getReplica(request.getGroupId());
    try {
      return replica.getStorage().snapshots().serveRequest(request, sendThrottle);
    } catch (CorruptLogException e) {
      replica.failReplica(e);
      throw e;
    }
  }

  private Replica getReplica(String groupId) {
    Replica replica = replicas.get(groupId);
    if (replica == null || !replica.isRunning()) {
      throw new IllegalStateException("group " + groupId + " is not running");
    }
    return replica;
  }

  private CompletableFuture<byte[]> callBlocking(Callable<byte[]> call) {
    var reply = new CompletableFuture<byte[]>();
    blockingExecutor.execute(
        () -> {
          try {
            reply.complete(call.call());
          } catch (Exception e) {
            reply.completeExceptionally(e);
          }
        });
    return reply;
  }
}
