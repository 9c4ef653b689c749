package dev.surety.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

class LoadCurveTest {
  @Test
  void curveEndsAtTheFirstRateThatIsNotSustained() {
    ObjectNode report = measureCurve(417, 13_000);

    assertThat(report.path("points").findValuesAsText("rate"))
        .containsExactly("417", "1000", "2000", "4000", "8000", "12000", "16000");
    assertThat(report.path("highest_sustained_rate").asInt()).isEqualTo(12_000);
    assertThat(measureCurve(417, 100).path("highest_sustained_rate").isNull()).isTrue();
  }

  @Test
  void plotIsLogarithmicAndOmitsInfiniteLatencies() {
    String svg = LoadCurvePlot.renderSvg(measureCurve(1000, 1000));

    // The axes span 0 to 2,000 events/s on x = 72 to 690, and 1 to 100 ms on y = 344 to 48.
    assertThat(svg)
        .contains("<polyline points=\"381,196 690,196\"")
        .contains("<polyline points=\"381,48\"")
        .contains("<circle cx=\"690\" cy=\"196\" r=\"3.5\" fill=\"white\"");
  }

  private static ObjectNode measureCurve(double firstRate, double capacity) {
    ObjectNode report = Reports.createObject();
    LoadCurveScenario.measurePoints(
        firstRate,
        rate -> {
          boolean sustained = rate <= capacity;
          ObjectNode point =
              Reports.createObject()
                  .put("rate", Math.round(rate))
                  .put("sustained", sustained)
                  .put("effect_p50_ms", 10)
                  .put("effect_p99_ms", sustained ? Double.valueOf(100) : null);
          return new RateTrial(rate, sustained, rate, 0, 0, point);
        },
        report);
    return report;
  }
}
