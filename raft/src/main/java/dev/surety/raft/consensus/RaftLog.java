package dev.surety.raft.consensus;

import dev.surety.raft.consensus.ConsensusPorts.Storage;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The terms and voters of a replica's entries, including those that are not durable yet. It has the
 * entries after its base index. A snapshot covers the rest, so they are committed.
 */
public final class RaftLog {
  private final Storage storage;

  // Both maps have a key at or below baseIndex.
  private final NavigableMap<Long, Long> termStarts = new TreeMap<>();
  private final NavigableMap<Long, Voters> votersEntries = new TreeMap<>();

  private Voters voters;
  private long baseIndex;
  private long lastIndex;
  private long commitIndex;

  RaftLog(Storage storage, RecoveredState stored) {
    this.storage = storage;
    long snapshotIndex = stored.snapshot().getIndex();
    voters = stored.snapshotVoters();
    setBase(stored.snapshot(), voters);
    Map.Entry<Long, Long> storedTerm = stored.termStarts().floorEntry(snapshotIndex);
    boolean continuesSnapshot =
        stored.firstIndex() == snapshotIndex + 1
            || (stored.lastIndex() >= snapshotIndex
                && storedTerm != null
                && storedTerm.getValue() == stored.snapshot().getTerm());
    if (!continuesSnapshot) {
      storage.resetLog(snapshotIndex + 1);
      return;
    }
    // The term of the entry before the first stored one is unknown, unless that is the first of
    // all.
    baseIndex = stored.firstIndex() == 1 ? 0 : Math.min(snapshotIndex, stored.firstIndex());
    lastIndex = stored.lastIndex();
    termStarts.putAll(stored.termStarts());
    termStarts.put(0L, 0L);
    termStarts.put(snapshotIndex, stored.snapshot().getTerm());
    votersEntries.putAll(stored.votersEntries().tailMap(snapshotIndex, false));
    voters = getVotersAt(lastIndex);
  }

  public long getBaseIndex() {
    return baseIndex;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  public LogPosition getLastPosition() {
    return LogPositions.of(getTerm(lastIndex), lastIndex);
  }

  public long getTerm(long index) {
    if (index < baseIndex || index > lastIndex) {
      throw new IllegalArgumentException(
          "index: expected %d to %d, actual %d".formatted(baseIndex, lastIndex, index));
    }
    return Objects.requireNonNull(termStarts.floorEntry(index)).getValue();
  }

  /** Returns the voters of the last entry, which apply whether it is committed or not. */
  Voters getVoters() {
    return voters;
  }

  /** {@code index} must not precede the snapshot that the replica started with or installed. */
  public Voters getVotersAt(long index) {
    return Objects.requireNonNull(votersEntries.floorEntry(index)).getValue();
  }

  boolean hasUncommittedVoters() {
    return votersEntries.lastKey() > commitIndex;
  }

  /** Whether {@code nodeId} is a voter at the commit index or at any later entry. */
  boolean mayBeVoter(String nodeId) {
    long firstIndex = Objects.requireNonNull(votersEntries.floorKey(commitIndex));
    return votersEntries.tailMap(firstIndex).values().stream()
        .anyMatch(each -> Quorums.isMember(each, nodeId));
  }

  /** Whether this log equals, up to {@code index}, a leader's log that has {@code term} there. */
  boolean containsEntry(long term, long index) {
    return index < baseIndex || (index <= lastIndex && getTerm(index) == term);
  }

  /**
   * Returns the last index up to {@code maxIndex} whose term is at most {@code maxTerm}, or an
   * index below the base if that entry is released.
   */
  long findLastIndex(long maxTerm, long maxIndex) {
    long index = Math.min(maxIndex, lastIndex);
    while (index >= baseIndex && getTerm(index) > maxTerm) {
      index = Objects.requireNonNull(termStarts.floorKey(index)) - 1;
    }
    return index;
  }

  LogEntry readEntry(long index) {
    LogEntry entry = storage.readEntry(index);
    if (entry.index() != index || entry.term() != getTerm(index)) {
      throw new IllegalStateException(
          "stored entry: expected index %d of term %d, actual index %d of term %d"
              .formatted(index, getTerm(index), entry.index(), entry.term()));
    }
    return entry;
  }

  /** The consecutive {@code entries} replace all entries from their first index on. */
  void appendEntries(List<LogEntry> entries) {
    long firstIndex = entries.getFirst().index();
    if (firstIndex <= commitIndex || firstIndex > lastIndex + 1) {
      throw new IllegalStateException(
          "index of a new entry: expected %d to %d, actual %d"
              .formatted(commitIndex + 1, lastIndex + 1, firstIndex));
    }
    if (firstIndex <= lastIndex) {
      termStarts.tailMap(firstIndex).clear();
      votersEntries.tailMap(firstIndex).clear();
      voters = getVotersAt(firstIndex);
    }
    long term = getTerm(firstIndex - 1);
    for (LogEntry entry : entries) {
      if (entry.term() != term) {
        term = entry.term();
        termStarts.put(entry.index(), term);
      }
      if (entry.hasVoters()) {
        voters = entry.parseVoters();
        votersEntries.put(entry.index(), voters);
      }
    }
    lastIndex = entries.getLast().index();
    storage.writeEntries(entries);
  }

  void commitEntries(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /** Continues behind a stored snapshot. The entries stay if they lead up to it. */
  void addSnapshot(LogPosition position, Voters snapshotVoters) {
    if (containsEntry(position.getTerm(), position.getIndex())) {
      commitEntries(position.getIndex());
    } else {
      setBase(position, snapshotVoters);
      storage.resetLog(position.getIndex() + 1);
    }
  }

  /** Gives up the entries up to {@code index}, which a snapshot must cover. */
  void releaseEntries(long index) {
    if (index > baseIndex) {
      baseIndex = index;
      termStarts.headMap(termStarts.floorKey(index)).clear();
      votersEntries.headMap(votersEntries.floorKey(index)).clear();
    }
  }

  private void setBase(LogPosition position, Voters baseVoters) {
    baseIndex = position.getIndex();
    lastIndex = baseIndex;
    commitIndex = baseIndex;
    voters = baseVoters;
    termStarts.clear();
    termStarts.put(baseIndex, position.getTerm());
    votersEntries.clear();
    votersEntries.put(0L, baseVoters);
  }
}
