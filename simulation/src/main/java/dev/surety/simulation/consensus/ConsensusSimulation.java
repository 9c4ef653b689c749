package dev.surety.simulation.consensus;

import static dev.surety.simulation.consensus.ConsensusChecker.require;

import dev.surety.simulation.cluster.Timeline;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Runs one Raft group from a seed: proposals, reads, snapshots and changes of voters under faults.
 * Then the faults stop, and the group has to commit on every voter and keep its leader.
 */
public final class ConsensusSimulation {
  /** From this seed on, groups mostly have five voters, and two disks can be faulty at once. */
  public static final long FIRST_FIVE_VOTER_SEED = 200_000_000;

  /** From this seed on, every wall clock has stopped. With five voters, that holds in odd seeds. */
  public static final long FIRST_STOPPED_CLOCK_SEED = 100_000_000;

  private static final List<String> NODE_IDS = List.of("a", "b", "c", "d", "e", "f", "g");
  private static final long FAULT_DURATION_MS = 20_000;
  private static final long RECOVERY_TIMEOUT_MS = 60_000;

  /** Longer than any delay, pause or sync that a fault has started. */
  private static final long MAX_FAULT_DELAY_MS = 6_000;

  private static final long STABLE_DURATION_MS = 5_000;
  private static final int MAX_PROPOSAL_COUNT = 6;

  private final Timeline timeline;
  private final SimulatedGroup group;
  private final ConsensusChecker checker;
  private final GroupOwner owner;
  private final ConsensusFaults faults;
  private boolean hasFaults = true;
  private long proposalCount;
  private long nextProposalNs;
  private long readCount;

  private ConsensusSimulation(long seed) {
    timeline = new Timeline(seed);
    boolean prefersFiveVoters = seed >= FIRST_FIVE_VOTER_SEED;
    group =
        new SimulatedGroup(
            timeline,
            prefersFiveVoters ? NODE_IDS : NODE_IDS.subList(0, 5),
            timeline.drawItem(List.of(0, 0, 0, 20, 150)),
            /* hasStoppedClocks= */ prefersFiveVoters
                ? seed % 2 == 1
                : seed >= FIRST_STOPPED_CLOCK_SEED);
    checker = group.checker;
    int voterCount =
        timeline.drawItem(prefersFiveVoters ? List.of(3, 5, 5, 5, 5) : List.of(1, 3, 3, 3, 5));
    owner = new GroupOwner(group, NODE_IDS.subList(0, voterCount), prefersFiveVoters);
    faults = new ConsensusFaults(group, owner);
  }

  /** Returns counts of what happened. Throws an {@link AssertionError} that names the seed. */
  public static Map<String, Long> runSeed(long seed) {
    var simulation = new ConsensusSimulation(seed);
    try {
      return simulation.run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "consensus seed %d at %d ms: %s; replicas: %s"
              .formatted(
                  seed,
                  simulation.timeline.getNowNs() / Timeline.NS_PER_MS,
                  e instanceof AssertionError ? e.getMessage() : e,
                  simulation.group.listProcesses()),
          e);
    }
  }

  private Map<String, Long> run() {
    group.listMachines().forEach(owner::startReplica);
    group.repeatOnReplicas(timeline.drawItem(List.of(30, 150, 1_000)), this::proposeEntry);
    group.repeatOnReplicas(500, this::startRead);
    long maxSnapshotIntervalMs = timeline.drawItem(List.of(500, 3_000, 30_000));
    group.repeatOnReplicas(maxSnapshotIntervalMs, process -> process.snapshots.saveSnapshot());
    group.repeatOnReplicas(maxSnapshotIntervalMs, this::compactLog);
    timeline.repeatWhile(
        () -> hasFaults, timeline.drawItem(List.of(100, 400, 2_000)), faults::injectFault);
    timeline.runFor(FAULT_DURATION_MS);
    hasFaults = false;
    faults.stopFaults();
    checkRecovery();
    Map<String, Long> counts =
        new TreeMap<>(
            Map.of(
                "steps",
                timeline.getStepCount(),
                "entries",
                checker.getCommitIndex(),
                "terms",
                (long) checker.getTermCount(),
                "unproved starts",
                group.starts.hasRecordedStart() ? 1L : 0,
                "reads",
                readCount,
                "voter changes",
                (long) owner.getFinishedMoveCount(),
                "discarded logs",
                (long) faults.getDiscardedLogCount(),
                "replaced machines",
                (long) faults.getReplacementCount(),
                "disk faults",
                (long) faults.getDiskFaultCount()));
    if (owner.prefersFiveVoters) {
      counts.put("double disk faults", (long) faults.getDoubleDiskFaultCount());
    }
    return counts;
  }

  private void checkRecovery() {
    timeline.repeatWhile(() -> true, 500, () -> group.listMachines().forEach(owner::startReplica));
    timeline.runFor(MAX_FAULT_DELAY_MS);
    waitUntil("the voters change", () -> !owner.isMoving() || faults.awaitsForcedRecovery());
    long index = checker.getCommitIndex() + 2;
    waitUntil(
        "every voter commits",
        () ->
            owner.getReplicaIds().stream().allMatch(id -> hasRecovered(id, index))
                || faults.awaitsForcedRecovery());
    if (faults.awaitsForcedRecovery()) {
      return;
    }
    int termCount = checker.getTermCount();
    long earlierReadCount = readCount;
    Map<String, LogDisk> images = new TreeMap<>();
    group.listMachines().forEach(machine -> images.put(machine.nodeId, machine.disk.copy()));
    timeline.runFor(STABLE_DURATION_MS);
    require(checker.getTermCount() == termCount, "liveness: the leader changed without a fault");
    require(readCount > earlierReadCount, "liveness: no read succeeds");
    require(
        group.listProcesses().stream().noneMatch(each -> each.snapshots.hasAcquiredSnapshots()),
        "liveness: a snapshot is never released");
    group.starts.checkImages(owner, images);
  }

  private boolean hasRecovered(String nodeId, long index) {
    ReplicaProcess process = group.getMachine(nodeId).process;
    return process != null
        && process.getQuarantineReason() == null
        && process.getCore().getDeliveredIndex() >= index;
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    for (long waitedMs = 0; !condition.getAsBoolean(); waitedMs += 100) {
      require(waitedMs < RECOVERY_TIMEOUT_MS, "liveness: timeout before %s", description);
      timeline.runFor(100);
    }
  }

  /** Afterwards the log is kept, as a node keeps it while a follower catches up. */
  private void compactLog(ReplicaProcess process) {
    if (hasFaults) {
      process.compactLog();
    }
  }

  private void proposeEntry(ReplicaProcess process) {
    CheckedListener listener = process.listener;
    // A follower can catch up only if the load is below what the smallest window carries.
    boolean isDue = hasFaults || timeline.getNowNs() >= nextProposalNs;
    if (isDue
        && listener.getLeadingTerm() > 0
        && listener.getProposalCount() < MAX_PROPOSAL_COUNT) {
      nextProposalNs = timeline.getNowNs() + 500 * Timeline.NS_PER_MS;
      listener.proposeEntry(process, ++proposalCount);
    }
  }

  private void startRead(ReplicaProcess process) {
    long commitIndex = checker.getCommitIndex();
    var barrier = new CompletableFuture<Void>();
    barrier.thenRun(
        () -> {
          readCount++;
          boolean isCurrent = process.listener.hasApplied(commitIndex);
          // In a step of its own, because the future would swallow the error.
          timeline.schedule(
              0, () -> require(isCurrent, "stale read: %s lacked entry %d", process, commitIndex));
        });
    process.getCore().startRead(barrier, process.getNowNs());
  }
}
