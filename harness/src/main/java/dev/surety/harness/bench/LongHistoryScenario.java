package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.BatchLoader;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.RelayWorkload;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A deploy storm and a node kill on a cluster with a long history, against one without. */
final class LongHistoryScenario {
  private static final long HISTORY_EVENT_COUNT = 50_000_000;
  private static final long PROGRESS_EVENT_COUNT = 1_000_000;

  /** With 50,000 streams, this makes 1M open obligations. */
  private static final int OPEN_OBLIGATIONS_PER_STREAM = 20;

  /** A provider that stays paused, so that the long stream's first obligation stays open. */
  private static final String PAUSED_PROVIDER = "paused";

  private LongHistoryScenario() {}

  static void run(BenchRunner runner, ObjectNode report) throws IOException {
    BenchOptions options = runner.getOptions();
    ObjectNode empty = Reports.createObject();
    ObjectNode loaded = Reports.createObject();
    runner.runMeasurement(
        testbed -> measureKills(testbed, options, new BalsaProjects(testbed, options), 1, empty));
    runner.runMeasurement(
        LongHistoryScenario::addPausedProvider,
        testbed -> {
          var projects = new BalsaProjects(testbed, options);
          long eventCount = options.getHistoryEventCount(HISTORY_EVENT_COUNT);
          long endOffset = loadHistory(testbed, projects, eventCount);
          loaded.put("history_event_count", eventCount);
          CheckOptions checkOptions =
              measureKills(testbed, options, projects, OPEN_OBLIGATIONS_PER_STREAM, loaded);
          if (testbed.getOpenCount(PAUSED_PROVIDER) != 1) {
            throw new ClusterException(
                "The obligation at the start of the long stream is no longer open");
          }
          return checkOptions
              .withBacklogProviders(Set.of(BalsaProjects.BACKLOG_PROVIDER, PAUSED_PROVIDER))
              .withSkippedRange(
                  projects.getResidentStreams().getName(0), endOffset - eventCount, endOffset);
        });
    Double stormRatio = divideFigure(loaded, empty, "/deploy_storm/resume_p99_ms");
    Double nodeKillRatio = divideFigure(loaded, empty, "/node_kill/resume_p99_ms");
    report.put(
        "resume_ratio",
        stormRatio == null || nodeKillRatio == null
            ? null
            : Double.valueOf(Math.max(stormRatio, nodeKillRatio)));
    report.put("deploy_storm_ratio", stormRatio).put("node_kill_ratio", nodeKillRatio);
    report.put(
        "recovery_read_ratio", divideFigure(loaded, empty, "/node_kill/recovery_read_count"));
    report.set("empty_history", empty);
    report.set("long_history", loaded);
  }

  /** Waits until every processor has reached the end of the stream. */
  static void waitForProcessors(Testbed testbed, String stream) {
    testbed.waitForSetup("the processors of " + stream, () -> getLag(testbed, stream) == 0);
  }

  /** Returns the largest number of records that a processor of the stream is behind by. */
  private static long getLag(Testbed testbed, String stream) {
    return testbed
        .getClient()
        .getJson(ClusterClient.getStreamPath(stream))
        .path("processors")
        .valueStream()
        .filter(processor -> processor.path("behind").asBoolean())
        .mapToLong(processor -> Math.max(1, processor.path("lag").asLong()))
        .max()
        .orElse(0);
  }

  private static void addPausedProvider(LocalCluster cluster) {
    String entry =
        """
        providers:
          %s:
            connector: http
            url: %s/never-called
            success: protocol
            contract:
              key_retention: 1h
        """
            .formatted(PAUSED_PROVIDER, cluster.getMocks().getUrl());
    cluster.getMocks().setConfigurationEditor(yaml -> yaml.replace("providers:\n", entry));
  }

  /**
   * The long stream is the workload's busiest one, and the node that is killed leads it. Returns
   * the offset after the history.
   */
  private static long loadHistory(Testbed testbed, BalsaProjects projects, long eventCount) {
    String stream = projects.getResidentStreams().getName(0);
    testbed.setPaused(PAUSED_PROVIDER, true);
    // The pause reaches the partitions after the reply.
    Waits.sleep(Duration.ofSeconds(2));
    String effect = EventData.formatEffect(PAUSED_PROVIDER, "target-0", 0);
    testbed.loadEvents(
        RelayWorkload.createSequential(
            testbed.createSeed(), projects.getResidentStreams(), effect, false),
        1);
    long endOffset = 0;
    for (long index = 0; index < eventCount; index += PROGRESS_EVENT_COUNT) {
      long endIndex = Math.min(eventCount, index + PROGRESS_EVENT_COUNT);
      endOffset = BatchLoader.appendEvents(testbed.getClient(), stream, endIndex - index);
      testbed.waitForSetup("the processors", () -> getLag(testbed, stream) <= PROGRESS_EVENT_COUNT);
      testbed.getProgress().printLine("Loaded %,d of %,d events", endIndex, eventCount);
    }
    waitForProcessors(testbed, stream);
    return endOffset;
  }

  private static CheckOptions measureKills(
      Testbed testbed,
      BenchOptions options,
      BalsaProjects projects,
      int openCountPerStream,
      ObjectNode report) {
    int backlogCount = openCountPerStream * projects.getResidentStreams().getCount();
    var meter = new ResumeMeter(testbed, options, projects, backlogCount);
    meter.measureStorm(false, report.putObject("deploy_storm"));

    projects.fillBacklog(backlogCount);
    meter.measureNodeKill(report.putObject("node_kill"));
    report.put("node_rss_mib", FootprintScenario.getMaxRssMib(testbed.getCluster().getNodes()));
    return CheckOptions.DEFAULT.withBacklogProviders(Set.of(BalsaProjects.BACKLOG_PROVIDER));
  }

  private static @Nullable Double divideFigure(
      JsonNode dividend, JsonNode divisor, String pointer) {
    if (!dividend.at(pointer).isNumber() || divisor.at(pointer).asDouble() == 0) {
      return null;
    }
    return Math.round(1000 * dividend.at(pointer).asDouble() / divisor.at(pointer).asDouble())
        / 1000.0;
  }
}
