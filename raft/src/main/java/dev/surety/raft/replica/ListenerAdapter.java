package dev.surety.raft.replica;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import dev.surety.raft.LogListener;
import dev.surety.raft.jraft.FailureHandler;
import dev.surety.raft.jraft.JRaftNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** JRaft's state machine. Makes the calls of a {@link LogListener}, one at a time. */
final class ListenerAdapter extends StateMachineAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ListenerAdapter.class);

  private final JRaftNode node;
  private final LogListener listener;
  private final FailureHandler failures;
  private final LongConsumer termAbandoner;
  private volatile @Nullable Proposer proposer;
  private volatile boolean isStopped;
  private volatile long deliveredIndex;
  private volatile long loadedIndex;
  private long lastLeaderTerm;

  ListenerAdapter(
      JRaftNode node, LogListener listener, FailureHandler failures, LongConsumer termAbandoner) {
    this.node = node;
    this.listener = listener;
    this.failures = failures;
    this.termAbandoner = termAbandoner;
  }

  /**
   * Returns the proposer of the term that the listener was last told it leads, if it still does.
   */
  @Nullable Proposer getProposer() {
    return proposer;
  }

  /** Returns the index up to which the listener has everything. */
  long getDeliveredIndex() {
    return Math.max(deliveredIndex, node.peekAppliedIndex());
  }

  long getLoadedIndex() {
    return loadedIndex;
  }

  @Override
  public void onApply(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      var proposal = (Proposer.Proposal) entries.done();
      deliverEntry(entries, proposal);
      if (proposal != null) {
        proposal.proposer().onDelivered(proposal);
      }
    }
  }

  private synchronized void deliverEntry(Iterator entries, Proposer.@Nullable Proposal proposal) {
    Object attachment =
        proposal != null && proposal.proposer() == proposer ? proposal.attachment() : null;
    callListener(
        () -> listener.onCommitted(entries.getIndex(), entries.getData().duplicate(), attachment));
    deliveredIndex = entries.getIndex();
  }

  @Override
  public synchronized void onLeaderStart(long term) {
    if (term == lastLeaderTerm) {
      // A transfer timed out. The listener has forgotten its proposals, so it needs a new term.
      termAbandoner.accept(term);
      return;
    }
    lastLeaderTerm = term;
    LOG.info("Leading group {} in term {}", node.getGroupId(), term);
    callListener(
        () -> {
          proposer = new Proposer(node, term, termAbandoner);
          listener.onLeaderStart(term);
        });
  }

  @Override
  public synchronized void onLeaderStop(Status status) {
    if (proposer != null) {
      LOG.info("No longer leading group {}: {}", node.getGroupId(), status.getErrorMsg());
      proposer = null;
      failures.tryRun(listener::onLeaderStop);
    }
  }

  @Override
  public synchronized boolean onSnapshotLoad(SnapshotReader reader) {
    long index = reader.load().getLastIncludedIndex();
    try (reader) {
      boolean isLoaded =
          callListener(() -> listener.loadSnapshot(Path.of(reader.getPath()), index));
      // In this order, because Replica.releaseEntries reads them in the other.
      loadedIndex = index;
      deliveredIndex = index;
      return isLoaded;
    } catch (IOException e) {
      failures.failReplica(e);
      return false;
    }
  }

  /** Returns null if the listener gets no more calls. */
  synchronized @Nullable CompletableFuture<Long> startSnapshot(Path directory) {
    return isStopped ? null : listener.saveSnapshot(directory, getDeliveredIndex());
  }

  @Override
  public void onError(RaftException error) {
    failures.failReplica(
        new IOException("group " + node.getGroupId() + " failed: " + error.getStatus(), error));
  }

  /** Ends deliveries at once. Does not block. */
  void stopDelivery() {
    isStopped = true;
  }

  /** The listener's last calls, after {@link #stopDelivery}. */
  synchronized void reportFailure(Throwable cause) {
    onLeaderStop(new Status(-1, "the replica failed"));
    listener.onFailure(cause);
  }

  private boolean callListener(FailureHandler.Action call) {
    return !isStopped && failures.tryRun(call);
  }

  // The inherited versions of the following only log.

  @Override
  public void onShutdown() {}

  @Override
  public void onConfigurationCommitted(Configuration voters) {}

  @Override
  public void onStartFollowing(LeaderChangeContext change) {}

  @Override
  public void onStopFollowing(LeaderChangeContext change) {}
}
