package dev.surety.simulation.consensus;

import static dev.surety.simulation.consensus.ConsensusChecker.require;

import dev.surety.raft.EntryListener;
import dev.surety.raft.consensus.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A state machine that checks the contract of {@code EntryListener}. Its state is one index. */
final class CheckedListener implements EntryListener {
  private final ConsensusChecker checker;
  private final Deque<ByteBuffer> proposals = new ArrayDeque<>();
  private long appliedIndex;
  private long leadingTerm;

  CheckedListener(ConsensusChecker checker) {
    this.checker = checker;
  }

  long getLeadingTerm() {
    return leadingTerm;
  }

  int getProposalCount() {
    return proposals.size();
  }

  void proposeEntry(ReplicaProcess process, long value) {
    ByteBuffer data = ByteBuffer.allocate(Long.BYTES).putLong(0, value);
    proposals.addLast(data);
    process.getCore().propose(leadingTerm, data, data, process.getNowNs());
  }

  /** Whether every proposal up to the committed {@code index} was applied. */
  boolean hasApplied(long index) {
    for (long skipped = appliedIndex + 1; skipped <= index; skipped++) {
      if (!checker.getCommittedEntry(skipped).hasVoters()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void onCommitted(long index, ByteBuffer data, @Nullable Object attachment) {
    LogEntry entry = checker.getCommittedEntry(index);
    require(
        index > appliedIndex && hasApplied(index - 1) && data.equals(entry.payload()),
        "state machine safety: wrong entry %d after entry %d",
        index,
        appliedIndex);
    require(
        leadingTerm == 0
            ? attachment == null
            : data.equals(attachment) && data.equals(proposals.pollFirst()),
        "proposal order: entry %d of term %d while leading in term %d",
        index,
        entry.term(),
        leadingTerm);
    appliedIndex = index;
  }

  @Override
  public void onLeaderStart(long term) {
    require(leadingTerm == 0, "leadership: term %d started during term %d", term, leadingTerm);
    leadingTerm = term;
  }

  @Override
  public void onLeaderStop() {
    require(leadingTerm != 0, "leadership: stopped without a start");
    leadingTerm = 0;
    proposals.clear();
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  void loadSnapshot(long index) {
    require(
        index >= appliedIndex && leadingTerm == 0,
        "state machine safety: snapshot %d after entry %d",
        index,
        appliedIndex);
    appliedIndex = index;
  }
}
