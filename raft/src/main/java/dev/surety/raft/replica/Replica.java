package dev.surety.raft.replica;

import static dev.surety.raft.replica.ReplicaLoop.getNowNs;

import dev.surety.raft.DeliveredEntries;
import dev.surety.raft.EntryListener;
import dev.surety.raft.KnownVoters;
import dev.surety.raft.LogListener;
import dev.surety.raft.ReplicatedLog;
import dev.surety.raft.StartMode;
import dev.surety.raft.consensus.ConsensusPorts;
import dev.surety.raft.consensus.LogEntry;
import dev.surety.raft.consensus.Quorums;
import dev.surety.raft.consensus.RaftCore;
import dev.surety.raft.consensus.RaftMessage;
import dev.surety.raft.consensus.Timeouts;
import dev.surety.raft.consensus.VoteFloor;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import dev.surety.raft.replica.ReplicaLoop.InlineResult;
import dev.surety.raft.trust.DiskCheck;
import dev.surety.raft.wal.DiskIdentity;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one replica's consensus core and disk check on a thread, a disk and a network. */
public final class Replica implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /** The limit, in windows, of the entries that wait for the disk, and for the listener. */
  private static final int BACKLOG_WINDOW_COUNT = 4;

  private static final int MAX_DELAYED_ENTRY_COUNT = 32;
  private static final int MAX_DELAYED_BYTES = 256 << 10;

  /** For this long after {@link #readDelivered}, the cache keeps the entries that follow. */
  private static final Duration READER_TIMEOUT = Duration.ofMillis(500);

  private record RequestedVoters(List<String> nodeIds, CompletableFuture<LogPosition> change) {}

  private final ReplicaContext context;
  private final ReplicaStorage storage;
  private final String groupId;
  private final LogListener listener;
  private final Runnable onClosed;

  /** Starts only if the listener has no thread. */
  private final EventExecutor ownThread;

  private final ReplicaLoop loop;
  private final BufferedLog writes;
  private final SnapshotInstaller installer;
  private final SnapshotTaker snapshotTaker;
  private final RaftCore core;
  private final DiskCheck check;
  private final int windowBytes;
  private final ReceiveBudget.Share receivedBytes;

  /** Long enough for the other voters to elect another leader. */
  private final Duration stalledLeaderTimeout;

  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** Completes once the replica has submitted its last write, with whether it may resume. */
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  // These belong to the replica's thread.
  private long lastReadIndex;
  private long readerExpiryNs = Long.MIN_VALUE;

  private volatile @Nullable RequestedVoters lastVoterChange;
  private volatile @Nullable String leaderId;
  private volatile Voters voters = Voters.getDefaultInstance();
  private volatile @Nullable String quarantineReason;
  private volatile Map<String, Long> unrecordedRestore = Map.of();
  private volatile Map<String, Long> unrecordedStarts = Map.of();

  /** Loads the newest snapshot on the calling thread. */
  public Replica(
      ReplicaContext context,
      ReplicaStorage storage,
      KnownVoters knownVoters,
      StartMode mode,
      @Nullable VoteFloor suspendedFloor,
      LogListener listener,
      Runnable onClosed)
      throws IOException {
    this.context = context;
    this.storage = storage;
    this.onClosed = onClosed;
    groupId = storage.log().getGroupId();
    this.listener = listener;
    receivedBytes = context.receiveBudget().new Share();
    stopped.whenComplete((_, _) -> receivedBytes.close());
    windowBytes =
        Math.toIntExact(context.options().limits().groupBacklogBytes() / BACKLOG_WINDOW_COUNT);
    stalledLeaderTimeout = context.options().electionTimeout().multipliedBy(2);
    ownThread = new DefaultEventExecutor(new DefaultThreadFactory("raft-" + groupId, true));
    loop =
        new ReplicaLoop(
            Objects.requireNonNullElse(listener.getThread(), ownThread),
            this::runPending,
            this::failReplica);
    writes = new BufferedLog(storage.log(), this::sendMessage, this::failReplica);
    installer = new SnapshotInstaller(context, this, storage, listener);
    snapshotTaker = new SnapshotTaker(context, this, storage, listener);
    installer.loadNewest();
    var random = new SplittableRandom(DiskIdentity.drawId());
    core =
        new RaftCore(
            context.getNodeId(),
            storage.recoverState(mode == StartMode.FORCED ? List.of() : knownVoters.nodeIds()),
            new ConsensusPorts(this::sendMessage, writes, installer, new GuardedListener(), random),
            Timeouts.of(context.options().electionTimeout()),
            windowBytes);
    var ports = new NodeDiskPorts(context, storage, writes, loop, suspendedFloor);
    try {
      check = new DiskCheck(core, ports, groupId, knownVoters, mode, getNowNs());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    publishStatus();
  }

  /** Blocks until the earlier inputs have taken effect. The first call starts the timers. */
  public void awaitPendingWork() {
    callCore(_ -> runPending(getNowNs())).exceptionally(_ -> 0L).join();
  }

  private long runPending(long nowNs) {
    long dueNs = Long.MAX_VALUE;
    if (isRunning()) {
      dueNs = check.runPending(nowNs);
      publishStatus();
      dueNs = Math.min(dueNs, core.runPending(nowNs));
      snapshotTaker.takeSnapshotIfDue(core.getDeliveredIndex());
    }
    if (!hasFailed()) {
      writes.submitWrites();
    }
    long readerIndex = nowNs < readerExpiryNs ? lastReadIndex : Long.MAX_VALUE;
    writes.trimCache(Math.min(core.getDeliveredIndex(), readerIndex), windowBytes);
    publishStatus();
    return dueNs;
  }

  private void publishStatus() {
    leaderId = isRunning() ? core.getLeaderId() : null;
    voters = core.getVoters();
    quarantineReason = check.getQuarantineReason();
    unrecordedRestore = check.getUnrecordedRestore();
    unrecordedStarts = check.getUnrecordedStarts();
  }

  /** Thread-safe, because the log writer sends the messages that wait for it. */
  private void sendMessage(String recipientId, RaftMessage message) {
    if (!recipientId.equals(context.getNodeId())) {
      var outbound = new GroupMessage(groupId, message);
      context
          .network()
          .sendMessage(
              recipientId,
              outbound.getLane(),
              outbound,
              runId -> check.maySendMessage(recipientId, runId, message));
    } else {
      receiveMessage(recipientId, context.network().getRunId(), message);
    }
  }

  void receiveMessage(String senderId, long senderRunId, RaftMessage message) {
    // A leader whose entries do not arrive would keep its term by heartbeats alone.
    if ((message instanceof RaftMessage.Heartbeat || message instanceof RaftMessage.Append)
        && context.network().hasStalledWithin(senderId, stalledLeaderTimeout)) {
      return;
    }
    long byteCount = message instanceof RaftMessage.Append append ? sumEntryBytes(append) : 0;
    if (byteCount >= ReceiveBudget.MIN_COUNTED_BYTES) {
      receiveLargeAppend(senderId, senderRunId, message, byteCount);
    } else if (!loop.tryRunInline(() -> handleInline(senderId, senderRunId, message))) {
      submitInput(_ -> handleMessage(senderId, senderRunId, message));
    }
  }

  /** The leader repeats an append that is dropped here, as it does a lost one. */
  private void receiveLargeAppend(
      String senderId, long senderRunId, RaftMessage message, long byteCount) {
    if (receivedBytes.tryReserve(byteCount)) {
      submitInput(
          _ -> {
            handleMessage(senderId, senderRunId, message);
            // The burst that follows the write drops the entries from the cache.
            writes.runWhenTrimmable(() -> loop.execute(() -> receivedBytes.release(byteCount)));
          });
    }
  }

  private void handleMessage(String senderId, long senderRunId, RaftMessage message) {
    if (!exceedsBacklog(message)) {
      check.handleMessage(senderId, senderRunId, message, getNowNs());
    }
  }

  private static long sumEntryBytes(RaftMessage.Append append) {
    long byteCount = 0;
    for (LogEntry entry : append.entries()) {
      byteCount += entry.getSize();
    }
    return byteCount;
  }

  /** A leader's thread wakes for a commit, and a follower's for a heartbeat or many entries. */
  private InlineResult handleInline(String senderId, long senderRunId, RaftMessage message) {
    if (!isRunning()
        || !core.isRoutineMessage(senderId, message)
        || !(core.isLeader() || mayDelayDelivery())) {
      return InlineResult.DECLINED;
    }
    check.handleMessage(senderId, senderRunId, message, getNowNs());
    writes.submitWrites();
    return core.isLeader() && core.getLog().getCommitIndex() > core.getDeliveredIndex()
        ? InlineResult.NEEDS_BURST
        : InlineResult.DONE;
  }

  private boolean mayDelayDelivery() {
    return listener.allowsDelayedDelivery()
        && core.getLog().getLastIndex() - core.getDeliveredIndex() < MAX_DELAYED_ENTRY_COUNT
        && writes.getCachedBytes() < Math.min(MAX_DELAYED_BYTES, windowBytes);
  }

  /** Only committed entries count: the others may need {@code message} before they can commit. */
  private boolean exceedsBacklog(RaftMessage message) {
    return message instanceof RaftMessage.Append
        && sumUndeliveredBytes() > (long) BACKLOG_WINDOW_COUNT * windowBytes;
  }

  private long sumUndeliveredBytes() {
    return storage.log().sumBytes(core.getDeliveredIndex() + 1, core.getLog().getCommitIndex());
  }

  /** An elected replica needs every entry to lead, and one with a full backlog drops appends. */
  private boolean canAwaitLeader() {
    return core.getLeaderId() != null
        && !core.isLeader()
        && sumUndeliveredBytes() < (BACKLOG_WINDOW_COUNT - 1L) * windowBytes;
  }

  CompletableFuture<DiskReport> answerReportRequest(String senderId, DiskReportRequest request) {
    return startCall(result -> check.answerRequest(senderId, request, result::complete));
  }

  public void onConnectionChange(String nodeId, boolean isConnected) {
    submitInput(
        isConnected
            ? _ -> check.handleConnect(nodeId)
            : _ -> core.handleDisconnect(nodeId, getNowNs()));
  }

  void requestSnapshot() {
    submitInput(_ -> snapshotTaker.requestSnapshot());
  }

  void discardDownload() {
    submitInput(_ -> installer.discardDownload());
  }

  /** Releases the delivered entries up to {@code index}, which the newest snapshot must cover. */
  void releaseEntries(long index) {
    submitInput(
        _ -> {
          core.releaseEntries(index);
          storage.log().releaseEntries(Math.min(index, core.getLog().getBaseIndex()));
        });
  }

  /** Runs {@code input} on the replica's thread, unless the replica has stopped. */
  void submitInput(Consumer<RaftCore> input) {
    loop.execute(
        () -> {
          if (isRunning()) {
            input.accept(core);
          }
        });
  }

  /**
   * Calls {@code function} on the replica's thread. The result fails if the replica has stopped.
   */
  public <T extends @Nullable Object> CompletableFuture<T> callCore(
      Function<RaftCore, T> function) {
    return startCall(result -> result.complete(function.apply(core)));
  }

  private <T extends @Nullable Object> CompletableFuture<T> startCall(
      Consumer<CompletableFuture<T>> call) {
    var result = new CompletableFuture<T>();
    Runnable task =
        () -> {
          try {
            if (isRunning()) {
              call.accept(result);
            }
          } catch (RuntimeException e) {
            failReplica(e);
          }
          failIfStopped(result);
        };
    loop.execute(task);
    // The thread of a closed replica may run no further task.
    failIfStopped(result);
    return result.exceptionallyCompose(
        cause ->
            CompletableFuture.failedFuture(
                new IOException("group " + groupId + ": " + cause.getMessage())));
  }

  private void failIfStopped(CompletableFuture<?> result) {
    if (!isRunning()) {
      result.completeExceptionally(new IOException("the replica has stopped"));
    }
  }

  /** Returns whether the replica has neither failed nor been closed. */
  boolean isRunning() {
    return !hasFailed() && !isClosed.get();
  }

  boolean hasFailed() {
    return failure.get() != null;
  }

  ReplicaStorage getStorage() {
    return storage;
  }

  /** Returns the disks of the restore that this replica waits for, by node id. */
  public Map<String, Long> getUnrecordedRestore() {
    return unrecordedRestore;
  }

  public Map<String, Long> getUnrecordedStarts() {
    return unrecordedStarts;
  }

  /** Stops the replica permanently. Thread-safe. */
  void failReplica(Throwable error) {
    Throwable cause =
        error instanceof UncheckedIOException e ? Objects.requireNonNull(e.getCause()) : error;
    if (failure.compareAndSet(null, cause)) {
      LOG.error("Group {} has stopped: {}", groupId, cause.toString());
      // Separate tasks, so that an exception in one does not skip the others.
      loop.execute(() -> core.close(getNowNs()));
      loop.execute(
          () -> {
            if (!isClosed.get()) {
              listener.onFailure(cause);
            }
          });
      loop.execute(() -> stopped.complete(false));
    }
  }

  @Override
  public void propose(long term, byte[] data, Object attachment) {
    loop.executeDirectly(() -> core.propose(term, ByteBuffer.wrap(data), attachment, getNowNs()));
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    return startCall(result -> core.startRead(result, getNowNs()));
  }

  @Override
  public CompletableFuture<DeliveredEntries> readDelivered(long firstIndex, long maxBytes) {
    return callCore(
        _ -> {
          long startIndex = Math.max(firstIndex, core.getLog().getBaseIndex() + 1);
          List<LogEntry> entries = new ArrayList<>();
          long byteCount = 0;
          for (long index = startIndex;
              index <= core.getDeliveredIndex() && byteCount < maxBytes;
              index++) {
            entries.add(writes.readEntry(index));
            byteCount += entries.getLast().getSize();
          }
          lastReadIndex = startIndex + entries.size() - 1;
          readerExpiryNs = getNowNs() + READER_TIMEOUT.toNanos();
          NavigableMap<Long, ByteBuffer> proposals = new TreeMap<>();
          entries.stream()
              .filter(entry -> !entry.hasVoters())
              .forEach(entry -> proposals.put(entry.index(), entry.payload().duplicate()));
          return new DeliveredEntries(
              startIndex, startIndex + entries.size() - 1, proposals, core.getDeliveredIndex());
        });
  }

  @Override
  public CompletableFuture<Long> exportSnapshot(Path directory) {
    return callCore(_ -> snapshotTaker.startSaving(core, directory))
        .thenCompose(Function.identity());
  }

  @Override
  public @Nullable String getLeaderId() {
    return leaderId;
  }

  @Override
  public Set<String> getVoterIds() {
    return Quorums.listMembers(voters);
  }

  @Override
  public Set<String> getReplicaIds() {
    Set<String> nodeIds = new HashSet<>(getVoterIds());
    RequestedVoters requested = lastVoterChange;
    if (requested != null && !requested.change().isDone()) {
      nodeIds.addAll(requested.nodeIds());
    }
    return nodeIds;
  }

  @Override
  public @Nullable String getQuarantineReason() {
    Throwable cause = failure.get();
    return cause != null ? "the replica has stopped: " + cause.getMessage() : quarantineReason;
  }

  @Override
  public void transferLeadership(String nodeId) {
    if (context.network().isReachable(nodeId)) {
      var _ =
          listener
              .prepareTransfer(nodeId)
              .whenComplete(
                  (_, _) -> submitInput(_ -> core.transferLeadership(nodeId, getNowNs())));
    }
  }

  @Override
  public void takeLeadership() {
    submitInput(_ -> core.takeLeadership(getNowNs()));
  }

  @Override
  public CompletableFuture<LogPosition> changeVoters(Set<String> nodeIds) {
    if (nodeIds.isEmpty()) {
      throw new IllegalArgumentException("nodeIds must not be empty");
    }
    List<String> sortedIds = nodeIds.stream().sorted().toList();
    CompletableFuture<LogPosition> change =
        startCall(result -> core.changeVoters(sortedIds, result, getNowNs()));
    lastVoterChange = new RequestedVoters(sortedIds, change);
    return change;
  }

  @Override
  public void close() {
    stopReplica(() -> check.stopCheck(() -> stopped.complete(false)));
  }

  /** Closes the replica, and returns whether it may be opened as {@link StartMode#RESUMED}. */
  public boolean suspend() {
    stopReplica(() -> check.suspendCheck(stopped::complete));
    return stopped.getNow(false) && !hasFailed();
  }

  /** Requires that {@link #suspend} has returned. See {@link DiskCheck#findVoteFloor}. */
  public @Nullable VoteFloor findVoteFloor() {
    return check.findVoteFloor();
  }

  private void stopReplica(Runnable stopCheck) {
    if (isClosed.getAndSet(true)) {
      return;
    }
    snapshotTaker.stopSnapshots();
    loop.execute(
        () -> {
          if (!hasFailed()) {
            core.close(getNowNs());
            stopCheck.run();
          }
        });
    stopped.join();
    installer.awaitTermination();
    snapshotTaker.awaitTermination();
    storage.log().awaitWrites();
    ownThread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    onClosed.run();
  }

  /** Holds entries back while the disk is far behind, which in turn stops the proposer. */
  private final class GuardedListener implements EntryListener {
    @Override
    public boolean canAcceptEntries() {
      return isRunning()
          && writes.getCachedBytes() <= (long) BACKLOG_WINDOW_COUNT * windowBytes
          && listener.canAcceptEntries()
          && !(listener.awaitsLeader() && canAwaitLeader())
          && listener.tryAdmitEntry(writes.getEntryBytes(core.getDeliveredIndex() + 1));
    }

    @Override
    public void onCommitted(long index, ByteBuffer data, @Nullable Object attachment) {
      listener.onCommitted(index, data, attachment);
    }

    @Override
    public void onLeaderStart(long term) {
      LOG.info("Leading group {} in term {}", groupId, term);
      listener.onLeaderStart(term);
    }

    @Override
    public void onLeaderStop() {
      LOG.info("No longer leading group {}: {}", groupId, core.getLastTermEnd());
      listener.onLeaderStop();
    }
  }
}
