package dev.surety.raft.consensus;

import dev.surety.raft.EntryListener;
import dev.surety.raft.proto.LogPosition;
import java.util.List;
import java.util.random.RandomGenerator;

/** The outputs of one replica. No port blocks, or calls back from inside a call. */
public record ConsensusPorts(
    Network network,
    Storage storage,
    Snapshots snapshots,
    EntryListener listener,
    RandomGenerator random) {

  public interface Network {
    void sendMessage(String nodeId, RaftMessage message);
  }

  /** Writes become durable later, in the order of the calls. */
  public interface Storage {
    /** {@code votedFor} is empty if the replica has not voted in {@code term}. */
    void writeVote(long term, String votedFor);

    /** The consecutive {@code entries} replace all entries from their first index on. */
    void writeEntries(List<LogEntry> entries);

    /** Removes all entries. The next one has {@code nextIndex}. */
    void resetLog(long nextIndex);

    /** Sends {@code message}, also to this replica itself, once all earlier writes are durable. */
    void sendAfterWrites(String nodeId, RaftMessage message);

    /** Returns the entry that was last written at {@code index}, durable or not. */
    LogEntry readEntry(long index);
  }

  public interface Snapshots {
    /** Whether there is a snapshot, and copying it costs less than replaying the whole log. */
    boolean isCheaperThanLog();

    /**
     * Precedes {@link #acquireSnapshot}. Returns false, for a bounded time, while a snapshot is
     * being taken that spares the follower many entries.
     */
    boolean prepareSnapshot();

    /** Returns the newest snapshot, which stays available until {@link #releaseSnapshot}. */
    LogPosition acquireSnapshot();

    void releaseSnapshot(long index);

    /** Starts a download unless it is running. Its end is {@link RaftCore#addSnapshot}. */
    void downloadSnapshot(String leaderId, long index);

    /** Gives the newest snapshot to the listener. Its end is {@link RaftCore#finishLoading}. */
    void loadSnapshot();
  }
}
