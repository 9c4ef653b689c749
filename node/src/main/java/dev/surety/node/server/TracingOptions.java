package dev.surety.node.server;

import dev.surety.protocol.OtlpEndpoints;
import dev.surety.tracing.OtlpExporter;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The options of {@code surety node} that turn tracing on. */
public final class TracingOptions {
  // Off by default: it needs a collector, and costs CPU for each span. See journal/tracing.md.
  @Option(
      names = "--otlp-endpoint",
      paramLabel = "URL",
      description =
          "Export spans to this OpenTelemetry collector, by OTLP/HTTP. Default: no tracing.")
  private @Nullable String endpoint;

  @Option(
      names = "--trace-sample-ratio",
      paramLabel = "RATIO",
      description =
          "The share of the events without a traceparent that start a trace. Default: ${DEFAULT-VALUE}.")
  private double sampleRatio = 1;

  /** Throws IllegalArgumentException. */
  void checkOptions() {
    if (endpoint != null) {
      var unused = OtlpEndpoints.parseEndpoint(endpoint);
    }
    if (!(sampleRatio >= 0 && sampleRatio <= 1)) {
      throw new IllegalArgumentException(
          "--trace-sample-ratio: expected 0 to 1, but got " + sampleRatio);
    }
  }

  /** Returns null, and loads no class of OpenTelemetry, while tracing is off. */
  @Nullable OtlpExporter startExporter(String nodeId) {
    return endpoint == null
        ? null
        : new OtlpExporter(
            OtlpEndpoints.parseEndpoint(endpoint),
            "surety-node",
            nodeId,
            sampleRatio,
            LoggerFactory.getLogger(OtlpExporter.class)::warn);
  }
}
