package dev.surety.simulation.cluster;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.memory.NodeMemory;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.partition.Partition;
import dev.surety.core.port.Clock;
import dev.surety.core.port.LocalProcess;
import dev.surety.core.port.PartitionPorts;
import dev.surety.core.port.PeerGateway;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.query.Responses;
import dev.surety.core.schedule.PermitNode;
import dev.surety.core.time.ClusterClock;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.Sender;
import dev.surety.protocol.StreamHash;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One run of a node: the production partitions, and their ports onto the simulation. */
final class NodeProcess implements Clock {
  /** How long the thread takes for one turn. */
  private static final long TURN_NS = 20_000;

  final SimulatedNode node;
  final long bootId;

  /** The term in which each partition believes that it leads, or 0. */
  final long[] leadingTerms = new long[Scenario.PARTITION_COUNT];

  final ClusterClock clock;
  final PermitNode permits;
  final SimulatedUploader uploader;

  private final NodeMemory memory = new NodeMemory(Long.MAX_VALUE);
  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final List<Partition> partitions = new ArrayList<>();
  private final Deque<Runnable> deferredTasks = new ArrayDeque<>();
  private final long monotonicOriginNs;
  private final int recoveryCount;
  private final int historyNumber;
  private boolean alive = true;
  private boolean paused;
  private long nextRunNs = Long.MAX_VALUE;

  NodeProcess(SimulatedCluster cluster, SimulatedNode node) {
    this.cluster = cluster;
    this.node = node;
    timeline = cluster.timeline;
    recoveryCount = cluster.getConfiguration().getRecoveryCount();
    historyNumber = cluster.archive.getHistoryNumber();
    cluster.processes.add(this);
    uploader = new SimulatedUploader(cluster, this);
    monotonicOriginNs = timeline.random.nextLong(-(1L << 50), 1L << 50);
    bootId = timeline.random.nextLong();
    clock = new ClusterClock(this);
    post(timeline.drawLatencyNs(), new ClockExchange(cluster, this)::exchangeReadings);
    cluster.clockFaults.boundDisagreement(this);
    permits = new PermitNode(node.id, bootId, clock, new SimulatedPermitTransport(cluster, this));
    var settings =
        new PartitionSettings(
                Duration.ofMillis(cluster.scenario.dropMarkProbability() > 0 ? 500 : 3_600_000),
                () -> timeline.drawChance(cluster.scenario.dropMarkProbability()))
            .withMemory(new PartitionMemory(memory))
            .withBackfillPace(cluster.drawBackfillPace())
            .withMaxLaneCount(cluster.maxLaneCount);
    for (int index = 0; index < Scenario.PARTITION_COUNT; index++) {
      var ports =
          new PartitionPorts(
              node.id,
              new LocalProcess(bootId, node::hasExited),
              clock,
              timeline.random,
              permits.createSource(grant -> post(0, grant)),
              this::startCall,
              new Peers(index),
              cluster.waits);
      partitions.add(new Partition(index, node.disks.get(index), ports, settings));
    }
    if (recoveryCount > 0 || historyNumber > 0) {
      // The disk check lets no replica vote before its node knows of the restore.
      offerConfiguration(cluster.getConfiguration());
    }
    post(timeline.drawLatencyNs(), () -> offerConfiguration(cluster.getConfiguration()));
  }

  @Override
  public long getWallMs() {
    return timeline.getWallMs() + node.wallOffsetMs;
  }

  @Override
  public long getMonotonicNs() {
    return monotonicOriginNs + timeline.getNowNs();
  }

  Partition getPartition(int index) {
    return partitions.get(index);
  }

  List<Partition> getPartitions() {
    return partitions;
  }

  /** Describes the memory that is reserved, by stage and owner. */
  List<String> listReservations() {
    return memory.listStages().stream()
        .filter(stage -> stage.budget().getUsed() != 0)
        .map(stage -> stage.name() + ": " + stage.budget().getUsedByOwner())
        .toList();
  }

  boolean isAlive() {
    return alive;
  }

  boolean isIsolated() {
    return node.isolated;
  }

  boolean isResponsive() {
    return alive && !paused && !node.isolated;
  }

  void kill() {
    alive = false;
  }

  void pause() {
    if (!paused) {
      paused = true;
      timeline.schedule(timeline.drawNs(Scenario.MAX_PAUSE_MS - 10), this::resume);
    }
  }

  void offerConfiguration(ClusterConfiguration configuration) {
    cluster.endpoints.recordConfiguration(configuration);
    partitions.forEach(partition -> cluster.endpoints.checkAccounts(partition.getConfiguration()));
    permits.applyConfiguration(configuration);
    partitions.forEach(partition -> partition.offerConfiguration(configuration));
  }

  /** Runs {@code task} on this process's thread, unless the process has died by then. */
  void post(long delayNs, Runnable task) {
    timeline.schedule(delayNs, () -> runTask(task));
  }

  /** Like {@link #post}, for a message from another node, which the network can lose. */
  void receiveFrom(NodeProcess sender, Runnable task) {
    if (sender.recoveryCount == recoveryCount
        && sender.historyNumber == historyNumber
        && !sender.isIsolated()
        && !isIsolated()
        && !cluster.drawFault(0.05)) {
      post(timeline.drawLatencyNs(), task);
    }
  }

  /** Returns a callback that passes on its first result, which may be {@code timeoutResult}. */
  <T> Consumer<T> addTimeout(Consumer<T> onResult, long timeoutMs, T timeoutResult) {
    var finished = new AtomicBoolean();
    Consumer<T> finish =
        result -> {
          if (!finished.getAndSet(true)) {
            onResult.accept(result);
          }
        };
    timeline.schedule(
        timeoutMs * Timeline.NS_PER_MS,
        () -> {
          if (!finished.get()) {
            runTask(() -> finish.accept(timeoutResult));
          }
        });
    return finish;
  }

  private void runTask(Runnable task) {
    if (alive && paused) {
      deferredTasks.addLast(task);
    } else if (alive) {
      task.run();
      scheduleRun(timeline.getNowNs() + TURN_NS);
    }
  }

  private void resume() {
    paused = false;
    while (!paused && !deferredTasks.isEmpty()) {
      runTask(deferredTasks.removeFirst());
    }
    scheduleRun(timeline.getNowNs());
  }

  private void scheduleRun(long timeNs) {
    if (timeNs < nextRunNs) {
      nextRunNs = timeNs;
      timeline.schedule(timeNs - timeline.getNowNs(), () -> runPending(timeNs));
    }
  }

  private void runPending(long scheduledNs) {
    if (scheduledNs != nextRunNs) {
      return;
    }
    nextRunNs = Long.MAX_VALUE;
    if (alive && !paused) {
      if (permits.getWakeDelayNs() == 0) {
        permits.runDueWork();
      }
      long delayNs = Long.MAX_VALUE;
      for (Partition partition : partitions) {
        delayNs = Math.min(delayNs, partition.runPending() - getMonotonicNs());
      }
      delayNs = Math.min(delayNs, permits.getWakeDelayNs());
      scheduleRun(timeline.getNowNs() + Math.max(delayNs, TURN_NS));
    }
  }

  /** Checks the send lease and then writes the request, with a possible pause in between. */
  private void startCall(ProviderCall call, Consumer<Evidence> onEvidence) {
    long startNs = timeline.getNowNs();
    Runnable write =
        () -> {
          if (historyNumber == cluster.archive.getHistoryNumber()) {
            cluster.checker.obligations.checkRequest(call);
          }
          Consumer<Evidence> finish =
              addTimeout(
                  reply -> receiveReply(call, reply, onEvidence),
                  call.provider().getCallTimeoutMs(),
                  Evidence.getDefaultInstance());
          cluster
              .endpoints
              .getEndpoint(call.provider())
              .receiveRequest(
                  call,
                  startNs,
                  reply -> post(timeline.drawLatencyNs(), () -> finish.accept(reply)));
        };
    post(
        timeline.drawLatencyNs(),
        () -> {
          boolean permitted = call.tryStartPermit().getAsBoolean();
          if (permitted) {
            cluster.checker.rates.checkRate(call, timeline.getNowNs());
          }
          if (!permitted || getMonotonicNs() >= call.leaseEndNs() || cluster.drawFault(0.02)) {
            onEvidence.accept(
                Evidence.newBuilder().setKind(EvidenceKind.EVIDENCE_KIND_NOT_SENT).build());
            return;
          }
          if (call.kind() == CallKind.CALL_KIND_SEND || call.kind() == CallKind.CALL_KIND_PREPARE) {
            cluster.archive.checkLease(this, call.id().stream());
            cluster.checker.archive.recordRequest(call.obligation().getIdempotencyKey());
          }
          if (cluster.drawMachineReplacement()) {
            // The suspended machine wakes only to finish this write, and is then powered off.
            timeline.schedule(timeline.drawNs(Scenario.MAX_PAUSE_MS - 10), write);
            node.replaceMachine();
          } else if (cluster.drawFault(0.01)) {
            pause();
            deferredTasks.addFirst(write);
          } else {
            write.run();
          }
        });
  }

  private void receiveReply(ProviderCall call, Evidence reply, Consumer<Evidence> onEvidence) {
    if (reply.getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED) {
      cluster.checker.obligations.recordWitness(call, this);
      if (cluster.drawFault(0.02)) {
        cluster.isolateNode(node); // The reply arrives without a quorum.
      }
    } else if (reply.getKind() == EvidenceKind.EVIDENCE_KIND_DECLINED) {
      cluster.checker.obligations.recordDecline(call);
    }
    onEvidence.accept(reply);
  }

  private final class Peers implements PeerGateway {
    private final int partitionIndex;

    Peers(int partitionIndex) {
      this.partitionIndex = partitionIndex;
    }

    @Override
    public void probeSender(Sender sender, Runnable onStopped) {
      NodeProcess target = cluster.getNode(sender.getNodeId()).getProcess();
      target.receiveFrom(
          NodeProcess.this,
          () -> {
            if (target.getPartition(partitionIndex).hasStopped(sender)) {
              receiveFrom(target, onStopped);
            }
          });
    }

    @Override
    public void sendToStream(PartitionRequest request, Consumer<PartitionResponse> onResponse) {
      new Peers(StreamHash.getPartition(request.getStream(), Scenario.PARTITION_COUNT))
          .forwardToLeader(request, onResponse);
    }

    @Override
    public void forwardToLeader(PartitionRequest request, Consumer<PartitionResponse> onResponse) {
      Consumer<PartitionResponse> finish = addTimeout(onResponse, 1_000, Responses.NOT_LEADER);
      // A retry can deliver it twice.
      for (int count = timeline.drawChance(0.2) ? 2 : 1; count > 0; count--) {
        timeline.schedule(
            timeline.drawNs(timeline.drawChance(0.2) ? 30_000 : 500),
            () -> {
              NodeProcess leader = cluster.logs.get(partitionIndex).getLeader();
              if (leader != null) {
                leader.receiveFrom(
                    NodeProcess.this,
                    () ->
                        leader
                            .getPartition(partitionIndex)
                            .handleRequest(
                                request,
                                response -> receiveFrom(leader, () -> finish.accept(response))));
              }
            });
      }
    }
  }
}
