package dev.surety.harness.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.archive.MockObjectStore;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.bench.ZonePlan.Phase;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.check.Checker;
import dev.surety.harness.check.ClockOffsets;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.SendLog;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Readiness;
import dev.surety.harness.cluster.Seeds;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.load.LeaderRouter;
import dev.surety.harness.load.LoadGenerator;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.MockProviders;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One load generator of zone-loss. It creates, loads, probes and checks its own streams. */
final class ZoneGenerator {
  private static final double MAX_STREAM_EVENTS_PER_SECOND = 100;
  private static final int PROBES_PER_MULTIPLE = 500;
  private static final int STATE_BYTES = 256;
  private static final int CONNECTIONS_PER_NODE = 2048;

  /** The streams are created at this multiple of the workload's rate. */
  static final int SETUP_RATE_FACTOR = 2;

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);

  private final ZoneRoleCommand command;
  private final ZonePlan plan;
  private final Progress progress;
  private final ClusterClient client;
  private final ClusterClient survivors;
  private final SplittableRandom seeds = Seeds.createGenerator();
  private final String streamPrefix;
  private final double eventsPerSecond;
  private final EffectMatcher matcher = new EffectMatcher();
  private final Map<Phase, TrackedRun> probes = new EnumMap<>(Phase.class);
  private final ZonePart part;

  ZoneGenerator(ZoneRoleCommand command, ZonePlan plan, Progress progress) throws IOException {
    this.command = command;
    this.plan = plan;
    this.progress = progress;
    String token = BenchRunner.readToken(ZonePlan.getTokenFile(command.planDirectory));
    Path caFile = ZonePlan.getCaFile(command.planDirectory);
    client = new ClusterClient(plan.listNodeUrls(), token, caFile);
    survivors = new ClusterClient(plan.listSurvivorUrls(), token, caFile);
    streamPrefix = command.role + "-project";
    eventsPerSecond = ZoneLossScenario.BALSA_RATE * plan.multiple() / plan.generatorCount();
    part = new ZonePart(command.role, command.startAt.toString(), Reports.createObject(), null);
  }

  /** Returns the exit status. */
  int runLoad(Path directory) throws IOException {
    prepareCluster();
    Duration clockLag = ClockOffsets.measureMaxLag(client);
    var load =
        new LoadGenerator(
            client,
            new CoreLayout(null, null).getLoadThreadCount(),
            Math.ceilDiv(CONNECTIONS_PER_NODE, plan.generatorCount()));
    TrackedRun workload;
    try (load) {
      load.followLeaders();
      createStreams(load);
      workload = followSchedule(load);
      progress.printLine("Waiting for the last appends");
      Waits.waitUntil(DRAIN_TIMEOUT, () -> load.getRuns().stream().allMatch(LoadRun::isComplete));
    }
    for (Phase phase : Phase.values()) {
      ObjectNode figures = part.getPhase(phase);
      LoadRun run = workload.getRun();
      new Latencies(listSent(run, phase), run::getScheduledMicros, run::getAcknowledgedMicros)
          .writeTo(figures, "append");
      progress.printLine("%s, not yet checked: %s", phase, figures);
    }
    Verdict verdict = checkPromises(load.getRuns(), clockLag, directory);
    progress.printLine("%s", verdict.describe());
    for (Phase phase : Phase.values()) {
      writePhase(phase, workload);
    }
    new ZonePart(part.role(), part.startAt(), part.figures(), verdict)
        .writeFile(command.outputDirectory);
    return verdict.getViolationCount() == 0 ? 0 : 1;
  }

  private void prepareCluster() {
    waitForSetup(() -> Readiness.findProblem(client, plan.listNodeUrls(), plan.nodeHosts().size()));
    if (command.role.equals(plan.listLoadRoles().getFirst())) {
      String url = MockObjectStore.formatUrl(plan.storeHost(), plan.computeStorePort());
      client.sendJson(
          "PUT", "/v1/archive", Reports.createObject().put("url", url).toString().getBytes(UTF_8));
    }
    waitForSetup(
        () ->
            Optional.of(client.getJson("/v1/archive"))
                .filter(archive -> !archive.hasNonNull("exact_from"))
                .map(archive -> "the archive is not active: " + archive.path("errors")));
  }

  private void createStreams(LoadGenerator load) {
    var streams = StreamSet.createUniform(streamPrefix, plan.countGeneratorStreams());
    progress.printLine("Creating %,d streams", streams.getCount());
    LoadRun run =
        load.startRun(
            RelayWorkload.createStates(seeds.nextLong(), streams, STATE_BYTES),
            SETUP_RATE_FACTOR * eventsPerSecond,
            streams.getCount());
    waitForSetup(
        () ->
            Optional.of(run)
                .filter(it -> !it.isComplete())
                .map(it -> it.getAcknowledgedCount() + " streams exist"));
    progress.printLine(
        "Created them, %d s before --start-at",
        Duration.between(Instant.now(), command.startAt).toSeconds());
  }

  private void waitForSetup(Supplier<Optional<String>> findProblem) {
    if (!Waits.waitUntil(
        Duration.between(Instant.now(), command.startAt), () -> findProblem.get().isEmpty())) {
      throw new ClusterException(
          "The set-up is incomplete at --start-at, so choose a later time: "
              + findProblem.get().orElse("it has just ended"));
    }
  }

  private TrackedRun followSchedule(LoadGenerator load) {
    var streams =
        StreamSet.createZipf(
            streamPrefix,
            plan.countGeneratorStreams(),
            MAX_STREAM_EVENTS_PER_SECOND / eventsPerSecond);
    var probedStreams =
        StreamSet.createUniform(
            streamPrefix,
            Math.ceilDiv(PROBES_PER_MULTIPLE * plan.multiple(), plan.generatorCount()));
    command.sleepUntil(getStartMicros(Phase.WARM_UP));
    TrackedRun workload =
        matcher.trackRun(
            load.startRun(
                BalsaWorkload.createSmall(seeds.nextLong(), streams),
                eventsPerSecond,
                Duration.ofSeconds((long) plan.phaseSeconds() * Phase.values().length)));
    Thread watcher = Thread.ofPlatform().daemon().start(this::watchRedundancy);
    for (Phase phase : Phase.values()) {
      command.sleepUntil(getStartMicros(phase));
      if (phase != Phase.WARM_UP && phase != Phase.STEADY) {
        LoadRun run =
            load.startBurst(
                RelayWorkload.createSequential(
                    seeds.nextLong(), probedStreams, BalsaProjects.PROBE_EFFECT, false),
                probedStreams.getCount());
        probes.put(phase, matcher.trackRun(run));
      }
      progress.printLine(
          "%s starts, with %,d appends unacknowledged",
          phase, workload.getRun().getSentCount() - workload.getRun().getAcknowledgedCount());
    }
    command.sleepUntil(plan.getEndMicros(command.startAt, Phase.SECOND_DEPLOY));
    Waits.waitUntil(DRAIN_TIMEOUT.multipliedBy(2), () -> !watcher.isAlive());
    return workload;
  }

  /** Records when every partition has all of its replicas on the survivors. */
  private void watchRedundancy() {
    long lossMicros = getStartMicros(Phase.ZONE);
    long endMicros =
        plan.getEndMicros(command.startAt, Phase.SECOND_DEPLOY) + DRAIN_TIMEOUT.toNanos() / 1000;
    command.sleepUntil(lossMicros);
    part.figures().putNull("redundancy_ms");
    if (plan.listSurvivorUrls().size() < ZonePlan.ZONE_COUNT) {
      return;
    }
    while (WallClock.getEpochMicros() < endMicros) {
      Waits.sleep(Duration.ofSeconds(1));
      JsonNode status = findStatus();
      if (status != null && status.path("partitions").valueStream().allMatch(this::isRedundant)) {
        double elapsedMs = Latencies.toMillis(WallClock.getEpochMicros() - lossMicros);
        progress.printLine("Redundancy has returned after %.0f ms", elapsedMs);
        part.figures().put("redundancy_ms", elapsedMs);
        part.figures()
            .put(
                "stored_mib",
                status
                        .path("nodes")
                        .valueStream()
                        .mapToLong(it -> it.path("stored_bytes").asLong())
                        .sum()
                    >> 20);
        return;
      }
    }
  }

  private @Nullable JsonNode findStatus() {
    URI nodeUrl = survivors.getNodeUrls().getFirst();
    try {
      return survivors.getJson(nodeUrl, "/v1/cluster", STATUS_TIMEOUT);
    } catch (IOException _) {
      return null;
    }
  }

  private boolean isRedundant(JsonNode partition) {
    return partition.path("moving_to").isEmpty()
        && partition
            .path("replicas")
            .valueStream()
            .allMatch(
                replica ->
                    replica.path("reachable").asBoolean()
                        && !ZonePlan.isInLostZone(
                            plan.listNodeRoles().indexOf(replica.path("node").asText())));
  }

  private Verdict checkPromises(List<LoadRun> runs, Duration clockLag, Path directory)
      throws IOException {
    progress.printLine("Checking every promise");
    var findings = new Findings();
    try (var sendLog = new SendLog(directory.resolve("sent-events.bin"));
        var router = new LeaderRouter(survivors)) {
      for (LoadRun run : runs) {
        run.writeTo(sendLog);
        run.reportFailedAppends(findings);
      }
      return Checker.check(
          router::getStreamJson,
          sendLog,
          Checker.createProviders(new MockProviders(plan.createProviderUrl()), matcher::matchEntry),
          CheckOptions.DEFAULT
              .withStreamPrefix(streamPrefix)
              .withSettleTimeout(DRAIN_TIMEOUT)
              .withClockTolerance(clockLag)
              .withClockTolerance(ClockOffsets.measureMaxLag(survivors)),
          findings);
    }
  }

  /**
   * Only the events whose effect was requested have a request time. The checker judges the rest.
   */
  private void writePhase(Phase phase, TrackedRun workload) {
    ObjectNode figures = part.getPhase(phase);
    LoadRun run = workload.getRun();
    long endMicros = plan.getEndMicros(command.startAt, phase);
    int firstIndex = run.countDue(getStartMicros(phase));
    int endIndex = Math.min(run.countDue(endMicros), run.getSentCount());
    new Latencies(
            listRequested(workload, firstIndex, endIndex),
            run::getScheduledMicros,
            workload::getRequestMicros)
        .writeTo(figures, "request");
    long unacknowledgedCount =
        IntStream.range(0, endIndex)
            .filter(it -> run.getAcknowledgedMicros(it) > endMicros)
            .count();
    long unrequestedCount =
        listRequested(workload, 0, endIndex)
            .filter(index -> workload.getRequestMicros(index) > endMicros)
            .count();
    // Half of the events have an effect.
    double backlogCount = Math.max(unacknowledgedCount, 2 * unrequestedCount);
    figures.put("backlog_seconds", Reports.computeRatio(backlogCount, eventsPerSecond));
    ArrayNode appendP99Ms = figures.putArray("append_p99_ms_by_second");
    for (long micros = getStartMicros(phase); micros < endMicros; micros += 1_000_000) {
      Double p99Ms =
          new Latencies(
                  IntStream.range(
                      run.countDue(micros), Math.min(run.countDue(micros + 1_000_000), endIndex)),
                  run::getScheduledMicros,
                  run::getAcknowledgedMicros)
              .getPercentileMs(99);
      appendP99Ms.add(p99Ms == null ? null : Long.valueOf(Math.round(p99Ms)));
    }
    TrackedRun probe = probes.get(phase);
    if (probe != null) {
      Latencies.measureFrom(getStartMicros(phase), probe.getRun(), probe::getEffectMicros)
          .writeTo(figures, "resume");
    }
    part.figures().set("refusals", Reports.toJson(run.getRefusalCounts()));
  }

  private IntStream listSent(LoadRun run, Phase phase) {
    return IntStream.range(
        run.countDue(getStartMicros(phase)),
        Math.min(run.countDue(plan.getEndMicros(command.startAt, phase)), run.getSentCount()));
  }

  private static IntStream listRequested(TrackedRun workload, int firstIndex, int endIndex) {
    return IntStream.range(firstIndex, endIndex)
        .filter(index -> workload.getRequestMicros(index) != LoadRun.NEVER);
  }

  private long getStartMicros(Phase phase) {
    return plan.getStartMicros(command.startAt, phase);
  }
}
