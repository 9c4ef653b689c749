package dev.surety.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.check.Violation;
import dev.surety.harness.cluster.Sdk;
import dev.surety.harness.load.LoadRun;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The arithmetic between what was observed and what a report says. */
class FiguresTest {
  @Test
  void incompleteEventsAreInfinite() {
    var latencies =
        new Latencies(
            IntStream.rangeClosed(1, 100),
            _ -> 0,
            index -> index > 98 ? LoadRun.NEVER : 1000L * index);
    ObjectNode report = Reports.createObject();

    latencies.writeTo(report, "resume");

    assertThat(report.path("resume_p50_ms").asDouble()).isEqualTo(50);
    assertThat(latencies.getPercentileMs(98)).isEqualTo(98);
    assertThat(report.path("resume_p99_ms").isNull()).isTrue();
    assertThat(report.path("resume_incomplete_count").asInt()).isEqualTo(2);
  }

  @Test
  void ratesEachSdkAgainstItsOwnFloors() {
    var refusals = new Figure("refused_append_count", 0, 0);

    assertThat(listRatedFigures("deploy-production", "java"))
        .containsExactly(new Figure("resume_p99_ms", 2500, 1000), refusals);
    assertThat(listRatedFigures("deploy-production", "python"))
        .containsExactly(new Figure("resume_p99_ms", 10_000, 5000), refusals);
    assertThat(listRatedFigures("deploy-storm", "typescript")).containsExactly(refusals);
  }

  private static List<Figure> listRatedFigures(String scenarioName, String sdkName) {
    return Scenario.listAll().stream()
        .filter(scenario -> scenario.name().equals(scenarioName))
        .flatMap(scenario -> scenario.listRatedFigures(new Sdk(sdkName)).stream())
        .toList();
  }

  @Test
  void growingBacklogIsNotSustained() {
    assertThat(RateTrial.isSustained(sampleBacklog(180, second -> 0.005 * second), 180)).isFalse();
    assertThat(RateTrial.isSustained(sampleBacklog(6, second -> 0.06 * second), 6)).isFalse();
    assertThat(RateTrial.isSustained(sampleBacklog(90, _ -> 0.05), 180)).isFalse();
  }

  @Test
  void stallThatIsRecoveredIsSustained() {
    assertThat(
            RateTrial.isSustained(sampleBacklog(180, second -> second % 60 == 55 ? 2 : 0.05), 180))
        .isTrue();
  }

  @Test
  void runWithViolationHasNoResult() {
    var verdict = new Verdict(Map.of(Violation.Kind.DUPLICATE_EFFECT, 2L), List.of(), Map.of());

    ObjectNode report =
        Reports.createRunReport(Reports.createObject().put("resume_p99_ms", 5), List.of(verdict));

    assertThat(report.path("violations").asInt()).isEqualTo(2);
    assertThat(report.has("resume_p99_ms")).isFalse();
  }

  @Test
  void worstRunDependsOnTheDirectionOfTheFigure() {
    List<Figure> figures = List.of(new Figure("time", 10, 5), new Figure("rate", 5, 10));
    List<ObjectNode> runs =
        List.of(
            Reports.createObject().put("time", 1).put("rate", 3),
            Reports.createObject().putNull("time").put("rate", 1),
            Reports.createObject().put("time", 7).put("rate", 2));

    ObjectNode report = Reports.combineRuns(figures, runs);

    assertThat(report.path("time").asInt()).isEqualTo(7);
    assertThat(report.path("rate").asInt()).isEqualTo(2);
    assertThat(report.path("worst").toString()).isEqualTo("{\"time\":null,\"rate\":1}");
  }

  @Test
  void peakRateUsesASlidingSecond() {
    assertThat(
            BacklogScenario.countPeakRequests(
                new long[] {0, 900_000, 950_000, 1_000_000, 1_100_000, 3_000_000}))
        .isEqualTo(4);
  }

  @Test
  void clusterGetsTwelveCoresOnlyIfOthersRemain() {
    assertThat(CoreLayout.splitCores("2-9,20-26"))
        .isEqualTo(new CoreLayout("2,3,4,5,6,7,8,9,20,21,22,23", "24,25,26"));
    assertThat(CoreLayout.splitCores("0-11")).isEqualTo(new CoreLayout(null, null));
  }

  private static List<Double> sampleBacklog(int sampleCount, IntToDoubleFunction secondsAt) {
    return IntStream.rangeClosed(1, sampleCount).mapToDouble(secondsAt).boxed().toList();
  }
}
