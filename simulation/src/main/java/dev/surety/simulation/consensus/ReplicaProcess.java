package dev.surety.simulation.consensus;

import static dev.surety.simulation.consensus.ConsensusChecker.require;

import dev.surety.raft.KnownVoters;
import dev.surety.raft.RestoreRecord;
import dev.surety.raft.StartMode;
import dev.surety.raft.consensus.ConsensusPorts;
import dev.surety.raft.consensus.RaftCore;
import dev.surety.raft.consensus.RaftMessage;
import dev.surety.raft.consensus.VoteFloor;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.trust.DiskCheck;
import dev.surety.raft.trust.DiskCheckPorts;
import dev.surety.raft.trust.MarkerRules;
import dev.surety.raft.trust.MarkerRules.WitnessReading;
import dev.surety.raft.trust.NodeDisk;
import dev.surety.raft.trust.SupersededRunException;
import dev.surety.simulation.cluster.Timeline;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One run of a replica: the production consensus core and disk check, on simulated ports. */
final class ReplicaProcess implements DiskCheckPorts {
  private static final long HUNG_SYNC_MS = 1_000;
  private static final long REQUEST_TIMEOUT_NS = 2_000 * Timeline.NS_PER_MS;

  final SimulatedGroup group;
  final Machine machine;
  final CheckedListener listener;
  final SimulatedSnapshots snapshots;
  private final Timeline timeline;
  private final NodeDisk disk;
  private final SimulatedStorage storage;
  private final RaftCore core;
  private final DiskCheck check;

  /** Monotonic clocks have unrelated origins. */
  private final long clockOffsetNs;

  private final long runId;
  private final long startTimeMs;
  private final @Nullable VoteFloor suspendedFloor;

  private long wakeNs = Long.MAX_VALUE;
  private long resumeNs;
  private boolean isStopping;

  ReplicaProcess(SimulatedGroup group, Machine machine, KnownVoters voters) {
    this(group, machine, voters, StartMode.CHECKED, null);
  }

  /** {@code suspended} is the replica that the same process has closed. */
  ReplicaProcess(
      SimulatedGroup group,
      Machine machine,
      KnownVoters voters,
      StartMode mode,
      @Nullable ReplicaProcess suspended) {
    this.group = group;
    this.machine = machine;
    listener = new CheckedListener(group.checker);
    timeline = group.timeline;
    clockOffsetNs = timeline.drawNs(1_000_000);
    runId = suspended == null ? (drawId() >>> 1) | 1 : suspended.runId;
    startTimeMs = suspended == null ? group.recordProcessStart() : suspended.startTimeMs;
    disk = suspended == null ? openDisk() : suspended.disk;
    suspendedFloor = suspended == null ? null : suspended.check.findVoteFloor();
    storage = new SimulatedStorage(this, machine);
    snapshots = new SimulatedSnapshots(this, machine, listener);
    if (machine.disk.snapshot != null) {
      listener.loadSnapshot(machine.disk.snapshot.appliedIndex());
    }
    core =
        new RaftCore(
            machine.nodeId,
            machine.disk.recoverState(voters.nodeIds()),
            new ConsensusPorts(this::sendMessage, storage, snapshots, listener, timeline.random),
            group.timeouts,
            group.windowBytes);
    check = new DiskCheck(core, this, "group", voters, mode, getNowNs());
    schedule(0, () -> {});
  }

  private NodeDisk openDisk() {
    LogDisk files = machine.disk;
    files.marker =
        MarkerRules.decideMarker(
            files.marker, machine.hasCopiedFiles, machine.witness, files.logEnd, this::drawId);
    machine.hasCopiedFiles = false;
    // Each start begins a new segment.
    files.logEnd++;
    machine.witness =
        group.hasWitnesses ? new WitnessReading(files.marker.getWitnessId(), files.logEnd) : null;
    return new NodeDisk(
        files.marker, "damage-" + files.damageCount, files.damageCount > 0, group.hasWitnesses);
  }

  RaftCore getCore() {
    return core;
  }

  long getNowNs() {
    return timeline.getNowNs() + clockOffsetNs;
  }

  @Nullable String getQuarantineReason() {
    return isStopping ? "stopping" : check.getQuarantineReason();
  }

  /** Runs {@code task} as one step of this process, once it is not paused, unless it has ended. */
  void schedule(long delayNs, Runnable task) {
    timeline.schedule(delayNs, () -> runStep(task));
  }

  /** Like {@link #schedule}, for an input that a stopping replica no longer takes. */
  void submitInput(Runnable input) {
    runStep(
        () -> {
          if (!isStopping) {
            input.run();
          }
        });
  }

  void pause(long durationNs) {
    resumeNs = Math.max(resumeNs, timeline.getNowNs() + durationNs);
  }

  void stopCleanly() {
    submitInput(
        () -> {
          isStopping = true;
          core.close(getNowNs());
          check.stopCheck(() -> group.killProcess(machine));
        });
  }

  /** Passes to {@code onDone} whether the replica may resume without a disk check. */
  void suspendReplica(Consumer<Boolean> onDone) {
    submitInput(
        () -> {
          isStopping = true;
          core.close(getNowNs());
          check.suspendCheck(onDone);
        });
  }

  void handleConnectionChange(String peerId, boolean isConnected) {
    submitInput(
        isConnected
            ? () -> check.handleConnect(peerId)
            : () -> core.handleDisconnect(peerId, getNowNs()));
  }

  /** Gives up a random part of the entries that the newest snapshot covers. */
  void compactLog() {
    core.releaseEntries(machine.disk.getSnapshotIndex() - timeline.random.nextInt(4));
    storage.releaseEntries(core.getLog().getBaseIndex());
  }

  void sendMessage(String recipientId, RaftMessage message) {
    if (recipientId.equals(machine.nodeId)) {
      timeline.schedule(0, () -> receiveMessage(recipientId, runId, message));
      return;
    }
    group.network.sendMessage(
        machine.nodeId,
        recipientId,
        () -> {
          ReplicaProcess recipient = group.findConnectedProcess(machine, recipientId);
          if (recipient != null && check.maySendMessage(recipientId, recipient.runId, message)) {
            recipient.receiveMessage(machine.nodeId, runId, message);
          }
        });
  }

  private void receiveMessage(String senderId, long senderRunId, RaftMessage message) {
    submitInput(() -> check.handleMessage(senderId, senderRunId, message, getNowNs()));
  }

  private void runStep(Runnable task) {
    if (machine.process != this) {
      return;
    }
    if (timeline.getNowNs() < resumeNs) {
      schedule(resumeNs - timeline.getNowNs(), task);
      return;
    }
    try {
      task.run();
    } catch (SupersededRunException e) {
      require(
          group.getMachine(machine.nodeId) != machine || group.hasStoppedClocks,
          "wrong exit: %s was not replaced: %s",
          this,
          e.getMessage());
      group.killProcess(machine);
      return;
    }
    group.checker.checkReplica(this);
    if (!isStopping) {
      // Sometimes the next input joins the same burst.
      setTimer(timeline.drawChance(0.1) ? getNowNs() + timeline.drawNs(1) : runPending());
    }
  }

  private long runPending() {
    long nextCheckNs = check.runPending(getNowNs());
    group.starts.submitStarts(check.getUnrecordedStarts());
    return Math.min(nextCheckNs, core.runPending(getNowNs()));
  }

  private void setTimer(long dueNs) {
    if (dueNs >= wakeNs) {
      return;
    }
    wakeNs = dueNs;
    timeline.schedule(
        Math.max(0, dueNs - getNowNs()),
        () -> {
          if (wakeNs == dueNs) {
            runStep(() -> wakeNs = Long.MAX_VALUE);
          }
        });
  }

  @Override
  public NodeDisk getDisk() {
    return disk;
  }

  @Override
  public long getRunId() {
    return runId;
  }

  @Override
  public long getStartTimeMs() {
    return startTimeMs;
  }

  @Override
  public long getWallClockMs() {
    return group.getWallClockMs();
  }

  @Override
  public @Nullable VoteFloor getSuspendedFloor() {
    return suspendedFloor;
  }

  @Override
  public Set<Long> listCheckedDiskIds() {
    ReplicaState state = getState();
    return state == null ? Set.of() : Set.copyOf(state.getCheckedDiskIdsList());
  }

  @Override
  public String getClusterId() {
    return "cluster";
  }

  @Override
  public RestoreRecord getRestores() {
    return group.starts.getRecord(machine.nodeId);
  }

  @Override
  public @Nullable ReplicaState getState() {
    return storage.getState();
  }

  @Override
  public void updateState(UnaryOperator<ReplicaState.Builder> update) {
    storage.updateState(update);
  }

  @Override
  public void runAfterWrites(Runnable task) {
    storage.runAfterWrites(() -> schedule(0, task));
  }

  @Override
  public boolean isReachable(String nodeId) {
    return group.findConnectedProcess(machine, nodeId) != null
        && !group.network.isCut(nodeId, machine.nodeId);
  }

  @Override
  public boolean hasHungDisk(String nodeId) {
    return group.getMachine(nodeId).maxSyncMs > HUNG_SYNC_MS;
  }

  @Override
  public void requestReport(
      String nodeId, DiskReportRequest.Builder request, Consumer<@Nullable DiskReport> onReport) {
    var reply = new CompletableFuture<@Nullable DiskReport>();
    reply.thenAccept(report -> schedule(0, () -> onReport.accept(report)));
    ReplicaProcess peer = group.findConnectedProcess(machine, nodeId);
    timeline.schedule(peer == null ? 0 : REQUEST_TIMEOUT_NS, () -> reply.complete(null));
    if (peer != null) {
      group.network.sendInOrder(
          machine.nodeId, nodeId, () -> peer.answerRequest(this, request, reply));
    }
  }

  private void answerRequest(
      ReplicaProcess sender,
      DiskReportRequest.Builder request,
      CompletableFuture<@Nullable DiskReport> reply) {
    String senderId = sender.machine.nodeId;
    Consumer<DiskReport> sendReply =
        report -> group.network.sendMessage(machine.nodeId, senderId, () -> reply.complete(report));
    submitInput(() -> check.answerRequest(senderId, request.build(), sendReply));
  }

  @Override
  public long drawId() {
    return timeline.random.nextLong() | 1;
  }

  @Override
  public String toString() {
    return "%s(term %d, leader %s, entries %d to %d, committed %d, delivered %d, voters %s%s, %s)"
        .formatted(
            machine.nodeId,
            core.getTerm(),
            core.getLeaderId(),
            core.getLog().getBaseIndex() + 1,
            core.getLog().getLastIndex(),
            core.getLog().getCommitIndex(),
            core.getDeliveredIndex(),
            core.getVoters().getNodeIdsList(),
            core.getVoters().getOldNodeIdsList(),
            getQuarantineReason());
  }
}
