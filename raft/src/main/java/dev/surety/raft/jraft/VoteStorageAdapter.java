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
  /** Throws if the replica must not move to {@code newTerm}. */
  public interface TermGuard {
    void checkTerm(long oldTerm, long newTerm) throws IOException;
  }

  private final GroupLog log;
  private final long minTerm;
  private final TermGuard guard;
  private final FailureHandler failures;

  /** {@code minTerm} is the term of the last entry, which a damaged log may not have stored. */
  public VoteStorageAdapter(GroupLog log, long minTerm, TermGuard guard, FailureHandler failures) {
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
    String nodeId = getState().getVotedFor();
    return nodeId.isEmpty() ? PeerId.emptyPeer() : JRaftTypes.toPeerId(nodeId);
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId peerId) {
    return setTermAndVotedFor(getTerm(), peerId);
  }

  @Override
  public boolean setTermAndVotedFor(long term, PeerId peerId) {
    return failures.tryRun(
        () -> {
          guard.checkTerm(getTerm(), term);
          log.updateState(
              state -> state.setTerm(term).setVotedFor(peerId.isEmpty() ? "" : peerId.getIp()));
        });
  }
}
