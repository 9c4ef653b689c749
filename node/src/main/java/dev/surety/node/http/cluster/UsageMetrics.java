package dev.surety.node.http.cluster;

import dev.surety.core.share.UsageFigure;
import dev.surety.node.http.ClusterStatistics;
import dev.surety.protocol.StreamUsage;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;

/** The only metrics with a stream's name as a label. */
final class UsageMetrics {
  /** Bounds the series of each figure in one scrape. */
  static final int MAX_STREAM_COUNT = 5;

  /**
   * Under an even load the ranking changes with each scrape, which would add series without end.
   */
  private static final double MIN_SHARE = 0.05;

  private UsageMetrics() {}

  static GaugeSnapshot collectFigure(UsageFigure figure, ClusterStatistics statistics) {
    var gauge =
        GaugeSnapshot.builder()
            .name("surety_top_stream_" + figure.getRateName())
            .help("For up to 5 streams with at least 5% of the total, over the last 30 to 60 s");
    double minRate = MIN_SHARE * figure.getRate(statistics.sumUsage());
    for (StreamUsage usage : statistics.listHeaviestStreams(figure, MAX_STREAM_COUNT)) {
      if (figure.getRate(usage) >= minRate) {
        gauge.dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(Labels.of("stream", usage.getStream()))
                .value(figure.getRate(usage))
                .build());
      }
    }
    return gauge.build();
  }
}
