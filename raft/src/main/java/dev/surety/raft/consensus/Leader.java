package dev.surety.raft.consensus;

import dev.surety.raft.consensus.RaftMessage.AppendAccepted;
import dev.surety.raft.consensus.RaftMessage.AppendRejected;
import dev.surety.raft.consensus.RaftMessage.ReadResponse;
import dev.surety.raft.consensus.RaftMessage.TimeoutNow;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One term of leadership: replicates and commits entries, confirms reads, and hands over. */
final class Leader {
  /** Proposals stop until the target has caught up, so a target that lags is not tried. */
  private static final int MAX_TRANSFER_LAG_ENTRY_COUNT = 256;

  /** A read is confirmed by a quorum's responses to a heartbeat round that started after it. */
  private record Read(String requesterId, ReadResponse response, long round) {}

  private final RaftState state;
  private final RaftLog log;
  private final BiConsumer<String, ReadResponse> answerRead;
  private final long firstIndex;
  private final Map<String, Replicator> replicators = new LinkedHashMap<>();
  private final Deque<Read> reads = new ArrayDeque<>();
  private @Nullable VoterChange voterChange;
  private @Nullable String successorId;
  private long transferDeadlineNs = Timeouts.NEVER;
  private long votersIndex;
  private long writtenIndex;
  private long durableIndex;
  private long round;
  private long nextTickNs;

  /** Counted in ticks, not in time, so that a stall of this process does not end its term. */
  private long silentTickCount;

  /**
   * The ticks in which this replica's disk finished no write, although the followers' disks did.
   */
  private long stalledTickCount;

  private long quorumResponseNs;

  Leader(RaftState state, BiConsumer<String, ReadResponse> answerRead, long nowNs) {
    this.state = state;
    this.answerRead = answerRead;
    log = state.log;
    firstIndex = log.getLastIndex() + 1;
    nextTickNs = nowNs;
    appendVoters(state.getVoters(), nowNs);
  }

  /**
   * Returns the index of the new entry, or 0 if the term is about to end. A removed leader cannot
   * campaign, so a voter whose disk check saw an entry that only it has would wait for ever.
   */
  long appendProposal(ByteBuffer data) {
    return successorId == null && Quorums.isMember(log.getVoters(), state.nodeId)
        ? appendEntry(/* hasVoters= */ false, data)
        : 0;
  }

  void startRead(String requesterId, long readId) {
    // Until an entry of this term is committed, earlier ones may be committed without its
    // knowledge.
    long readIndex = Math.max(log.getCommitIndex(), firstIndex);
    reads.addLast(
        new Read(requesterId, new ReadResponse(state.getTerm(), readId, readIndex), round + 1));
  }

  void startTransfer(String nodeId, long nowNs) {
    Replicator target = replicators.get(nodeId);
    if (target != null
        && successorId == null
        && voterChange == null
        && hasStableVoters()
        && target.getMatchIndex() > 0
        && log.getLastIndex() - target.getMatchIndex() < MAX_TRANSFER_LAG_ENTRY_COUNT
        && nowNs - target.getResponseNs() < state.timeouts.electionNs() / 2) {
      setSuccessor(nodeId, nowNs);
    }
  }

  void startVoterChange(List<String> nodeIds, CompletableFuture<LogPosition> result, long nowNs) {
    if (voterChange != null && !voterChange.hasTarget(nodeIds) && hasStableVoters()) {
      // Its learners may answer heartbeats and never catch up, as on a full disk.
      voterChange.failChange("a change to " + nodeIds + " has replaced it");
      voterChange = null;
      updateReplicators(Quorums.listMembers(log.getVoters()), nowNs);
    }
    if (voterChange != null || successorId != null || !hasStableVoters()) {
      result.completeExceptionally(new ConsensusException("the voters or the leader are changing"));
      return;
    }
    voterChange = new VoterChange(state, nodeIds, result, nowNs);
    updateReplicators(Quorums.listMembers(log.getVoters()), nowNs);
    voterChange.getLearnerIds().forEach(nodeId -> getReplicator(nodeId).sendProbe());
  }

  void handleAccepted(String senderId, AppendAccepted accepted) {
    Replicator replicator = replicators.get(senderId);
    if (replicator != null) {
      replicator.handleAccepted(accepted);
    } else if (senderId.equals(state.nodeId)) {
      durableIndex = Math.max(durableIndex, accepted.lastIndex());
      stalledTickCount = 0;
    }
    log.commitEntries(computeCommitIndex(durableIndex));
  }

  void handleRejected(String senderId, AppendRejected rejected) {
    Replicator replicator = replicators.get(senderId);
    if (replicator != null) {
      replicator.handleRejected(rejected);
    }
  }

  void handleHeartbeatResponse(String senderId, long confirmedRound, long nowNs) {
    Replicator replicator = replicators.get(senderId);
    if (replicator != null) {
      replicator.recordResponse(confirmedRound, nowNs);
    }
  }

  /** Whether an acknowledgement can only commit entries, and lets nothing else proceed. */
  boolean isSteady() {
    for (Replicator replicator : replicators.values()) {
      if (!replicator.hasSentAllEntries()) {
        return false;
      }
    }
    return successorId == null && voterChange == null && hasStableVoters();
  }

  long getDeadlineNs() {
    return Math.min(nextTickNs, transferDeadlineNs);
  }

  /** Sends what is due. Returns why the term has to end, or null. */
  @Nullable TermEnd runPending(long nowNs) {
    advanceVoterChange(nowNs);
    if (writtenIndex < log.getLastIndex()) {
      writtenIndex = log.getLastIndex();
      state.sendAfterWrites(state.nodeId, new AppendAccepted(state.getTerm(), 0, writtenIndex));
    }
    boolean isTick = nowNs >= nextTickNs;
    if (isTick) {
      runTick(nowNs);
    }
    replicators.forEach((nodeId, replicator) -> replicator.sendEntries(getSendLimit(nodeId)));
    if (isTick || (!reads.isEmpty() && reads.getLast().round() > round)) {
      round++;
      replicators.values().forEach(replicator -> replicator.sendHeartbeat(round));
    }
    answerConfirmedReads();
    return findTermEnd(nowNs);
  }

  /** Saves the group an election timeout when this replica stops at once. */
  void nameSuccessor() {
    findBestSuccessor().ifPresent(id -> state.sendMessage(id, new TimeoutNow(state.getTerm())));
  }

  void close() {
    replicators.values().forEach(Replicator::releaseSnapshot);
    if (voterChange != null) {
      voterChange.failChange("the leadership ended");
    }
  }

  /**
   * A new voter learns that it is one only after a majority of the old voters has. Otherwise it
   * could collect a vote or an acknowledgement that the disk check of an old voter cannot find.
   * Until then it gets only committed entries: it cannot lead, so no voter may have to wait for an
   * entry that it alone has.
   */
  private long getSendLimit(String nodeId) {
    List<String> oldIds = log.getVoters().getOldNodeIdsList();
    boolean isHeldBack =
        oldIds.isEmpty()
            ? !Quorums.isMember(log.getVoters(), nodeId)
            : !oldIds.contains(nodeId)
                && Quorums.computeMajorityValue(
                        oldIds, mapValues(durableIndex, Replicator::getMatchIndex))
                    < votersIndex;
    return isHeldBack ? log.getCommitIndex() : log.getLastIndex();
  }

  private void runTick(long nowNs) {
    // Aligned, so that the heartbeats of a node's groups share wake-ups and packets.
    long intervalNs = state.timeouts.getHeartbeatNs();
    nextTickNs = (Math.floorDiv(nowNs, intervalNs) + 1) * intervalNs;
    replicators.values().forEach(replicator -> replicator.runTick(nowNs));
    long responseNs = computeQuorumValue(nowNs, Replicator::getResponseNs);
    silentTickCount = responseNs > quorumResponseNs ? 0 : silentTickCount + 1;
    quorumResponseNs = responseNs;
    stalledTickCount = durableIndex < log.getCommitIndex() ? stalledTickCount + 1 : 0;
    if (stalledTickCount * intervalNs > state.timeouts.electionNs()) {
      findBestSuccessor().ifPresent(nodeId -> startTransfer(nodeId, nowNs));
    }
  }

  private @Nullable TermEnd findTermEnd(long nowNs) {
    if (successorId != null
        && log.getCommitIndex() == log.getLastIndex()
        && getReplicator(successorId).getMatchIndex() == log.getLastIndex()) {
      state.sendMessage(successorId, new TimeoutNow(state.getTerm()));
      return TermEnd.TRANSFERRED;
    } else if (nowNs >= transferDeadlineNs) {
      return TermEnd.TRANSFER_TIMED_OUT;
    }
    long silentNs = silentTickCount * state.timeouts.getHeartbeatNs();
    return silentNs >= state.timeouts.electionNs() ? TermEnd.QUORUM_LOST : null;
  }

  private void answerConfirmedReads() {
    long confirmedRound =
        reads.isEmpty() ? 0 : computeQuorumValue(round, Replicator::getConfirmedRound);
    while (!reads.isEmpty() && reads.getFirst().round() <= confirmedRound) {
      Read read = reads.removeFirst();
      answerRead.accept(read.requesterId(), read.response());
    }
  }

  /** Counting replicas commits only entries of this term. */
  private long computeCommitIndex(long ownIndex) {
    long index = computeQuorumValue(ownIndex, Replicator::getMatchIndex);
    return index >= firstIndex ? index : 0;
  }

  private long computeQuorumValue(long ownValue, ToLongFunction<Replicator> getValue) {
    return Quorums.computeQuorumValue(log.getVoters(), mapValues(ownValue, getValue));
  }

  private ToLongFunction<String> mapValues(long ownValue, ToLongFunction<Replicator> getValue) {
    return id -> id.equals(state.nodeId) ? ownValue : getValue.applyAsLong(getReplicator(id));
  }

  /** Each step waits for the previous one to commit. It also finishes a predecessor's change. */
  private void advanceVoterChange(long nowNs) {
    Voters voters = log.getVoters();
    if (log.hasUncommittedVoters()) {
      return;
    }
    if (Quorums.isChanging(voters)) {
      appendVoters(voters.toBuilder().clearOldNodeIds().build(), nowNs);
      return;
    }
    if (voterChange != null) {
      Voters nextVoters = voterChange.advanceChange(this::getReplicator, nowNs);
      if (nextVoters != null) {
        appendVoters(nextVoters, nowNs);
      } else if (voterChange.isDone()) {
        voterChange = null;
        updateReplicators(Quorums.listMembers(voters), nowNs);
      }
    }
    if (successorId == null && !Quorums.isMember(voters, state.nodeId)) {
      setSuccessor(findBestSuccessor().orElseThrow(), nowNs);
    }
  }

  private Optional<String> findBestSuccessor() {
    return log.getVoters().getNodeIdsList().stream()
        .filter(replicators::containsKey)
        .max(Comparator.comparingLong(id -> getReplicator(id).getMatchIndex()));
  }

  private void setSuccessor(String nodeId, long nowNs) {
    successorId = nodeId;
    transferDeadlineNs = nowNs + state.timeouts.electionNs();
  }

  private boolean hasStableVoters() {
    return !log.hasUncommittedVoters()
        && !Quorums.isChanging(log.getVoters())
        && Quorums.isMember(log.getVoters(), state.nodeId);
  }

  private void appendVoters(Voters voters, long nowNs) {
    updateReplicators(Quorums.listMembers(voters), nowNs);
    votersIndex = appendEntry(/* hasVoters= */ true, ByteBuffer.wrap(voters.toByteArray()));
  }

  private long appendEntry(boolean hasVoters, ByteBuffer payload) {
    long index = log.getLastIndex() + 1;
    log.appendEntries(List.of(new LogEntry(state.getTerm(), index, hasVoters, payload)));
    return index;
  }

  private void updateReplicators(Set<String> memberIds, long nowNs) {
    if (voterChange != null) {
      memberIds.addAll(voterChange.getLearnerIds());
    }
    memberIds.remove(state.nodeId);
    for (String nodeId : List.copyOf(replicators.keySet())) {
      if (!memberIds.contains(nodeId)) {
        Objects.requireNonNull(replicators.remove(nodeId)).releaseSnapshot();
      }
    }
    for (String nodeId : memberIds) {
      replicators.computeIfAbsent(nodeId, _ -> new Replicator(state, nodeId, nowNs));
    }
  }

  private Replicator getReplicator(String nodeId) {
    return Objects.requireNonNull(replicators.get(nodeId));
  }
}
