package dev.surety.simulation.consensus;

import dev.surety.raft.consensus.LogEntry;
import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.consensus.RecoveredState;
import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.proto.Voters;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The files of one replica. */
final class LogDisk {

  record Snapshot(LogPosition position, Voters voters, long appliedIndex) {}

  @Nullable ReplicaState state;
  @Nullable Snapshot snapshot;
  DiskMarker marker = DiskMarker.getDefaultInstance();
  int damageCount;

  /** Grows with each write, like the position in a write-ahead log. */
  long logEnd;

  private final List<LogEntry> entries = new ArrayList<>();
  private long firstIndex = 1;

  LogDisk copy() {
    var copy = new LogDisk();
    copy.state = state;
    copy.snapshot = snapshot;
    copy.marker = marker;
    copy.damageCount = damageCount;
    copy.logEnd = logEnd;
    copy.entries.addAll(entries);
    copy.firstIndex = firstIndex;
    return copy;
  }

  long getSnapshotIndex() {
    return snapshot == null ? 0 : snapshot.position().getIndex();
  }

  long getLastIndex() {
    return firstIndex + entries.size() - 1;
  }

  LogPosition getLastPosition() {
    LogPosition base = snapshot == null ? LogPosition.getDefaultInstance() : snapshot.position();
    return entries.isEmpty()
        ? base
        : LogPositions.selectNewer(base, LogPositions.of(entries.getLast().term(), getLastIndex()));
  }

  LogEntry getEntry(long index) {
    return entries.get(Math.toIntExact(index - firstIndex));
  }

  /** {@code entry} must be committed. */
  boolean containsEntry(LogEntry entry) {
    return entry.index() <= getSnapshotIndex()
        || (entry.index() <= getLastIndex() && getEntry(entry.index()).term() == entry.term());
  }

  void writeEntries(List<LogEntry> newEntries) {
    long index = newEntries.getFirst().index();
    if (index < firstIndex || index > getLastIndex() + 1) {
      resetLog(index);
    }
    entries.subList(Math.toIntExact(index - firstIndex), entries.size()).clear();
    entries.addAll(newEntries);
  }

  void clearReplica(@Nullable ReplicaState newState) {
    state = newState;
    snapshot = null;
    resetLog(1);
  }

  void resetLog(long nextIndex) {
    entries.clear();
    firstIndex = nextIndex;
  }

  void releaseEntries(long index) {
    int count = Math.clamp(index + 1 - firstIndex, 0, entries.size());
    entries.subList(0, count).clear();
    firstIndex += count;
  }

  RecoveredState recoverState(List<String> initialVoterIds) {
    var termStarts = new TreeMap<Long, Long>();
    var votersEntries = new TreeMap<Long, Voters>();
    for (LogEntry entry : entries) {
      if (termStarts.isEmpty() || termStarts.lastEntry().getValue() != entry.term()) {
        termStarts.put(entry.index(), entry.term());
      }
      if (entry.hasVoters()) {
        votersEntries.put(entry.index(), entry.parseVoters());
      }
    }
    ReplicaState stored = Objects.requireNonNullElse(state, ReplicaState.getDefaultInstance());
    return new RecoveredState(
        stored.getTerm(),
        stored.getVotedFor(),
        snapshot == null ? LogPosition.getDefaultInstance() : snapshot.position(),
        snapshot == null
            ? Voters.newBuilder().addAllNodeIds(initialVoterIds).build()
            : snapshot.voters(),
        firstIndex,
        getLastIndex(),
        termStarts,
        votersEntries);
  }
}
