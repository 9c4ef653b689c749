package dev.surety.node.server;

import dev.surety.core.control.ClusterController;
import dev.surety.core.effect.Contracts;
import dev.surety.core.metadata.Groups;
import dev.surety.core.port.Clock;
import dev.surety.core.port.LocalProcess;
import dev.surety.core.time.ClusterClock;
import dev.surety.node.FailureHandler;
import dev.surety.node.MetadataService;
import dev.surety.node.Replica;
import dev.surety.node.RequestRouter;
import dev.surety.node.StatusService;
import dev.surety.node.WorkerRegistry;
import dev.surety.node.archive.ArchiveAgent;
import dev.surety.node.archive.ArchiveRestorer;
import dev.surety.node.archive.SnapshotTransfers;
import dev.surety.node.archive.VerdictFile;
import dev.surety.node.cluster.ClusterOptions;
import dev.surety.node.cluster.ClusterView;
import dev.surety.node.cluster.ControllerRunner;
import dev.surety.node.cluster.FullDiskPolicy;
import dev.surety.node.cluster.Gossiper;
import dev.surety.node.cluster.HealthProbes;
import dev.surety.node.cluster.MetadataClient;
import dev.surety.node.cluster.MetadataCopy;
import dev.surety.node.cluster.MetadataElection;
import dev.surety.node.cluster.MetadataReplica;
import dev.surety.node.cluster.NodeHealth;
import dev.surety.node.cluster.ProcessorRegistrar;
import dev.surety.node.cluster.QuorumWatch;
import dev.surety.node.cluster.RebuildCheck;
import dev.surety.node.cluster.RegistrationUpdater;
import dev.surety.node.cluster.ReplicaSet;
import dev.surety.node.cluster.Scrubber;
import dev.surety.node.cluster.UpgradeStatus;
import dev.surety.node.erasure.FilePurger;
import dev.surety.node.partition.EventLoops;
import dev.surety.node.partition.EvidenceFile;
import dev.surety.node.partition.LocalPartitions;
import dev.surety.node.partition.WorkerFanOut;
import dev.surety.node.permit.PermitService;
import dev.surety.node.recovery.AdoptionCheck;
import dev.surety.node.recovery.ForcedRecovery;
import dev.surety.node.recovery.MetadataReplay;
import dev.surety.node.recovery.RecoveryMarker;
import dev.surety.node.recovery.RestoreRecorder;
import dev.surety.node.recovery.SoleReplicaCheck;
import dev.surety.node.recovery.UsedRecoveryCounts;
import dev.surety.node.routing.PartitionRouter;
import dev.surety.node.routing.RelayRouter;
import dev.surety.node.storage.DataDirectory;
import dev.surety.node.storage.DiskMonitor;
import dev.surety.node.storage.RocksResources;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.WorkerStatus;
import dev.surety.raft.node.RaftNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wires, starts and stops the parts that make this node a member of its cluster. The thread of
 * {@link NodeSupervisor} may block on the disk. The gossip and controller threads never block.
 */
public final class ClusterAgent implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterAgent.class);
  private static final Duration GOSSIP_INTERVAL = Duration.ofMillis(200);
  private static final Duration SUPERVISE_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

  private static final Duration HAND_OVER_TIMEOUT = Duration.ofSeconds(3);

  /** Leaves time to close the replicas before a supervisor's usual SIGKILL after 30 s. */
  private static final Duration REPLICA_DRAIN_TIMEOUT = Duration.ofSeconds(12);

  /** Added to the longest call_timeout, since a call may have started under other settings. */
  private static final Duration CALL_DRAIN_MARGIN = Duration.ofMinutes(2);

  private final DataDirectory directory;
  private final Clock clock;
  private final FailureHandler failures;
  private final EvidenceFile evidenceFile;
  private final ScheduledExecutorService supervisorThread = createThread("supervisor");
  private final ScheduledExecutorService gossipThread = createThread("gossip");
  private final ScheduledExecutorService controllerThread = createThread("controller");
  private final AtomicBoolean gossipRequested = new AtomicBoolean();
  private final ClusterView view;
  private final MetadataCopy copy;
  private final ReplicaSet replicas;
  private final Scrubber scrubber;
  private final FilePurger purger;
  private final MetadataClient metadata;
  private final NodeHealth health;
  private final Gossiper gossiper;
  private final PermitService permits;
  private final LocalPartitions partitions;
  private final PartitionRouter router;
  private final ArchiveRestorer restorer;
  private final ArchiveAgent archive;
  private final HealthProbes probes;
  private final ControllerRunner controller;
  private final NodeSupervisor supervisor;

  /** Belongs to the thread that stops the node. */
  private boolean handedOver;

  /** Starts nothing yet. */
  public ClusterAgent(
      ClusterOptions options,
      LocalProcess process,
      DataDirectory directory,
      RaftNode raft,
      ClusterClock clock,
      EventLoops loops,
      RocksResources storage,
      DiskMonitor disk,
      FailureHandler failures)
      throws IOException {
    var verdicts =
        new VerdictFile(
            directory.getVerdictFile(), raft.isDeclaredRestored() || options.isForcedRecovery());
    var marker = new RecoveryMarker(directory.getRecoveryFile(), options.isForcedRecovery());

    this.directory = directory;
    this.clock = clock;
    this.failures = failures;
    evidenceFile = new EvidenceFile(directory.getEvidenceFile());
    String nodeId = options.getNodeId();
    view = new ClusterView(nodeId, raft.getNetwork()::isReachable);
    copy =
        new MetadataCopy(
            nodeId,
            directory.getMetadataFile(),
            new AdoptionCheck(
                options,
                directory.getMetadataFile(),
                marker,
                view,
                raft::descendsFromDisk,
                group -> raft.getStoredGroupIds().contains(Groups.getName(group))),
            failures);
    if (options.isForcedRecovery() && copy.get().getVersion() == 0) {
      copy.offerMetadata(MetadataReplay.replayLog(raft)).join();
    }
    var usedCounts =
        new UsedRecoveryCounts(directory.getRecoveryFile().resolveSibling("recoveries"));
    marker.loadStartCount(copy.get(), options.survivorIds(), usedCounts.getHighestCount());
    NodeStatus.Builder recoveryFields =
        NodeStatus.newBuilder()
            .setUsedRecoveryCount(usedCounts.getHighestCount())
            .setHasUncheckedDisk(RestoreRecorder.hasUncheckedDisk(raft))
            .setDiskId(raft.getDiskIdentity().getMarker().getDiskId());
    if (options.isForcedRecovery()) {
      recoveryFields.setRecoveringFromCount(marker.getStartCount());
    }
    copy.addListener(next -> raft.setClusterId(next.getConfiguration().getClusterId()));
    // Each recovery uses terms and indexes again, so logs are comparable only within one history.
    copy.addListener(next -> raft.setReplicaFilter(view.matchRecoveries(next)));
    replicas =
        new ReplicaSet(
            nodeId,
            raft,
            this::createReplica,
            this::requestGossip,
            new RebuildCheck(nodeId, view, this::exchangeStatuses),
            failures);
    raft.setHungDiskCheck(view::hasHungDisk);
    storage.setHungDiskCheck(replicas::isDiskHung);
    metadata = new MetadataClient(raft.getNetwork(), view, copy, replicas);
    scrubber = new Scrubber(nodeId, raft.getNetwork(), replicas);
    var election = new MetadataElection(metadata, copy, replicas);
    permits = new PermitService(nodeId, raft.getNetwork(), clock, election);
    probes = new HealthProbes(view, raft, permits, loops, GOSSIP_INTERVAL);
    health =
        new NodeHealth(
            options,
            process.bootId(),
            recoveryFields.build(),
            view,
            copy,
            replicas,
            disk,
            scrubber,
            probes,
            this::countUnfinishedCalls,
            clock);
    var forcedRecovery =
        new ForcedRecovery(options, marker, raft, health, view, copy, metadata, replicas);

    partitions =
        new LocalPartitions(
            new LocalPartitions.Dependencies(
                nodeId,
                process,
                clock,
                loops,
                raft.getNetwork(),
                permits,
                storage,
                evidenceFile,
                failures));
    // A peer judges the metadata in a gossip reply by the status that comes with it.
    view.recordStatus(health.getLocalStatus());
    gossiper =
        new Gossiper(
            options,
            raft.getNetwork(),
            view,
            copy,
            clock,
            () -> RestoreRecorder.hasOnlyUncheckedCopies(raft));
    router = new PartitionRouter(nodeId, partitions, view::getLeaderId, raft.getNetwork(), clock);
    var soleReplicas =
        new SoleReplicaCheck(options, process.bootId(), raft, view, metadata, replicas);
    var transfers = new SnapshotTransfers(directory.getTransferDirectory(), storage);
    restorer = new ArchiveRestorer(options, raft, view, transfers, clock, failures);
    archive =
        new ArchiveAgent(nodeId, clock, metadata, view, replicas, transfers, verdicts, failures);
    router.setAppendHold(archive::holdsAppends);
    raft.setRetention(archive::getRetainedIndex);
    purger =
        new FilePurger(
            new FilePurger.Dependencies(
                directory, disk, raft, replicas, view, router, evidenceFile::listRequests));
    controller =
        new ControllerRunner(
            options.createControllerOptions(), view, metadata, replicas, health, restorer);
    var registrations = new RegistrationUpdater(nodeId, view, metadata);

    var relayRouter = new RelayRouter(router, view::findRelayId, raft.getNetwork());
    copy.addListener(next -> partitions.applyMetadata(next, relayRouter));
    var restores = new RestoreRecorder(options.getNodeId(), raft, metadata, view);
    copy.addListener(usedCounts::recordCount);
    copy.addListener(restores::applyMetadata);
    supervisor =
        new NodeSupervisor(
            new NodeSupervisor.Dependencies(
                options,
                clock,
                view,
                copy,
                metadata,
                replicas,
                health,
                gossiper,
                router,
                soleReplicas,
                restores,
                forcedRecovery,
                restorer,
                controller,
                registrations));
  }

  public RequestRouter getRouter() {
    return router;
  }

  public MetadataService getMetadata() {
    return metadata;
  }

  public StatusService getStatus() {
    return health;
  }

  public PermitService getPermits() {
    return permits;
  }

  public WorkerRegistry createWorkerRegistry() {
    var registrar = new ProcessorRegistrar(metadata, view, () -> partitions.getCount() > 0);
    return new WorkerFanOut(partitions, registrar::registerProcessors);
  }

  /** Starts to join in the background. */
  public void start(
      Supplier<List<WorkerStatus>> workers, Supplier<List<ProcessorDefinition>> registering) {
    health.setWorkers(workers, registering);
    supervisor.recordStart();
    copy.addListener(_ -> requestGossip());
    repeatTask(
        gossipThread,
        GOSSIP_INTERVAL,
        () -> {
          NodeStatus status = health.getLocalStatus();
          long startNs = System.nanoTime();
          gossiper.sendStatus(status, replies -> probes.takeSamples(replies, startNs));
        });
    var quorums = new QuorumWatch(view);
    repeatTask(
        gossipThread,
        SUPERVISE_INTERVAL,
        () -> {
          Map<Integer, String> outages = quorums.findOutages(copy.get(), clock.getMonotonicNs());
          router.setQuorumOutages(outages);
          health.setPartitionsWithoutQuorum(outages.keySet());
          router.setAppendRefusals(FullDiskPolicy.findAppendRefusals(copy.get(), view));
          router.setOutageReason(UpgradeStatus.findOutageReason(copy.get(), view));
        });
    repeatTask(gossipThread, RETRY_INTERVAL, router::retryRequests);
    repeatTask(supervisorThread, SUPERVISE_INTERVAL, supervisor::superviseNode);
    repeatTask(controllerThread, ClusterController.INTERVAL, this::runController);
    scrubber.start();
    purger.start(health::setPurged);
    archive.start(health::setArchiveProgress, probes::setUploadSignals, this::requestGossip);
  }

  /**
   * Hands leadership to other nodes, and starts no more calls. If calls stay in flight, it closes
   * the replicas, so that they leave their seals even if the process is killed in {@link
   * #awaitCalls}.
   */
  public void handOverLeadership() {
    health.markStopping();
    supervisorThread.close();
    sendGossip();
    if (!controllerThread.isShutdown()) {
      runController();
    }
    handedOver =
        controller.isHandOverPending()
            && waitUntil(() -> !controller.isHandOverPending())
            && replicas.listStatuses().stream().noneMatch(ReplicaStatus::getLeading);
    partitions.stopStartingCalls();
    if (!waitUntil(REPLICA_DRAIN_TIMEOUT, () -> partitions.getOpenCallCount() == 0)) {
      controllerThread.close();
      replicas.close();
    }
  }

  /** Gives the calls in flight their call_timeout, and then time to report to the new leaders. */
  public void awaitCalls() {
    long longestTimeoutMs =
        copy.get().getConfiguration().getProvidersList().stream()
            .mapToLong(Contracts::getMaxCallMs)
            .max()
            .orElse(0);
    if (partitions.getOpenCallCount() > 0) {
      LOG.atInfo()
          .addKeyValue("count", partitions.getOpenCallCount())
          .log("Waiting for calls in flight");
      waitUntil(
          CALL_DRAIN_MARGIN.plusMillis(longestTimeoutMs), () -> partitions.getOpenCallCount() == 0);
    }
    if (handedOver && waitUntil(() -> countUnfinishedCalls() == 0)) {
      // The requests that this node forwards are still on their way.
      LockSupport.parkNanos(GOSSIP_INTERVAL.toNanos());
    }
  }

  @Override
  public void close() {
    health.markStopping();
    supervisorThread.close();
    controllerThread.close();
    scrubber.close();
    purger.close();
    restorer.close();
    archive.close();
    replicas.close();
    evidenceFile.close();
    permits.close();
    gossipThread.close();
    copy.close();
  }

  private long countUnfinishedCalls() {
    return partitions.getOpenCallCount() + evidenceFile.listRequests().size();
  }

  private void runController() {
    if (health.hasJoined()) {
      controller.runController(clock.getMonotonicNs());
    }
  }

  private Replica createReplica(int group, Replica.Observer observer) {
    return group == Groups.METADATA
        ? new MetadataReplica(copy, clock, observer)
        : partitions.createReplica(
            group, directory.getStateDirectory(Groups.getName(group)), observer);
  }

  private void requestGossip() {
    if (gossipRequested.compareAndSet(false, true)) {
      gossipThread.execute(this::sendGossip);
    }
  }

  private Set<String> exchangeStatuses() {
    return gossiper.exchangeStatuses(health.getLocalStatus());
  }

  private void sendGossip() {
    gossipRequested.set(false);
    gossiper.sendStatus(health.getLocalStatus());
  }

  private interface Task {
    void run() throws IOException;
  }

  private void repeatTask(ScheduledExecutorService thread, Duration interval, Task task) {
    thread.scheduleWithFixedDelay(
        () -> {
          try {
            task.run();
          } catch (IOException | RuntimeException | Error e) {
            failures.failNode("The node cannot take part in the cluster", e);
            thread.shutdown();
          }
        },
        0,
        interval.toNanos(),
        TimeUnit.NANOSECONDS);
  }

  private boolean waitUntil(BooleanSupplier condition) {
    return waitUntil(HAND_OVER_TIMEOUT, condition);
  }

  private boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNs = clock.getMonotonicNs() + timeout.toNanos();
    do {
      LockSupport.parkNanos(SUPERVISE_INTERVAL.toNanos());
      if (condition.getAsBoolean()) {
        return true;
      }
    } while (clock.getMonotonicNs() < deadlineNs);
    return false;
  }

  private static ScheduledExecutorService createThread(String name) {
    return new ScheduledThreadPoolExecutor(
        1,
        Thread.ofPlatform().name(name).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }
}
