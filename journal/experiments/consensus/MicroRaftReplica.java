import module java.base;

import dev.surety.raft.wal.LogRecord;
import io.microraft.*;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.*;
import io.microraft.model.message.*;
import io.microraft.model.persistence.*;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;

/** Adapts one MicroRaft node to an asynchronous log. Every method runs on the group's executor. */
final class MicroRaftReplica implements RaftStore, Transport, StateMachine {
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  /** The shortest heartbeat settings that MicroRaft accepts with a timeout above the period. */
  static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(2)
          .setLeaderElectionTimeoutMillis(300)
          .setCommitCountToTakeSnapshot(2000)
          .build();

  enum SyncMode {
    /** flush() waits for the disk, as RaftStore's contract requires. */
    BLOCKING,
    /** flush() returns at once, and responses wait for the disk. Unsafe: see Capabilities. */
    DEFERRED_UNSAFE,
    /** The leader also receives acknowledgements only after its own earlier writes. */
    DEFERRED
  }

  record Endpoint(String getId) implements RaftEndpoint {}

  interface Disk {
    /** Calls {@code onDurable} on any thread, after all earlier writes. */
    void submitRecords(List<LogRecord> records, Runnable onDurable);

    List<LogRecord> encodeVote(int term, String votedFor);

    default void writeManifest(SnapshotChunk manifest) throws IOException {}

    default void releaseEntries(long index) {}
  }

  private final String groupId;
  private final SyncMode mode;
  private final Disk disk;
  private final BiConsumer<RaftEndpoint, RaftMessage> network;
  private final AtomicInteger pendingWriteCount = new AtomicInteger();
  private List<LogRecord> records = new ArrayList<>();
  ObjLongConsumer<byte[]> onCommitted = (data, index) -> {};
  RaftNode node;

  MicroRaftReplica(
      String groupId, SyncMode mode, Disk disk, BiConsumer<RaftEndpoint, RaftMessage> network) {
    this.groupId = groupId;
    this.mode = mode;
    this.disk = disk;
    this.network = network;
  }

  void startNode(RaftNode.RaftNodeBuilder builder, RaftNodeExecutor executor) {
    builder.setGroupId(groupId).setConfig(CONFIG).setExecutor(executor);
    node = builder.setStore(this).setTransport(this).setStateMachine(this).build();
    node.start();
  }

  /** Unlike the other methods, may be called on any thread. */
  void receiveMessage(RaftMessage message) {
    if (mode == SyncMode.DEFERRED && message instanceof AppendEntriesSuccessResponse) {
      runAfterWrites(() -> node.handle(message));
    } else {
      node.handle(message);
    }
  }

  private void runAfterWrites(Runnable action) {
    if (pendingWriteCount.get() == 0) {
      action.run();
    } else {
      disk.submitRecords(List.of(), action);
    }
  }

  public void send(RaftEndpoint target, RaftMessage message) {
    if (message instanceof AppendEntriesRequest) {
      if (mode != SyncMode.BLOCKING) {
        flush(); // So an acknowledgement always finds the write of its entries submitted.
      }
      network.accept(target, message);
    } else {
      runAfterWrites(() -> network.accept(target, message));
    }
  }

  public void flush() {
    if (records.isEmpty()) {
      return;
    }
    var durable = new CompletableFuture<Integer>();
    pendingWriteCount.incrementAndGet();
    disk.submitRecords(records, () -> durable.complete(pendingWriteCount.decrementAndGet()));
    records = new ArrayList<>();
    if (mode == SyncMode.BLOCKING) {
      durable.join();
    }
  }

  public void persistAndFlushTerm(RaftTermPersistentState state) {
    String votedFor = state.getVotedFor() instanceof Endpoint(String id) ? id : "";
    records.addAll(disk.encodeVote(state.getTerm(), votedFor));
    flush();
  }

  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      ByteBuffer payload = ByteBuffer.wrap((byte[]) entry.getOperation());
      records.add(
          new LogRecord(LogRecord.Type.DATA, groupId, entry.getIndex(), entry.getTerm(), payload));
    }
  }

  public void persistSnapshotChunk(SnapshotChunk chunk) throws IOException {
    disk.writeManifest(chunk);
  }

  /** The log replaces a suffix when the next record repeats an index. */
  public void truncateLogEntriesFrom(long index) {}

  public void truncateLogEntriesUntil(long index) {
    disk.releaseEntries(index);
  }

  public void deleteSnapshotChunks(long index, int chunkCount) {}

  /** The experiment's node ids and voters are fixed. */
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  public Object runOperation(long index, Object operation) {
    onCommitted.accept((byte[]) operation, index);
    return null;
  }

  /** The only chunk lists the snapshot's files. The benchmark's state machine has none. */
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    chunks.accept(new byte[0]);
  }

  public void installSnapshot(long index, List<Object> chunks) {
    System.out.println("installed " + index);
  }

  public Object getNewTermOperation() {
    return new byte[0];
  }
}
