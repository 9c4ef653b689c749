package dev.surety.raft.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.wal.GroupLog;
import java.io.IOException;
import java.util.Objects;

/** JRaft's term and vote, in the write-ahead log. Every change is durable when it returns. */
public final class VoteStorageAdapter implements RaftMetaStorage {
  /** Decides which terms and votes the replica may store. Called with JRaft's lock held. */
  public interface TermGuard {
    /** Throws if the replica must not move to {@code newTerm}. */
    void checkTerm(long oldTerm, long newTerm) throws IOException;

    /** Returns whether the replica may vote for itself in {@code term}. */
    boolean approveCandidacy(long term);
  }

  private final String nodeId;
  private final GroupLog log;
  private final long minTerm;
  private final TermGuard guard;
  private final FailureHandler failures;

  /** {@code minTerm} is the term of the last entry, which a damaged log may not have stored. */
  public VoteStorageAdapter(
      String nodeId, GroupLog log, long minTerm, TermGuard guard, FailureHandler failures) {
    this.nodeId = nodeId;
    this.log = log;
    this.minTerm = minTerm;
    this.guard = guard;
    this.failures = failures;
  }

  private ReplicaState getState() {
    return Objects.requireNonNullElse(log.getState(), ReplicaState.getDefaultInstance());
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public long getTerm() {
    return Math.max(minTerm, getState().getTerm());
  }

  @Override
  public PeerId getVotedFor() {
    String candidateId = getState().getVotedFor();
    return candidateId.isEmpty() ? PeerId.emptyPeer() : JRaftTypes.toPeerId(candidateId);
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId peerId) {
    return setTermAndVotedFor(getTerm(), peerId);
  }

  /** JRaft gives up a candidacy whose own vote is not stored, but stays in the new term. */
  @Override
  public boolean setTermAndVotedFor(long term, PeerId peerId) {
    String candidateId = peerId.isEmpty() ? "" : peerId.getIp();
    boolean isApproved = !candidateId.equals(nodeId) || guard.approveCandidacy(term);
    boolean isStored =
        failures.tryRun(
            () -> {
              guard.checkTerm(getTerm(), term);
              log.updateState(
                  state -> state.setTerm(term).setVotedFor(isApproved ? candidateId : ""));
            });
    return isApproved && isStored;
  }
}
