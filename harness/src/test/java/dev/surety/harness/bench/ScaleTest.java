package dev.surety.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.bench.ScalePart.FixedRate;
import dev.surety.harness.bench.ScalePart.Hold;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.check.Violation;
import dev.surety.harness.load.LoadRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScaleTest {
  private static final int HOLD_SECONDS = 180;
  private static final Verdict NO_VIOLATION = new Verdict(Map.of(), List.of(), Map.of());

  @Test
  void controllerKeepsTheSlowestOfTwelveNodesBusyWithABoundedBacklog() {
    var controller = new SaturationController();
    long sentCount = 0;
    long slowNodeBacklog = 0;
    long otherBacklog = 0;
    for (int second = 0; second < 200; second++) {
      long slowNodeCapacity = second == 100 || second == 101 ? 0 : 2000;
      int eventCount =
          controller.chooseEventCount(sentCount, sentCount - slowNodeBacklog - otherBacklog);
      sentCount += eventCount;
      slowNodeBacklog = Math.max(0, slowNodeBacklog + eventCount / 12 - slowNodeCapacity);
      otherBacklog = Math.max(0, otherBacklog + 11L * (eventCount / 12 - 2500));
      if (second >= 40) {
        assertThat(slowNodeBacklog).isBetween(1L, 2 * 12 * 2500L);
      }
    }
  }

  @Test
  void backlogIsTheLargestOfOutcomesEffectsAndAge() {
    List<Double> outcomes = List.of(0.0, 0.0, 0.7, 0.0);

    assertThat(
            ScaleHold.computeBacklogSeconds(
                outcomes, 10, 40, index -> Math.max(2_500_000, 100_000L * index)))
        .containsExactly(1.0, 2.0, 0.7, 0.0);
    assertThat(
            ScaleHold.computeBacklogSeconds(
                outcomes, 10, 40, index -> index == 0 ? LoadRun.NEVER : 0))
        .containsExactly(0.5, 1.0, 1.5, 2.0);
  }

  @Test
  void backlogHasEveryEventWithoutAnOutcomeButNotTheAgeOfAFreshSample() {
    assertThat(ScaleHold.computeOutcomeBacklogSeconds(60, 59.5, 58.75)).isEqualTo(0.75);
    assertThat(ScaleHold.computeOutcomeBacklogSeconds(60, 59.5, 59.5)).isZero();
    assertThat(ScaleHold.computeOutcomeBacklogSeconds(60, 50, 50)).isEqualTo(9);
  }

  @Test
  void efficiencyComparesTheLargestClusterWithTheSmallest() {
    JsonNode report =
        mergeRuns(
            Stream.of(
                createRun("a", 3, createSaturatingHold(30_000, 0)),
                createRun("slower", 3, createSaturatingHold(20_000, 0)),
                createRun("b", 6, createSaturatingHold(60_000, 0)),
                createRun("c", 12, createSaturatingHold(2000, 1), createSaturatingHold(108_000, 0)),
                createRun("d", 12, createSaturatingHold(84_000, 0)),
                createRun("e", 12, createSaturatingHold(120_000, 0))));

    assertThat(report.path("efficiency").asDouble()).isEqualTo(0.9);
    assertThat(report.at("/worst/efficiency").asDouble()).isEqualTo(0.7);
    assertThat(report.has("events_per_second")).isFalse();
  }

  @Test
  void faultRateNeedsADownNodeADeployAndNoBacklog() {
    JsonNode report =
        ScaleReport.mergeParts(
            createRun(
                "a",
                12,
                createFixedHold(50_000, 1, true, 0.1),
                createFixedHold(60_000, 0, true, 0.1),
                createFixedHold(70_000, 1, false, 0.1),
                createFixedHold(80_000, 1, true, 0.6)));

    assertThat(report.path("events_per_second").asLong()).isEqualTo(50_000);
  }

  @Test
  void violationOfOneGeneratorRemovesTheResult(@TempDir Path directory) throws IOException {
    ScalePart first = createRun("a", 12, createFixedHold(50_000, 1, true, 0.1)).getFirst();
    var violation = new Violation(Violation.Kind.LOST_EVENT, "event 1");
    var verdict = new Verdict(Map.of(violation.kind(), 1L), List.of(violation), Map.of());
    Path file = directory.resolve("part.json");
    new ScalePart(first.run(), 1, first.holds(), verdict).writeFile(file);

    JsonNode report = ScaleReport.mergeParts(List.of(first, ScalePart.readFile(file)));

    assertThat(report.path("violations").asLong()).isEqualTo(1);
    assertThat(report.has("events_per_second")).isFalse();
  }

  @Test
  void rejectsMissingDuplicateAndUnsynchronizedGenerators() {
    ScalePart first = createRun("a", 3, createSaturatingHold(1000, 0)).getFirst();
    var late =
        new ScalePart(
            first.run(), 1, List.of(new Hold(3_000_000, 1, 0, 0, false, null)), NO_VIOLATION);

    assertThatThrownBy(() -> ScaleReport.mergeParts(List.of(first)))
        .hasMessageEndingWith("indexes [0]");
    assertThatThrownBy(() -> ScaleReport.mergeParts(List.of(first, first)))
        .hasMessageEndingWith("indexes [0, 0]");
    assertThatThrownBy(() -> ScaleReport.mergeParts(List.of(first, late)))
        .hasMessageEndingWith("actual 3000 ms");
  }

  @Test
  void percentageNeedsAnEarlierSaturatingHold() {
    assertThat(HoldRate.parseRates(List.of("500", "max", "80%")))
        .containsExactly(
            new HoldRate.Absolute(500), new HoldRate.Saturating(), new HoldRate.Relative(80));
    assertThatThrownBy(() -> HoldRate.parseRates(List.of("80%", "max")))
        .hasMessageContaining("max before");
    assertThatThrownBy(() -> HoldRate.parseRates(List.of("0"))).hasMessageEndingWith("actual 0");
  }

  private static JsonNode mergeRuns(Stream<List<ScalePart>> runs) {
    return ScaleReport.mergeParts(runs.flatMap(List::stream).toList());
  }

  /** Returns the reports of two generators with equal shares. */
  private static List<ScalePart> createRun(String clusterId, int nodeCount, Hold... holds) {
    var run = new ScalePart.Run(clusterId, "start", nodeCount, 2, 1000, HOLD_SECONDS, List.of());
    return Stream.of(0, 1)
        .map(index -> new ScalePart(run, index, List.of(holds), NO_VIOLATION))
        .toList();
  }

  private static Hold createSaturatingHold(long clusterRate, int downNodeCount) {
    return new Hold(0, clusterRate * HOLD_SECONDS / 2, 0, downNodeCount, false, null);
  }

  private static Hold createFixedHold(
      double clusterRate, int downNodeCount, boolean deployed, double backlogSeconds) {
    var rate =
        new FixedRate(
            clusterRate / 2, Collections.nCopies(HOLD_SECONDS, backlogSeconds), 1.0, 2.0, null);
    return new Hold(0, 0, 0, downNodeCount, deployed, rate);
  }
}
