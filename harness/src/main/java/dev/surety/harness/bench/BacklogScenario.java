package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.Behavior;
import dev.surety.harness.provider.Behavior.Outage;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** How a cluster that restarts with a large backlog treats a provider that has just recovered. */
final class BacklogScenario {
  private static final String PROVIDER = StandardMocks.PAYMENTS;
  private static final int OBLIGATION_COUNT = 50_000;

  /** More than the provider drains before the outage. */
  private static final int EXTRA_OBLIGATION_COUNT = 1500;

  private static final int BUSY_TARGET_COUNT = 64;
  private static final double QUIET_EVENTS_PER_SECOND = 10;
  private static final Duration TIME_BEFORE_OUTAGE = Duration.ofSeconds(5);
  private static final Duration OUTAGE = Duration.ofSeconds(30);
  private static final Duration WATCH = Duration.ofSeconds(60);

  private final Testbed testbed;
  private final BenchOptions options;
  private final List<ProviderLogEntry> entries = new ArrayList<>();

  private BacklogScenario(Testbed testbed, BenchOptions options) {
    this.testbed = testbed;
    this.options = options;
    testbed.getTracker().addListener(entries::add);
  }

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(
        testbed -> new BacklogScenario(testbed, runner.getOptions()).measure(report));
  }

  private CheckOptions measure(ObjectNode report) throws IOException {
    loadBacklog(options.getStreamCount(OBLIGATION_COUNT) + EXTRA_OBLIGATION_COUNT);
    Waits.sleep(TIME_BEFORE_OUTAGE);
    testbed.getProgress().printLine("The provider is down for %d s", OUTAGE.toSeconds());
    testbed
        .getProviders()
        .updateBehavior(PROVIDER, behavior -> behavior.withOutage(Outage.STATUS_503));
    Waits.sleep(OUTAGE);
    long openCount = testbed.getOpenCount(PROVIDER);

    testbed.getProgress().printLine("Killing every worker and node as the outage ends");
    LocalCluster cluster = testbed.getCluster();
    List<ManagedProcess> processes =
        Stream.concat(cluster.getNodes().stream(), cluster.getWorkers().stream()).toList();
    long killMicros = WallClock.getEpochMicros();
    ManagedProcess.killAll(processes);
    testbed.getProviders().updateBehavior(PROVIDER, behavior -> behavior.withOutage(Outage.NONE));
    testbed.getTracker().readLog();
    long outageRequestCount =
        entries.stream().filter(entry -> entry.result() == Result.UNAVAILABLE).count();
    entries.clear();
    processes.forEach(ManagedProcess::start);
    if (!testbed.waitUntil(
        Duration.ofMinutes(2), () -> entries.stream().anyMatch(ProviderLogEntry::isRequest))) {
      throw new ClusterException("The provider got no request within 120 s of the restart");
    }
    long firstMicros =
        entries.stream().filter(ProviderLogEntry::isRequest).findFirst().orElseThrow().timeMicros();

    Duration watch = options.getDuration(WATCH);
    testbed
        .getProgress()
        .printLine("The first request has arrived; watching for %d s", watch.toSeconds());
    TrackedRun quiet = startQuietStreams(watch);
    Waits.sleep(watch);
    testbed.waitForEffects(quiet, Duration.ofSeconds(30));

    report.put("first_request_ms", Latencies.toMillis(firstMicros - killMicros));
    writeProviderFigures(report, firstMicros, (int) watch.toSeconds());
    Latencies.measureFromSend(quiet.getRun(), quiet::getEffectMicros)
        .writeTo(report, "quiet_stream");
    report.put("open_obligation_count", openCount).put("outage_request_count", outageRequestCount);
    return CheckOptions.DEFAULT.withBacklogProviders(Set.of(PROVIDER));
  }

  private void loadBacklog(int count) {
    testbed
        .getProgress()
        .printLine("Recording %,d obligations on silent streams, and as many on one", count);
    testbed.setPaused(PROVIDER, true);
    var silentStreams = StreamSet.createUniform(testbed.getStreamPrefix("silent"), count);
    String effect = EventData.formatEffect(PROVIDER, "target-0", 0);
    testbed.loadEvents(
        RelayWorkload.createSequential(testbed.createSeed(), silentStreams, effect, false), count);
    var busyStream = StreamSet.createUniform(testbed.getStreamPrefix("busy"), 1);
    testbed.loadEvents(
        RelayWorkload.createSampled(testbed.createSeed(), busyStream, PROVIDER, BUSY_TARGET_COUNT),
        count);
    testbed.setPaused(PROVIDER, false);
  }

  /** Each event goes to a stream of its own, with an effect at the same provider. */
  private TrackedRun startQuietStreams(Duration duration) {
    var streams = StreamSet.createUniform(testbed.getStreamPrefix("quiet"), Integer.MAX_VALUE);
    String effect = EventData.formatEffect(PROVIDER, "target-0", 0);
    return testbed.startRun(
        RelayWorkload.createSequential(testbed.createSeed(), streams, effect, false),
        QUIET_EVENTS_PER_SECOND,
        duration);
  }

  private void writeProviderFigures(ObjectNode report, long firstMicros, int seconds) {
    List<ProviderLogEntry> watched =
        entries.stream()
            .filter(
                entry ->
                    entry.timeMicros() >= firstMicros
                        && entry.timeMicros() < firstMicros + seconds * 1_000_000L)
            .toList();
    long[] requestMicros =
        watched.stream()
            .filter(ProviderLogEntry::isRequest)
            .mapToLong(ProviderLogEntry::timeMicros)
            .toArray();
    List<ProviderLogEntry> effects = watched.stream().filter(ProviderLogEntry::isEffect).toList();
    long throttledCount =
        watched.stream().filter(entry -> entry.result() == Result.THROTTLED).count();
    report.put(
        "quota_utilization",
        roundShare(effects.size() / (Behavior.BALSA.requestsPerSecond() * seconds)));
    report.put("throttled_share", roundShare((double) throttledCount / requestMicros.length));
    report.put("peak_requests_per_second", countPeakRequests(requestMicros));
    String busyPrefix = testbed.getStreamPrefix("busy");
    report.put(
        "busy_stream_effect_count",
        effects.stream().filter(it -> it.effect().stream().startsWith(busyPrefix)).count());
    var requestCounts = new int[seconds];
    for (long timeMicros : requestMicros) {
      requestCounts[(int) ((timeMicros - firstMicros) / 1_000_000)]++;
    }
    report.set("requests_by_second", Reports.toJson(requestCounts));
  }

  /** Returns the largest number of the sorted times that lie within one second. */
  static int countPeakRequests(long[] sortedMicros) {
    int peakCount = 0;
    int firstIndex = 0;
    for (int index = 0; index < sortedMicros.length; index++) {
      while (sortedMicros[index] - sortedMicros[firstIndex] >= 1_000_000) {
        firstIndex++;
      }
      peakCount = Math.max(peakCount, index - firstIndex + 1);
    }
    return peakCount;
  }

  static double roundShare(double share) {
    return Math.round(share * 100_000) / 100_000.0;
  }
}
