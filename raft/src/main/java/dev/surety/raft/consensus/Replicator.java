package dev.surety.raft.consensus;

import dev.surety.raft.consensus.RaftMessage.Append;
import dev.surety.raft.consensus.RaftMessage.AppendAccepted;
import dev.surety.raft.consensus.RaftMessage.AppendRejected;
import dev.surety.raft.consensus.RaftMessage.Heartbeat;
import dev.surety.raft.consensus.RaftMessage.SnapshotOffer;
import dev.surety.raft.proto.LogPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's log to one follower. It pipelines entries while the logs match. After a
 * rejection it probes with empty appends, or offers a snapshot, until the follower accepts one.
 */
final class Replicator {
  private record SentAppend(long lastIndex, int size) {}

  private final RaftState state;
  private final RaftLog log;
  private final String followerId;
  private final Deque<SentAppend> inFlight = new ArrayDeque<>();
  private @Nullable LogPosition offeredSnapshot;
  private boolean isProbing;
  private long inFlightBytes;
  private long session;
  private long nextIndex;
  private long matchIndex;
  private long confirmedRound;
  private long responseNs;

  /** Whether the follower has answered a heartbeat since the previous tick. */
  private boolean hasResponded;

  /** The last index that was sent before the previous tick. */
  private long overdueIndex;

  Replicator(RaftState state, String followerId, long nowNs) {
    this.state = state;
    this.followerId = followerId;
    log = state.log;
    // A follower that is removed and added again in one term must not answer for its former self.
    session = state.ports.random().nextLong();
    nextIndex = log.getLastIndex() + 1;
    responseNs = nowNs;
  }

  /** Returns the index up to which the follower has acknowledged the leader's log. */
  long getMatchIndex() {
    return matchIndex;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  /** Returns the time of the last heartbeat response, or of this replicator's start. */
  long getResponseNs() {
    return responseNs;
  }

  boolean hasSentAllEntries() {
    return !isProbing && nextIndex > log.getLastIndex();
  }

  void sendEntries(long maxIndex) {
    while (!isProbing && nextIndex <= maxIndex && inFlightBytes < state.windowBytes) {
      if (nextIndex <= log.getBaseIndex()) {
        startSession(nextIndex);
        return;
      }
      List<LogEntry> entries = new ArrayList<>(2);
      int size = 0;
      do {
        entries.add(log.readEntry(nextIndex + entries.size()));
        size += entries.getLast().getSize();
      } while (nextIndex + entries.size() <= maxIndex && size < state.getStepBytes());
      sendAppend(entries);
      nextIndex += entries.size();
      inFlight.addLast(new SentAppend(nextIndex - 1, size));
      inFlightBytes += size;
    }
  }

  void sendHeartbeat(long round) {
    long index = Math.min(matchIndex, log.getCommitIndex());
    state.sendMessage(
        followerId,
        index < log.getBaseIndex()
            ? new Heartbeat(state.getTerm(), session, round, 0, 0)
            : new Heartbeat(state.getTerm(), session, round, log.getTerm(index), index));
  }

  /** Recovers from lost messages. A probe queues behind the entries, so none is sent twice. */
  void runTick(long nowNs) {
    if (nowNs - responseNs > state.timeouts.electionNs()) {
      releaseSnapshot();
    }
    if (hasResponded && (isProbing || matchIndex < overdueIndex)) {
      sendProbe();
    }
    hasResponded = false;
    overdueIndex = nextIndex - 1;
  }

  void sendProbe() {
    if (offeredSnapshot == null && needsSnapshot()) {
      isProbing = true;
      if (!state.ports.snapshots().prepareSnapshot()) {
        return; // The next tick repeats the probe.
      }
      offeredSnapshot = state.ports.snapshots().acquireSnapshot();
    }
    if (offeredSnapshot == null) {
      sendAppend(List.of());
    } else {
      state.sendMessage(
          followerId,
          new SnapshotOffer(
              state.getTerm(), session, offeredSnapshot.getTerm(), offeredSnapshot.getIndex()));
    }
  }

  private boolean needsSnapshot() {
    return nextIndex <= log.getBaseIndex()
        || (isProbing && nextIndex == 1 && state.ports.snapshots().isCheaperThanLog());
  }

  void recordResponse(long round, long nowNs) {
    confirmedRound = Math.max(confirmedRound, round);
    responseNs = nowNs;
    hasResponded = true;
  }

  void handleAccepted(AppendAccepted accepted) {
    if (accepted.session() != session) {
      return;
    }
    matchIndex = Math.max(matchIndex, accepted.lastIndex());
    while (!inFlight.isEmpty() && inFlight.getFirst().lastIndex() <= matchIndex) {
      inFlightBytes -= inFlight.removeFirst().size();
    }
    if (accepted.lastIndex() + 1 >= nextIndex) {
      nextIndex = accepted.lastIndex() + 1;
      isProbing = false;
      releaseSnapshot();
    }
  }

  void handleRejected(AppendRejected rejected) {
    if (rejected.session() == session) {
      // The follower's disk may have lost entries that it had acknowledged.
      matchIndex = 0;
      startSession(log.findLastIndex(rejected.hintTerm(), rejected.hintIndex()) + 1);
    }
  }

  void releaseSnapshot() {
    if (offeredSnapshot != null) {
      state.ports.snapshots().releaseSnapshot(offeredSnapshot.getIndex());
      offeredSnapshot = null;
    }
  }

  private void startSession(long newNextIndex) {
    session++;
    nextIndex = newNextIndex;
    overdueIndex = 0;
    isProbing = true;
    inFlight.clear();
    inFlightBytes = 0;
    releaseSnapshot();
    sendProbe();
  }

  private void sendAppend(List<LogEntry> entries) {
    long previousIndex = nextIndex - 1;
    state.sendMessage(
        followerId,
        new Append(
            state.getTerm(),
            session,
            log.getTerm(previousIndex),
            previousIndex,
            log.getCommitIndex(),
            entries));
  }
}
