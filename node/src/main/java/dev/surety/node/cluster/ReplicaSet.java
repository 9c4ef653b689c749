package dev.surety.node.cluster;

import dev.surety.core.metadata.Groups;
import dev.surety.node.FailureHandler;
import dev.surety.node.Replica;
import dev.surety.node.storage.CorruptStateException;
import dev.surety.node.storage.StoreStoppedException;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.CorruptLogException;
import dev.surety.raft.KnownVoters;
import dev.surety.raft.ReplicatedLog;
import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.node.RaftNode;
import dev.surety.raft.wal.FullDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's open replicas. One thread opens, rebuilds and deletes them; any thread may look them
 * up.
 */
public final class ReplicaSet implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSet.class);
  private static final int MAX_PARALLEL_OPEN_COUNT = 16;
  private static final Duration MAX_SYNC_TIME = Duration.ofSeconds(5);

  /** {@code appliedIndex} is what the replica had applied when it met the error {@code cause}. */
  private record Rebuild(long appliedIndex, String cause) {}

  private final String nodeId;
  private final RaftNode raft;
  private final BiFunction<Integer, Replica.Observer, Replica> createReplica;
  private final Runnable onStatusChange;
  private final RebuildCheck rebuildCheck;
  private final FailureHandler failures;
  private final Map<Integer, Entry> entries = new ConcurrentSkipListMap<>();

  /** By group, the last rebuild of its state from the log that it has now. */
  private final Map<Integer, Rebuild> lastRebuilds = new HashMap<>();

  private final AtomicLong rebuildCount = new AtomicLong();

  public ReplicaSet(
      String nodeId,
      RaftNode raft,
      BiFunction<Integer, Replica.Observer, Replica> createReplica,
      Runnable onStatusChange,
      RebuildCheck rebuildCheck,
      FailureHandler failures) {
    this.rebuildCheck = rebuildCheck;
    this.nodeId = nodeId;
    this.raft = raft;
    this.createReplica = createReplica;
    this.onStatusChange = onStatusChange;
    this.failures = failures;
  }

  public @Nullable Replica getReplica(int group) {
    Entry entry = entries.get(group);
    return entry == null ? null : entry.replica;
  }

  public @Nullable ReplicatedLog getLog(int group) {
    Entry entry = entries.get(group);
    return entry == null ? null : entry.log;
  }

  public boolean isStored(int group) {
    return raft.getStoredGroupIds().contains(Groups.getName(group));
  }

  public List<ReplicaStatus> listStatuses() {
    return entries.values().stream().map(Entry::getStatus).toList();
  }

  /**
   * Returns why a replica cannot vote or restart, if no open replica's status shows it, or null.
   */
  @Nullable String findNotReadyReason(ClusterMetadata metadata) {
    for (int group : Groups.listGroups(metadata)) {
      if (!entries.containsKey(group)
          && Groups.getPlacement(metadata, group).getReplicaIdsList().contains(nodeId)) {
        return "The replica of " + Groups.getName(group) + " is being opened";
      }
    }
    if (isDiskHung()) {
      return "A write of the log has waited for the disk for over "
          + MAX_SYNC_TIME.toSeconds()
          + " s";
    }
    return raft.hasDamagedSegment() ? "A damaged segment of the log is being replaced" : null;
  }

  public boolean isDiskHung() {
    return raft.getSyncTime().compareTo(MAX_SYNC_TIME) > 0;
  }

  long getRebuildCount() {
    return rebuildCount.get();
  }

  /** Has {@code replica} rebuilt once that is safe, if {@code failure} was caused by damage. */
  void reportDamage(int group, Replica replica, Throwable failure) {
    Entry entry = entries.get(group);
    Throwable damage = findCorruption(failure);
    if (damage != null && entry != null && entry.replica.equals(replica) && entry.damage == null) {
      entry.damage = damage;
      LOG.atError()
          .addKeyValue("group", entry.name)
          .addKeyValue("cause", damage.getMessage())
          .log("The scrub found a damaged replica");
    }
  }

  /** Opens what is placed or stored here, rebuilds what is corrupt, and deletes what has moved. */
  public void reconcileReplicas(ClusterMetadata metadata, List<Integer> groups, ClusterView view)
      throws IOException {
    Set<String> storedNames = raft.getStoredGroupIds();
    List<Runnable> openings = new ArrayList<>();
    for (int group : groups) {
      Placement placement = Groups.getPlacement(metadata, group);
      Entry entry = entries.get(group);
      boolean placedHere = Groups.includes(placement, nodeId);
      if (entry == null) {
        if (placedHere || storedNames.contains(Groups.getName(group))) {
          openings.add(() -> openPlacedReplica(group, placement, metadata.getPartitionsStarted()));
        }
      } else if (entry.corruption != null) {
        discardReplica(entry, entry.corruption, placement);
      } else if (entry.needsReopening) {
        LOG.atWarn()
            .addKeyValue("group", entry.name)
            .log("Reopening a replica after a full or hung disk");
        entry.suspendReplica();
      } else if (entry.damage != null
          && rebuildCheck.claimRebuild(
              group, placement.getReplicaIdsList(), entry::setRebuildAnnounced)) {
        discardReplica(entry, entry.damage, placement);
      } else if (isOutdatedSoleVoter(entry, placement)) {
        String message =
            "It ran alone from an old copy, but its group has the replicas "
                + placement.getReplicaIdsList();
        discardReplica(entry, new CorruptLogException(message), placement);
      } else if (!placedHere && hasLeftGroup(group, placement, view)) {
        deleteReplica(entry);
      }
    }
    runInParallel(openings);
  }

  /**
   * Returns the applied index of a closed replica's database if that is intact and beyond {@code
   * logIndex}, and otherwise 0.
   */
  public long readStateIndexBeyond(int group, long logIndex) throws IOException {
    Replica replica = new Entry(group).replica;
    try {
      replica.openState();
      long appliedIndex = replica.getStatus().getAppliedIndex();
      if (appliedIndex <= logIndex) {
        return 0;
      }
      replica.verifyState();
      return appliedIndex;
    } catch (CorruptStateException e) {
      return 0;
    } finally {
      replica.closeState();
    }
  }

  /** Gives up the log of a closed replica, and sets its database and snapshots aside. */
  public void discardClosedReplica(int group) throws IOException {
    var entry = new Entry(group);
    entry.replica.removeState(/* corrupt= */ true);
    raft.getStoredLogs().discardLog(entry.name);
  }

  /** Opens {@code groups} with only the replicas of {@code metadata} as their voters. */
  public void forceReplicas(ClusterMetadata metadata, List<Integer> groups) {
    List<Runnable> openings = new ArrayList<>();
    for (int group : groups) {
      List<String> voterIds = Groups.getPlacement(metadata, group).getReplicaIdsList();
      if (voterIds.contains(nodeId)) {
        openings.add(() -> openReplica(group, KnownVoters.of(voterIds), /* forced= */ true));
      }
    }
    runInParallel(openings);
  }

  /** Does nothing if the replica is open. A failure goes to the failure handler. */
  void openReplica(int group, KnownVoters voters, boolean forced) {
    List<String> voterIds = voters.nodeIds();
    if (entries.containsKey(group)) {
      return;
    }
    var entry = new Entry(group);
    try {
      if (voterIds.equals(List.of(nodeId)) && !raft.isUncheckedCopy(entry.name)) {
        repairSnapshot(group);
      }
      if (forced || raft.isUncheckedCopy(entry.name)) {
        removeStateForRecovery(new Entry(group), voterIds.equals(List.of(nodeId)));
      }
      if (entry.replica.openState() && !isStored(group)) {
        throw new CorruptLogException("The state of " + entry.name + " has no Raft log");
      }
      ReplicatedLog log =
          forced
              ? raft.openLogForced(entry.name, voterIds, entry.replica)
              : raft.openLog(entry.name, voters, entry.replica);
      entry.log = log;
      entry.replica.attachLog(log);
    } catch (IOException | RuntimeException e) {
      entry.onReplicaFailure(e);
    }
    entries.put(group, entry);
    onStatusChange.run();
  }

  @Override
  public void close() {
    runInParallel(entries.values().stream().<Runnable>map(each -> each::closeReplica).toList());
  }

  private void openPlacedReplica(int group, Placement placement, boolean groupHasStarted) {
    boolean stored = isStored(group);
    boolean moved = placement.getMoveCount() > 0;
    // Empty replicas that know their voters start a new group, unless they are marked as lost.
    if (!stored && !moved && groupHasStarted) {
      try {
        raft.getStoredLogs().markLostIfEmpty(Groups.getName(group));
      } catch (IOException e) {
        failures.failNode("Cannot open the replica of " + Groups.getName(group), e);
        return;
      }
    }
    var voters =
        new KnownVoters(
            stored || !moved ? placement.getReplicaIdsList() : List.of(),
            LogPositions.of(placement.getVotersTerm(), placement.getVotersIndex()));
    openReplica(group, voters, /* forced= */ false);
  }

  private static @Nullable Throwable findCorruption(Throwable failure) {
    Throwable corruption = null;
    for (Throwable each = failure; each != null; each = each.getCause()) {
      if (each instanceof CorruptStateException || each instanceof CorruptLogException) {
        corruption = each;
      }
    }
    return corruption;
  }

  /** Such a replica has entries of its own, with terms and indexes that its group has used too. */
  private boolean isOutdatedSoleVoter(Entry entry, Placement placement) {
    ReplicatedLog log = entry.log;
    return log != null
        && !placement.getReplicaIdsList().equals(List.of(nodeId))
        && log.getQuarantineReason() == null
        && log.getVoterIds().equals(Set.of(nodeId));
  }

  /**
   * A state that is ahead of a recovered or copied log would skip new entries, so the log rebuilds
   * it. Such a state may be the last copy of its entries: it becomes the snapshot of a sole
   * survivor. Among several it is set aside, because without a term it cannot be compared with
   * their logs.
   */
  private void removeStateForRecovery(Entry entry, boolean soleSurvivor) throws IOException {
    boolean coveredByLog = false;
    try {
      entry.replica.openState();
      long appliedIndex = entry.replica.getStatus().getAppliedIndex();
      coveredByLog = appliedIndex <= raft.getStoredLogs().readLastIndex(entry.name);
      if (!coveredByLog && soleSurvivor) {
        entry.replica.verifyState();
        raft.getStoredLogs().importSnapshot(entry.name, appliedIndex, entry.replica);
        coveredByLog = true;
      }
    } catch (CorruptStateException e) {
      LOG.atError()
          .addKeyValue("group", entry.name)
          .addKeyValue("cause", e.getMessage())
          .log("Recovering from the log alone");
    } finally {
      entry.replica.closeState();
    }
    entry.replica.removeState(/* corrupt= */ !coveredByLog);
  }

  /** A sole replica has no other source for a lost snapshot than its own state. */
  private void repairSnapshot(int group) throws IOException {
    String damage = raft.getStoredLogs().findDamage(Groups.getName(group));
    if (damage == null) {
      return;
    }
    var entry = new Entry(group);
    try {
      if (entry.replica.openState()) {
        entry.replica.verifyState();
        long appliedIndex = entry.replica.getStatus().getAppliedIndex();
        if (raft.getStoredLogs().replaceSnapshots(entry.name, appliedIndex, entry.replica)) {
          LOG.atWarn()
              .addKeyValue("group", entry.name)
              .addKeyValue("cause", damage)
              .log("Replaced a damaged snapshot with the replica's state");
        }
      }
    } catch (CorruptStateException e) {
      LOG.atError()
          .addKeyValue("group", entry.name)
          .addKeyValue("cause", e.getMessage())
          .log("The replica's state cannot replace its damaged snapshot");
    } finally {
      entry.replica.closeState();
    }
  }

  /** The local metadata may be old, so the group's leader has to agree. */
  private boolean hasLeftGroup(int group, Placement placement, ClusterView view) {
    ClusterView.Leader leader = view.getLeader(group);
    return leader != null
        && !Groups.isMoving(placement)
        && Set.copyOf(leader.replica().getVoterIdsList())
            .equals(Set.copyOf(placement.getReplicaIdsList()));
  }

  private void deleteReplica(Entry entry) throws IOException {
    entry.closeReplica();
    entry.replica.removeState(/* corrupt= */ false);
    raft.getStoredLogs().deleteLog(entry.name);
    LOG.atInfo().addKeyValue("group", entry.name).log("Deleted a replica that moved away");
  }

  /**
   * The next reconciliation opens the replica again with an empty state. Its own snapshot and log
   * rebuild that. If such a rebuild does not get as far as the state before it, or meets the same
   * error, the replica catches up from the others before it votes.
   */
  private void discardReplica(Entry entry, Throwable corruption, Placement placement)
      throws IOException {
    var rebuild =
        new Rebuild(
            entry.replica.getStatus().getAppliedIndex(), String.valueOf(corruption.getMessage()));
    Rebuild previous = lastRebuilds.put(entry.group, rebuild);
    boolean hasRebuildFailed =
        previous != null
            && (entry.log == null
                || rebuild.appliedIndex() < previous.appliedIndex()
                || rebuild.cause().equals(previous.cause()));
    boolean keepsLog = corruption instanceof CorruptStateException && !hasRebuildFailed;
    if (!keepsLog && placement.getReplicaIdsList().equals(List.of(nodeId))) {
      throw new IOException(
          ("The only replica of %s is corrupt; start the node again, and if that fails too,"
                  + " restore the data directory from a backup: %s")
              .formatted(entry.name, corruption.getMessage()),
          corruption);
    }
    LOG.atError()
        .addKeyValue("group", entry.name)
        .addKeyValue("cause", corruption.getMessage())
        .log("Rebuilding a corrupt replica from {}", keepsLog ? "its log" : "the other nodes");
    rebuildCount.incrementAndGet();
    entry.suspendReplica();
    entry.replica.removeState(/* corrupt= */ true);
    if (!keepsLog) {
      lastRebuilds.remove(entry.group);
      raft.getStoredLogs().discardLog(entry.name);
    }
  }

  private static void runInParallel(List<Runnable> tasks) {
    try (ExecutorService threads = Executors.newFixedThreadPool(MAX_PARALLEL_OPEN_COUNT)) {
      tasks.forEach(threads::execute);
    }
  }

  private final class Entry implements Replica.Observer {
    private final int group;
    private final String name;
    private final Replica replica;
    private volatile @Nullable ReplicatedLog log;
    private volatile boolean needsReopening;
    private volatile boolean isRebuildAnnounced;
    private volatile @Nullable Throwable corruption;

    /** What the scrub found. Unlike {@code corruption}, it has not stopped the replica. */
    private volatile @Nullable Throwable damage;

    Entry(int group) {
      this.group = group;
      this.name = Groups.getName(group);
      this.replica = createReplica.apply(group, this);
    }

    @Override
    public void onStatusChange() {
      onStatusChange.run();
    }

    @Override
    public void onReplicaFailure(Throwable cause) {
      Throwable found = findCorruption(cause);
      if (found != null) {
        corruption = found;
      }
      for (Throwable each = cause; each != null; each = each.getCause()) {
        if (each instanceof StoreStoppedException || FullDisk.lacksDescriptor(each)) {
          needsReopening = true;
        }
      }
      // Later failures of such a replica are consequences of the first.
      if (corruption == null && !needsReopening) {
        failures.failNode("The replica of " + name + " cannot continue", cause);
      }
    }

    void setRebuildAnnounced(boolean isAnnounced) {
      isRebuildAnnounced = isAnnounced;
    }

    ReplicaStatus getStatus() {
      ReplicaStatus.Builder status = replica.getStatus().setPartition(group);
      Throwable found = damage;
      if (found != null) {
        status.setDamage(String.valueOf(found.getMessage()));
      }
      ReplicatedLog current = log;
      if (current == null || corruption != null || isRebuildAnnounced) {
        return status.setLeading(false).setQuarantineReason("its state is corrupt").build();
      }
      return status
          .setLeaderId(Objects.requireNonNullElse(current.getLeaderId(), ""))
          .setQuarantineReason(Objects.requireNonNullElse(current.getQuarantineReason(), ""))
          .addAllVoterIds(current.getVoterIds())
          .build();
    }

    /** Closes the replica until the next reconciliation. */
    void suspendReplica() {
      entries.remove(group);
      raft.suspendLog(name);
      closeReplica();
    }

    void closeReplica() {
      entries.remove(group);
      ReplicatedLog current = log;
      if (current != null) {
        current.close();
      }
      replica.closeState();
    }
  }
}
