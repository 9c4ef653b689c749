package dev.surety.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.bench.StormPhases.Probe;
import dev.surety.harness.load.LoadRun;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StormPhasesTest {
  private static final long KILL_MICROS = 10_000_000;

  @Test
  void groupFinishesWithItsLastStream() {
    JsonNode phases =
        createTimeline(
                List.of(
                    createProbe(0, "a", 10, 100),
                    createProbe(0, "a", 20, 400),
                    createProbe(1, "a", 30, 200),
                    createProbe(2, "b", 90, 300)),
                List.of())
            .path("phases");

    assertThat(listTimes(phases.path("partitions"), "appended")).containsExactly(30.0, 90.0, 90.0);
    assertThat(listTimes(phases.path("partitions"), "first_effect"))
        .containsExactly(200.0, 300.0, 300.0);
    assertThat(listTimes(phases.path("nodes"), "resumed")).containsExactly(300.0, 400.0, 400.0);
    assertThat(phases.has("workers")).isFalse();
  }

  @Test
  void slowestCohortHasTheLatestEffects() {
    List<Probe> probes =
        IntStream.range(0, 200)
            .mapToObj(index -> createProbe(index % 4, "a", 5, 1000 - index))
            .toList();

    JsonNode cohort = createTimeline(probes, List.of()).at("/cohorts/slowest_1_percent");

    assertThat(cohort.path("stream_count_by_partition")).hasToString("{\"0\":1,\"1\":1}");
    assertThat(cohort.path("held_count").asInt()).isEqualTo(1);
    assertThat(listTimes(cohort, "append_to_effect")).containsExactly(994.0, 995.0, 995.0);
  }

  @Test
  void streamWithoutAnEffectLeavesItsPartitionIncomplete() {
    var unacknowledged = new Probe(1, "a", false, LoadRun.NEVER, LoadRun.NEVER);

    JsonNode partitions =
        createTimeline(List.of(createProbe(0, "a", 10, 100), unacknowledged), List.of())
            .at("/phases/partitions");

    assertThat(partitions.path("resumed_max_ms").isNull()).isTrue();
    assertThat(partitions.path("resumed_incomplete_count").asInt()).isEqualTo(1);
  }

  @Test
  void workerTimesIgnoreLogEntriesBeforeTheKill() {
    String oldLog =
        """
        1970-01-01T00:00:01Z INFO  worker - Started old with the processors []
        1970-01-01T00:00:02Z INFO  worker - Connected to a at https://a
        """;
    String newLog =
        """
        1970-01-01T00:00:10.250Z INFO  worker - Started new with the processors []
        1970-01-01T00:00:10.400Z INFO  worker - Connected to a at https://a
        1970-01-01T00:00:10.500Z INFO  worker - Connected to b at https://b
        """;

    JsonNode workers =
        createTimeline(List.of(createProbe(0, "a", 10, 100)), List.of(oldLog + newLog, oldLog))
            .at("/phases/workers");

    assertThat(workers.path("started_p50_ms").asDouble()).isEqualTo(250);
    assertThat(workers.path("connected_p50_ms").asDouble()).isEqualTo(500);
    assertThat(workers.path("connected_incomplete_count").asInt()).isEqualTo(1);
  }

  /** The streams of partition 0 are held. */
  private static Probe createProbe(int partition, String leaderId, long appendMs, long effectMs) {
    return new Probe(
        partition,
        leaderId,
        partition == 0,
        KILL_MICROS + 1000 * appendMs,
        KILL_MICROS + 1000 * effectMs);
  }

  private static ObjectNode createTimeline(List<Probe> probes, List<String> workerLogs) {
    ObjectNode timeline = Reports.createObject();
    new StormPhases(KILL_MICROS, probes).writeTo(timeline, workerLogs);
    return timeline;
  }

  private static List<Double> listTimes(JsonNode report, String prefix) {
    return List.of("_p50_ms", "_p90_ms", "_max_ms").stream()
        .map(suffix -> report.path(prefix + suffix).asDouble())
        .toList();
  }
}
