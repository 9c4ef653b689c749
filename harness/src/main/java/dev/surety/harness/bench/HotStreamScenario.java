package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.EffectTracker.TrackedRun;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.BatchLoader;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.LoadEvent;
import dev.surety.harness.load.LoadRun;
import dev.surety.harness.load.RelayWorkload;
import dev.surety.harness.load.StreamSet;
import dev.surety.harness.load.Workload;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.provider.WallClock;
import dev.surety.protocol.StreamHash;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;

/** One stream at 1,000 events/s, while a processor on the same partition catches up. */
final class HotStreamScenario {
  private static final double EVENTS_PER_SECOND = 1000;
  private static final int TARGET_COUNT = 64;
  private static final long BEHIND_EVENT_COUNT = 2_000_000;
  private static final Duration MIN_MEASUREMENT = Duration.ofSeconds(30);
  private static final Duration MAX_CATCH_UP = Duration.ofMinutes(10);

  private HotStreamScenario() {}

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    runner.runMeasurement(testbed -> measure(testbed, runner.getOptions(), report));
  }

  private static CheckOptions measure(Testbed testbed, BenchOptions options, ObjectNode report) {
    LocalCluster cluster = testbed.getCluster();
    var hotStream = StreamSet.createUniform(testbed.getStreamPrefix("hot"), 1);
    String behindStream = findStreamOnSamePartition(testbed, hotStream.getName(0));
    long behindCount = options.getHistoryEventCount(BEHIND_EVENT_COUNT);
    new BalsaProjects(testbed, options).activateHosts();

    testbed.getProgress().printLine("Appending %,d events while no worker runs", behindCount);
    ManagedProcess.killAll(cluster.getWorkers());
    BatchLoader.appendEvents(testbed.getClient(), behindStream, behindCount);
    // The checker reads the streams that a load run has used.
    Workload lastEvent =
        _ ->
            new LoadEvent(
                behindStream, EventData.RELAY_TYPE, "{" + BalsaProjects.PROBE_EFFECT + "}");
    testbed.startBurst(lastEvent, 1);
    cluster.getWorkers().forEach(ManagedProcess::start);
    cluster.waitUntilReady();

    testbed.getProgress().printLine("Sending %,.0f events/s to one stream", EVENTS_PER_SECOND);
    var cpu = new CpuMeter(testbed);
    Duration minDuration = options.getDuration(MIN_MEASUREMENT);
    TrackedRun tracked =
        testbed.startRun(
            RelayWorkload.createSampled(
                testbed.createSeed(), hotStream, StandardMocks.INSTANT, TARGET_COUNT),
            EVENTS_PER_SECOND,
            MAX_CATCH_UP.plus(minDuration));
    LoadRun run = tracked.getRun();
    LongHistoryScenario.waitForProcessors(testbed, behindStream);
    long caughtUpMicros = WallClock.getEpochMicros();
    long catchUpMicros = caughtUpMicros - run.getScheduledMicros(0);
    Waits.sleep(minDuration.minusMillis(catchUpMicros / 1000));
    run.stop();
    testbed.waitForEffects(tracked, ResumeMeter.RESUME_TIMEOUT);

    int splitIndex = run.countDue(caughtUpMicros);
    new Latencies(IntStream.range(0, splitIndex), run::getScheduledMicros, tracked::getEffectMicros)
        .writeTo(report, "effect");
    new Latencies(
            IntStream.range(splitIndex, run.getSentCount()),
            run::getScheduledMicros,
            tracked::getEffectMicros)
        .writeTo(report, "after_catch_up");
    report
        .put("behind_event_count", behindCount)
        .put("catch_up_ms", Latencies.toMillis(catchUpMicros));
    report
        .put("event_count", run.getSentCount())
        .put("refused_append_count", run.getRefusedCount());
    cpu.writeTo(report);
    return CheckOptions.DEFAULT.withSkippedRange(behindStream, 0, behindCount);
  }

  private static String findStreamOnSamePartition(Testbed testbed, String stream) {
    int partitionCount = testbed.getClient().getJson("/v1/cluster/leaders").path("leaders").size();
    int partition = StreamHash.getPartition(stream, partitionCount);
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> testbed.getStreamPrefix("behind-" + index))
        .filter(name -> StreamHash.getPartition(name, partitionCount) == partition)
        .findFirst()
        .orElseThrow();
  }
}
