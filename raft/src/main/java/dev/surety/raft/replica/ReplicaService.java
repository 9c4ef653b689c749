package dev.surety.raft.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.surety.raft.net.PeerTransport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.SnapshotRequest;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Routes the requests of other nodes' replicas to this node's. */
public final class ReplicaService {
  static final int RAFT_MESSAGE = 1;
  static final int DISK_REPORT = 2;
  static final int SNAPSHOT_CHUNK = 3;

  private final Map<String, Replica> replicas;
  private final Executor blockingExecutor;

  public ReplicaService(Map<String, Replica> replicas, Executor blockingExecutor) {
    this.replicas = replicas;
    this.blockingExecutor = blockingExecutor;
  }

  public void registerHandlers(PeerTransport transport) {
    transport.registerInternalHandler(
        RAFT_MESSAGE,
        (senderId, bytes) -> {
          Message request = RaftMessages.decodeMessage(bytes);
          return getReplica(RaftMessages.getGroupId(request))
              .getGate()
              .handleRequest(senderId, request);
        });
    transport.registerInternalHandler(
        DISK_REPORT,
        (senderId, bytes) -> {
          try {
            DiskReportRequest request = DiskReportRequest.parseFrom(bytes);
            return getReplica(request.getGroupId()).getDiskCheck().answerRequest(senderId, request);
          } catch (InvalidProtocolBufferException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
    transport.registerInternalHandler(
        SNAPSHOT_CHUNK,
        (_, bytes) ->
            callBlocking(
                () -> {
                  SnapshotRequest request = SnapshotRequest.parseFrom(bytes);
                  return getReplica(request.getGroupId()).serveSnapshot(request);
                }));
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
