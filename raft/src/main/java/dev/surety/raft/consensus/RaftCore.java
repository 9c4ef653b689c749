package dev.surety.raft.consensus;

import dev.surety.raft.consensus.RaftMessage.Append;
import dev.surety.raft.consensus.RaftMessage.AppendAccepted;
import dev.surety.raft.consensus.RaftMessage.AppendRejected;
import dev.surety.raft.consensus.RaftMessage.Heartbeat;
import dev.surety.raft.consensus.RaftMessage.HeartbeatResponse;
import dev.surety.raft.consensus.RaftMessage.ReadRequest;
import dev.surety.raft.consensus.RaftMessage.ReadResponse;
import dev.surety.raft.consensus.RaftMessage.SnapshotOffer;
import dev.surety.raft.consensus.RaftMessage.TermNotice;
import dev.surety.raft.consensus.RaftMessage.TimeoutNow;
import dev.surety.raft.consensus.RaftMessage.VoteGranted;
import dev.surety.raft.consensus.RaftMessage.VoteRequest;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one Raft group. Calls never overlap. The caller calls {@link #runPending} after
 * each burst of other calls, and at the time that this returns.
 *
 * <p>The replica ignores all messages until {@link #leaveQuarantine}.
 */
public final class RaftCore {
  /** A proposer must bound its proposals far below this. The term ends instead of the heap. */
  private static final long MAX_PROPOSAL_BYTES = 256L << 20;

  private final RaftState state;
  private final Follower follower;
  private final Delivery delivery;
  private final ReadBarriers reads;
  private @Nullable Election election;
  private @Nullable Leader leader;
  private TermEnd lastTermEnd = TermEnd.CLOSED;
  private boolean isInForcedRecovery;

  /** {@code windowBytes} bounds the unacknowledged entries for each follower. */
  public RaftCore(
      String nodeId,
      RecoveredState stored,
      ConsensusPorts ports,
      Timeouts timeouts,
      int windowBytes) {
    state = new RaftState(nodeId, stored, ports, timeouts, windowBytes);
    follower = new Follower(state);
    delivery = new Delivery(state);
    reads = new ReadBarriers(ports.random().nextLong() / 2);
  }

  public String getNodeId() {
    return state.nodeId;
  }

  public RaftLog getLog() {
    return state.log;
  }

  public long getTerm() {
    return state.getTerm();
  }

  public boolean isLeader() {
    return leader != null;
  }

  public @Nullable String getLeaderId() {
    return state.leaderId;
  }

  public Voters getVoters() {
    return state.getVoters();
  }

  /** Returns the index up to which the listener has every entry. */
  public long getDeliveredIndex() {
    return delivery.getDeliveredIndex();
  }

  public TermEnd getLastTermEnd() {
    return lastTermEnd;
  }

  /**
   * Whether {@code message} only replicates or acknowledges proposals of an established leader.
   * Handling it then reads no storage, and leaves only deliveries for {@link #runPending}.
   */
  public boolean isRoutineMessage(String senderId, RaftMessage message) {
    if (message.term() != state.getTerm()) {
      return false;
    } else if (message instanceof Append append) {
      for (LogEntry entry : append.entries()) {
        if (entry.hasVoters()) {
          return false;
        }
      }
      return leader == null && senderId.equals(state.leaderId);
    }
    return message instanceof AppendAccepted && leader != null && leader.isSteady();
  }

  public void setTimeouts(Timeouts timeouts, long nowNs) {
    state.timeouts = timeouts;
    if (election != null && state.leaderId != null) {
      election.restartTimeout(nowNs);
    }
  }

  /** Uses {@code voters} instead of the log's while its last entry is older than {@code until}. */
  public void assumeVoters(Voters voters, LogPosition until) {
    state.assumeVoters(voters, until);
  }

  /** Starts to take part in the group, without ever voting against {@code floor}. */
  public void leaveQuarantine(VoteFloor floor, long nowNs) {
    if (floor.term() > state.getTerm()) {
      state.setVote(floor.term(), "");
    }
    election = new Election(state, floor);
    election.expireLeader(nowNs);
  }

  /** Replaces the floor of {@link #leaveQuarantine} with the result of a later disk check. */
  public void replaceLogFloor(LogPosition logFloor) {
    Objects.requireNonNull(election).setLogFloor(logFloor);
  }

  /** Returns the lowest term with which the survivors of a forced recovery may continue. */
  public long joinForcedRecovery() {
    isInForcedRecovery = true;
    return RecoveryTerms.computeNextTerm(getTerm());
  }

  /** Throws if {@code floor} shows a forced recovery in which this replica's log took no part. */
  public void checkFloor(VoteFloor floor) {
    checkTerm(floor.term());
    // A survivor of this recovery may have missed an earlier one.
    RecoveryTerms.checkNoMissedRecovery(getTerm(), floor.log().getTerm(), state.log);
  }

  private void checkTerm(long term) {
    if (!isInForcedRecovery) {
      RecoveryTerms.checkNoMissedRecovery(getTerm(), term, state.log);
    }
  }

  public void handleMessage(String senderId, RaftMessage message, long nowNs) {
    if (election == null) {
      return;
    }
    boolean isPreVote = message instanceof VoteRequest request && request.isPreVote();
    if (message instanceof VoteGranted grant) {
      if (election.countVote(senderId, grant, nowNs)) {
        election.restartTimeout(nowNs);
        state.leaderId = state.nodeId;
        leader = new Leader(state, this::answerRead, nowNs);
      }
    } else if (message.term() - (isPreVote ? 1 : 0) < state.getTerm()) {
      if (message instanceof Heartbeat || message instanceof VoteRequest) {
        state.sendMessage(senderId, new TermNotice(state.getTerm()));
      }
    } else {
      if (message.term() > state.getTerm() && !isPreVote) {
        enterTerm(election, message.term(), nowNs);
      }
      dispatchMessage(election, senderId, message, nowNs);
    }
  }

  private void dispatchMessage(
      Election election, String senderId, RaftMessage message, long nowNs) {
    switch (message) {
      case VoteRequest request when request.isPreVote() ->
          election.handlePreVote(senderId, request, nowNs);
      case VoteRequest request -> election.handleVote(senderId, request, nowNs);
      case TimeoutNow _ -> election.startVote(nowNs);
      case Append append -> followLeader(election, senderId, nowNs).handleAppend(senderId, append);
      case Heartbeat heartbeat ->
          followLeader(election, senderId, nowNs).handleHeartbeat(senderId, heartbeat);
      case SnapshotOffer offer ->
          followLeader(election, senderId, nowNs).handleOffer(senderId, offer);
      case ReadResponse response -> answerRead(state.nodeId, response);
      case AppendAccepted accepted when leader != null -> leader.handleAccepted(senderId, accepted);
      case AppendRejected rejected when leader != null -> leader.handleRejected(senderId, rejected);
      case HeartbeatResponse response when leader != null ->
          leader.handleHeartbeatResponse(senderId, response.round(), nowNs);
      case ReadRequest request when leader != null -> leader.startRead(senderId, request.readId());
      case AppendAccepted _,
          AppendRejected _,
          HeartbeatResponse _,
          ReadRequest _,
          TermNotice _,
          VoteGranted _ -> {}
    }
  }

  /** Tells the replica that its connection to {@code nodeId} has closed. */
  public void handleDisconnect(String nodeId, long nowNs) {
    if (election != null && nodeId.equals(state.leaderId)) {
      election.expireLeader(nowNs);
    }
  }

  /** Does nothing unless the listener was told that it leads in {@code term}. */
  public void propose(long term, ByteBuffer data, Object attachment, long nowNs) {
    if (leader == null || term != state.getTerm() || term != delivery.getAnnouncedTerm()) {
      return;
    }
    if (delivery.getProposalBytes() > MAX_PROPOSAL_BYTES) {
      endTerm(TermEnd.TOO_MANY_PROPOSALS, nowNs);
      return;
    }
    long index = leader.appendProposal(data);
    if (index > 0) {
      delivery.addProposal(index, data.remaining(), attachment);
    }
  }

  /** Completes {@code result} once every entry that is committed by now has been delivered. */
  public void startRead(CompletableFuture<Void> result, long nowNs) {
    long readId = reads.addBarrier(result, nowNs);
    if (leader != null) {
      leader.startRead(state.nodeId, readId);
    } else if (state.leaderId != null) {
      state.sendMessage(state.leaderId, new ReadRequest(state.getTerm(), readId));
    }
  }

  /** Does nothing on a follower, or if the voter {@code nodeId} is silent or far behind. */
  public void transferLeadership(String nodeId, long nowNs) {
    if (leader != null) {
      leader.startTransfer(nodeId, nowNs);
    }
  }

  /** Campaigns as if the leader had named this replica as its successor. */
  public void takeLeadership(long nowNs) {
    if (election != null && leader == null) {
      election.startVote(nowNs);
    }
  }

  /**
   * Completes {@code result} with a committed entry at which {@code nodeIds} are the only voters.
   */
  public void changeVoters(
      List<String> nodeIds, CompletableFuture<LogPosition> result, long nowNs) {
    if (leader == null) {
      result.completeExceptionally(new ConsensusException("this replica is not the leader"));
    } else {
      leader.startVoterChange(nodeIds, result, nowNs);
    }
  }

  /** Tells the replica that a downloaded snapshot is durable. */
  public void addSnapshot(LogPosition position, Voters voters) {
    state.log.addSnapshot(position, voters);
  }

  /** Tells the replica that its listener has loaded the snapshot at {@code position}. */
  public void finishLoading(LogPosition position, Voters voters) {
    addSnapshot(position, voters);
    delivery.finishLoading(position.getIndex());
  }

  /** Stops using the delivered entries up to {@code index}, which a snapshot must cover. */
  public void releaseEntries(long index) {
    state.log.releaseEntries(Math.min(index, getDeliveredIndex()));
  }

  /** Sends, delivers and times out what is due. Returns the time of the next call. */
  public long runPending(long nowNs) {
    TermEnd end = leader == null ? null : leader.runPending(nowNs);
    if (end != null) {
      endTerm(end, nowNs);
    }
    long deadlineNs = Timeouts.NEVER;
    if (leader != null) {
      deadlineNs = leader.getDeadlineNs();
    } else if (election != null) {
      election.runTimer(nowNs);
      deadlineNs = election.getDeadlineNs();
    }
    if (state.leaderId == null) {
      reads.failUnconfirmedBarriers("the voters have no leader");
    }
    long deliveryNs = delivery.deliverEntries(leader == null ? 0 : state.getTerm(), nowNs);
    long readNs = reads.completeBarriers(getDeliveredIndex(), nowNs);
    return Math.min(deadlineNs, Math.min(deliveryNs, readNs));
  }

  /** Ends the leadership and fails whatever waits. The replica ignores all later messages. */
  public void close(long nowNs) {
    if (leader != null) {
      leader.nameSuccessor();
    }
    endTerm(TermEnd.CLOSED, nowNs);
    election = null;
    reads.failAllBarriers("the replica has stopped");
    delivery.announceStop();
  }

  private Follower followLeader(Election election, String leaderId, long nowNs) {
    if (leader != null) {
      throw new IllegalStateException(
          "leader of term %d: expected %s, actual %s".formatted(getTerm(), state.nodeId, leaderId));
    }
    state.leaderId = leaderId;
    election.restartTimeout(nowNs);
    return follower;
  }

  private void enterTerm(Election election, long term, long nowNs) {
    checkTerm(term);
    endTerm(TermEnd.HIGHER_TERM, nowNs);
    state.leaderId = null;
    state.setVote(term, "");
    election.restartTimeout(nowNs);
    election.expireLeader(nowNs);
    reads.failUnconfirmedBarriers("the voters are electing another leader");
  }

  private void endTerm(TermEnd reason, long nowNs) {
    if (leader == null || election == null) {
      return;
    }
    leader.close();
    leader = null;
    lastTermEnd = reason;
    election.expireLeader(nowNs);
    if (reason == TermEnd.TRANSFERRED) {
      election.awaitCandidate(nowNs);
    }
  }

  private void answerRead(String requesterId, ReadResponse response) {
    if (requesterId.equals(state.nodeId)) {
      reads.confirmBarriers(response.readId(), response.readIndex());
    } else {
      state.sendMessage(requesterId, response);
    }
  }
}
