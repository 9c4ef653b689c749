package dev.surety.raft.replica;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import dev.surety.raft.CorruptLogException;
import dev.surety.raft.LogListener;
import dev.surety.raft.ReplicatedLog;
import dev.surety.raft.jraft.FailureHandler;
import dev.surety.raft.jraft.JRaftNode;
import dev.surety.raft.jraft.JRaftOptions;
import dev.surety.raft.jraft.JRaftTypes;
import dev.surety.raft.jraft.SnapshotStorageAdapter;
import dev.surety.raft.jraft.VoteStorageAdapter;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.SnapshotRequest;
import dev.surety.raft.snapshot.SnapshotDownload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica: a JRaft node and the parts around it, from start to failure or close. */
public final class Replica implements ReplicatedLog, FailureHandler {
  /** How a replica comes to trust its disk. */
  public enum StartMode {
    CHECKED,
    FORCED,
    /** Loses acknowledged entries; exists so that tests can show that the check is needed. */
    UNCHECKED
  }

  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final int MAX_TRANSFER_LAG_ENTRY_COUNT = 256;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SNAPSHOT_CHUNK_TIMEOUT = Duration.ofSeconds(60);

  private final ReplicaContext context;
  private final ReplicaStorage storage;
  private final Runnable onClosed;
  private final JRaftNode node;
  private final ListenerAdapter listener;
  private final DiskCheck diskCheck;
  private final MessageGate gate;
  private final EarlyElection election;
  private final SnapshotTaker snapshotTaker;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private volatile boolean isStarted;
  private volatile long abandonedTerm;
  private long expiredTerm;

  public Replica(
      ReplicaContext context, ReplicaStorage storage, LogListener logListener, Runnable onClosed)
      throws IOException {
    this.context = context;
    this.storage = storage;
    this.onClosed = onClosed;
    node = new JRaftNode(storage.log().getGroupId(), context.getNodeId());
    election = new EarlyElection(context, node);
    listener = new ListenerAdapter(node, logListener, this, this::abandonTerm);
    diskCheck = new DiskCheck(context, node, storage, this, () -> election.startRound(null));
    gate = new MessageGate(context, node, diskCheck, storage.log(), listener::getDeliveredIndex);
    snapshotTaker = new SnapshotTaker(context, node, storage, listener);
  }

  /** Loads the newest snapshot and starts the disk check. */
  public void start(List<String> voterIds, StartMode mode) throws IOException {
    var votes =
        new VoteStorageAdapter(
            context.getNodeId(),
            storage.log(),
            storage.readLastPosition().getTerm(),
            diskCheck,
            this);
    // The log alone cannot show that there is no other voter, because it may be an old copy.
    boolean isSoleVoter =
        DiskVerdict.listMembers(storage.readVoters(voterIds)).equals(Set.of(context.getNodeId()))
            && voterIds.stream().allMatch(context.getNodeId()::equals);
    diskCheck.setExpectedVoters(voterIds);
    if (mode == StartMode.FORCED) {
      diskCheck.forceRecovery(votes.getTerm());
    } else if (isSoleVoter && storage.getCondition() == DiskCondition.DAMAGED) {
      throw new IOException(
          "the data of group "
              + node.getGroupId()
              + " in "
              + context.options().dataDirectory()
              + " is damaged and has no other replica; restore it, or force a recovery");
    } else if ((isSoleVoter && storage.getCondition() != DiskCondition.COPIED)
        || mode == StartMode.UNCHECKED) {
      diskCheck.skipCheck();
    }
    if (isSoleVoter) {
      gate.markSoleVoter();
    }
    var options = new JRaftOptions(context.options().electionTimeout(), gate);
    options.setFsm(listener);
    options.setInitialConf(
        JRaftTypes.toConfiguration(mode == StartMode.FORCED ? List.of() : voterIds));
    options.setStorage(
        storage.log(),
        votes,
        new SnapshotStorageAdapter(
            storage.snapshots(),
            context.getNodeId(),
            this::createDownload,
            context.blockingExecutor(),
            this),
        this);
    boolean isInitialized = node.init(options);
    synchronized (failure) {
      Throwable cause = failure.get();
      if (!isInitialized || cause != null) {
        throw cause instanceof IOException e
            ? e
            : new IOException("cannot start group " + node.getGroupId() + ": " + cause, cause);
      }
      isStarted = true;
    }
    diskCheck.evaluateReports();
  }

  private SnapshotDownload createDownload(String senderId, long index) {
    LOG.info("Copying snapshot {} of group {} from {}", index, node.getGroupId(), senderId);
    return new SnapshotDownload(
        storage.snapshots(),
        SnapshotRequest.newBuilder().setGroupId(node.getGroupId()).setIndex(index).build(),
        request ->
            context
                .network()
                .sendRequest(
                    senderId,
                    ReplicaService.SNAPSHOT_CHUNK,
                    request.toByteArray(),
                    SNAPSHOT_CHUNK_TIMEOUT),
        context.receiveThrottle());
  }

  /** Returns whether the replica has started, and has neither failed nor been closed. */
  boolean isRunning() {
    return isStarted && failure.get() == null && !isClosed.get();
  }

  boolean hasFailed() {
    return failure.get() != null;
  }

  public Map<String, Long> getUnrecordedRestore() {
    return diskCheck.getUnrecordedRestore();
  }

  MessageGate getGate() {
    return gate;
  }

  DiskCheck getDiskCheck() {
    return diskCheck;
  }

  ReplicaStorage getStorage() {
    return storage;
  }

  byte[] serveSnapshot(SnapshotRequest request) throws IOException {
    try {
      return storage.snapshots().serveRequest(request, context.sendThrottle());
    } catch (CorruptLogException e) {
      failReplica(e);
      throw e;
    }
  }

  /** Releases the entries up to {@code index}, which the newest snapshot must cover. */
  void releaseEntries(long index) {
    // A downloaded snapshot is the newest one before the listener has loaded it.
    node.releaseEntries(Math.min(index, listener.getDeliveredIndex()), listener.getLoadedIndex());
  }

  /** Called by the node's timer several times a second. */
  public void runTick() {
    if (!isRunning()) {
      return;
    }
    diskCheck.requestReports();
    snapshotTaker.takeSnapshotIfDue();
    // A leader that takes no proposals blocks its group, so a missed step-down is repeated.
    long term = abandonedTerm;
    if (node.isLeader(false) && node.peekTerm() == term) {
      abandonTerm(term);
    }
    // JRaft's own timer notices a silent leader up to two timeouts later than this.
    String leaderId = node.peekLeaderId();
    if (leaderId != null && node.isLeaderExpired()) {
      if (expiredTerm != node.peekTerm()) {
        expiredTerm = node.peekTerm();
        election.startRound(leaderId);
      }
    } else if (leaderId != null) {
      expiredTerm = 0;
    }
  }

  public void onConnectionChange(String nodeId, boolean isConnected) {
    if (isRunning() && isConnected) {
      diskCheck.onConnected(nodeId);
    } else if (isRunning() && nodeId.equals(node.peekLeaderId())) {
      election.startRound(nodeId);
    }
  }

  /** Steps down if this replica still leads in {@code term}, and campaigns again. */
  private void abandonTerm(long term) {
    abandonedTerm = term;
    context
        .blockingExecutor()
        .execute(
            () -> {
              // Under the lock: JRaft reports a timed-out transfer before it restores its role.
              if (node.isLeader(true) && node.peekTerm() == term) {
                // The higher term also makes the followers drop this leader, so the pre-vote can
                // succeed.
                node.stepDownTo(term + 1, "a proposal was refused or a transfer timed out");
                election.startRound(null);
              }
            });
  }

  @Override
  public void failReplica(Throwable cause) {
    gate.closeGate();
    listener.stopDelivery();
    snapshotTaker.stopSnapshots();
    synchronized (failure) {
      if (!failure.compareAndSet(null, cause) || !isStarted || isClosed.get()) {
        return;
      }
    }
    LOG.error("Group {} has stopped: {}", node.getGroupId(), cause.toString());
    context
        .blockingExecutor()
        .execute(
            () -> {
              node.shutdown();
              listener.reportFailure(cause);
            });
  }

  @Override
  public void propose(long term, byte[] data, Object attachment) {
    Proposer proposer = listener.getProposer();
    if (proposer != null && proposer.getTerm() == term) {
      proposer.addProposal(data, attachment);
    }
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    var result = new CompletableFuture<Void>();
    try {
      // Without JRaft's timeout, whose timer thread wakes every millisecond.
      node.readIndex(
          null,
          new ReadIndexClosure(-1) {
            @Override
            public void run(Status status, long index, byte[] requestContext) {
              completeResult(result, status);
            }
          });
    } catch (IllegalStateException e) {
      result.completeExceptionally(e);
    }
    return result.orTimeout(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void completeResult(CompletableFuture<Void> result, Status status) {
    if (status.isOk() && failure.get() == null) {
      result.complete(null);
    } else {
      result.completeExceptionally(
          new IOException(
              "group "
                  + node.getGroupId()
                  + ": "
                  + (status.isOk() ? failure.get() : status.getErrorMsg())));
    }
  }

  @Override
  public @Nullable String getLeaderId() {
    return node.peekLeaderId();
  }

  @Override
  public Set<String> getVoterIds() {
    return DiskVerdict.listMembers(node.peekVoters());
  }

  @Override
  public @Nullable String getQuarantineReason() {
    Throwable cause = failure.get();
    return cause != null
        ? "the replica has stopped: " + cause.getMessage()
        : diskCheck.getQuarantineReason();
  }

  @Override
  public void transferLeadership(String nodeId) {
    if (node.isLeader(false) && context.network().isReachable(nodeId)) {
      context
          .blockingExecutor()
          .execute(
              () -> {
                // Proposals stop until the target has caught up, so a target that lags is not
                // tried.
                if (node.isFollowerCurrent(nodeId, MAX_TRANSFER_LAG_ENTRY_COUNT)) {
                  node.transferLeadershipTo(JRaftTypes.toPeerId(nodeId));
                }
              });
    }
  }

  @Override
  public CompletableFuture<Void> changeVoters(Set<String> nodeIds) {
    var result = new CompletableFuture<Void>();
    context
        .blockingExecutor()
        .execute(
            () -> {
              try {
                node.changePeers(
                    JRaftTypes.toConfiguration(nodeIds), status -> completeResult(result, status));
              } catch (RuntimeException e) {
                result.completeExceptionally(e);
              }
            });
    return result;
  }

  /** Blocks until the listener's call in progress has returned; it gets none afterwards. */
  @Override
  public void close() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    snapshotTaker.stopSnapshots();
    diskCheck.stopCheck();
    // A leader tells its most recent follower to take over while it shuts down.
    node.shutdown();
    try {
      node.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    gate.closeGate();
    listener.stopDelivery();
    snapshotTaker.awaitTermination();
    if (isStarted && !hasFailed()) {
      diskCheck.leaveSeal();
    }
    onClosed.run();
  }
}
