package dev.surety.raft.consensus;

import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.util.NavigableMap;

/**
 * What a replica finds on its disk when it starts. Its listener has loaded the snapshot.
 *
 * @param snapshot term 0 and index 0 without a snapshot
 * @param snapshotVoters without a snapshot, the initial voters, which may be none
 * @param firstIndex of the stored entries; at most one past the snapshot
 * @param termStarts the term of each stored entry is that of the nearest key at or below its index
 * @param votersEntries the stored entries that have voters, by index
 */
public record RecoveredState(
    long term,
    String votedFor,
    LogPosition snapshot,
    Voters snapshotVoters,
    long firstIndex,
    long lastIndex,
    NavigableMap<Long, Long> termStarts,
    NavigableMap<Long, Voters> votersEntries) {}
