package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.archive.MockObjectStore;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.AppendHistory;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.LoadEvent;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Destroys every disk under the Balsa workload, and restores the cluster from its archive. */
final class RestoreScenario {
  static final String NAME = "restore";

  private static final long STORED_BYTES = 10_000_000_000L;
  private static final int EVENT_BYTES = 8000;
  private static final int BURST_EVENT_COUNT = 25_000;
  private static final Duration WORKLOAD_DURATION = Duration.ofSeconds(60);

  /** Their contracts can decide every doubt. */
  private static final List<String> DECIDABLE_PROVIDERS =
      List.of(
          StandardMocks.PAYMENTS,
          StandardMocks.SANDBOXES,
          StandardMocks.REVIEWS,
          StandardMocks.CHAT);

  private RestoreScenario() {}

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(
        RestoreScenario::shortenSenderPause, testbed -> measure(testbed, runner, report));
  }

  /** With the default, the check would wait 10 minutes for the doubts without a key. */
  private static void shortenSenderPause(LocalCluster cluster) {
    cluster.getMocks().setMaxSenderPause(Duration.ofSeconds(30));
  }

  private static CheckOptions measure(Testbed testbed, BenchRunner runner, ObjectNode report)
      throws IOException {
    BenchOptions options = runner.getOptions();
    var projects = new BalsaProjects(testbed, options);
    projects.activateHosts();
    long eventCount = options.getHistoryEventCount(STORED_BYTES / EVENT_BYTES);
    loadHistory(testbed, projects.getResidentStreams(), eventCount);
    TrackedRun workload = projects.startWorkload();
    // The kill has a random position between two uploads.
    Waits.sleep(
        options
            .getDuration(WORKLOAD_DURATION)
            .plusMillis(Math.floorMod(testbed.createSeed(), 1000)));

    LocalCluster cluster = testbed.getCluster();
    testbed.getProgress().printLine("Destroying every disk");
    long killMicros = WallClock.getEpochMicros();
    ManagedProcess.killAll(cluster.getNodes());
    AppendHistory appends = testbed.abandonRun(workload.getRun());
    MockObjectStore.Usage before = runner.getStore().getUsage();
    cluster.startRestore(runner.getStore().getUrl());
    long startMicros = WallClock.getEpochMicros();
    var firstEffectMicros = new AtomicLong(LoadRun.NEVER);
    Set<String> sentKeys = new HashSet<>();
    cluster.waitUntilReady();
    // Calls of the old cluster can take effect until now, but the new one has sent nothing.
    long readyMicros = WallClock.getEpochMicros();
    testbed
        .getTracker()
        .addListener(
            entry -> {
              if (entry.call() == Call.SEND && entry.timeMicros() >= readyMicros) {
                sentKeys.add(entry.effect().key());
              }
              if (entry.isEffect() && sentKeys.contains(entry.effect().key())) {
                firstEffectMicros.accumulateAndGet(entry.timeMicros(), Math::min);
              }
            });
    MockObjectStore.Usage after = runner.getStore().getUsage();
    cluster.confirmRestore();

    ClusterClient client = testbed.getClient();
    appends.findLostEvents(client::getJson, cluster.getArchiveEndTime(), Long.MAX_VALUE);
    testbed.getProviders().readLog(0, appends::checkProviderEntry);
    appends.repeatAppends(client);
    appends.flushAppends();
    testbed.waitForSetup("the first effect", () -> firstEffectMicros.get() != LoadRun.NEVER);
    testbed.waitForSetup(
        "the last outcomes",
        () -> DECIDABLE_PROVIDERS.stream().allMatch(name -> testbed.getOpenCount(name) == 0));
    report
        .put("recovery_ms", Latencies.toMillis(firstEffectMicros.get() - startMicros))
        .put(
            "lost_window_ms",
            Latencies.toMillis(killMicros - appends.findOldestLossMicros().orElse(killMicros)))
        .put("manual_count", countUnknownOutcomes(client))
        .put("ready_ms", Latencies.toMillis(readyMicros - startMicros))
        .put("lost_event_count", appends.getLostEventCount())
        .put("history_bytes", eventCount * EVENT_BYTES)
        .put("restore_read_count", after.readCount() - before.readCount())
        .put("restore_read_bytes", after.readBytes() - before.readBytes());
    // The outage is longer than the workload's shortest TTL.
    return CheckOptions.DEFAULT.withExpiryScope(
        (_, _, recordedAtMs) -> recordedAtMs < killMicros / 1000 - 10_000);
  }

  /** An archive that is enabled meanwhile has its usual mix of base snapshots and log. */
  static void loadHistory(Testbed testbed, StreamSet streams, long eventCount) {
    for (long count = 0; count < eventCount; count += BURST_EVENT_COUNT) {
      long seed = testbed.createSeed();
      testbed.loadEvents(
          index -> {
            RandomGenerator random = EventData.createRandom(seed, index);
            return new LoadEvent(
                streams.sampleName(random),
                EventData.RELAY_TYPE,
                EventData.formatObject(EventData.NO_EFFECTS, EVENT_BYTES, random));
          },
          (int) Math.min(BURST_EVENT_COUNT, eventCount - count));
      if (count % (10 * BURST_EVENT_COUNT) == 0) {
        testbed.getProgress().printLine("Loaded %,d of %,d events", count, eventCount);
      }
    }
  }

  private static long countUnknownOutcomes(ClusterClient client) {
    return DECIDABLE_PROVIDERS.stream()
        .map(client::getProviderStatus)
        .map(status -> status.required("outcome_unknown_count"))
        .mapToLong(JsonNode::asLong)
        .sum();
  }
}
