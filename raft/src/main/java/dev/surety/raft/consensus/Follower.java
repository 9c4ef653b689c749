package dev.surety.raft.consensus;

import dev.surety.raft.consensus.RaftMessage.Append;
import dev.surety.raft.consensus.RaftMessage.AppendAccepted;
import dev.surety.raft.consensus.RaftMessage.AppendRejected;
import dev.surety.raft.consensus.RaftMessage.Heartbeat;
import dev.surety.raft.consensus.RaftMessage.HeartbeatResponse;
import dev.surety.raft.consensus.RaftMessage.SnapshotOffer;
import java.util.List;

/** Makes a replica's log follow that of the current term's leader. */
final class Follower {
  private final RaftState state;
  private final RaftLog log;

  Follower(RaftState state) {
    this.state = state;
    log = state.log;
  }

  void handleAppend(String leaderId, Append append) {
    if (!log.containsEntry(append.previousTerm(), append.previousIndex())) {
      rejectPosition(leaderId, append.session(), append.previousTerm(), append.previousIndex());
      return;
    }
    List<LogEntry> entries = append.entries();
    int knownCount = 0;
    while (knownCount < entries.size()
        && log.containsEntry(entries.get(knownCount).term(), entries.get(knownCount).index())) {
      knownCount++;
    }
    if (knownCount < entries.size()) {
      log.appendEntries(entries.subList(knownCount, entries.size()));
    }
    long matchIndex = append.previousIndex() + entries.size();
    log.commitEntries(Math.min(append.commitIndex(), matchIndex));
    acceptEntries(leaderId, append.session(), matchIndex);
  }

  /** The response waits for no write, so a slow disk neither deposes a leader nor delays reads. */
  void handleHeartbeat(String leaderId, Heartbeat heartbeat) {
    if (log.containsEntry(heartbeat.commitTerm(), heartbeat.commitIndex())) {
      log.commitEntries(heartbeat.commitIndex());
    } else {
      rejectPosition(
          leaderId, heartbeat.session(), heartbeat.commitTerm(), heartbeat.commitIndex());
    }
    state.sendMessage(leaderId, new HeartbeatResponse(state.getTerm(), heartbeat.round()));
  }

  void handleOffer(String leaderId, SnapshotOffer offer) {
    if (log.containsEntry(offer.snapshotTerm(), offer.snapshotIndex())) {
      acceptEntries(leaderId, offer.session(), offer.snapshotIndex());
    } else {
      state.ports.snapshots().downloadSnapshot(leaderId, offer.snapshotIndex());
    }
  }

  private void acceptEntries(String leaderId, long session, long lastIndex) {
    state.sendAfterWrites(leaderId, new AppendAccepted(state.getTerm(), session, lastIndex));
  }

  private void rejectPosition(String leaderId, long session, long term, long index) {
    long hintIndex = Math.max(log.getBaseIndex(), log.findLastIndex(term, index));
    state.sendMessage(
        leaderId, new AppendRejected(state.getTerm(), session, log.getTerm(hintIndex), hintIndex));
  }
}
