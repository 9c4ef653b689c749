package dev.surety.raft.consensus;

import static dev.surety.raft.consensus.Timeouts.MILLISECOND_NS;

import dev.surety.raft.consensus.RaftMessage.VoteGranted;
import dev.surety.raft.consensus.RaftMessage.VoteRequest;
import dev.surety.raft.proto.LogPosition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Watches the leader, campaigns, and votes. A campaign starts with a pre-vote, so a replica that
 * alone has lost the leader cannot depose it.
 *
 * <p>Every message waits for the earlier writes. For votes that is Raft's rule. For pre-votes it
 * keeps a new campaign from overtaking a vote that waits for a slow disk.
 */
final class Election {
  /** Lets the other voters notice the same event first. */
  private static final long FIRST_TURN_NS = 5 * MILLISECOND_NS;

  private static final long TURN_NS = 50 * MILLISECOND_NS;
  private static final long MIN_RETRY_NS = 20 * MILLISECOND_NS;

  private final RaftState state;
  private VoteFloor floor;
  private @Nullable Set<String> preVoterIds;

  /** Stays during later pre-votes, so that a slow vote still wins the term. */
  private @Nullable Set<String> voterIds;

  private long deadlineNs = Timeouts.NEVER;
  private long retryNs = MIN_RETRY_NS;
  private boolean isDeadlineExtended;

  Election(RaftState state, VoteFloor floor) {
    this.state = state;
    this.floor = floor;
  }

  void setLogFloor(LogPosition logFloor) {
    floor = new VoteFloor(floor.term(), logFloor);
  }

  long getDeadlineNs() {
    return deadlineNs;
  }

  /** Ends any campaign, and gives a leader or candidate the election timeout. */
  void restartTimeout(long nowNs) {
    preVoterIds = null;
    voterIds = null;
    retryNs = MIN_RETRY_NS;
    isDeadlineExtended = false;
    deadlineNs = nowNs + state.timeouts.electionNs();
  }

  /** Gives up on the leader, and campaigns in this replica's turn, so that votes do not split. */
  void expireLeader(long nowNs) {
    List<String> candidateIds = new ArrayList<>(state.getVoters().getNodeIdsList());
    candidateIds.remove(state.leaderId);
    state.leaderId = null;
    deadlineNs = nowNs + FIRST_TURN_NS + findTurn(candidateIds, state.nodeId) * TURN_NS;
  }

  void runTimer(long nowNs) {
    long heartbeatNs = state.timeouts.getHeartbeatNs();
    if (nowNs < deadlineNs) {
      return;
    }
    if (state.leaderId == null) {
      startPreVote(nowNs);
    } else if (nowNs - deadlineNs > TURN_NS && !isDeadlineExtended) {
      // This process was stalled, so the leader's messages may still wait in its socket.
      isDeadlineExtended = true;
      deadlineNs = nowNs + heartbeatNs;
    } else {
      expireLeader(nowNs);
    }
  }

  private void startPreVote(long nowNs) {
    deadlineNs = nowNs + drawDelay(retryNs);
    retryNs = Math.min(2 * retryNs, state.timeouts.getHeartbeatNs());
    if (canCampaign()) {
      preVoterIds = preVoterIds == null ? new HashSet<>() : preVoterIds;
      requestVotes(state.getTerm() + 1, /* isPreVote= */ true);
    }
  }

  void startVote(long nowNs) {
    if (canCampaign()) {
      state.leaderId = null;
      state.setVote(state.getTerm() + 1, state.nodeId);
      preVoterIds = null;
      voterIds = new HashSet<>();
      awaitCandidate(nowNs);
      requestVotes(state.getTerm(), /* isPreVote= */ false);
    }
  }

  /** A replica whose removal is not committed may have the only log that can win. */
  private boolean canCampaign() {
    return (Quorums.isMember(state.getVoters(), state.nodeId) || state.log.mayBeVoter(state.nodeId))
        && floor.allowsVote(state.getTerm() + 1, state.log.getLastPosition());
  }

  private void requestVotes(long term, boolean isPreVote) {
    LogPosition last = state.log.getLastPosition();
    var request = new VoteRequest(term, isPreVote, last.getTerm(), last.getIndex());
    for (String voterId : Quorums.listMembers(state.getVoters())) {
      state.sendAfterWrites(
          voterId, voterId.equals(state.nodeId) ? new VoteGranted(term, isPreVote) : request);
    }
  }

  /** The request proposes a term above this replica's. */
  void handlePreVote(String candidateId, VoteRequest request, long nowNs) {
    if (candidateId.equals(state.leaderId)) {
      expireLeader(nowNs);
    }
    if (state.leaderId != null) {
      return;
    }
    int order = compareLog(request);
    if (isEligible(request)) {
      state.sendAfterWrites(candidateId, new VoteGranted(request.term(), /* isPreVote= */ true));
      List<String> turns = state.getVoters().getNodeIdsList();
      if (preVoterIds != null
          && (order > 0 || findTurn(turns, candidateId) < findTurn(turns, state.nodeId))) {
        preVoterIds = null; // Of two simultaneous pre-votes, only one goes on.
      }
    } else if (order < 0 && preVoterIds == null && voterIds == null) {
      startPreVote(nowNs);
    }
  }

  /** The request is of this replica's term. */
  void handleVote(String candidateId, VoteRequest request, long nowNs) {
    if (state.canVoteFor(candidateId) && isEligible(request)) {
      state.setVote(request.term(), candidateId);
      state.sendAfterWrites(candidateId, new VoteGranted(request.term(), /* isPreVote= */ false));
      if (state.leaderId == null) {
        preVoterIds = null;
        awaitCandidate(nowNs);
      }
    }
  }

  /** Returns whether this replica has won its term. */
  boolean countVote(String voterId, VoteGranted grant, long nowNs) {
    Set<String> ids = grant.isPreVote() ? preVoterIds : voterIds;
    if (ids == null || grant.term() != state.getTerm() + (grant.isPreVote() ? 1 : 0)) {
      return false;
    }
    ids.add(voterId);
    boolean hasQuorum = Quorums.hasQuorum(state.getVoters(), ids::contains);
    if (hasQuorum && grant.isPreVote()) {
      startVote(nowNs);
      return false;
    }
    return hasQuorum;
  }

  /** Gives an election that is under way the time to finish. */
  void awaitCandidate(long nowNs) {
    deadlineNs = nowNs + drawDelay(2 * state.timeouts.getHeartbeatNs());
  }

  private boolean isEligible(VoteRequest request) {
    return compareLog(request) >= 0
        && floor.allowsVote(
            request.term(), LogPositions.of(request.lastTerm(), request.lastIndex()));
  }

  private int compareLog(VoteRequest request) {
    return LogPositions.ORDER.compare(
        LogPositions.of(request.lastTerm(), request.lastIndex()), state.log.getLastPosition());
  }

  private static int findTurn(List<String> candidateIds, String nodeId) {
    return candidateIds.contains(nodeId) ? candidateIds.indexOf(nodeId) : candidateIds.size();
  }

  private long drawDelay(long minNs) {
    return state.ports.random().nextLong(minNs, 2 * minNs);
  }
}
