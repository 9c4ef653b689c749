package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Topology;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The scenarios in which replicas fail, are rebuilt or move under a constant load. */
final class ReplicaScenarios {
  static final String TWO_NODE_KILL_NAME = "two-node-kill";
  static final String REBUILD_NAME = "node-rebuild";
  static final String GROWTH_NAME = "growth";

  private static final int STREAM_COUNT = 50_000;
  private static final double EVENTS_PER_SECOND = 10_000;
  private static final double REBUILD_EVENTS_PER_SECOND = 5_000;
  private static final long REBUILD_EVENT_COUNT = 700_000;
  private static final int PROBE_COUNT = 1000;
  private static final int ZONE_COUNT = 3;
  private static final Duration WARM_UP = Duration.ofSeconds(20);
  private static final Duration BASELINE = Duration.ofSeconds(10);
  private static final Duration MAX_LOAD_DURATION = Duration.ofMinutes(10);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(250);

  private final Testbed testbed;
  private final BenchOptions options;
  private final ObjectNode report;
  private final LocalCluster cluster;
  private final StreamSet streams;

  private ReplicaScenarios(Testbed testbed, BenchOptions options, ObjectNode report) {
    this.testbed = testbed;
    this.options = options;
    this.report = report;
    cluster = testbed.getCluster();
    streams =
        StreamSet.createUniform(
            testbed.getStreamPrefix("stream"), options.getStreamCount(STREAM_COUNT));
  }

  static void runTwoNodeKill(BenchRunner runner, ObjectNode report) throws IOException {
    BenchOptions options = runner.getOptions();
    options.nodeCount = Math.max(options.nodeCount, 5);
    runner.runMeasurement(
        cluster -> Topology.setInitialReplicaCount(cluster, 5),
        testbed -> new ReplicaScenarios(testbed, options, report).measureTwoNodeKill());
  }

  static void runRebuild(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(
        testbed -> new ReplicaScenarios(testbed, runner.getOptions(), report).measureRebuild());
  }

  /** Compares a cluster that has grown from three nodes to six with one that was created on six. */
  static void runGrowth(BenchRunner runner, ObjectNode report) throws IOException {
    BenchOptions options = runner.getOptions();
    options.nodeCount = 2 * ZONE_COUNT;
    ObjectNode created = report.putObject("created");
    runner.runMeasurement(
        cluster -> {
          Topology.assignZones(cluster, ZONE_COUNT);
          cluster.deferNodes(ZONE_COUNT);
        },
        testbed -> new ReplicaScenarios(testbed, options, report).measureGrowth());
    runner.runMeasurement(
        cluster -> Topology.assignZones(cluster, ZONE_COUNT),
        testbed -> new ReplicaScenarios(testbed, options, created).measureCapacity());
    report.put(
        "rate_ratio",
        report.path("events_per_second").asDouble() / created.path("events_per_second").asDouble());
  }

  /** The victims lead the metadata group and the most partitions. The second loses its disk. */
  private CheckOptions measureTwoNodeKill() {
    TrackedRun load = startLoad(EVENTS_PER_SECOND);
    List<String> leaderIds = testbed.listLeaderIds();
    int firstIndex = findNodeIndex(getStatus().path("metadata_leader").asText());
    int secondIndex =
        IntStream.range(0, options.nodeCount)
            .filter(index -> index != firstIndex)
            .boxed()
            .max(
                Comparator.comparingInt(
                    index -> Collections.frequency(leaderIds, LocalCluster.getNodeId(index))))
            .orElseThrow();
    List<ManagedProcess> victims =
        List.of(cluster.getNodes().get(firstIndex), cluster.getNodes().get(secondIndex));
    List<String> victimIds = victims.stream().map(ManagedProcess::getName).toList();
    int[] streamIndexes =
        IntStream.range(0, streams.getCount())
            .filter(
                index ->
                    victimIds.contains(ResumeMeter.getLeaderId(leaderIds, streams.getName(index))))
            .limit(PROBE_COUNT)
            .toArray();
    var probes =
        RelayWorkload.createSequential(
            testbed.createSeed(),
            streams,
            EventData.formatEffect(StandardMocks.INSTANT, "probe", 0),
            /* setsState= */ false);
    testbed.getProgress().printLine("Killing %s", victimIds);

    long killMicros = WallClock.getEpochMicros();
    victims.forEach(ManagedProcess::sendKill);
    TrackedRun burst =
        testbed.startBurst(index -> probes.createEvent(streamIndexes[index]), streamIndexes.length);
    testbed.waitForEffects(burst, ResumeMeter.RESUME_TIMEOUT);
    Latencies.measureFrom(killMicros, burst.getRun(), burst::getEffectMicros)
        .writeTo(report, "resume");
    Waits.sleep(options.getDuration(BASELINE));

    long returnMicros = WallClock.getEpochMicros();
    ManagedProcess.killAll(victims);
    Directories.deleteRecursively(cluster.getDataDirectory(secondIndex));
    victims.forEach(ManagedProcess::start);
    waitForStatus(
        "five voters in each group", () -> Topology.findPlacementProblem(getStatus(), 5).isEmpty());
    report.put("repair_ms", Latencies.toMillis(WallClock.getEpochMicros() - returnMicros));
    finishLoad(load, killMicros);
    writeLatencies(load, "outage", killMicros, returnMicros);
    writeLatencies(load, "repair", returnMicros, Long.MAX_VALUE);
    return CheckOptions.DEFAULT;
  }

  private CheckOptions measureRebuild() {
    RestoreScenario.loadHistory(
        testbed, streams, options.getHistoryEventCount(REBUILD_EVENT_COUNT));
    TrackedRun load = startLoad(REBUILD_EVENTS_PER_SECOND);
    JsonNode status = getStatus();
    int index = options.nodeCount - 1;
    long storedBytes = status.path("nodes").path(index).path("stored_bytes").asLong();
    int replicaCount = status.at("/partitions/0/replicas").size();
    testbed.getProgress().printLine("Replacing a disk with %,d bytes", storedBytes);

    long killMicros = WallClock.getEpochMicros();
    cluster.replaceNode(index);
    long startMicros = WallClock.getEpochMicros();
    cluster.waitUntilReady();
    waitForStatus(
        "the rebuild", () -> Topology.findPlacementProblem(getStatus(), replicaCount).isEmpty());
    long readyMicros = WallClock.getEpochMicros();
    waitForStatus(
        "the leaders", () -> Topology.findBalanceProblem(getStatus(), replicaCount).isEmpty());

    report
        .put("stored_bytes", storedBytes)
        .put("rebuild_ms", Latencies.toMillis(readyMicros - startMicros))
        .put("balance_ms", Latencies.toMillis(WallClock.getEpochMicros() - startMicros));
    finishLoad(load, killMicros);
    writeLatencies(load, "rebuild", startMicros, readyMicros);
    writeLatencies(load, "balance", readyMicros, Long.MAX_VALUE);
    return CheckOptions.DEFAULT;
  }

  private CheckOptions measureGrowth() {
    TrackedRun load = startLoad(REBUILD_EVENTS_PER_SECOND);
    testbed.getProgress().printLine("Adding three nodes");
    long startMicros = WallClock.getEpochMicros();
    cluster.getNodes().stream().filter(node -> !node.isAlive()).forEach(ManagedProcess::start);
    cluster.waitUntilReady();
    waitForStatus("the balance", () -> Topology.findBalanceProblem(getStatus(), 3).isEmpty());
    report.put("balance_ms", Latencies.toMillis(WallClock.getEpochMicros() - startMicros));
    finishLoad(load, startMicros);
    writeLatencies(load, "growth", startMicros, Long.MAX_VALUE);
    return measureCapacity();
  }

  private CheckOptions measureCapacity() {
    StreamSet warmStreams = ThroughputScenario.warmUpCluster(testbed, options);
    double rate =
        options.eventsPerSecond != null
            ? options.eventsPerSecond
            : ThroughputScenario.searchSustainableRate(testbed, options, warmStreams);
    RateTrial trial =
        RateTrial.runTrial(testbed, warmStreams, Math.ceil(rate), options.getDuration(WARM_UP));
    report.put("events_per_second", Math.round(trial.completedPerSecond()));
    report.put("events_per_cpu_second", Math.round(trial.eventCount() / trial.clusterCpuSeconds()));
    report.set("hold", trial.report());
    JsonNode nodes = getStatus().path("nodes");
    report.set("replica_counts", Reports.toJson(nodes.findValues("replica_count")));
    report.set("leader_counts", Reports.toJson(nodes.findValues("leader_count")));
    return CheckOptions.DEFAULT;
  }

  /** Returns after the warm-up and the baseline. */
  private TrackedRun startLoad(double definedRate) {
    TrackedRun load =
        testbed.startRun(
            LatencyScenario.createWorkload(testbed, streams),
            options.getRate(definedRate),
            MAX_LOAD_DURATION);
    Waits.sleep(options.getDuration(WARM_UP));
    var cpu = new CpuMeter(testbed);
    Duration baseline = options.getDuration(BASELINE);
    Waits.sleep(baseline);
    report.put("baseline_used_core_count", cpu.writeTo(report) / baseline.toSeconds());
    return load;
  }

  private void finishLoad(TrackedRun load, long faultMicros) {
    load.getRun().stop();
    testbed.waitForEffects(load, ResumeMeter.RESUME_TIMEOUT);
    report.put("refused_append_count", load.getRun().getRefusedCount());
    long baselineMicros = 1000 * options.getDuration(BASELINE).toMillis();
    // The appends of the last moments before the fault meet it.
    writeLatencies(
        load, "baseline", faultMicros - baselineMicros, faultMicros - baselineMicros / 10);
  }

  private void writeLatencies(TrackedRun load, String phase, long startMicros, long endMicros) {
    LoadRun run = load.getRun();
    int endIndex =
        Math.min(run.getSentCount(), run.countDue(Math.min(endMicros, WallClock.getEpochMicros())));
    int startIndex = run.countDue(startMicros);
    new Latencies(
            IntStream.range(startIndex, endIndex),
            run::getScheduledMicros,
            run::getAcknowledgedMicros)
        .writeTo(report, phase + "_append");
    new Latencies(
            IntStream.range(startIndex, endIndex), run::getScheduledMicros, load::getEffectMicros)
        .writeTo(report, phase + "_effect");
  }

  private void waitForStatus(String description, BooleanSupplier condition) {
    testbed.waitForSetup(
        description,
        () -> {
          Waits.sleep(STATUS_INTERVAL);
          return condition.getAsBoolean();
        });
  }

  private JsonNode getStatus() {
    return testbed.getClient().getJson("/v1/cluster");
  }

  private int findNodeIndex(String nodeId) {
    return cluster.getNodes().stream().map(ManagedProcess::getName).toList().indexOf(nodeId);
  }
}
