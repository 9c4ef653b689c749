package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.chaos.GrayFault;
import dev.surety.harness.chaos.GrayFaults;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.load.EventSender;
import dev.surety.harness.load.JavaClientSender;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.load.Workload;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** The longest time from send to effect while one node is degraded, and while it returns. */
final class GrayFailureScenario {
  static final String NAME = "gray-failure";

  private static final double EVENTS_PER_SECOND = 5000;
  private static final int TARGET_COUNT = 64;
  private static final Duration FAULT_DURATION = Duration.ofSeconds(30);
  private static final Duration DELAY_BEFORE_FAULT = Duration.ofSeconds(3);
  private static final Duration RETURN_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration EFFECT_TIMEOUT = Duration.ofMinutes(5);

  private final Testbed testbed;
  private final GrayFaults faults;
  private final EventSender sender;
  private final StreamSet streams;
  private final double eventsPerSecond;
  private final Duration faultDuration;

  private GrayFailureScenario(
      Testbed testbed, BenchOptions options, GrayFaults faults, EventSender sender) {
    this.testbed = testbed;
    this.faults = faults;
    this.sender = sender;
    streams =
        StreamSet.createZipf(
            testbed.getStreamPrefix("project"), options.getStreamCount(BalsaWorkload.STREAM_COUNT));
    eventsPerSecond = options.getRate(EVENTS_PER_SECOND);
    faultDuration = options.getDuration(FAULT_DURATION);
  }

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    BenchOptions options = runner.getOptions();
    // The checker reads through the proxies, so they stay open until the measurement has ended.
    var faults = new AtomicReference<GrayFaults>();
    try {
      runner.runMeasurement(
          cluster -> {
            long limit = Math.round(Math.ceil(2 * options.getRate(EVENTS_PER_SECOND)));
            cluster.getMocks().getProcess().getSpec().setOption("--instant-limit", limit);
            faults.set(new GrayFaults(cluster));
          },
          testbed -> {
            try (var sender =
                new JavaClientSender(testbed.getClient(), testbed.getCluster().getCaFile())) {
              new GrayFailureScenario(
                      testbed, options, Objects.requireNonNull(faults.get()), sender)
                  .measureFaults(
                      Objects.requireNonNullElse(options.faults, List.of(GrayFault.values())),
                      report);
            }
            return CheckOptions.DEFAULT;
          });
    } finally {
      GrayFaults opened = faults.get();
      if (opened != null) {
        opened.close();
      }
    }
  }

  private void measureFaults(List<GrayFault> selectedFaults, ObjectNode report) throws IOException {
    testbed.getProgress().printLine("Warming up");
    testbed.waitForEffects(startLoad(faultDuration), faultDuration.plus(EFFECT_TIMEOUT));
    TrackedRun control = startLoad(faultDuration.dividedBy(3));
    testbed.waitForEffects(control, faultDuration.plus(EFFECT_TIMEOUT));
    Latencies.measureFromSend(control.getRun(), control::getEffectMicros)
        .writeTo(report, "without_fault");
    for (GrayFault fault : selectedFaults) {
      measureFault(fault, true, report);
      measureFault(fault, false, report);
    }
  }

  private void measureFault(GrayFault fault, boolean onMetadataLeader, ObjectNode report)
      throws IOException {
    TrackedRun tracked = startLoad(DELAY_BEFORE_FAULT.plus(faultDuration).plus(RETURN_TIMEOUT));
    LoadRun run = tracked.getRun();
    Waits.sleep(DELAY_BEFORE_FAULT);
    List<String> leaderIds = testbed.listLeaderIds();
    ManagedProcess node = chooseNode(onMetadataLeader, leaderIds);
    ObjectNode caseReport =
        report
            .withArray("cases")
            .addObject()
            .put("fault", fault.toString())
            .put("node", node.getName())
            .put("metadata_leader", onMetadataLeader)
            .put("led_partition_count", Collections.frequency(leaderIds, node.getName()));
    testbed
        .getProgress()
        .printLine(
            "%s of %s%s", fault, node.getName(), onMetadataLeader ? ", the metadata leader" : "");

    faults.injectFault(fault, testbed.getCluster().getNodes().indexOf(node), faultDuration);
    int firstReturnIndex = run.countDue(WallClock.getEpochMicros());
    caseReport.put("leads_again", waitForReturn(node.getName()));
    // A client whose buffer is full delays the sends, and those that are due still count.
    int dueCount = run.countDue(WallClock.getEpochMicros());
    testbed.waitForSetup(
        "the client to accept the due events", () -> run.getSentCount() >= dueCount);
    run.stop();
    testbed.waitForEffects(tracked, EFFECT_TIMEOUT);

    Latencies effects = Latencies.measureFromSend(run, tracked::getEffectMicros);
    effects.writeTo(caseReport, "effect");
    Latencies.measureFromSend(run, run::getAcknowledgedMicros).writeTo(caseReport, "append");
    new Latencies(
            IntStream.range(firstReturnIndex, run.getSentCount()),
            run::getScheduledMicros,
            tracked::getEffectMicros)
        .writeTo(caseReport, "return");
    caseReport.put("event_count", run.getSentCount());
    Double maxMs = effects.getPercentileMs(100);
    Reports.putMaximum(
        report, fault.affectsOnlyProviderCalls() ? "unreachable_max_ms" : "effect_max_ms", maxMs);
    testbed.getProgress().printLine("  the slowest effect took %s ms", maxMs);
  }

  /** Returns the metadata leader, or else the other node that leads the most partitions. */
  private ManagedProcess chooseNode(boolean metadataLeader, List<String> leaderIds) {
    var metadataLeaderId = new AtomicReference<>("");
    testbed.waitForSetup(
        "a metadata leader",
        () -> {
          metadataLeaderId.set(
              testbed.getClient().getJson("/v1/cluster").path("metadata_leader").asText(""));
          return !"".equals(metadataLeaderId.get());
        });
    return testbed.getCluster().getNodes().stream()
        .filter(node -> node.getName().equals(metadataLeaderId.get()) == metadataLeader)
        .max(Comparator.comparingInt(node -> Collections.frequency(leaderIds, node.getName())))
        .orElseThrow();
  }

  /** Returns whether the node leads a partition again, and the transfers have ended. */
  private boolean waitForReturn(String nodeId) {
    var watch = new LeaderWatch();
    return testbed.waitUntil(
        RETURN_TIMEOUT,
        () -> {
          List<String> leaderIds = testbed.listLeaderIds();
          return watch.recordLeaders(leaderIds, WallClock.getEpochMicros())
              && leaderIds.contains(nodeId);
        });
  }

  private TrackedRun startLoad(Duration duration) {
    Workload workload =
        RelayWorkload.createSampled(
            testbed.createSeed(), streams, StandardMocks.INSTANT, TARGET_COUNT);
    return testbed.startRun(workload, eventsPerSecond, duration, sender);
  }
}
