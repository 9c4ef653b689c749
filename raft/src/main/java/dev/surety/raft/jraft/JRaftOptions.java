package dev.surety.raft.jraft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import dev.surety.raft.wal.GroupLog;
import java.time.Duration;

/** The settings of one JRaft node, and the storage and transport that it runs on. */
public final class JRaftOptions extends NodeOptions {
  /** Sizes each of JRaft's four queues per group. Must exceed the proposals in flight. */
  public static final int QUEUE_SIZE = 1024;

  private static final int MIN_HEARTBEATS_PER_TIMEOUT = 5;

  /**
   * Also how long an idle follower takes to learn of a commit, and a failed send is retried after.
   */
  private static final int MAX_HEARTBEAT_MILLIS = 200;

  private final PeerRpcFactory.Sender sender;

  public JRaftOptions(Duration electionTimeout, PeerRpcFactory.Sender sender) {
    this.sender = sender;
    setElectionTimeoutMs(Math.toIntExact(electionTimeout.toMillis()));
    // Entries are large batches, so within the default of 1,000 a new voter may have nothing.
    setCatchupMargin(8);
    setSnapshotIntervalSecs(0);
    setSnapshotUri("unused");
    // A closed connection ends the request; a slow transfer must not.
    setRpcInstallSnapshotTimeout(Integer.MAX_VALUE);
    setSharedTimerPool(true);
    setSharedElectionTimer(true);
    setSharedVoteTimer(true);
    setSharedStepDownTimer(true);
    setSharedSnapshotTimer(true);
    RaftOptions raft = getRaftOptions();
    raft.setDisruptorBufferSize(QUEUE_SIZE);
    raft.setMaxElectionDelayMs(getElectionTimeoutMs());
    raft.setElectionHeartbeatFactor(
        Math.max(MIN_HEARTBEATS_PER_TIMEOUT, getElectionTimeoutMs() / MAX_HEARTBEAT_MILLIS));
    raft.setMaxReplicatorInflightMsgs(32);
    raft.setMaxBodySize(256 << 10);
    raft.setMaxAppendBufferSize(1 << 20);
    raft.setMaxLogsInMemoryBytes(192L << 20);
  }

  PeerRpcFactory.Sender getSender() {
    return sender;
  }

  public void setStorage(
      GroupLog log, RaftMetaStorage votes, SnapshotStorage snapshots, FailureHandler failures) {
    setServiceFactory(
        new JRaftServiceFactory() {
          @Override
          public LogStorage createLogStorage(String uri, RaftOptions options) {
            return new LogStorageAdapter(log, failures);
          }

          @Override
          public SnapshotStorage createSnapshotStorage(NodeOptions options) {
            return snapshots;
          }

          @Override
          public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
            return votes;
          }

          @Override
          public LogEntryCodecFactory createLogEntryCodecFactory() {
            return LogEntryV2CodecFactory.getInstance();
          }
        });
  }
}
