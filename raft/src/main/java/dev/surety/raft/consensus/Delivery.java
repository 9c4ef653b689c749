package dev.surety.raft.consensus;

import dev.surety.raft.EntryListener;
import java.util.ArrayDeque;
import java.util.Deque;

/** Passes committed entries, snapshots and changes of leadership to the listener, in log order. */
final class Delivery {
  private static final long RETRY_NS = 2 * Timeouts.MILLISECOND_NS;

  private record Proposal(long index, int size, Object attachment) {}

  private final RaftState state;
  private final EntryListener listener;
  private final Deque<Proposal> proposals = new ArrayDeque<>();
  private long proposalBytes;
  private long deliveredIndex;
  private boolean isLoadingSnapshot;

  /** The term in which the listener believes that it leads, or 0. */
  private long announcedTerm;

  Delivery(RaftState state) {
    this.state = state;
    listener = state.ports.listener();
    deliveredIndex = state.log.getCommitIndex();
  }

  long getDeliveredIndex() {
    return deliveredIndex;
  }

  long getAnnouncedTerm() {
    return announcedTerm;
  }

  /** Returns the size of the announced term's proposals that are not delivered yet. */
  long getProposalBytes() {
    return proposalBytes;
  }

  void addProposal(long index, int size, Object attachment) {
    proposals.addLast(new Proposal(index, size, attachment));
    proposalBytes += size;
  }

  void finishLoading(long snapshotIndex) {
    isLoadingSnapshot = false;
    deliveredIndex = snapshotIndex;
  }

  /**
   * Delivers a bounded step, and returns the time of the next.
   *
   * @param leadingTerm the term in which the replica leads now, or 0
   */
  long deliverEntries(long leadingTerm, long nowNs) {
    RaftLog log = state.log;
    int size = 0;
    while (deliveredIndex < log.getCommitIndex()
        && deliveredIndex >= log.getBaseIndex()
        && size < state.getStepBytes()
        && listener.canAcceptEntries()) {
      LogEntry entry = log.readEntry(deliveredIndex + 1);
      deliverEntry(entry, leadingTerm);
      size += entry.getSize();
    }
    if (announcedTerm != leadingTerm) {
      announceStop();
    }
    if (deliveredIndex < log.getBaseIndex() && !isLoadingSnapshot) {
      isLoadingSnapshot = true;
      state.ports.snapshots().loadSnapshot();
    }
    if (isLoadingSnapshot || deliveredIndex >= log.getCommitIndex()) {
      return Timeouts.NEVER;
    }
    return size > 0 ? nowNs : nowNs + RETRY_NS;
  }

  private void deliverEntry(LogEntry entry, long leadingTerm) {
    if (entry.term() != announcedTerm) {
      announceStop();
    }
    deliveredIndex = entry.index();
    if (!entry.hasVoters()) {
      Object attachment = null;
      if (!proposals.isEmpty() && proposals.getFirst().index() == entry.index()) {
        proposalBytes -= proposals.getFirst().size();
        attachment = proposals.removeFirst().attachment();
      }
      listener.onCommitted(entry.index(), entry.payload().duplicate(), attachment);
    } else if (entry.term() == leadingTerm && announcedTerm == 0) {
      announcedTerm = leadingTerm;
      listener.onLeaderStart(leadingTerm);
    }
  }

  void announceStop() {
    if (announcedTerm != 0) {
      announcedTerm = 0;
      proposals.clear();
      proposalBytes = 0;
      listener.onLeaderStop();
    }
  }
}
