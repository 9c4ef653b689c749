package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.text.NumberFormat;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * Renders a load-curve report as SVG, with a logarithmic latency axis and one curve for each run.
 */
final class LoadCurvePlot {
  private record Series(String label, String field, String color) {}

  private static final List<Series> SERIES =
      List.of(
          new Series("p99", "effect_p99_ms", "#c2410c"),
          new Series("p50", "effect_p50_ms", "#1d4ed8"));
  private static final int LEFT = 72;
  private static final int RIGHT = 690;
  private static final int TOP = 48;
  private static final int BOTTOM = 344;
  private static final int MAX_RATE_TICK_COUNT = 8;
  private static final double MIN_LATENCY_MS = 0.1;
  private static final String HEADER =
      """
      <svg xmlns="http://www.w3.org/2000/svg" width="720" height="400" viewBox="0 0 720 400" \
      font-family="sans-serif" font-size="13">
      <title>Time from send to effect against load</title>
      <rect width="720" height="400" fill="white"/>
      """;

  private final StringBuilder svg = new StringBuilder(HEADER);
  private final long rateTick;
  private final long maxRate;
  private final int minExponent;
  private final int maxExponent;

  private LoadCurvePlot(List<JsonNode> points) {
    long highestRate =
        points.stream().mapToLong(point -> point.path("rate").asLong()).reduce(1, Math::max);
    long tick = 250;
    while (tick * MAX_RATE_TICK_COUNT < highestRate) {
      tick *= 2;
    }
    rateTick = tick;
    maxRate = Math.ceilDiv(highestRate, tick) * tick;
    DoubleSummaryStatistics exponents =
        points.stream()
            .flatMap(point -> SERIES.stream().map(series -> point.path(series.field())))
            .filter(JsonNode::isNumber)
            .mapToDouble(LoadCurvePlot::toExponent)
            .summaryStatistics();
    minExponent = (int) Math.floor(Math.min(0, exponents.getMin()));
    maxExponent = (int) Math.ceil(Math.max(1, exponents.getMax()));
  }

  /** Omits infinite latencies. The marker of a rate that was not sustained is hollow. */
  static String renderSvg(JsonNode report) {
    List<JsonNode> curves = report.findValues("points");
    var plot = new LoadCurvePlot(curves.stream().flatMap(JsonNode::valueStream).toList());
    plot.drawAxes();
    plot.drawLegend();
    curves.forEach(points -> SERIES.forEach(series -> plot.drawCurve(points, series)));
    return plot.svg + "</svg>\n";
  }

  private void drawAxes() {
    NumberFormat numbers = NumberFormat.getInstance(Locale.ROOT);
    for (long rate = 0; rate <= maxRate; rate += rateTick) {
      drawGridLine("M" + toX(rate) + " " + TOP + "V" + BOTTOM, "#e5e7eb");
      drawText(toX(rate), BOTTOM + 20, "middle", numbers.format(rate));
    }
    for (int exponent = minExponent; exponent <= maxExponent; exponent++) {
      for (int factor : exponent < maxExponent ? List.of(1, 2, 5) : List.of(1)) {
        long y = toY(exponent + Math.log10(factor));
        drawGridLine("M" + LEFT + " " + y + "H" + RIGHT, factor == 1 ? "#9ca3af" : "#e5e7eb");
        drawText(LEFT - 8, y + 4, "end", numbers.format(factor * Math.pow(10, exponent)));
      }
    }
    drawText(LEFT, TOP - 20, "start", "Send to effect, ms");
    drawText((LEFT + RIGHT) / 2, BOTTOM + 44, "middle", "Events/s");
  }

  private void drawLegend() {
    long x = RIGHT - 230;
    for (Series series : SERIES) {
      drawMarker(x, TOP - 24, series.color(), true);
      drawText(x + 10, TOP - 20, "start", series.label());
      x += 62;
    }
    drawMarker(x, TOP - 24, "#374151", false);
    drawText(x + 10, TOP - 20, "start", "not sustained");
  }

  private void drawCurve(JsonNode points, Series series) {
    record Marker(long x, long y, boolean filled) {}
    List<Marker> markers =
        points
            .valueStream()
            .filter(point -> point.path(series.field()).isNumber())
            .map(
                point ->
                    new Marker(
                        toX(point.path("rate").asLong()),
                        toY(toExponent(point.path(series.field()))),
                        point.path("sustained").asBoolean()))
            .toList();
    String coordinates =
        markers.stream().map(it -> it.x() + "," + it.y()).collect(Collectors.joining(" "));
    svg.append(
        "<polyline points=\"%s\" fill=\"none\" stroke=\"%s\" stroke-width=\"2\"/>\n"
            .formatted(coordinates, series.color()));
    markers.forEach(it -> drawMarker(it.x(), it.y(), series.color(), it.filled()));
  }

  private void drawGridLine(String path, String color) {
    svg.append("<path d=\"%s\" stroke=\"%s\"/>\n".formatted(path, color));
  }

  private void drawMarker(long x, long y, String color, boolean filled) {
    svg.append(
        "<circle cx=\"%s\" cy=\"%s\" r=\"3.5\" fill=\"%s\" stroke=\"%s\" stroke-width=\"1.5\"/>\n"
            .formatted(x, y, filled ? color : "white", color));
  }

  private void drawText(long x, long y, String anchor, String text) {
    svg.append(
        "<text x=\"%s\" y=\"%s\" text-anchor=\"%s\">%s</text>\n".formatted(x, y, anchor, text));
  }

  private long toX(long rate) {
    return LEFT + (RIGHT - LEFT) * rate / maxRate;
  }

  private long toY(double exponent) {
    return BOTTOM
        - Math.round((BOTTOM - TOP) * (exponent - minExponent) / (maxExponent - minExponent));
  }

  private static double toExponent(JsonNode latencyMs) {
    return Math.log10(Math.max(MIN_LATENCY_MS, latencyMs.asDouble()));
  }
}
