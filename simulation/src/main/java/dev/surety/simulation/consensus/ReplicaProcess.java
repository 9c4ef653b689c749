package dev.surety.simulation.consensus;

import dev.surety.raft.KnownVoters;
import dev.surety.raft.RestoreRecord;
import dev.surety.raft.StartMode;
import dev.surety.raft.consensus.ConsensusPorts;
import dev.surety.raft.consensus.RaftCore;
import dev.surety.raft.consensus.RaftMessage;
import dev.surety.raft.consensus.VoteFloor;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.HeldToken;
import dev.surety.raft.proto.KnownRuns;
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
  private final boolean isLegacy;
  private final @Nullable VoteFloor suspendedFloor;

  /** The runs that the last request of a process of release 0.2.0 would have named. */
  private KnownRuns unsentRuns = KnownRuns.getDefaultInstance();

  private long sentToken;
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
    disk = suspended == null ? openDisk() : suspended.disk;
    isLegacy = suspended == null && machine.hasLegacyRelease;
    suspendedFloor = suspended == null ? null : suspended.check.findVoteFloor();
    if (!isLegacy && machine.disk.state != null) {
      for (HeldToken held : machine.disk.state.getHeldTokensMap().values()) {
        machine.disk.receivedTokens.add(held.getToken());
      }
    }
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

  boolean isLegacy() {
    return isLegacy;
  }

  /** Returns the token of this process's last request, or 0. */
  long getSentToken() {
    return sentToken;
  }

  /** Returns the run id by which this process knows {@code peer}. */
  private long identifyPeer(ReplicaProcess peer) {
    if (isLegacy) {
      return LegacyRelease.PEER_RUN_ID;
    }
    return peer.isLegacy
        ? Long.MIN_VALUE
            | (peer.runId + group.countConnections(machine.nodeId, peer.machine.nodeId))
        : peer.runId;
  }

  /** Returns what the disk check gets in place of the runs that {@code peer} has sent. */
  private KnownRuns receiveRuns(ReplicaProcess peer, KnownRuns sent) {
    if (isLegacy) {
      return LegacyRelease.createPeerRuns(peer.machine.nodeId, unsentRuns);
    }
    return peer.isLegacy
        ? KnownRuns.newBuilder().setConnectionId(identifyPeer(peer)).build()
        : sent;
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
          if (recipient != null
              && (isLegacy
                  || check.maySendMessage(recipientId, identifyPeer(recipient), message))) {
            recipient.receiveMessage(machine.nodeId, recipient.identifyPeer(this), message);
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
    return Math.min(check.runPending(getNowNs()), core.runPending(getNowNs()));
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

  /** The clock has stopped, because safety must not depend on it. */
  @Override
  public long getStartTimeMs() {
    return 0;
  }

  @Override
  public long getWallClockMs() {
    return getStartTimeMs();
  }

  /** Release 0.2.0 writes nothing for the fence, and sees a run id for every peer. */
  @Override
  public boolean requiresRunIds() {
    return isLegacy || !group.isUpgrading;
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
    return RestoreRecord.NONE;
  }

  @Override
  public @Nullable ReplicaState getState() {
    ReplicaState state = storage.getState();
    return isLegacy && state != null ? LegacyRelease.hideUnknownFields(state) : state;
  }

  @Override
  public void updateState(UnaryOperator<ReplicaState.Builder> update) {
    storage.updateState(
        isLegacy
            ? state -> LegacyRelease.keepUnknownFields(state.build(), update.apply(state))
            : update);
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
    sentToken = request.getToken();
    ReplicaProcess peer = group.findConnectedProcess(machine, nodeId);
    timeline.schedule(peer == null ? 0 : REQUEST_TIMEOUT_NS, () -> reply.complete(null));
    if (isLegacy) {
      unsentRuns = request.getKnownRuns();
      LegacyRelease.removeNewFields(request);
    }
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
    Consumer<@Nullable DiskReport> sendReply =
        report -> {
          if (report != null && !isLegacy && machine.disk.state != null) {
            machine.disk.receivedTokens.add(request.getToken());
          }
          group.network.sendMessage(
              machine.nodeId,
              senderId,
              () -> reply.complete(report == null ? null : sender.receiveReport(this, report)));
        };
    request.setKnownRuns(receiveRuns(sender, request.getKnownRuns()));
    if (isLegacy) {
      request.clearIsSeal();
    }
    submitInput(() -> check.answerRequest(senderId, request.build(), sendReply));
  }

  private DiskReport receiveReport(ReplicaProcess peer, DiskReport sent) {
    DiskReport.Builder report = sent.toBuilder();
    if (isLegacy || peer.isLegacy) {
      report.clearDiscardedLog();
    }
    return report.setKnownRuns(receiveRuns(peer, sent.getKnownRuns())).build();
  }

  @Override
  public long drawId() {
    return timeline.random.nextLong() | 1;
  }

  @Override
  public String toString() {
    return "%s(term %d, leader %s, entries %d to %d, committed %d, delivered %d, voters %s%s, %s)"
        .formatted(
            machine.nodeId + (isLegacy ? " on 0.2.0" : ""),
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
