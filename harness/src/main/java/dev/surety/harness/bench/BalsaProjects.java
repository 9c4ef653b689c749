package dev.surety.harness.bench;

import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.load.CounterWorkload;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.load.Workload;
import dev.surety.harness.load.WorkspaceWorkload;
import dev.surety.harness.provider.StandardMocks;
import java.time.Duration;

/** The streams of the Balsa workload, and the steps that put them into a scenario's start state. */
final class BalsaProjects {
  /** Has Balsa's limit and faults, and none of the Balsa workload's own traffic. */
  static final String BACKLOG_PROVIDER = StandardMocks.CHAT_NO_DEADLINE;

  static final String PROBE_EFFECT = EventData.formatEffect(StandardMocks.INSTANT, "target-0", 0);

  private static final int RESIDENT_HOST_COUNT = 50_000;

  /** Covers what the provider drains between the filling of a backlog and the kill. */
  private static final int BACKLOG_MARGIN = 4000;

  /** Under a workload whose handlers block, some hosts are behind at almost every instant. */
  private static final int MAX_BLOCKED_HOST_COUNT = 50;

  private static final int BACKLOG_TARGET_COUNT = 8;
  private static final Duration MAX_WORKLOAD_DURATION = Duration.ofHours(1);

  private final Testbed testbed;
  private final double eventsPerSecond;
  private final boolean production;
  private final boolean rewritesStates;
  private final int processorCount;
  private final StreamSet allStreams;
  private final StreamSet residentStreams;

  BalsaProjects(Testbed testbed, BenchOptions options) {
    this(testbed, options, false);
  }

  /**
   * @param production whether the workspace processor or the counter processors get the events, and
   *     not the relay
   */
  BalsaProjects(Testbed testbed, BenchOptions options, boolean production) {
    this(testbed, options, production, RESIDENT_HOST_COUNT);
  }

  BalsaProjects(Testbed testbed, BenchOptions options, boolean production, int hostCount) {
    this.production = production;
    this.testbed = testbed;
    rewritesStates = options.stateChange == BenchOptions.StateChange.WHOLE;
    eventsPerSecond = options.getBalsaRate();
    String prefix = testbed.getStreamPrefix("project");
    processorCount = options.usesCounterProcessors ? CounterWorkload.PROCESSOR_COUNT : 1;
    int residentCount = options.getStreamCount(hostCount / processorCount);
    residentStreams = StreamSet.createUniform(prefix, residentCount);
    allStreams = StreamSet.createZipf(prefix, Math.max(residentCount, BalsaWorkload.STREAM_COUNT));
  }

  /** Returns the streams with a host, from the busiest down. */
  StreamSet getResidentStreams() {
    return residentStreams;
  }

  int getHostCount() {
    return residentStreams.getCount() * processorCount;
  }

  /** Returns one event for each resident stream, with one instant effect for each of its hosts. */
  Workload createProbes() {
    return routeEvents(createRelayProbes());
  }

  /** Sends {@code probes} at once. Each has its effect once all its hosts have had theirs. */
  TrackedRun startProbes(Workload probes, int probeCount) {
    TrackedRun run = testbed.startBurst(probes, probeCount);
    run.setEffectsPerEvent(processorCount);
    return run;
  }

  /** Returns probes for every {@code stride}th stream, which older workers hold until killed. */
  Workload createHeldProbes(int stride, long holdBeforeMs) {
    Workload probes = createRelayProbes();
    return applyVariant(
        WorkspaceWorkload.createHeld(index -> probes.createEvent(index * stride), holdBeforeMs));
  }

  /** Gives each resident stream a host with its state. */
  void activateHosts() {
    testbed.getProgress().printLine("Activating %,d hosts", getHostCount());
    testbed.waitForBurst(startProbes(createStates(), residentStreams.getCount()));
  }

  /** Adds obligations, evenly over the resident streams, until {@code openCount} are waiting. */
  void fillBacklog(int openCount) {
    int effectsPerEvent = Math.ceilDiv(openCount, residentStreams.getCount());
    String effects =
        EventData.formatEffects(BACKLOG_PROVIDER, effectsPerEvent, BACKLOG_TARGET_COUNT);
    long missingCount = openCount + BACKLOG_MARGIN - testbed.getOpenCount(BACKLOG_PROVIDER);
    while (missingCount > BACKLOG_MARGIN / 4) {
      testbed.getProgress().printLine("Adding %,d obligations at a limited provider", missingCount);
      int eventCount = Math.toIntExact(Math.ceilDiv(missingCount, effectsPerEvent));
      testbed.waitForProcessors(
          testbed.startBurst(routeEvents(createEvents(effects)), eventCount).getRun(),
          production ? MAX_BLOCKED_HOST_COUNT * processorCount : 0);
      missingCount = openCount + BACKLOG_MARGIN - testbed.getOpenCount(BACKLOG_PROVIDER);
    }
  }

  /** Starts the Balsa workload, which runs until the check. */
  TrackedRun startWorkload() {
    return startWorkload(MAX_WORKLOAD_DURATION);
  }

  TrackedRun startWorkload(Duration duration) {
    testbed.getProgress().printLine("Starting the Balsa workload");
    var workload = new BalsaWorkload(testbed.createSeed(), allStreams, BalsaWorkload.Route.RELAY);
    return testbed.startRun(routeEvents(workload), eventsPerSecond, duration);
  }

  private Workload createStates() {
    if (!production) {
      return RelayWorkload.createSequential(
          testbed.createSeed(), residentStreams, PROBE_EFFECT, true);
    }
    return processorCount > 1
        ? CounterWorkload.createStates(testbed.createSeed(), createRelayProbes())
        : WorkspaceWorkload.createStates(testbed.createSeed(), createRelayProbes());
  }

  private Workload createRelayProbes() {
    return createEvents(
        EventData.formatEffects(StandardMocks.INSTANT, processorCount, processorCount));
  }

  private Workload createEvents(String effects) {
    return RelayWorkload.createSequential(testbed.createSeed(), residentStreams, effects, false);
  }

  private Workload routeEvents(Workload workload) {
    return production
        ? applyVariant(WorkspaceWorkload.createProduction(testbed.createSeed(), workload))
        : workload;
  }

  private Workload applyVariant(Workload workload) {
    if (processorCount > 1) {
      return CounterWorkload.convertEvents(workload);
    }
    return rewritesStates ? WorkspaceWorkload.createRewrites(workload) : workload;
  }
}
