package dev.surety.raft.replica;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import dev.surety.raft.jraft.JRaftNode;
import dev.surety.raft.jraft.JRaftOptions;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The proposals of one term of leadership. Passes them to JRaft in order, and never more at once
 * than its queues hold. After one is refused no later one is passed on, so there is no gap.
 */
final class Proposer {
  private static final int MAX_IN_FLIGHT_COUNT = JRaftOptions.QUEUE_SIZE / 4;
  private static final long MAX_IN_FLIGHT_BYTES = 32L << 20;
  private static final int MAX_WAITING_COUNT = 100_000;
  private static final long MAX_WAITING_BYTES = 256L << 20;

  /** JRaft runs it only if the entry is refused or abandoned. */
  record Proposal(Proposer proposer, ByteBuffer data, Object attachment) implements Closure {
    @Override
    public void run(Status status) {
      proposer.abandonTerm();
    }
  }

  private final JRaftNode node;
  private final long term;
  private final LongConsumer onAbandoned;
  private final ArrayDeque<Proposal> waiting = new ArrayDeque<>();
  private final AtomicBoolean isAbandoned = new AtomicBoolean();
  private long waitingBytes;
  private int inFlightCount;
  private long inFlightBytes;
  private boolean isDraining;

  /** {@code onAbandoned} must end the leadership of the given term, without blocking. */
  Proposer(JRaftNode node, long term, LongConsumer onAbandoned) {
    this.node = node;
    this.term = term;
    this.onAbandoned = onAbandoned;
  }

  long getTerm() {
    return term;
  }

  void addProposal(byte[] data, Object attachment) {
    synchronized (this) {
      if (waiting.size() >= MAX_WAITING_COUNT || waitingBytes > MAX_WAITING_BYTES) {
        abandonTerm();
        return;
      }
      waiting.add(new Proposal(this, ByteBuffer.wrap(data), attachment));
      waitingBytes += data.length;
    }
    drainProposals();
  }

  void onDelivered(Proposal proposal) {
    synchronized (this) {
      inFlightCount--;
      inFlightBytes -= proposal.data().capacity();
    }
    drainProposals();
  }

  /** At most one thread drains at a time; another one leaves its proposal to that thread. */
  private void drainProposals() {
    for (Proposal proposal = takeProposal(false); proposal != null; proposal = takeProposal(true)) {
      if (node.isLeader(false) && node.peekTerm() == term) {
        node.appendEntry(term, proposal.data(), proposal);
      } else {
        abandonTerm();
      }
    }
  }

  private synchronized @Nullable Proposal takeProposal(boolean isDrainingThread) {
    if (isDraining && !isDrainingThread) {
      return null;
    }
    isDraining =
        !waiting.isEmpty()
            && !isAbandoned.get()
            && inFlightCount < MAX_IN_FLIGHT_COUNT
            && inFlightBytes < MAX_IN_FLIGHT_BYTES;
    if (!isDraining) {
      return null;
    }
    Proposal proposal = waiting.remove();
    waitingBytes -= proposal.data().capacity();
    inFlightBytes += proposal.data().capacity();
    inFlightCount++;
    return proposal;
  }

  private void abandonTerm() {
    if (!isAbandoned.getAndSet(true)) {
      onAbandoned.accept(term);
    }
  }
}
