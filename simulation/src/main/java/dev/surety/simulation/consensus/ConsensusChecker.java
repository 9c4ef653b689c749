package dev.surety.simulation.consensus;

import dev.surety.raft.consensus.LogEntry;
import dev.surety.raft.consensus.RaftCore;
import dev.surety.raft.consensus.RaftLog;
import dev.surety.raft.proto.Voters;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Raft's safety properties. It shares no decision with the production code. */
final class ConsensusChecker {
  private record Position(long term, long index) {}

  private record WrittenEntry(LogEntry entry, long previousTerm) {}

  /** {@code commitTerm} is the term of the leader that committed the entry. */
  private record CommittedEntry(LogEntry entry, long commitTerm) {}

  /** {@code runId} is of the process that discarded it. */
  record DiscardedLog(LogDisk disk, long runId) {}

  /** The nodes whose disks may lack what they have acknowledged, until each has caught up. */
  final Set<String> faultyDiskIds = new HashSet<>();

  /** The last step of a run deliberately loses committed entries. */
  boolean hasInstalledImages;

  /** By node id, the replicas that discard their logs at once, until each has caught up. */
  final Map<String, ReplicaProcess> discardedReplicas = new HashMap<>();

  /** By node id, what each of {@link #discardedReplicas} had when it discarded its log. */
  final Map<String, DiscardedLog> discardedLogs = new HashMap<>();

  /** The nodes whose replica has been out of quarantine at least once. */
  final Set<String> readyIds = new HashSet<>();

  private final Function<String, Machine> getMachine;
  private final Map<Long, ReplicaProcess> leaders = new HashMap<>();
  private final Map<Position, WrittenEntry> writtenEntries = new HashMap<>();
  private final List<CommittedEntry> committed = new ArrayList<>();

  /** The voters of the leader that committed the last committed entry. */
  private Voters commitVoters = Voters.getDefaultInstance();

  ConsensusChecker(Function<String, Machine> getMachine) {
    this.getMachine = getMachine;
  }

  long getCommitIndex() {
    return committed.size();
  }

  LogEntry getCommittedEntry(long index) {
    require(index <= getCommitIndex(), "state machine safety: entry %d is not committed", index);
    return committed.get(Math.toIntExact(index - 1)).entry();
  }

  /** Whether the promises cover {@code voterIds} if the disk of {@code nodeId} is faulty too. */
  boolean toleratesFaultyDisks(List<String> voterIds, @Nullable String nodeId) {
    long faultyCount =
        voterIds.stream().filter(id -> id.equals(nodeId) || faultyDiskIds.contains(id)).count();
    return faultyCount <= Math.max(1, (voterIds.size() - 1) / 2);
  }

  int getTermCount() {
    return leaders.size();
  }

  /** By induction, logs that share a position are equal up to it. */
  void checkLogMatching(RaftLog log, List<LogEntry> newEntries) {
    for (LogEntry entry : newEntries) {
      var written = new WrittenEntry(entry, log.getTerm(entry.index() - 1));
      var position = new Position(entry.term(), entry.index());
      WrittenEntry earlier = writtenEntries.putIfAbsent(position, written);
      require(earlier == null || earlier.equals(written), "log matching: two %s", position);
    }
  }

  void checkReplica(ReplicaProcess process) {
    RaftCore core = process.getCore();
    if (core.isLeader()) {
      ReplicaProcess earlier = leaders.putIfAbsent(core.getTerm(), process);
      require(
          earlier == null || earlier == process, "election safety: %s and %s", earlier, process);
      if (earlier == null) {
        checkLeaderCompleteness(process);
      }
    }
    recordCommits(process);
    if (process.getQuarantineReason() == null
        && getMachine.apply(core.getNodeId()) == process.machine
        && !process.machine.hasUncheckedPredecessor) {
      discardedReplicas.computeIfPresent(core.getNodeId(), (_, old) -> old == process ? old : null);
      discardedLogs.keySet().retainAll(discardedReplicas.keySet());
      readyIds.add(core.getNodeId());
      faultyDiskIds.remove(core.getNodeId());
    }
    checkDurability(commitVoters.getNodeIdsList());
    checkDurability(commitVoters.getOldNodeIdsList());
  }

  private void checkLeaderCompleteness(ReplicaProcess leader) {
    for (CommittedEntry each : committed.reversed()) {
      if (each.commitTerm() < leader.getCore().getTerm()) {
        require(
            hasEntry(leader.getCore().getLog(), each.entry()),
            "leader completeness: %s lacks entry %d",
            leader,
            each.entry().index());
        return;
      }
    }
  }

  private void recordCommits(ReplicaProcess process) {
    RaftLog log = process.getCore().getLog();
    long knownIndex = Math.min(log.getCommitIndex(), getCommitIndex());
    require(
        knownIndex == 0 || hasEntry(log, getCommittedEntry(knownIndex)),
        "state machine safety: %s committed another entry %d",
        process,
        knownIndex);
    // An earlier term's entry on a majority can still be overwritten (figure 8 of the Raft paper).
    require(
        knownIndex == log.getCommitIndex()
            || log.getTerm(log.getCommitIndex()) == process.getCore().getTerm(),
        "commit rule: %s committed without an entry of its term",
        process);
    for (long index = knownIndex + 1; index <= log.getCommitIndex(); index++) {
      WrittenEntry written = writtenEntries.get(new Position(log.getTerm(index), index));
      committed.add(
          new CommittedEntry(Objects.requireNonNull(written).entry(), process.getCore().getTerm()));
      commitVoters = log.getVotersAt(log.getLastIndex());
    }
  }

  /** A majority has stored the last committed entry, and by log matching all earlier ones. */
  private void checkDurability(List<String> voterIds) {
    int holderCount = 0;
    for (String voterId : voterIds) {
      LogEntry entry = committed.getLast().entry();
      DiscardedLog discarded = discardedLogs.get(voterId);
      if (faultyDiskIds.contains(voterId)
          || (discarded != null && discarded.disk().containsEntry(entry))
          || getMachine.apply(voterId).disk.containsEntry(entry)) {
        holderCount++;
      }
    }
    require(
        hasInstalledImages || voterIds.isEmpty() || holderCount > voterIds.size() / 2,
        "durability: committed entry %d is on %d disks of %s",
        getCommitIndex(),
        holderCount,
        voterIds);
  }

  private static boolean hasEntry(RaftLog log, LogEntry entry) {
    return entry.index() < log.getBaseIndex()
        || (entry.index() <= log.getLastIndex() && log.getTerm(entry.index()) == entry.term());
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static void require(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new AssertionError(format.formatted(arguments));
    }
  }
}
