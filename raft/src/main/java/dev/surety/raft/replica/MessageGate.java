package dev.surety.raft.replica;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.google.protobuf.Message;
import dev.surety.raft.jraft.JRaftNode;
import dev.surety.raft.jraft.PeerRpcFactory;
import dev.surety.raft.wal.GroupLog;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries every Raft message of one replica, and holds back those that its disk check or a failure
 * forbids. Replication runs on the I/O thread; whatever may wait for a disk runs elsewhere.
 */
final class MessageGate implements PeerRpcFactory.Sender {
  private static final int MAX_QUEUED_APPEND_COUNT = 256;

  /**
   * JRaft keeps undelivered entries on the heap, and its own limit must leave room for a leader.
   */
  private static final long MAX_UNDELIVERED_BYTES = 16L << 20;

  private final ReplicaContext context;
  private final JRaftNode node;
  private final DiskCheck diskCheck;
  private final GroupLog log;
  private final LongSupplier deliveredIndex;
  private final AtomicInteger queuedAppendCount = new AtomicInteger();
  private final AtomicBoolean isInstalling = new AtomicBoolean();
  private CompletableFuture<Void> lastQueuedAppend = CompletableFuture.completedFuture(null);
  private volatile boolean isClosed;
  private volatile boolean isSoleVoter;

  MessageGate(
      ReplicaContext context,
      JRaftNode node,
      DiskCheck diskCheck,
      GroupLog log,
      LongSupplier deliveredIndex) {
    this.context = context;
    this.node = node;
    this.diskCheck = diskCheck;
    this.log = log;
    this.deliveredIndex = deliveredIndex;
  }

  /** Refuses requests until this replica adds a voter, because their sender has another history. */
  void markSoleVoter() {
    isSoleVoter = true;
  }

  /** From now on no request and no reply leaves this replica. */
  void closeGate() {
    isClosed = true;
  }

  @Override
  public void sendRequest(
      String nodeId, Message request, Duration timeout, InvokeCallback callback) {
    boolean isAllowed =
        !isClosed
            && (request instanceof RequestVoteRequest vote
                ? allowsVote(vote)
                : diskCheck.hasPassed());
    CompletableFuture<byte[]> reply =
        isAllowed
            ? context
                .network()
                .sendRequest(
                    nodeId,
                    ReplicaService.RAFT_MESSAGE,
                    RaftMessages.encodeMessage(request),
                    timeout)
            : CompletableFuture.failedFuture(createRefusal());
    Thread sendingThread = Thread.currentThread();
    var isSending = new AtomicBoolean(true);
    reply
        .thenApply(RaftMessages::decodeMessage)
        .whenComplete(
            (response, error) -> {
              boolean holdsLocks = Thread.currentThread() == sendingThread && isSending.get();
              if (!holdsLocks
                  && response instanceof AppendEntriesResponse append
                  && append.getSuccess()) {
                callback.complete(response, null);
              } else {
                context.blockingExecutor().execute(() -> callback.complete(response, error));
              }
            });
    isSending.set(false);
  }

  private boolean allowsVote(RequestVoteRequest request) {
    return diskCheck.allowsVote(
        request.getTerm(), request.getLastLogTerm(), request.getLastLogIndex());
  }

  private IOException createRefusal() {
    return new IOException(
        "group "
            + node.getGroupId()
            + (isClosed
                ? " has stopped"
                : " is in quarantine: " + diskCheck.getQuarantineReason()));
  }

  CompletableFuture<byte[]> handleRequest(String senderId, Message request) {
    if (isClosed || !diskCheck.hasPassed()) {
      diskCheck.noteContact(senderId);
      return CompletableFuture.failedFuture(createRefusal());
    }
    if (isSoleVoter) {
      if (DiskVerdict.listMembers(node.peekVoters()).equals(Set.of(context.getNodeId()))) {
        return CompletableFuture.failedFuture(
            new IOException(senderId + " is not a voter of group " + node.getGroupId()));
      }
      isSoleVoter = false;
    }
    var reply = new Reply();
    if (!(request instanceof AppendEntriesRequest append)) {
      context.blockingExecutor().execute(() -> dispatchRequest(request, reply));
    } else if (queuedAppendCount.get() == 0
        && append.getTerm() == node.peekTerm()
        && node.getLock().tryLock()) {
      try {
        dispatchRequest(append, reply);
      } finally {
        node.getLock().unlock();
      }
    } else {
      queueAppend(append, reply);
    }
    return reply.bytes;
  }

  /** Keeps appends in order while one waits for JRaft's lock or stores a new term. */
  private synchronized void queueAppend(AppendEntriesRequest request, Reply reply) {
    if (queuedAppendCount.get() >= MAX_QUEUED_APPEND_COUNT) {
      reply.bytes.completeExceptionally(new IOException("group " + node.getGroupId() + " is busy"));
      return;
    }
    queuedAppendCount.incrementAndGet();
    lastQueuedAppend =
        lastQueuedAppend.thenRunAsync(
            () -> {
              dispatchRequest(request, reply);
              queuedAppendCount.decrementAndGet();
            },
            context.blockingExecutor());
  }

  private void dispatchRequest(Message request, Reply reply) {
    try {
      var closure = new RpcRequestClosure(reply);
      Message response =
          switch (request) {
            case AppendEntriesRequest append -> handleAppend(append, closure);
            case RequestVoteRequest vote -> handleVote(vote);
            case InstallSnapshotRequest install -> handleInstall(install, closure);
            case TimeoutNowRequest transfer -> handleTransfer(transfer, closure);
            case ReadIndexRequest read -> handleRead(read, closure);
            default -> throw new IllegalArgumentException("unknown request " + request.getClass());
          };
      if (response != null) {
        reply.sendResponse(response);
      }
    } catch (IOException | RuntimeException e) {
      reply.bytes.completeExceptionally(e);
    }
  }

  private @Nullable Message handleAppend(AppendEntriesRequest request, RpcRequestClosure closure)
      throws IOException {
    // Only committed entries count: the others may need this request before they can commit.
    long committedIndex = Math.min(request.getCommittedIndex(), request.getPrevLogIndex());
    if (request.getEntriesCount() > 0
        && log.sumBytes(deliveredIndex.getAsLong() + 1, committedIndex) > MAX_UNDELIVERED_BYTES) {
      throw new IOException("group " + node.getGroupId() + " has too many entries left to apply");
    }
    return node.handleAppendEntriesRequest(request, closure);
  }

  private Message handleVote(RequestVoteRequest request) {
    if (!allowsVote(request)) {
      return RequestVoteResponse.newBuilder().setTerm(node.peekTerm()).setGranted(false).build();
    }
    return request.getPreVote()
        ? node.handlePreVoteRequest(request)
        : node.handleRequestVoteRequest(request);
  }

  private @Nullable Message handleTransfer(TimeoutNowRequest request, RpcRequestClosure closure)
      throws IOException {
    if (diskCheck.getQuarantineReason() != null) {
      throw createRefusal();
    }
    return node.handleTimeoutNowRequest(request, closure);
  }

  private @Nullable Message handleInstall(InstallSnapshotRequest request, RpcRequestClosure closure)
      throws IOException {
    // JRaft would download a snapshot that this replica is past, and then refuse it for ever.
    if (request.getTerm() == node.peekTerm()
        && request.getMeta().getLastIncludedIndex() <= deliveredIndex.getAsLong()) {
      return InstallSnapshotResponse.newBuilder()
          .setTerm(request.getTerm())
          .setSuccess(true)
          .build();
    }
    // One at a time, because JRaft loads a snapshot twice if its request is repeated meanwhile.
    if (!isInstalling.compareAndSet(false, true)) {
      throw new IOException("group " + node.getGroupId() + " is installing another snapshot");
    }
    ((Reply) closure.getRpcCtx()).bytes.whenComplete((_, _) -> isInstalling.set(false));
    return node.handleInstallSnapshot(request, closure);
  }

  private @Nullable Message handleRead(ReadIndexRequest request, RpcRequestClosure closure) {
    node.handleReadIndexRequest(
        request,
        new RpcResponseClosureAdapter<ReadIndexResponse>() {
          @Override
          public void run(Status status) {
            if (getResponse() == null) {
              closure.run(status);
            } else {
              closure.sendResponse(getResponse());
            }
          }
        });
    return null;
  }

  private final class Reply implements RpcContext {
    final CompletableFuture<byte[]> bytes = new CompletableFuture<>();

    @Override
    public void sendResponse(Object response) {
      if (isClosed) {
        bytes.completeExceptionally(createRefusal());
      } else {
        bytes.complete(RaftMessages.encodeMessage((Message) response));
      }
    }

    @Override
    public Connection getConnection() {
      throw new UnsupportedOperationException("only JRaft's own servers use the connection");
    }

    @Override
    public String getRemoteAddress() {
      return "peer";
    }
  }
}
