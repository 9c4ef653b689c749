package dev.surety.raft.node;

import dev.surety.raft.CorruptLogException;
import dev.surety.raft.KnownVoters;
import dev.surety.raft.LogListener;
import dev.surety.raft.PeerNetwork;
import dev.surety.raft.RaftNodeOptions;
import dev.surety.raft.ReplicatedLog;
import dev.surety.raft.RestoreRecord;
import dev.surety.raft.SnapshotPolicy;
import dev.surety.raft.StartMode;
import dev.surety.raft.consensus.VoteFloor;
import dev.surety.raft.net.PeerTransport;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.replica.LogCompactor;
import dev.surety.raft.replica.LogPurger;
import dev.surety.raft.replica.ReceiveBudget;
import dev.surety.raft.replica.Replica;
import dev.surety.raft.replica.ReplicaContext;
import dev.surety.raft.replica.ReplicaService;
import dev.surety.raft.replica.ReplicaStorage;
import dev.surety.raft.snapshot.Throttle;
import dev.surety.raft.trust.MarkerRules;
import dev.surety.raft.wal.DiskIdentity;
import dev.surety.raft.wal.GroupLog;
import dev.surety.raft.wal.LogStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's replicas, their shared write-ahead log and the peer network. Thread-safe. */
public final class RaftNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);

  private static final long COMPACTION_MILLIS = 1000;
  private static final long MARKER_RENEWAL_MILLIS = 10_000;
  private static final long FIRST_SCRUB_MILLIS = 60_000;
  private static final long SEGMENT_SCRUB_MILLIS = 10_000;
  private static final int MIN_SEGMENT_BYTES = 16 << 10;
  private static final int MAX_SEGMENT_BYTES = 16 << 20;
  private static final int MIN_RETAINED_SEGMENT_COUNT = 4;

  /** Grows on demand. Every source of its tasks has only a bounded number outstanding. */
  private static final Executor BLOCKING_EXECUTOR =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          10,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("raft-blocking-", 1).factory());

  private final Map<String, Replica> replicas = new ConcurrentHashMap<>();
  private volatile String clusterId = "";
  private volatile Predicate<String> hasHungDisk = _ -> false;
  private final boolean isDeclaredRestored;
  private volatile RestoreRecord restores = RestoreRecord.NONE;
  private final LogStore store;
  private final PeerTransport transport;
  private final ReplicaContext context;
  private final LogCompactor compactor;
  private final StoredLogs storedLogs;

  /** The closed groups that need no new disk check in this process. */
  private final Set<String> suspendedGroupIds = ConcurrentHashMap.newKeySet();

  /**
   * By suspended group, what its replica would forget with its log. Never stored, because a disk
   * that is set back would then claim too little.
   */
  private final Map<String, VoteFloor> suspendedFloors = new ConcurrentHashMap<>();

  /** Belongs to the timer's task. */
  private long scrubbedSequence;

  private final ScheduledExecutorService timer =
      new ScheduledThreadPoolExecutor(
          2,
          Thread.ofPlatform().daemon().name("raft-timer-", 1).factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private final GroupClaims claims = new GroupClaims(timer::isShutdown, replicas::remove);

  private RaftNode(RaftNodeOptions options) throws IOException {
    isDeclaredRestored = options.disk().isRestored();
    SnapshotPolicy policy = options.snapshots();
    int segmentBytes =
        Math.clamp(
            policy.retainedLogBytes() / MIN_RETAINED_SEGMENT_COUNT,
            MIN_SEGMENT_BYTES,
            MAX_SEGMENT_BYTES);
    Path snapshotsDirectory = options.dataDirectory().resolve("snapshots");
    transport =
        new PeerTransport(
            options,
            BLOCKING_EXECUTOR,
            (nodeId, isConnected) ->
                replicas
                    .values()
                    .forEach(replica -> replica.onConnectionChange(nodeId, isConnected)));
    try {
      store = new LogStore(options.dataDirectory(), segmentBytes, options.disk());
    } catch (IOException | RuntimeException e) {
      transport.close();
      throw e;
    }
    storedLogs = new StoredLogs(options.nodeId(), store, snapshotsDirectory, claims);
    context =
        new ReplicaContext(
            options,
            System.currentTimeMillis(),
            () -> clusterId,
            () -> restores,
            nodeId -> hasHungDisk.test(nodeId),
            transport,
            BLOCKING_EXECUTOR,
            new Throttle(policy.installBytesPerSecond()),
            new ReceiveBudget(options.limits().sendBufferBytes()));
    compactor =
        new LogCompactor(
            store,
            replicas,
            snapshotsDirectory,
            Math.max(MIN_RETAINED_SEGMENT_COUNT, policy.retainedLogBytes() / segmentBytes),
            segmentBytes);
  }

  /** Locks and recovers the data directory, and starts to listen for peers. */
  public static RaftNode open(RaftNodeOptions options) throws IOException {
    var node = new RaftNode(options);
    try {
      var sendThrottle = new Throttle(options.snapshots().installBytesPerSecond());
      new ReplicaService(node.replicas, node::describeAbsence, BLOCKING_EXECUTOR, sendThrottle)
          .registerHandlers(node.transport);
      node.transport.start();
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }

    node.timer.scheduleWithFixedDelay(
        node::compactLog, COMPACTION_MILLIS, COMPACTION_MILLIS, TimeUnit.MILLISECONDS);
    node.timer.scheduleWithFixedDelay(
        node::renewMarker, MARKER_RENEWAL_MILLIS, MARKER_RENEWAL_MILLIS, TimeUnit.MILLISECONDS);
    node.timer.scheduleWithFixedDelay(
        node::scrubNextSegment, FIRST_SCRUB_MILLIS, SEGMENT_SCRUB_MILLIS, TimeUnit.MILLISECONDS);
    return node;
  }

  /** Tells a stopping replica which peers could not answer its next disk check. */
  public void setHungDiskCheck(Predicate<String> check) {
    hasHungDisk = check;
  }

  /**
   * Keeps each group's entries from the index that {@code getRetainedIndex} returns, as long as the
   * log is within four times its retained size. {@link Long#MAX_VALUE} keeps none.
   */
  public void setRetention(ToLongFunction<String> getRetainedIndex) {
    compactor.setRetention(getRetainedIndex);
  }

  /** Names the cluster that this node's data belongs to. Disk checks fail between clusters. */
  public void setClusterId(String id) {
    clusterId = id;
  }

  /**
   * Returns the disks, by node id, of the restores that this node's replicas wait for. A group
   * needs a restore if most of its disks are copies or lost, because it may have forgotten entries.
   */
  public Map<String, Long> getUnrecordedRestores() {
    Map<String, Long> diskIds = new TreeMap<>();
    replicas.values().forEach(replica -> diskIds.putAll(replica.getUnrecordedRestore()));
    return diskIds;
  }

  /**
   * Returns the starts, by node id, that this node's replicas wait to have in {@link
   * RestoreRecord#startIds}, because most disks of their groups may be old images.
   */
  public Map<String, Long> getUnrecordedStarts() {
    Map<String, Long> startIds = new TreeMap<>();
    replicas.values().forEach(replica -> startIds.putAll(replica.getUnrecordedStarts()));
    return startIds;
  }

  /** Whether the operator has said that the directory is a copy, for this start. */
  public boolean isDeclaredRestored() {
    return isDeclaredRestored;
  }

  /** Requires that {@code record} is durable, and known to this node's state machines. */
  public void setRestoreRecord(RestoreRecord record) {
    restores = record;
  }

  /**
   * Makes the replicas ignore the messages and disk reports of each node for which {@code filter}
   * is false. It is called on I/O threads, and must not block.
   */
  public void setReplicaFilter(Predicate<String> filter) {
    transport.setReplicaFilter(filter);
  }

  /** Returns null unless the group is neither stored nor placed on this node. */
  private @Nullable DiskReport describeAbsence(String groupId) {
    RestoreRecord record = restores;
    List<String> placedIds = record.placedIds().get(groupId);
    if (placedIds == null
        || placedIds.contains(context.options().nodeId())
        || getStoredGroupIds().contains(groupId)) {
      return null;
    }
    return DiskReport.newBuilder()
        .setIsAbsent(true)
        .addAllPlacedIds(placedIds)
        .setCondition(DiskCondition.DAMAGED)
        .setClusterId(clusterId)
        .setDiskId(store.getIdentity().getMarker().getDiskId())
        .setRecoveryCount(record.recoveryCount())
        .putAllRestoredDiskIds(record.diskIds())
        .build();
  }

  /** Returns whether the data directory has {@code diskId}, or is a copy of one that had it. */
  public boolean descendsFromDisk(long diskId) {
    return MarkerRules.hasHadDiskId(store.getIdentity().getMarker(), diskId)
        || store.listCheckedDiskIds().contains(diskId);
  }

  /**
   * Returns whether the group's data is an undamaged copy, and has not passed the disk check since.
   */
  public boolean isUncheckedCopy(String groupId) {
    return store
            .describeDisk()
            .getCondition(store.getGroup(groupId).getState(), /* hasEntries= */ false)
        == DiskCondition.COPIED;
  }

  public DiskIdentity getDiskIdentity() {
    return store.getIdentity();
  }

  /** Returns the duration of the log's current or latest write, or 0 after a second without one. */
  public Duration getSyncTime() {
    return store.getSyncTime();
  }

  /**
   * Returns whether, within {@code duration}, only small messages of {@code nodeId} have arrived.
   */
  public boolean hasStalledWithin(String nodeId, Duration duration) {
    return transport.hasStalledWithin(nodeId, duration);
  }

  public LogPurger createPurger() {
    return new LogPurger(store, replicas, compactor, claims.getExclusiveLock());
  }

  public StoredLogs getStoredLogs() {
    return storedLogs;
  }

  public PeerNetwork getNetwork() {
    return transport;
  }

  /**
   * Starts this node's replica of {@code groupId}. Calls {@link LogListener#loadSnapshot} before it
   * returns if there is a snapshot. Different groups may be opened in parallel.
   *
   * @param groupId a letter followed by letters, digits, underscores and hyphens
   */
  public ReplicatedLog openLog(String groupId, KnownVoters voters, LogListener listener)
      throws IOException {
    StartMode mode = suspendedGroupIds.remove(groupId) ? StartMode.RESUMED : StartMode.CHECKED;
    return openReplica(groupId, voters, listener, mode);
  }

  /**
   * Closes a replica that this process will open again. Unless its log is discarded meanwhile, it
   * keeps the result of its disk check, so it then waits for no other voter.
   */
  public void suspendLog(String groupId) {
    Replica replica = replicas.get(groupId);
    if (replica == null) {
      return;
    }
    if (replica.suspend()) {
      suspendedGroupIds.add(groupId);
    }
    suspendedFloors.compute(groupId, (_, _) -> replica.findVoteFloor());
  }

  /**
   * Returns whether the write-ahead log still has a damaged segment, at which a start would cut it.
   */
  public boolean hasDamagedSegment() {
    return store.getDamagedSequence() > 0;
  }

  /**
   * Like {@link #openLog}, for an operator's forced recovery: makes {@code survivorIds} the only
   * voters, and continues with the newest log among them. Acknowledged entries may be lost. Every
   * survivor must be opened this way, with a listener that has no state of its own: state that is
   * ahead of the log would make it skip new entries. Any other replica that returns with entries
   * fails with a {@link CorruptLogException}.
   */
  public ReplicatedLog openLogForced(String groupId, List<String> survivorIds, LogListener listener)
      throws IOException {
    if (!survivorIds.contains(context.options().nodeId())) {
      throw new IllegalArgumentException(
          "survivorIds " + survivorIds + " must include " + context.options().nodeId());
    }
    LOG.warn(
        "Forcing a recovery of group {} from {}; acknowledged entries may be lost",
        groupId,
        survivorIds);
    return openReplica(groupId, KnownVoters.of(survivorIds), listener, StartMode.FORCED);
  }

  public ReplicatedLog openReplica(
      String groupId, KnownVoters voters, LogListener listener, StartMode mode) throws IOException {
    claims.claimGroup(groupId);
    try {
      boolean isSoleVoter = voters.nodeIds().equals(List.of(context.options().nodeId()));
      ReplicaStorage storage =
          mode == StartMode.FORCED
              ? storedLogs.openStorage(groupId)
              : storedLogs.openStorage(groupId, _ -> !isSoleVoter);
      var replica =
          new Replica(
              context,
              storage,
              voters,
              mode,
              suspendedFloors.get(groupId),
              listener,
              () -> claims.releaseGroup(groupId));
      suspendedFloors.remove(groupId);
      replicas.put(groupId, replica);
      replica.awaitPendingWork();
      return replica;
    } catch (IOException | RuntimeException e) {
      claims.releaseGroup(groupId);
      throw e;
    } finally {
      claims.releaseSharedLock();
    }
  }

  /** Returns the groups that have data on this node, open or not. */
  public Set<String> getStoredGroupIds() {
    return store.listGroups().stream()
        .filter(log -> log.getState() != null)
        .map(GroupLog::getGroupId)
        .collect(Collectors.toSet());
  }

  private void renewMarker() {
    try {
      store.getIdentity().renewMarker();
    } catch (IOException e) {
      LOG.warn("Cannot renew the marker of the data directory: {}", e.toString());
    }
  }

  private void scrubNextSegment() {
    long sequence = Math.max(scrubbedSequence + 1, store.getFirstSequence());
    scrubbedSequence = sequence > store.getLastSequence() ? store.getFirstSequence() : sequence;
    try {
      store.verifySegment(scrubbedSequence);
    } catch (IOException e) {
      LOG.debug("Cannot verify log segment {}, which may have been deleted", scrubbedSequence, e);
    }
  }

  private void compactLog() {
    if (claims.getExclusiveLock().tryLock()) {
      try {
        if (!timer.isShutdown()) {
          compactor.runPass();
        }
      } catch (IOException | RuntimeException e) {
        LOG.warn("Cannot compact the write-ahead log: {}", e.toString());
      } finally {
        claims.getExclusiveLock().unlock();
      }
    }
  }

  /** Closes every open replica, the network and the write-ahead log. */
  @Override
  public void close() {
    timer.shutdown();
    claims.getExclusiveLock().lock();
    try {
      replicas.values().forEach(Replica::close);
      transport.close();
      store.close();
    } catch (IOException e) {
      LOG.warn("Cannot close the write-ahead log: {}", e.toString());
    } finally {
      claims.getExclusiveLock().unlock();
    }
  }
}
