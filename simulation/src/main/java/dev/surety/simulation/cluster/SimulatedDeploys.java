package dev.surety.simulation.cluster;

import dev.surety.core.metadata.RegistrationPolicy;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.ConnectedBuild;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.worker.host.LoadedProcessor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Starts and kills workers of one processor, with random versions, builds, types and state
 * versions, while clients append. That makes deploys, overlaps, rollbacks and times without a
 * worker.
 */
final class SimulatedDeploys {
  static final List<String> TYPES = List.of("usage.recorded", "usage.estimated", "discount");

  private static final int MAX_VERSION = 4;
  private static final int MAX_BUILD_ID = 3;

  /** Above every version that is drawn, faulty ones included. */
  private static final int CONFIRMING_VERSION = 2 * MAX_VERSION;

  private static final int MAX_FINAL_UPDATE_COUNT = 500;
  private static final List<List<String>> PATTERN_LISTS =
      List.of(
          List.of("usage.recorded"),
          List.of("usage.estimated"),
          List.of("usage.recorded", "discount"),
          List.of("usage.*"),
          TYPES);

  private record RunningWorker(ProcessorDefinition definition, SimulatedWorker process) {}

  private final SimulatedCluster cluster;
  private final SimulatedClients clients;
  private final Timeline timeline;
  private final RegistrationPolicy policy = new RegistrationPolicy();
  private final List<ProcessorDefinition> releases = new ArrayList<>();
  private final List<RunningWorker> workers = new ArrayList<>();
  private final StartPosition startPosition;
  private final int faultyVersion;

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
    faultyVersion = timeline.random.nextInt(2 * MAX_VERSION);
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
    timeline.repeatWhile(() -> !finished && period == periodCount, 300, this::updateRegistration);
    if (cluster.reportsBuilds) {
      timeline.repeatWhile(
          cluster::hasFaults, durationMs / 4, () -> clients.decideParkedRebuilds(true));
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

  private void startWorker() {
    if (releases.size() < 2 || timeline.drawChance(0.4)) {
      releases.add(
          ProcessorDefinition.newBuilder()
              .setId(LedgerRelease.ID)
              .setStartPosition(startPosition)
              .setVersion(timeline.random.nextInt(1, MAX_VERSION + 1))
              .setStateVersion(timeline.drawItem(List.of(1, 1, 2, 3)))
              .addAllEventTypes(timeline.drawItem(PATTERN_LISTS))
              .build());
    }
    startRelease(timeline.drawItem(releases));
  }

  private void startRelease(ProcessorDefinition definition) {
    if (cluster.tryRegister(RegistrationPolicy.createRegistration(List.of(definition)))) {
      highestVersion = Math.max(highestVersion, definition.getVersion());
      var code =
          new LedgerRelease(
              definition,
              definition.getVersion() == faultyVersion,
              cluster.checker.deploys::recordViolation);
      var loaded = new LoadedProcessor(definition, code).withBuildId(drawBuildId(definition));
      workers.add(new RunningWorker(definition, new SimulatedWorker(cluster, List.of(loaded))));
    }
  }

  /** The metadata group learns of a build before or after the partitions do. */
  private long drawBuildId(ProcessorDefinition definition) {
    if (!cluster.reportsBuilds) {
      return 0;
    }
    ConnectedBuild build =
        ConnectedBuild.newBuilder()
            .setProcessorId(definition.getId())
            .setVersion(definition.getVersion())
            .setBuildId(timeline.random.nextInt(1, MAX_BUILD_ID + 1))
            .setStartedAtMs(timeline.getWallMs())
            .build();
    cluster.checker.deploys.builds.recordDeploy(build);
    timeline.schedule(timeline.drawNs(2_000), () -> cluster.recordBuild(build));
    return build.getBuildId();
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
    killWorkers(each -> registered != null && Declarations.areConflicting(registered, each));
    if (!cluster.hasFaults() && !cluster.restore.isInProgress()) {
      killWorkers(definition -> definition.getVersion() == faultyVersion);
      int version =
          workers.stream().mapToInt(worker -> worker.definition().getVersion()).max().orElse(0);
      finished = registered != null && registered.getVersion() == version;
      if (registered != null && finished && version < highestVersion) {
        // The operator confirms the rollback, so that no stream waits for the higher version.
        startRelease(registered.toBuilder().setVersion(CONFIRMING_VERSION).build());
        finished = false;
      }
      PromiseChecker.require(
          ++finalUpdateCount < MAX_FINAL_UPDATE_COUNT,
          "registered version has no worker",
          connected);
      if (workers.isEmpty()) {
        startWorker();
      }
    }
  }
}
