package dev.surety.simulation.cluster;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.leader.PartitionSettings.BackfillPace;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.metadata.RegistrationPolicy;
import dev.surety.core.rerun.RerunRules;
import dev.surety.core.schedule.IssuerLease;
import dev.surety.core.state.Table;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.worker.host.LoadedProcessor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs the production state machine, dispatcher, reconciler, scheduler and host logic from one
 * seed: first under faults, with the promises checked at each step, then without, until every
 * obligation has settled.
 */
public final class SimulatedCluster {
  private static final long EVIDENCE_TIMEOUT_MS = 120_000;
  private static final int WORKER_COUNT = 2;

  /**
   * @param storeHash covers every stored byte
   * @param counts what happened, to show that a run tested something
   */
  public record Result(long stepCount, int storeHash, Map<String, Long> counts) {}

  final Timeline timeline;
  final Scenario scenario;

  /** In some seeds it is less than the number of lanes, so that leaders evict them. */
  final int maxLaneCount;

  final PromiseChecker checker;
  final ClockFaults clockFaults;
  final List<SimulatedNode> nodes = new ArrayList<>();
  final SimulatedEndpoints endpoints = new SimulatedEndpoints(this);
  final List<SimulatedLog> logs = new ArrayList<>();
  final SimulatedRestore restore = new SimulatedRestore(this);
  final StateChecker stateChecker = new StateChecker();
  final SettleChecker settleChecker = new SettleChecker();
  final SimulatedRollouts rollouts = new SimulatedRollouts(this);
  final SimulatedArchive archive;
  final SimulatedWorkerFaults workerFaults;
  final List<NodeProcess> processes = new ArrayList<>();
  final boolean restoresCopies;
  final boolean rerunsEvents;
  final boolean erasesStreams;
  final boolean trimsHistory;
  final boolean deniesListedWork;

  final @Nullable SimulatedWaits waits;
  int permitLeaseMs = IssuerLease.MIN_DURATION_MS;

  private final List<SimulatedWorker> workers = new ArrayList<>();

  private final @Nullable SimulatedCourier courier;
  private final @Nullable SimulatedInvoicing invoicing;
  private final int restoreCount;
  private final boolean runsBilling;
  private final boolean rebuilds;
  private final boolean removesProcessor;
  private final boolean replacesMachines;
  private final boolean changesDeclarations;

  private @Nullable SimulatedDeploys deploys;
  private ClusterConfiguration configuration;
  private int release = 1;
  private boolean faults = true;

  private SimulatedCluster(long seed) {
    timeline = new Timeline(seed);
    boolean isRepeatable = SeedRanges.isRepeatableSeed(seed);
    Scenario drawn = Scenario.draw(timeline, SeedRanges.getReplicaCount(seed));
    scenario = isRepeatable ? drawn.withRepeatableProvider() : drawn;
    clockFaults = new ClockFaults(this);
    rebuilds = timeline.drawChance(0.3);
    // Not drawn, so that the other seeds, which include the regression seeds, keep their runs.
    replacesMachines = seed % 4 == 1;
    rerunsEvents = seed >= SeedRanges.FIRST_RERUN_SEED;
    trimsHistory = SeedRanges.isRetentionSeed(seed);
    erasesStreams = SeedRanges.isErasureSeed(seed) || (trimsHistory && seed % 13 > 10);

    waits = SeedRanges.isWaitSeed(seed) ? new SimulatedWaits(this) : null;
    removesProcessor = seed >= SeedRanges.FIRST_REMOVAL_SEED;
    changesDeclarations = seed % 3 == 0;
    boolean sendsEvents = SeedRanges.isSentEventSeed(seed) || (trimsHistory && seed % 13 < 4);
    deniesListedWork = SeedRanges.isBulkDenialSeed(seed);
    courier = sendsEvents ? new SimulatedCourier(this) : null;
    invoicing = SeedRanges.isInvoicingSeed(seed) ? new SimulatedInvoicing(this, seed) : null;
    workerFaults = new SimulatedWorkerFaults(timeline, seed % 11 == 4);
    maxLaneCount =
        seed % 11 < 3 ? 4 + (int) (seed % 11) * 2 : PartitionSettings.DEFAULT_MAX_LANE_COUNT;

    archive =
        new SimulatedArchive(
            this, seed >= SeedRanges.FIRST_ARCHIVE_SEED && seed < SeedRanges.FIRST_BILLING_SEED);
    runsBilling =
        archive.isUsed
            ? seed % 5 == 2
            : seed >= SeedRanges.FIRST_BILLING_SEED && seed < SeedRanges.FIRST_RERUN_SEED;
    restoresCopies = !archive.isUsed && invoicing == null && (runsBilling || seed % 5 == 2);
    checker =
        new PromiseChecker(
            scenario, new TimeChecker(timeline), restoresCopies || archive.isUsed, waits != null);
    restoreCount = restoresCopies || archive.isUsed ? 1 + (int) (seed % 2) : 0;
    configuration =
        ClusterConfiguration.newBuilder()
            .setFeatureVersion(
                seed % 7 == 3 && invoicing == null && !archive.isUsed && !isRepeatable
                    ? FeatureVersions.OLDEST_SERVED
                    : FeatureVersions.LATEST)
            .setClusterId("cluster-" + seed)
            .addAllProviders(scenario.providers())
            .build();
  }

  /** Throws AssertionError, naming the seed, if a promise is broken. */
  public static Result runSeed(long seed) {
    try {
      return new SimulatedCluster(seed).run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }

  boolean sendsEvents() {
    return courier != null;
  }

  void startCourier(SimulatedClients clients) {
    if (courier != null) {
      courier.startAppends(clients);
    }
  }

  boolean hasFaults() {
    return faults;
  }

  /** Some seeds start at the previous feature version, and raise it under faults. */
  boolean isUpgraded() {
    return configuration.getFeatureVersion() == FeatureVersions.LATEST;
  }

  /** The orders of the main processor and of the ledger are independent of each other. */
  List<String> listRerunOverrides() {
    return isUpgraded() ? RerunRules.OVERRIDABLE_REFUSALS : List.of();
  }

  boolean drawFault(double probability) {
    return faults && timeline.drawChance(probability);
  }

  boolean drawMachineReplacement() {
    return replacesMachines && drawFault(0.02);
  }

  ClusterConfiguration getConfiguration() {
    return configuration;
  }

  /** A slow backfill lets several deploys pass before it reaches a stream. */
  BackfillPace drawBackfillPace() {
    return changesDeclarations && timeline.drawChance(0.5)
        ? new BackfillPace(1, Duration.ofSeconds(2))
        : BackfillPace.DEFAULT;
  }

  /** Applies a registration as the metadata group does, and returns whether it is accepted. */
  boolean tryRegister(MetadataCommand registration) {
    MetadataResponse response =
        MetadataRules.applyCommand(
            ClusterMetadata.newBuilder().setVersion(1).setConfiguration(configuration).build(),
            registration);
    ClusterConfiguration next = response.getMetadata().getConfiguration();
    if (response.hasMetadata()
        && !(next.getProcessorsList().equals(configuration.getProcessorsList())
            && next.getRolloutsList().equals(configuration.getRolloutsList()))) {
      rollouts.checkRegistration(configuration, next);
      publishConfiguration(next.toBuilder());
    }
    return response.hasMetadata();
  }

  void setProcessorPaused(boolean paused) {
    publishConfiguration(
        configuration.toBuilder()
            .clearPausedProcessorIds()
            .addAllPausedProcessorIds(paused ? List.of(SimulatedProcessors.MAIN_ID) : List.of()));
  }

  void removeProcessor(String id) {
    publishConfiguration(configuration.toBuilder().addRemovedProcessorIds(id));
  }

  void recordRecovery() {
    int recoveryCount = configuration.getRecoveryCount() + 1;
    publishConfiguration(
        setProvidersPaused(true)
            .setRecoveryCount(recoveryCount)
            .putAllRestoredErasures(checker.erasures.listArchivedErasures(checker::getState))
            .setLossyRecoveryCount(recoveryCount));
  }

  void resumeProviders() {
    publishConfiguration(setProvidersPaused(false));
  }

  private ClusterConfiguration.Builder setProvidersPaused(boolean paused) {
    ClusterConfiguration.Builder changed = configuration.toBuilder();
    changed.getProvidersBuilderList().stream()
        .filter(provider -> provider.getPaused() != paused)
        .forEach(provider -> provider.setPaused(paused).setVersion(provider.getVersion() + 1));
    return changed;
  }

  SimulatedNode getNode(String id) {
    return nodes.stream().filter(node -> node.id.equals(id)).findFirst().orElseThrow();
  }

  private Result run() {
    for (int index = 0; index < scenario.replicaCount(); index++) {
      nodes.add(new SimulatedNode(this, "node-" + index));
    }
    for (int index = 0; index < Scenario.PARTITION_COUNT; index++) {
      int partition = index;
      logs.add(
          new SimulatedLog(
              timeline,
              index,
              nodes,
              checker.time::checkProposal,
              batch -> checker.checkCommit(partition, batch),
              new ReplayChecker(checker.indexes.get(index)::recordChange)));
    }
    deployRelease(1);
    clockFaults.stepClocks();
    var clients = new SimulatedClients(this);
    if (invoicing != null) {
      invoicing.startRequests(clients);
    }
    deploys = changesDeclarations ? new SimulatedDeploys(this, clients) : null;
    if (removesProcessor) {
      var _ = new SimulatedRemoval(this, clients);
    }
    if (!isUpgraded()) {
      timeline.schedule(
          timeline.drawNs(scenario.faultDurationMs() * 9 / 10), this::raiseFeatureVersion);
    }
    if (archive.isUsed) {
      archive.enableBarrier();
    }
    runWithFaults();
    for (int count = 0; count < restoreCount; count++) {
      if (archive.isUsed) {
        archive.runDisaster(clients);
      } else {
        restore.restoreCopies(clients);
      }
      reconnectNodes();
      faults = true;
      clients.startRequests();
      if (deploys != null) {
        deploys.startChanges();
      }
      runWithFaults();
    }
    stopFaults();
    if (rerunsEvents) {
      setProcessorPaused(false);
    }
    clockFaults.correctClocks();
    reconnectNodes();
    deployRelease(SimulatedProcessors.LAST_RELEASE);
    timeline.repeatWhile(() -> true, 10_000, clients::repinObligations);
    if (timeline.drawChance(0.2)) {
      // No term is long enough for an attempt to lapse. The first log also elects the permit
      // issuer.
      timeline.repeatWhile(() -> true, Scenario.REQUEST_LIFETIME_MS, logs.getLast()::electLeader);
    }
    var finalChecker = new FinalChecker(this);
    Map<ObligationId, Long> unrecordedSinceMs = new HashMap<>();
    long startMs = timeline.getNowNs() / Timeline.NS_PER_MS;
    for (long waitedMs = 0;
        !isIdle(clients) || !finalChecker.listNonEmptyIndexes().isEmpty();
        waitedMs += 2_000) {
      clients.decideParkedStreams();
      List<Table> indexes = finalChecker.listNonEmptyIndexes();
      var unrecorded = checker.obligations.listUnrecordedEffects();
      unrecordedSinceMs.keySet().retainAll(unrecorded);
      for (ObligationId id : unrecorded) {
        long sinceMs = unrecordedSinceMs.merge(id, waitedMs, Math::min);
        PromiseChecker.require(
            waitedMs - sinceMs < EVIDENCE_TIMEOUT_MS, "evidence was dropped", id);
      }
      settleChecker.checkProgress(
          startMs,
          startMs + waitedMs,
          lanes -> isIdle(clients) && finalChecker.hasWorkOnlyIn(lanes),
          indexes);
      timeline.runFor(2_000);
    }
    SimulatedClients.STREAMS.forEach(
        stream -> finalChecker.checkStream(stream, rebuilds || rerunsEvents));
    var result =
        new Result(
            timeline.getStepCount(),
            finalChecker.checkReplicas(),
            RunStatistics.collectCounts(this));
    if (trimsHistory) {
      new SimulatedRetention(this, clients).checkFinalTrim();
    }
    nodes.forEach(this::requireNoLeak);
    return result;
  }

  /** A call for a settled obligation can still be in flight. */
  private void requireNoLeak(SimulatedNode node) {
    for (long waitedMs = 0; !node.getProcess().listReservations().isEmpty(); waitedMs += 500) {
      PromiseChecker.require(
          waitedMs < EVIDENCE_TIMEOUT_MS,
          "memory was leaked",
          node.getProcess().listReservations());
      timeline.runFor(500);
    }
  }

  private void raiseFeatureVersion() {
    publishConfiguration(configuration.toBuilder().setFeatureVersion(FeatureVersions.LATEST));
    checker.deploys.counts.merge("upgrade", 1L, Long::sum);
  }

  private void runWithFaults() {
    timeline.repeatWhile(
        this::hasFaults, timeline.drawItem(List.of(300L, 1_000L, 3_000L)), this::injectFault);
    timeline.runFor(scenario.faultDurationMs());
    faults = archive.isUsed; // A disaster comes in the middle of the faults.
  }

  void stopFaults() {
    faults = false;
  }

  private void reconnectNodes() {
    for (SimulatedNode node : nodes) {
      node.isolated = false;
      node.restartIfDead();
    }
  }

  /** Whether all has settled that the indexes of work do not list. */
  private boolean isIdle(SimulatedClients clients) {
    if (deploys != null && !(deploys.hasFinished() && checker.deploys.isRunningEverywhere())) {
      return false;
    }
    for (int index = 0; index < logs.size(); index++) {
      var state = checker.machines.get(index).getState();
      if (state.getConfiguration().getVersion() < configuration.getVersion()
          || state.getBackfill() != null
          || state.getErasures().hasPendingWork()) {
        return false;
      }
      for (SimulatedNode node : nodes) {
        if (node.getProcess().getPartition(index).getAppliedIndex()
            < logs.get(index).getCommitIndex()) {
          return false;
        }
      }
    }
    return !clients.hasUnacknowledgedAppend()
        && restore.hasFinished()
        && checker.obligations.listUnrecordedEffects().isEmpty();
  }

  private void injectFault() {
    if (archive.isUsed && timeline.drawChance(0.1)) {
      archive.startOutage();
    }
    SimulatedNode node = timeline.drawItem(nodes);
    SimulatedWorker worker = timeline.drawItem(workers);
    List<Runnable> injectors =
        List.of(
            () -> timeline.drawItem(logs).electLeader(),
            () -> timeline.drawItem(logs).electLeader(),
            () -> killNode(node),
            () -> (timeline.drawChance(0.3) ? nodes : List.of(node)).forEach(this::killNode),
            () -> node.getProcess().pause(),
            () -> isolateNode(node),
            clockFaults::stepClocks,
            timeline.drawChance(0.3) ? clockFaults::startDisagreement : clockFaults::stepClocks,
            worker::evictHosts,
            worker::timeOutConnection,
            () -> deployRelease(release),
            () -> deployRelease(Math.min(release + 1, SimulatedProcessors.LAST_RELEASE - 1)),
            endpoints::startOutage,
            endpoints::startRefusals,
            this::changeProviderSettings);
    timeline.drawItem(injectors).run();
  }

  private void killNode(SimulatedNode node) {
    node.getProcess().kill();
    timeline.schedule(
        timeline.drawNs(timeline.drawChance(0.1) ? 30_000 : 1_500), node::restartIfDead);
  }

  void isolateNode(SimulatedNode node) {
    node.isolated = true;
    timeline.schedule(timeline.drawNs(5_000), () -> node.isolated = false);
  }

  private void changeProviderSettings() {

    ClusterConfiguration.Builder changed = configuration.toBuilder();
    ProviderDefinition.Builder provider =
        changed.getProvidersBuilder(timeline.random.nextInt(changed.getProvidersCount()));
    endpoints.changeSettings(provider.setVersion(provider.getVersion() + 1));
    publishConfiguration(changed);
  }

  void deployRelease(int newRelease) {
    List<LoadedProcessor> processors =
        new ArrayList<>(
            SimulatedProcessors.loadRelease(newRelease, rebuilds, isUpgraded(), timeline));
    if (restoresCopies || archive.isUsed) {
      processors.add(
          runsBilling ? SimulatedBilling.loadProcessor() : SimulatedProcessors.loadChain());
    }
    if (courier != null) {
      processors.add(courier.loadProcessor());
    }
    if (invoicing != null) {
      processors.addAll(invoicing.loadProcessors(newRelease));
    }
    MetadataCommand registration =
        RegistrationPolicy.createRegistration(
            processors.stream().map(LoadedProcessor::definition).toList());
    PromiseChecker.require(tryRegister(registration), "release is refused", newRelease);
    release = newRelease;
    workers.forEach(SimulatedWorker::kill);
    workers.clear();
    for (int index = 0; index < WORKER_COUNT; index++) {
      workers.add(new SimulatedWorker(this, processors));
    }
    if (isUpgraded()) {
      workerFaults.injectFaults(workers);
    }
  }

  void publishConfiguration(ClusterConfiguration.Builder changed) {
    configuration = changed.setVersion(configuration.getVersion() + 1).build();
    for (SimulatedNode node : nodes) {
      NodeProcess process = node.getProcess();
      process.post(timeline.drawLatencyNs(), () -> process.offerConfiguration(configuration));
    }
  }
}
