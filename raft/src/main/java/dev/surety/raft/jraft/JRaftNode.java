package dev.surety.raft.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.NodeId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.Utils;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * A JRaft node with the operations that its public interface lacks. This is the only class that
 * uses JRaft's private members; it fails to load if an upgrade of JRaft renames one.
 */
public final class JRaftNode extends NodeImpl {
  private static final AtomicInteger INSTANCE_COUNT = new AtomicInteger();
  private static final Field TERM;
  private static final Field LEADER_ID;
  private static final Field LEADER_TIMESTAMP;
  private static final Field CONFIGURATION;
  private static final Field LOG_MANAGER;
  private static final Field STATE_MACHINE_CALLER;
  private static final Field REPLICATORS;
  private static final Method INCREASE_TERM;
  private static final Method HANDLE_ELECTION_TIMEOUT;
  private static final Method HANDLE_VOTE_TIMEOUT;
  private static final Method APPEND_TASKS;
  private static final Constructor<?> TASK_CONSTRUCTOR;
  private static final Field TASK_ENTRY;
  private static final Field TASK_CLOSURE;
  private static final Field TASK_TERM;

  static {
    try {
      Class<?> node = NodeImpl.class;
      Class<?> task = Class.forName(node.getName() + "$LogEntryAndClosure");
      TERM = makeAccessible(node.getDeclaredField("currTerm"));
      LEADER_ID = makeAccessible(node.getDeclaredField("leaderId"));
      LEADER_TIMESTAMP = makeAccessible(node.getDeclaredField("lastLeaderTimestamp"));
      CONFIGURATION = makeAccessible(node.getDeclaredField("conf"));
      LOG_MANAGER = makeAccessible(node.getDeclaredField("logManager"));
      STATE_MACHINE_CALLER = makeAccessible(node.getDeclaredField("fsmCaller"));
      REPLICATORS = makeAccessible(node.getDeclaredField("replicatorGroup"));
      INCREASE_TERM =
          makeAccessible(node.getDeclaredMethod("increaseTermTo", long.class, Status.class));
      HANDLE_ELECTION_TIMEOUT = makeAccessible(node.getDeclaredMethod("handleElectionTimeout"));
      HANDLE_VOTE_TIMEOUT = makeAccessible(node.getDeclaredMethod("handleVoteTimeout"));
      APPEND_TASKS = makeAccessible(node.getDeclaredMethod("executeApplyingTasks", List.class));
      TASK_CONSTRUCTOR = makeAccessible(task.getDeclaredConstructor());
      TASK_ENTRY = makeAccessible(task.getDeclaredField("entry"));
      TASK_CLOSURE = makeAccessible(task.getDeclaredField("done"));
      TASK_TERM = makeAccessible(task.getDeclaredField("expectedTerm"));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this module needs JRaft 1.4.1", e);
    }
  }

  private interface ReflectiveCall<T extends @Nullable Object> {
    T call() throws ReflectiveOperationException;
  }

  private final NodeId registryId;

  public JRaftNode(String groupId, String nodeId) {
    super(groupId, JRaftTypes.toPeerId(nodeId));
    registryId = new NodeId(groupId + "#" + INSTANCE_COUNT.incrementAndGet(), getServerId());
    NodeManager.getInstance().addAddress(getServerId().getEndpoint());
    JRaftThreads.registerGroup(groupId);
  }

  private static <T extends AccessibleObject> T makeAccessible(T member) {
    member.setAccessible(true);
    return member;
  }

  private static <T extends @Nullable Object> T callReflectively(ReflectiveCall<T> call) {
    try {
      return call.call();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("a JRaft call failed: " + e.getCause(), e);
    }
  }

  /** Unique, because JRaft's static registry would refuse two clusters with equal ids in a JVM. */
  @Override
  public NodeId getNodeId() {
    return registryId;
  }

  /**
   * Refuses a read during a change of voters. JRaft confirms its leadership with the new voters
   * only, and counts itself even if it is not one of them, so it can miss a newer leader.
   */
  @Override
  public void handleReadIndexRequest(
      ReadIndexRequest request, RpcResponseClosure<ReadIndexResponse> closure) {
    readLock.lock();
    try {
      ConfigurationEntry voters = getConfigurationEntry();
      if (isLeader(false) && !(voters.isStable() && voters.contains(getServerId()))) {
        closure.run(new Status(RaftError.EBUSY, "the voters are changing"));
      } else {
        super.handleReadIndexRequest(request, closure);
      }
    } finally {
      readLock.unlock();
    }
  }

  /** Returns the lock that JRaft holds while it changes its role, term or log. */
  public Lock getLock() {
    return writeLock;
  }

  /** Takes no lock, like the other {@code peek} methods; the result may be slightly stale. */
  public long peekTerm() {
    return callReflectively(() -> TERM.getLong(this));
  }

  public @Nullable String peekLeaderId() {
    PeerId leader = (PeerId) callReflectively(() -> LEADER_ID.get(this));
    return !getNodeState().isActive() || leader.isEmpty() ? null : leader.getIp();
  }

  public long peekAppliedIndex() {
    return ((FSMCaller) callReflectively(() -> STATE_MACHINE_CALLER.get(this)))
        .getLastAppliedIndex();
  }

  public Voters peekVoters() {
    return JRaftTypes.toVoters(getConfigurationEntry());
  }

  private ConfigurationEntry getConfigurationEntry() {
    return (ConfigurationEntry) callReflectively(() -> CONFIGURATION.get(this));
  }

  private LogManager getLogManager() {
    return (LogManager) callReflectively(() -> LOG_MANAGER.get(this));
  }

  public LogPosition getLastLogPosition() {
    return JRaftTypes.toPosition(getLogManager().getLastLogId(false));
  }

  /** Waits until every entry that was sent or accepted so far is durable, and returns the last. */
  @SuppressWarnings("LockNotBeforeTry") // The lock is only a barrier.
  public LogPosition flushLog() {
    // An entry is sent before it is queued for the disk; both happen under this lock.
    writeLock.lock();
    writeLock.unlock();
    return JRaftTypes.toPosition(getLogManager().getLastLogId(true));
  }

  /** Returns the position of the entry at {@code index}; its term is 0 if it is not in the log. */
  public LogPosition getPositionAt(long index) {
    return JRaftTypes.toPosition(getLogManager().getTerm(index), index);
  }

  public Voters getVotersAt(long index) {
    return JRaftTypes.toVoters(getLogManager().getConfiguration(index));
  }

  /**
   * Releases the entries up to {@code index}, which a snapshot must cover, and in any case those up
   * to {@code loadedIndex}, the index of the last snapshot that JRaft itself loaded.
   */
  public void releaseEntries(long index, long loadedIndex) {
    LogPosition position = getPositionAt(index);
    // JRaft knows no voters for an index before the snapshot that it loaded at start-up.
    if (position.getTerm() > 0 && index > loadedIndex) {
      getLogManager().setSnapshot(JRaftTypes.toSnapshotMeta(position, getVotersAt(index)));
    }
    getLogManager().clearBufferedLogs();
  }

  /**
   * On the leader: returns whether {@code nodeId} answers and lacks at most {@code maxLag} entries.
   */
  public boolean isFollowerCurrent(String nodeId, long maxLag) {
    var replicators = (ReplicatorGroup) callReflectively(() -> REPLICATORS.get(this));
    ThreadId replicator = replicators.getReplicator(JRaftTypes.toPeerId(nodeId));
    long nextIndex = replicator == null ? 0 : Replicator.getNextIndex(replicator);
    return nextIndex > 0
        && getLogManager().getLastLogIndex() - nextIndex < maxLag
        && Utils.monotonicMs() - Replicator.getLastRpcSendTimestamp(replicator)
            < getOptions().getElectionTimeoutMs() / 2;
  }

  /** Becomes a follower in {@code term}, unless this node's term is higher. */
  public void stepDownTo(long term, String reason) {
    callReflectively(
        () -> INCREASE_TERM.invoke(this, term, new Status(RaftError.EPERM, "%s", reason)));
  }

  /** Replaces the voters in memory, until the log gets a newer voters entry. */
  public void assumeVoters(Voters voters) {
    writeLock.lock();
    try {
      getConfigurationEntry().setConf(JRaftTypes.toConfiguration(voters.getNodeIdsList()));
      getConfigurationEntry().setOldConf(JRaftTypes.toConfiguration(voters.getOldNodeIdsList()));
    } finally {
      writeLock.unlock();
    }
  }

  /** Makes a follower treat its leader as timed out, so that it grants and starts pre-votes. */
  public void expireLeader() {
    if (getNodeState() == State.STATE_FOLLOWER) {
      callReflectively(
          () -> {
            LEADER_TIMESTAMP.setLong(
                this, Utils.monotonicMs() - getOptions().getElectionTimeoutMs());
            return true;
          });
    }
  }

  /** Returns whether this node is a follower whose leader has timed out. */
  public boolean isLeaderExpired() {
    return getNodeState() == State.STATE_FOLLOWER
        && Utils.monotonicMs() - callReflectively(() -> LEADER_TIMESTAMP.getLong(this))
            >= getOptions().getElectionTimeoutMs();
  }

  /** Starts a pre-vote, as a candidate or as a follower whose leader has timed out. */
  public void startPreVote() {
    Method handler =
        getNodeState() == State.STATE_CANDIDATE ? HANDLE_VOTE_TIMEOUT : HANDLE_ELECTION_TIMEOUT;
    callReflectively(() -> handler.invoke(this));
  }

  /**
   * Appends an entry and sends it to the followers on the calling thread, which saves the three
   * hand-offs of {@link #apply}. If it is refused, {@code closure} has run when this returns.
   */
  public void appendEntry(long term, ByteBuffer data, Closure closure) {
    var entry = new LogEntry();
    entry.setData(data);
    JRaftThreads.runWithTasks(
        () ->
            callReflectively(
                () -> {
                  Object task = TASK_CONSTRUCTOR.newInstance();
                  TASK_ENTRY.set(task, entry);
                  TASK_CLOSURE.set(task, closure);
                  TASK_TERM.setLong(task, term);
                  return APPEND_TASKS.invoke(this, List.of(task));
                }));
  }
}
