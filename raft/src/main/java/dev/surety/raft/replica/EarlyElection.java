package dev.surety.raft.replica;

import dev.surety.raft.jraft.JRaftNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Starts an election as soon as a group is known to need one, without waiting for JRaft's timer.
 * Voters take turns, so that they do not split the vote. An election starts with a pre-vote, so a
 * false alarm on one replica cannot depose a leader that the others still hear.
 */
final class EarlyElection {
  /** Lets the other voters notice the same event first. */
  private static final long FIRST_DELAY_MILLIS = 5;

  private static final long TURN_MILLIS = 100;
  private static final long RETRY_MILLIS = 40;

  private final ReplicaContext context;
  private final JRaftNode node;
  private final AtomicInteger currentRound = new AtomicInteger();

  EarlyElection(ReplicaContext context, JRaftNode node) {
    this.context = context;
    this.node = node;
  }

  /** Campaigns, in this replica's turn, until there is a leader or JRaft's timer takes over. */
  void startRound(@Nullable String lostLeaderId) {
    node.expireLeader();
    List<String> candidateIds = new ArrayList<>(node.peekVoters().getNodeIdsList());
    candidateIds.remove(lostLeaderId);
    int turn = candidateIds.indexOf(context.getNodeId());
    if (turn >= 0) {
      scheduleAttempt(
          currentRound.incrementAndGet(),
          node.peekTerm(),
          FIRST_DELAY_MILLIS + turn * TURN_MILLIS,
          RETRY_MILLIS);
    }
  }

  private void scheduleAttempt(int round, long term, long delayMillis, long retryMillis) {
    context
        .timer()
        .schedule(
            () -> context.blockingExecutor().execute(() -> runAttempt(round, term, retryMillis)),
            delayMillis,
            TimeUnit.MILLISECONDS);
  }

  private void runAttempt(int round, long scheduledTerm, long retryMillis) {
    long term = node.peekTerm();
    boolean hasLeader = node.peekLeaderId() != null && !node.isLeaderExpired();
    if (round != currentRound.get() || hasLeader || !node.getNodeState().isActive()) {
      return;
    }
    // A new term means that an election is under way, which gets one more interval to finish.
    if (term == scheduledTerm) {
      if (node.peekLeaderId() == null) {
        node.expireLeader();
      }
      node.startPreVote();
    }
    if (retryMillis < context.options().electionTimeout().toMillis()) {
      long minMillis = term == scheduledTerm ? retryMillis : Math.max(retryMillis, 2 * TURN_MILLIS);
      scheduleAttempt(
          round,
          term,
          ThreadLocalRandom.current().nextLong(minMillis, 2 * minMillis),
          2 * retryMillis);
    }
  }
}
