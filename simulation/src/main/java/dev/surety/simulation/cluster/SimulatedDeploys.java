package dev.surety.simulation.cluster;

import dev.surety.core.metadata.RegistrationPolicy;
import dev.surety.core.processor.Failures;
import dev.surety.core.processor.TimerOwnership;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.Rollouts;
import dev.surety.protocol.Selector;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateChange;
import dev.surety.worker.host.LoadedProcessor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Starts and kills workers of one processor, with random versions, types, state versions, fields,
 * timers and declarations, while clients append. That makes deploys, overlaps, rollbacks and times
 * without a worker.
 */
final class SimulatedDeploys {
  static final List<String> TYPES = List.of("usage.recorded", "usage.estimated", "discount");

  private static final int MAX_VERSION = 4;
  private static final int MAX_STATE_VERSION = 3;

  /** Above every version that is drawn. */
  private static final int CONFIRMING_VERSION = 2 * MAX_VERSION;

  private static final int MAX_FINAL_UPDATE_COUNT = 500;
  private static final List<List<String>> PATTERN_LISTS =
      List.of(
          List.of("usage.recorded"),
          List.of("usage.estimated"),
          List.of("usage.recorded", "discount"),
          List.of("usage.*"),
          TYPES);

  private static final List<String> TIMER_PREFIXES = List.of("", "charge/", "reminder/");

  private record RunningWorker(ProcessorDefinition definition, SimulatedWorker process) {}

  private final SimulatedCluster cluster;
  private final SimulatedClients clients;
  private final Timeline timeline;
  private final RegistrationPolicy policy = new RegistrationPolicy();
  private final List<ProcessorDefinition> releases = new ArrayList<>();
  private final List<LedgerBuild> builds = new ArrayList<>();
  private final List<RunningWorker> workers = new ArrayList<>();
  private final StartPosition startPosition;

  /** Shortens the rollback delay, so that a short run has several rollbacks. */
  private final long policyClockRate;

  private int highestVersion;
  private int eventCount;
  private int periodCount;
  private int finalUpdateCount;
  private boolean finished;

  SimulatedDeploys(SimulatedCluster cluster, SimulatedClients clients) {
    this.cluster = cluster;
    this.clients = clients;
    timeline = cluster.timeline;
    startPosition =
        timeline.drawItem(
            List.of(StartPosition.START_POSITION_EARLIEST, StartPosition.START_POSITION_LATEST));

    policyClockRate = timeline.drawItem(List.of(1L, 10L, 50L));
    startChanges();
  }

  /** Runs for one period of faults. A restore starts another. */
  void startChanges() {
    int period = ++periodCount;
    finished = false;
    finalUpdateCount = 0;
    long durationMs = cluster.scenario.faultDurationMs();
    timeline.repeatWhile(cluster::hasFaults, durationMs / 12, this::appendEvents);
    timeline.repeatWhile(
        cluster::hasFaults, durationMs / timeline.drawItem(List.of(2, 5, 12)), this::changeWorkers);
    timeline.repeatWhile(() -> period == periodCount, 300, this::updateRegistration);
    timeline.repeatWhile(cluster::hasFaults, durationMs / 6, clients::decideParkedStreams);
    timeline.repeatWhile(cluster::hasFaults, durationMs / 4, this::requestRerun);
    if (cluster.sendsEvents()) {
      timeline.repeatWhile(
          cluster::hasFaults,
          durationMs / 8,
          () ->
              cluster.rollouts.changeRollout(
                  MAX_VERSION, release -> startBuild(drawBuild(release))));
    }
  }

  /** Whether the registration has reached the highest version that is left running. */
  boolean hasFinished() {
    return finished;
  }

  private void appendEvents() {
    AppendRequest.Builder request = AppendRequest.newBuilder();
    for (int count = timeline.random.nextInt(1, 3); count > 0; count--) {
      request.addEventsBuilder().setId("ledger-" + eventCount++).setType(timeline.drawItem(TYPES));
    }
    clients.appendToAnyStream(request.build());
  }

  private void changeWorkers() {
    if (timeline.drawChance(0.6)) {
      boolean killsAll = timeline.drawChance(0.6);
      killWorkers(definition -> killsAll || timeline.drawChance(0.5));
    }
    if (timeline.drawChance(0.8)) {
      startWorker();
    }
  }

  private void requestRerun() {
    if (DeployChecker.findDefinition(cluster.getConfiguration()) == null) {
      return;
    }
    BulkRequest.Builder rerun =
        BulkRequest.newBuilder()
            .setAction(BulkAction.BULK_ACTION_RERUN)
            .setSelector(Selector.newBuilder().setProcessorId(LedgerBuild.ID))
            .addAllOverrides(cluster.listRerunOverrides())
            .setOperator("root")
            .setConfigurationVersion(cluster.getConfiguration().getVersion())
            .setLimit(100);
    clients.sendRequest(
        PartitionRequest.newBuilder()
            .setStream(timeline.drawItem(SimulatedClients.STREAMS))
            .setBulk(rerun),
        response -> {});
  }

  private void startWorker() {
    if (releases.size() < 2 || timeline.drawChance(0.3)) {
      releases.add(drawRelease());
    }
    boolean isNew = builds.isEmpty() || timeline.drawChance(0.6);
    startBuild(isNew ? drawBuild(timeline.drawItem(releases)) : timeline.drawItem(builds));
  }

  private ProcessorDefinition drawRelease() {
    return ProcessorDefinition.newBuilder()
        .setId(LedgerBuild.ID)
        .setStartPosition(startPosition)
        .setVersion(timeline.random.nextInt(1, MAX_VERSION + 1))
        .setStateVersion(timeline.drawItem(List.of(1, 1, 2, MAX_STATE_VERSION)))
        .addAllEventTypes(timeline.drawItem(PATTERN_LISTS))
        .addAllTimerNames(
            timeline.drawItem(
                List.of(List.of(), List.of("charge/*"), List.of("reminder/*"), List.of("*"))))
        .setOnStateVersionChange(
            timeline.drawChance(0.2) ? StateChange.STATE_CHANGE_UNDECLARED : drawStateChange())
        .build();
  }

  private StateChange drawStateChange() {
    return timeline.drawChance(0.6)
        ? StateChange.STATE_CHANGE_REBUILD
        : StateChange.STATE_CHANGE_MIGRATE;
  }

  /** A build for release 0.3.0 lacks the declarations that a later one of its version has. */
  private LedgerBuild drawBuild(ProcessorDefinition release) {
    ProcessorDefinition definition =
        cluster.isUpgraded() && timeline.drawChance(0.9)
            ? release
            : release.toBuilder().clearTimerNames().clearOnStateVersionChange().build();
    String timerPrefix = timeline.drawItem(TIMER_PREFIXES);
    return addBuild(
        definition,
        timeline.random.nextInt(LedgerBuild.FIELDS.size() + 1),
        TimerOwnership.excludesTimer(definition, timerPrefix) ? "" : timerPrefix,
        timeline.drawChance(0.12));
  }

  private LedgerBuild addBuild(
      ProcessorDefinition definition, int fieldCount, String timerPrefix, boolean faulty) {
    var build =
        new LedgerBuild(
            timeline.random.nextLong(1, Long.MAX_VALUE),
            definition,
            fieldCount,
            timeline.drawItem(List.of(LedgerBuild.FieldRule.values())),
            timerPrefix,
            faulty,
            cluster.checker.deploys::recordViolation);
    builds.add(build);
    cluster.checker.deploys.builds.put(build.id(), build);
    return build;
  }

  private void startBuild(LedgerBuild build) {
    ProcessorDefinition definition = build.definition();
    if (cluster.tryRegister(RegistrationPolicy.createRegistration(List.of(definition)))) {
      highestVersion = Math.max(highestVersion, definition.getVersion());
      var loaded = new LoadedProcessor(definition, build).withBuildId(build.id());
      workers.add(new RunningWorker(definition, new SimulatedWorker(cluster, List.of(loaded))));
    }
  }

  private void killWorkers(Predicate<ProcessorDefinition> condition) {
    for (RunningWorker worker : List.copyOf(workers)) {
      if (condition.test(worker.definition())) {
        worker.process().kill();
        workers.remove(worker);
      }
    }
  }

  private void updateRegistration() {
    List<ProcessorDefinition> connected =
        workers.stream()
            .filter(worker -> worker.process().isConnected())
            .map(RunningWorker::definition)
            .toList();
    MetadataCommand command =
        policy.chooseRegistration(
            cluster.getConfiguration(), connected, timeline.getNowNs() * policyClockRate);
    if (command != null) {
      PromiseChecker.require(cluster.tryRegister(command), "rollback is refused", command);
    }
    ProcessorDefinition registered = DeployChecker.findDefinition(cluster.getConfiguration());
    killWorkers(each -> registered != null && isRefused(registered, each));
    if (!cluster.hasFaults() && !cluster.restore.isInProgress() && !cluster.archive.isRestoring()) {
      cluster.rollouts.finishRollout();
      killWorkers(
          each -> Rollouts.isBarred(cluster.getConfiguration(), each.getId(), each.getVersion()));
      int version =
          workers.stream().mapToInt(worker -> worker.definition().getVersion()).max().orElse(0);
      finished = registered != null && registered.getVersion() == version;
      if (registered != null
          && finished
          && version < CONFIRMING_VERSION
          && (version < highestVersion || needsOtherCode(version))) {
        confirmRollback(registered);
        finished = false;
      }
      PromiseChecker.require(
          finished || ++finalUpdateCount < MAX_FINAL_UPDATE_COUNT,
          "registered version has no worker",
          connected);
      if (workers.isEmpty()) {
        startWorker();
      }
    }
  }

  private boolean isRefused(ProcessorDefinition registered, ProcessorDefinition offered) {
    return Declarations.areConflicting(registered, offered)
        || RegistrationPolicy.findStateVersionRefusal(
                cluster.getConfiguration(), registered, offered)
            != null;
  }

  /** Whether a stream is parked for a reason that no decision of the operator ends. */
  private boolean needsOtherCode(int version) {
    boolean canRebuild =
        workers.stream()
            .map(RunningWorker::definition)
            .anyMatch(each -> each.getVersion() == version && Declarations.allowsRebuild(each));
    for (String stream : SimulatedClients.STREAMS) {
      PartitionState state = cluster.checker.getState(stream);
      Checkpoint checkpoint = state.findCheckpoint(new StreamKeys(stream), LedgerBuild.ID);
      if (checkpoint != null && checkpoint.getFailure().getParked()) {
        FailureReason reason = Failures.getReason(checkpoint.getFailure());
        if (reason == FailureReason.FAILURE_REASON_HIGHER_STATE_VERSION
            ? !canRebuild
            : !Failures.decidesRebuild(reason)
                && reason != FailureReason.FAILURE_REASON_UNDECLARED_TIMER) {
          return true;
        }
      }
    }
    return false;
  }

  /** Deploys correct code above every version, so that no stream waits for another one. */
  private void confirmRollback(ProcessorDefinition registered) {
    ProcessorDefinition.Builder definition =
        registered.toBuilder()
            .setVersion(CONFIRMING_VERSION)
            .setOnStateVersionChange(drawStateChange());
    if (definition.getOnStateVersionChange() == StateChange.STATE_CHANGE_MIGRATE) {
      definition.setStateVersion(MAX_STATE_VERSION);
    }
    startBuild(addBuild(definition.build(), LedgerBuild.FIELDS.size(), "", /* faulty= */ false));
  }
}
