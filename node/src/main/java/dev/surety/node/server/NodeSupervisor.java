package dev.surety.node.server;

import dev.surety.connectors.ConfigurationFile;
import dev.surety.core.metadata.Groups;
import dev.surety.core.port.Clock;
import dev.surety.core.schedule.IssuerLease;
import dev.surety.node.archive.ArchiveRestorer;
import dev.surety.node.cluster.ClusterOptions;
import dev.surety.node.cluster.ClusterView;
import dev.surety.node.cluster.ControllerRunner;
import dev.surety.node.cluster.Gossiper;
import dev.surety.node.cluster.MemberFile;
import dev.surety.node.cluster.MetadataClient;
import dev.surety.node.cluster.MetadataCopy;
import dev.surety.node.cluster.NodeHealth;
import dev.surety.node.cluster.ProviderUpdater;
import dev.surety.node.cluster.RegistrationUpdater;
import dev.surety.node.cluster.ReplicaSet;
import dev.surety.node.recovery.ForcedRecovery;
import dev.surety.node.recovery.RestoreRecorder;
import dev.surety.node.recovery.SoleReplicaCheck;
import dev.surety.node.routing.PartitionRouter;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins the cluster, announces the node, and then keeps its replicas in line with the metadata. It
 * runs on the supervisor thread, and may block on the disk.
 */
final class NodeSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(NodeSupervisor.class);

  /** Covers several redials and status exchanges of a member that --peers does not list. */
  private static final Duration CREATION_DELAY = Duration.ofSeconds(1);

  private static final long SLOW_START_NS = TimeUnit.SECONDS.toNanos(5);

  record Dependencies(
      ClusterOptions options,
      Clock clock,
      ClusterView view,
      MetadataCopy copy,
      MetadataClient metadata,
      ReplicaSet replicas,
      NodeHealth health,
      Gossiper gossiper,
      PartitionRouter router,
      SoleReplicaCheck soleReplicas,
      RestoreRecorder restores,
      ForcedRecovery forcedRecovery,
      ArchiveRestorer restorer,
      ControllerRunner controller,
      RegistrationUpdater registrations) {}

  private final Dependencies node;
  private final MemberFile memberFile;
  private boolean joined;
  private CompletableFuture<Boolean> announcement = CompletableFuture.completedFuture(false);
  private CompletableFuture<Boolean> pendingFileMerge = CompletableFuture.completedFuture(false);
  private @Nullable String loggedReason = "";
  private long startNs;
  private long nextReadinessLogNs;

  NodeSupervisor(Dependencies node) {
    this.node = node;
    memberFile = new MemberFile(node.options);
  }

  /** Must precede the first {@link #superviseNode}. */
  void recordStart() {
    startNs = node.clock.getMonotonicNs();
    nextReadinessLogNs = startNs + SLOW_START_NS;
  }

  void superviseNode() throws IOException {
    node.restores.submitRestores();
    if (!joined) {
      joinCluster();
    }
    if (joined) {
      ClusterMetadata current = node.copy.getAfterListeners();
      memberFile.storeIds(current);
      node.replicas.reconcileReplicas(current, Groups.listGroups(current), node.view);
      node.health.markJoined();
      node.copy.finishStart();
      String recoveryStep = node.forcedRecovery.finishRecovery();
      if (recoveryStep == null) {
        announceNode();
      } else {
        node.health.setStartupStep(recoveryStep);
      }

      node.registrations.updateRegistrations(current, node.clock.getMonotonicNs());
    }
    logReadiness();
  }

  private void joinCluster() throws IOException {
    // What the peers know decides whether this disk may be used at all.
    node.gossiper.sendStatus(node.health.getLocalStatus()).join();
    node.forcedRecovery.adoptFinish();
    String step =
        node.forcedRecovery.isInProgress() ? node.forcedRecovery.advanceRecovery() : advanceJoin();
    joined = step == null;
    node.health.setStartupStep(
        joined ? "Committing this node's addresses and configuration" : step);
  }

  /** Returns what the node waits for, or null if it may open its replicas. */
  private @Nullable String advanceJoin() throws IOException {
    long nowNs = node.clock.getMonotonicNs();
    Duration uptime = Duration.ofNanos(nowNs - startNs);
    if (node.copy.get().getVersion() == 0
        && !node.options.peerAddresses().isEmpty()
        && uptime.compareTo(CREATION_DELAY) < 0) {
      return "This node has no data, and waits for a member of its cluster to dial it";
    }
    ClusterMetadata current = node.copy.get();
    String reason = node.restorer.advanceRestore(current, node.controller.runController(nowNs));
    reason = reason != null ? reason : node.restores.findAwaitedMember(uptime);
    return reason != null ? reason : node.soleReplicas.advanceCheck(node.copy.get(), uptime);
  }

  private void announceNode() {
    if (announcement.isDone() && !announcement.join()) {
      int leaseMs = IssuerLease.getRecordedMs(node.copy.get().getMembersList());
      Member.Builder member = node.options.member().toBuilder().setPermitLeaseMs(leaseMs);
      announcement =
          node.metadata
              .submitUnlessApplied(MetadataCommand.newBuilder().setAnnounceMember(member).build())
              .thenCompose(response -> applyConfigurationFile(response.hasMetadata()));
    }
    if (announcement.getNow(false)) {
      node.health.setStartupStep(null);
      applyPendingFile();
    }
  }

  private CompletableFuture<Boolean> applyConfigurationFile(boolean announced) {
    ConfigurationFile file = node.options.configurationFile();
    return announced && file != null
        ? new ProviderUpdater(node.metadata, node.router).applyFile(node.options.getNodeId(), file)
        : CompletableFuture.completedFuture(announced);
  }

  /** The cluster can reach the feature version that merges files long after this node's start. */
  private void applyPendingFile() {
    ConfigurationFile file = node.options.configurationFile();
    if (file != null
        && pendingFileMerge.isDone()
        && new ProviderUpdater(node.metadata, node.router)
            .isFilePending(node.options.getNodeId(), file)) {
      pendingFileMerge = applyConfigurationFile(true);
    }
  }

  /** Logs readiness at once, and a reason against it only if it lasts. */
  private void logReadiness() {
    String reason = node.health.getNotReadyReason();
    long nowNs = node.clock.getMonotonicNs();
    if (reason == null) {
      nextReadinessLogNs = nowNs + SLOW_START_NS;
      if (loggedReason != null) {
        LOG.atInfo()
            .addKeyValue("node", node.options.getNodeId())
            .addKeyValue("url", node.options.member().getUrl())
            .log("Ready");
      }
      loggedReason = null;
    } else if (nowNs >= nextReadinessLogNs && !Objects.equals(reason, loggedReason)) {
      nextReadinessLogNs = nowNs + SLOW_START_NS;
      loggedReason = reason;
      LOG.atWarn().addKeyValue("reason", reason).log("Not ready");
    }
  }
}
