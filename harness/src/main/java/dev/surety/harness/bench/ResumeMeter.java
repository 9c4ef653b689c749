package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.bench.StormPhases.Probe;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.load.Workload;
import dev.surety.harness.provider.WallClock;
import dev.surety.protocol.StreamHash;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Puts a cluster under the Balsa workload, and measures how its streams resume after kills. */
final class ResumeMeter {
  static final Duration STEADY_STATE_DELAY = Duration.ofSeconds(10);
  static final Duration RESUME_TIMEOUT = Duration.ofSeconds(90);

  /** For deploys that lose deliveries, which can take minutes to repeat. */
  static final Duration REDELIVERY_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration DELAY_BEFORE_STORM = Duration.ofSeconds(3);
  private static final int NODE_KILL_PROBE_COUNT = 1000;
  private static final double TRANSFER_PROBES_PER_SECOND = 1000;

  /** 2,000 of 50,000 streams have an event in its handler at the kill. */
  private static final int HELD_STREAM_STRIDE = 25;

  /** From the acknowledgement of the held events until they are in their handlers. */
  private static final Duration DELIVERY_DELAY = Duration.ofMillis(500);

  /**
   * Workers compare their start with a time of this machine, so their clocks may differ this much.
   */
  private static final long MAX_CLOCK_OFFSET_MS = 5_000;

  private static final int TIMELINE_POINT_COUNT = 12;

  private final Testbed testbed;
  private final BenchOptions options;
  private final BalsaProjects projects;
  private final int backlogCount;
  private final TrackedRun background;
  private Duration probeDuration = Duration.ZERO;

  /** Activates the hosts, leaves {@code backlogCount} obligations open, and starts the workload. */
  ResumeMeter(Testbed testbed, BenchOptions options, BalsaProjects projects, int backlogCount) {
    this.testbed = testbed;
    this.options = options;
    this.projects = projects;
    this.backlogCount = backlogCount;
    projects.activateHosts();
    if (backlogCount > 0) {
      projects.fillBacklog(backlogCount);
    }
    background = projects.startWorkload();
  }

  TrackedRun getBackground() {
    return background;
  }

  /** Kills every worker, and sends one event to each resident stream at that instant. */
  void measureStorm(boolean includesNodes, ObjectNode report) {
    int streamCount = projects.getResidentStreams().getCount();
    testbed.getProgress().printLine("Sending the same burst without a kill, for comparison");
    TrackedRun control = testbed.runBurst(projects.createProbes(), streamCount);
    refillBacklog(report);
    runStorm(new Deploy(testbed, options, includesNodes), RESUME_TIMEOUT, _ -> false, report);
    Latencies.measureFromSend(control.getRun(), control::getEffectMicros)
        .writeTo(report, "burst_without_kill");
  }

  /** The storm without an earlier burst, and with its events spread over {@code duration}. */
  void measurePacedStorm(Duration duration, ObjectNode report) {
    Waits.sleep(STEADY_STATE_DELAY);
    refillBacklog(report);
    probeDuration = duration;
    runStorm(new Deploy(testbed, options, false), REDELIVERY_TIMEOUT, _ -> false, report);
  }

  /** The storm without an earlier burst, and with events in their handlers at the kill. */
  void measureProductionStorm(ObjectNode report) {
    Waits.sleep(STEADY_STATE_DELAY);
    refillBacklog(report);
    var deploy = new Deploy(testbed, options, false);
    int heldCount = Math.ceilDiv(projects.getResidentStreams().getCount(), HELD_STREAM_STRIDE);
    long holdBeforeMs = System.currentTimeMillis() - MAX_CLOCK_OFFSET_MS;
    TrackedRun held =
        projects.startProbes(
            projects.createHeldProbes(HELD_STREAM_STRIDE, holdBeforeMs), heldCount);
    testbed.waitForSetup("the appends of the held events", held.getRun()::isComplete);
    Waits.sleep(DELIVERY_DELAY);

    long killMicros =
        runStorm(deploy, REDELIVERY_TIMEOUT, index -> index % HELD_STREAM_STRIDE == 0, report);
    Latencies heldEffects = Latencies.measureFrom(killMicros, held.getRun(), held::getEffectMicros);
    if (heldEffects.countWithin(0) > 0) {
      throw new ClusterException(
          "Held events that completed before the kill: expected 0, actual "
              + heldEffects.countWithin(0));
    }
    heldEffects.writeTo(report, "held_event");
    report.put("held_event_count", heldCount);
  }

  private void refillBacklog(ObjectNode report) {
    projects.fillBacklog(backlogCount);
    Waits.sleep(DELAY_BEFORE_STORM);
    long openCount = testbed.getOpenCount(BalsaProjects.BACKLOG_PROVIDER);
    if (openCount < backlogCount) {
      throw new ClusterException(
          "Waiting obligations before the kill: expected %d, actual %d"
              .formatted(backlogCount, openCount));
    }
    report.put("waiting_obligation_count", openCount);
  }

  /** Returns the time of the kill. {@code isHeld} takes the index of a stream. */
  private long runStorm(Deploy deploy, Duration timeout, IntPredicate isHeld, ObjectNode report) {
    int streamCount = projects.getResidentStreams().getCount();
    Workload probes = projects.createProbes();
    long earlierRefusedCount = background.getRun().getRefusedCount();
    ObjectNode timeline = Reports.createObject();
    var usage = new UsageSampler(testbed);
    long killMicros;
    TrackedRun storm;
    try (usage) {
      var cpu = new CpuMeter(testbed);
      killMicros = deploy.sendKill();
      storm =
          probeDuration.isZero()
              ? projects.startProbes(probes, streamCount)
              : testbed.startRun(
                  probes, 1000.0 * streamCount / probeDuration.toMillis(), probeDuration);
      deploy.startProcesses(timeline);
      testbed.waitForEffects(storm, timeout);
      cpu.writeTo(timeline);
    }

    writeResumeTimes(report, timeline, killMicros, storm);
    report.put(
        "refused_append_count",
        storm.getRun().getRefusedCount()
            + background.getRun().getRefusedCount()
            - earlierRefusedCount);
    timeline.set("background_refusals", Reports.toJson(background.getRun().getRefusalCounts()));
    report.put("stream_count", streamCount);
    new StormPhases(killMicros, listProbes(storm, isHeld)).writeTo(timeline, readWorkerLogs());
    if (report.path("resume_max_ms").isNumber()) {
      usage.writeTo(
          timeline,
          killMicros,
          killMicros + Math.round(1000 * report.path("resume_p90_ms").asDouble()),
          killMicros + Math.round(1000 * report.path("resume_max_ms").asDouble()));
    }
    return killMicros;
  }

  private List<Probe> listProbes(TrackedRun storm, IntPredicate isHeld) {
    List<String> leaderIds = testbed.listLeaderIds();
    StreamSet streams = projects.getResidentStreams();
    return IntStream.range(0, storm.getRun().getSentCount())
        .mapToObj(
            index -> {
              int partition = StreamHash.getPartition(streams.getName(index), leaderIds.size());
              return new Probe(
                  partition,
                  leaderIds.get(partition),
                  isHeld.test(index),
                  storm.getRun().getAcknowledgedMicros(index),
                  storm.getEffectMicros(index));
            })
        .toList();
  }

  private List<String> readWorkerLogs() {
    return options.usesExistingCluster()
        ? List.of()
        : testbed.getCluster().getWorkers().stream().map(ResumeMeter::readLog).toList();
  }

  private static String readLog(ManagedProcess process) {
    try {
      return Files.readString(process.getLogFile(), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new ClusterException("Cannot read " + process.getLogFile() + ": " + e, e);
    }
  }

  /** Kills the leader of the busiest stream, sends events to its streams, and restarts it. */
  void measureNodeKill(ObjectNode report) {
    Waits.sleep(STEADY_STATE_DELAY);
    LocalCluster cluster = testbed.getCluster();
    StreamSet streams = projects.getResidentStreams();
    List<String> leaderIds = testbed.listLeaderIds();
    String nodeId = getLeaderId(leaderIds, streams.getName(0));
    ManagedProcess node =
        cluster.getNodes().stream()
            .filter(it -> it.getName().equals(nodeId))
            .findAny()
            .orElseThrow();
    int[] streamIndexes =
        IntStream.range(0, streams.getCount())
            .filter(index -> getLeaderId(leaderIds, streams.getName(index)).equals(nodeId))
            .limit(NODE_KILL_PROBE_COUNT)
            .toArray();
    Workload probes = projects.createProbes();
    testbed.getProgress().printLine("Killing %s", nodeId);

    long killMicros = WallClock.getEpochMicros();
    node.sendKill();
    TrackedRun run =
        testbed.startBurst(index -> probes.createEvent(streamIndexes[index]), streamIndexes.length);
    testbed.waitForEffects(run, RESUME_TIMEOUT);

    writeResumeTimes(report, Reports.createObject(), killMicros, run);
    report.put("stream_count", streamIndexes.length);
    measureTransfers(report);
    writeRecoveryReads(
        report,
        IntStream.range(0, leaderIds.size())
            .filter(it -> leaderIds.get(it).equals(nodeId))
            .toArray());
    node.restart();
    cluster.waitUntilReady();
  }

  /**
   * The survivors balance their leaders after a failover. A transfer pauses a whole partition,
   * which is more than 1% of the streams, so its longest pause counts for the p99.
   */
  private void measureTransfers(ObjectNode report) {
    var watch = new LeaderWatch();
    watch.recordLeaders(testbed.listLeaderIds(), WallClock.getEpochMicros());
    TrackedRun tracked =
        testbed.startRun(projects.createProbes(), TRANSFER_PROBES_PER_SECOND, RESUME_TIMEOUT);
    if (!testbed.waitUntil(
        RESUME_TIMEOUT,
        () -> watch.recordLeaders(testbed.listLeaderIds(), WallClock.getEpochMicros()))) {
      throw new ClusterException(
          "The leaders still change %d s after the failover".formatted(RESUME_TIMEOUT.toSeconds()));
    }
    LoadRun run = tracked.getRun();
    run.stop();
    testbed.waitForEffects(tracked, RESUME_TIMEOUT);
    report.set("failover_p99_ms", report.get("resume_p99_ms"));
    report.put("transferred_partition_count", watch.getMovedPartitionCount());
    if (watch.getMovedPartitionCount() > 0) {
      IntStream indexes =
          IntStream.range(0, run.getSentCount())
              .filter(index -> watch.hasMoved(run.getEvent(index).stream()));
      Double pauseMs =
          new Latencies(indexes, run::getScheduledMicros, tracked::getEffectMicros)
              .getPercentileMs(100);
      report.put("transfer_pause_ms", pauseMs);
      Reports.putMaximum(report, "resume_p99_ms", pauseMs);
      Reports.putMaximum(report, "resume_max_ms", pauseMs);
    }
  }

  private void writeRecoveryReads(ObjectNode report, int[] movedPartitions) {
    testbed.waitForSetup(
        "the new leaders to read their indexes",
        () -> testbed.getClient().getJson("/v1/cluster").path("complete").asBoolean());
    JsonNode partitions = testbed.getClient().getJson("/v1/cluster").path("partitions");
    report.put("moved_partition_count", movedPartitions.length);
    report.put(
        "recovery_read_count",
        IntStream.of(movedPartitions)
            .mapToLong(it -> partitions.path(it).path("recovery_read_count").asLong())
            .sum());
  }

  private void writeResumeTimes(
      ObjectNode report, ObjectNode timeline, long killMicros, TrackedRun tracked) {
    LoadRun run = tracked.getRun();
    Latencies effects = Latencies.measureFrom(killMicros, run, tracked::getEffectMicros);
    Latencies appends = Latencies.measureFrom(killMicros, run, run::getAcknowledgedMicros);
    effects.writeTo(report, "resume");
    long busiestMicros = tracked.getEffectMicros(0);
    report.put(
        "busiest_stream_resume_ms",
        busiestMicros == LoadRun.NEVER
            ? null
            : Double.valueOf(Latencies.toMillis(busiestMicros - killMicros)));
    timeline.put("first_append_ms", appends.getPercentileMs(0));
    appends.writeTo(timeline, "append");
    timeline.put("first_effect_ms", effects.getPercentileMs(0));
    timeline.set("refusals", Reports.toJson(run.getRefusalCounts()));
    Double lastMs = effects.getPercentileMs(100);
    double endMs = lastMs == null ? RESUME_TIMEOUT.toMillis() : lastMs;
    long stepMs = 50 * (long) Math.ceil(endMs / TIMELINE_POINT_COUNT / 50);
    ArrayNode points = timeline.putArray("ms_appended_resumed");
    for (long timeMs = stepMs; timeMs < endMs + stepMs; timeMs += stepMs) {
      points
          .addArray()
          .add(timeMs)
          .add(appends.countWithin(1000 * timeMs))
          .add(effects.countWithin(1000 * timeMs));
    }
    report.set("timeline", timeline);
    testbed
        .getProgress()
        .printLine(
            "Resumed: p50 %s ms, p99 %s ms",
            effects.getPercentileMs(50), effects.getPercentileMs(99));
  }

  static String getLeaderId(List<String> leaderIds, String stream) {
    return leaderIds.get(StreamHash.getPartition(stream, leaderIds.size()));
  }
}
