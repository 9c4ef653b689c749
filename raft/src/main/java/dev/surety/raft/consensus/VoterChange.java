package dev.surety.raft.consensus;

import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A requested change of voters. The new ones first catch up as learners, in rounds that each end at
 * the leader's last entry at their start, until a round is shorter than the election timeout.
 */
final class VoterChange {
  private final RaftState state;
  private final List<String> targetIds;
  private final List<String> learnerIds;
  private final CompletableFuture<LogPosition> result;
  private final long startIndex;
  private long roundStartNs;
  private long roundEndIndex;

  VoterChange(
      RaftState state, List<String> targetIds, CompletableFuture<LogPosition> result, long nowNs) {
    this.state = state;
    this.targetIds = targetIds;
    this.result = result;
    startIndex = state.log.getLastIndex();
    Voters voters = state.log.getVoters();
    learnerIds = targetIds.stream().filter(id -> !Quorums.isMember(voters, id)).toList();
    startRound(nowNs);
  }

  List<String> getLearnerIds() {
    return learnerIds;
  }

  boolean hasTarget(List<String> nodeIds) {
    return Set.copyOf(nodeIds).equals(Set.copyOf(targetIds));
  }

  boolean isDone() {
    return result.isDone();
  }

  /** Requires committed voters without a change. Returns the voters to append next, if any. */
  @Nullable Voters advanceChange(Function<String, Replicator> getReplicator, long nowNs) {
    List<String> voterIds = state.log.getVoters().getNodeIdsList();
    if (hasTarget(voterIds)) {
      long index = state.log.getCommitIndex();
      if (index <= startIndex) {
        // Only a new commit shows that no later leader has changed the voters.
        return state.log.getVoters();
      }
      result.complete(LogPositions.of(state.log.getTerm(index), index));
      return null;
    }
    long silenceStartNs = nowNs - 2 * state.timeouts.electionNs();
    if (!isMetByTarget(getReplicator, each -> each.getResponseNs() >= silenceStartNs)) {
      failChange("a new voter or most of " + targetIds + " do not answer");
      return null;
    }
    boolean isRoundComplete =
        isMetByTarget(getReplicator, each -> each.getMatchIndex() >= roundEndIndex);
    if (isRoundComplete && nowNs - roundStartNs > state.timeouts.electionNs()) {
      startRound(nowNs);
      return null;
    }
    return isRoundComplete
        ? Voters.newBuilder().addAllNodeIds(targetIds).addAllOldNodeIds(voterIds).build()
        : null;
  }

  void failChange(String reason) {
    result.completeExceptionally(new ConsensusException(reason));
  }

  /** Whether all learners, and a majority of the target, meet {@code condition}. */
  private boolean isMetByTarget(
      Function<String, Replicator> getReplicator, Predicate<Replicator> condition) {
    Predicate<String> isMet =
        id -> id.equals(state.nodeId) || condition.test(getReplicator.apply(id));
    return learnerIds.stream().allMatch(isMet)
        && targetIds.stream().filter(isMet).count() > targetIds.size() / 2;
  }

  private void startRound(long nowNs) {
    roundStartNs = nowNs;
    roundEndIndex = state.log.getLastIndex();
  }
}
