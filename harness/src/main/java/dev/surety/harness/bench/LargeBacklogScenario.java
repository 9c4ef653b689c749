package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.load.Workload;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** How soon new leaders send the obligations that are due, beside a backlog of 10M lanes. */
final class LargeBacklogScenario {
  static final String NAME = "large-backlog";

  /** Each has a target of its own. With 50,000 streams, this makes 10M lanes. */
  private static final int OBLIGATIONS_PER_STREAM = 200;

  private static final int STREAMS_PER_BURST = 2_500;
  private static final int DUE_OBLIGATION_COUNT = 1_000;
  private static final int NEW_EVENT_COUNT = 1_000;
  private static final String DUE_PROVIDER = StandardMocks.INSTANT;

  /** Lets a pause reach the partitions, and the write buffers reach the store. */
  private static final Duration STEADY_STATE_DELAY = Duration.ofSeconds(6);

  private static final Duration RESUME_TIMEOUT = Duration.ofMinutes(5);

  private final Testbed testbed;
  private final BalsaProjects projects;

  private LargeBacklogScenario(Testbed testbed, BenchOptions options) {
    this.testbed = testbed;
    projects = new BalsaProjects(testbed, options);
  }

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(
        testbed -> new LargeBacklogScenario(testbed, runner.getOptions()).measure(report));
  }

  private CheckOptions measure(ObjectNode report) {
    loadBacklog();
    projects.startWorkload();
    testbed.setPaused(DUE_PROVIDER, true);
    Waits.sleep(STEADY_STATE_DELAY);
    LocalCluster cluster = testbed.getCluster();
    ManagedProcess node = cluster.getNodes().getFirst();
    TrackedRun due = testbed.startBurst(createProbes("due", node), DUE_OBLIGATION_COUNT);
    testbed.waitForSetup(
        "the due obligations", () -> testbed.getOpenCount(DUE_PROVIDER) >= DUE_OBLIGATION_COUNT);
    Waits.sleep(STEADY_STATE_DELAY);
    report.put("open_obligation_count", testbed.getOpenCount(BalsaProjects.BACKLOG_PROVIDER));
    Workload newEvents = createProbes("new", node);

    testbed.getProgress().printLine("Killing %s", node.getName());
    long killMicros = WallClock.getEpochMicros();
    node.sendKill();
    TrackedRun probes = testbed.startBurst(newEvents, NEW_EVENT_COUNT);
    testbed.setPaused(DUE_PROVIDER, false);
    long resumeMicros = WallClock.getEpochMicros();
    testbed.waitForEffects(due, RESUME_TIMEOUT);
    testbed.waitForEffects(probes, RESUME_TIMEOUT);

    Latencies requests = Latencies.measureFrom(killMicros, due.getRun(), due::getRequestMicros);
    report.put("first_request_ms", requests.getPercentileMs(100));
    report.put("first_request_p50_ms", requests.getPercentileMs(50));
    report.put("provider_resume_ms", Latencies.toMillis(resumeMicros - killMicros));
    Latencies.measureFrom(killMicros, probes.getRun(), probes::getEffectMicros)
        .writeTo(report, "resume");
    node.restart();
    cluster.waitUntilReady();
    report.put("node_rss_mib", FootprintScenario.getMaxRssMib(cluster.getNodes()));
    return CheckOptions.DEFAULT.withBacklogProviders(Set.of(BalsaProjects.BACKLOG_PROVIDER));
  }

  private void loadBacklog() {
    StreamSet streams = projects.getResidentStreams();
    String effects =
        EventData.formatEffects(
            BalsaProjects.BACKLOG_PROVIDER, OBLIGATIONS_PER_STREAM, OBLIGATIONS_PER_STREAM);
    Workload events = RelayWorkload.createSequential(testbed.createSeed(), streams, effects, false);
    for (int start = 0; start < streams.getCount(); start += STREAMS_PER_BURST) {
      int firstIndex = start;
      int count = Math.min(STREAMS_PER_BURST, streams.getCount() - start);
      testbed.loadEvents(index -> events.createEvent(firstIndex + index), count);
      testbed
          .getProgress()
          .printLine("Recorded %,d obligations", (long) (start + count) * OBLIGATIONS_PER_STREAM);
    }
  }

  /** Each event goes to a further stream that {@code node} leads. */
  private Workload createProbes(String role, ManagedProcess node) {
    var streams = StreamSet.createUniform(testbed.getStreamPrefix(role), 1_000_000);
    List<String> leaderIds = testbed.listLeaderIds();
    int[] indexes =
        IntStream.range(0, streams.getCount())
            .filter(
                index ->
                    ResumeMeter.getLeaderId(leaderIds, streams.getName(index))
                        .equals(node.getName()))
            .limit(Math.max(DUE_OBLIGATION_COUNT, NEW_EVENT_COUNT))
            .toArray();
    Workload events =
        RelayWorkload.createSequential(
            testbed.createSeed(), streams, BalsaProjects.PROBE_EFFECT, false);
    return index -> events.createEvent(indexes[index]);
  }
}
