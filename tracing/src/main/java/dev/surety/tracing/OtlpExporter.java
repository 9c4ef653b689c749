package dev.surety.tracing;

import dev.surety.protocol.InputValidator;
import dev.surety.protocol.Span;
import dev.surety.protocol.SpanSink;
import dev.surety.protocol.Traceparent;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanId;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import io.opentelemetry.sdk.common.Clock;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.IdGenerator;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.stream.Stream;

/**
 * Sends spans to a collector from a bounded queue, on the SDK's own thread. It is loaded only with
 * --otlp-endpoint. The SDK's environment variables apply, such as OTEL_EXPORTER_OTLP_HEADERS.
 *
 * <p>The queue has up to 16,384 spans, and an exit waits up to 0.5 s for them. The service names
 * are surety-node and surety-worker, unless OTEL_SERVICE_NAME is set.
 */
public final class OtlpExporter implements SpanSink, AutoCloseable {
  /** Holds the spans of the largest append. */
  private static final int QUEUE_SPAN_COUNT = 16_384;

  private static final int MAX_TEXT_LENGTH = 256;

  /** How long an exit waits for the last spans. */
  private static final long FLUSH_TIMEOUT_MS = 500;

  /** A logger without a reference loses its handler. */
  private static final Logger SDK_LOGGER = Logger.getLogger("io.opentelemetry");

  /** Surety derives the ids, because other nodes name them as parents. */
  private static final class GivenIds implements IdGenerator {
    static final ThreadLocal<Traceparent> CONTEXT = new ThreadLocal<>();

    @Override
    public String generateSpanId() {
      return SpanId.fromLong(CONTEXT.get().spanId());
    }

    @Override
    public String generateTraceId() {
      return CONTEXT.get().traceId();
    }
  }

  private final OpenTelemetrySdk sdk;
  private final Tracer tracer;
  private final double sampleRatio;

  /**
   * @param onWarning gets the SDK's warnings, which it throttles
   */
  public OtlpExporter(
      URI endpoint,
      String serviceName,
      String instanceId,
      double sampleRatio,
      Consumer<String> onWarning) {
    this.sampleRatio = sampleRatio;
    redirectLog(onWarning);
    Map<String, String> defaults =
        Map.of(
            "otel.service.name",
            serviceName,
            "otel.bsp.max.queue.size",
            Integer.toString(QUEUE_SPAN_COUNT),
            "otel.bsp.max.export.batch.size",
            "2048",
            "otel.bsp.schedule.delay",
            "1000",
            "otel.span.attribute.value.length.limit",
            Integer.toString(MAX_TEXT_LENGTH));
    Map<String, String> overrides =
        Map.of(
            "otel.traces.exporter", "otlp",
            "otel.metrics.exporter", "none",
            "otel.logs.exporter", "none",
            "otel.propagators", "none",
            "otel.traces.sampler", "always_on",
            "otel.exporter.otlp.traces.protocol", "http/protobuf",
            "otel.exporter.otlp.traces.endpoint", endpoint.toString());
    sdk =
        AutoConfiguredOpenTelemetrySdk.builder()
            .disableShutdownHook()
            .addPropertiesSupplier(() -> defaults)
            .addPropertiesCustomizer(properties -> overrides)
            .addResourceCustomizer(
                (resource, properties) ->
                    Resource.builder()
                        .put("service.instance.id", instanceId)
                        .build()
                        .merge(resource))
            .addTracerProviderCustomizer(
                (provider, properties) -> provider.setIdGenerator(new GivenIds()))
            .build()
            .getOpenTelemetrySdk();
    tracer = sdk.getTracer("dev.surety");
  }

  @Override
  public void exportSpan(Span span) {
    long endNs = Clock.getDefault().now();
    SpanBuilder builder =
        tracer
            .spanBuilder(span.name())
            .setParent(createParent(span))
            .setSpanKind(SpanKind.valueOf(span.kind().name()))
            .setStartTimestamp(endNs - Math.max(0, span.durationNs()), TimeUnit.NANOSECONDS);
    span.attributes()
        .forEach(
            (name, value) -> {
              if (value instanceof Long number) {
                builder.setAttribute(name, number);
              } else {
                builder.setAttribute(name, value.toString());
              }
            });
    GivenIds.CONTEXT.set(span.context());
    var started = builder.startSpan();
    if (!span.error().isEmpty()) {
      started.setStatus(
          StatusCode.ERROR,
          InputValidator.truncateMessage(
              span.error().lines().findFirst().orElse(""), MAX_TEXT_LENGTH));
    }
    started.end(endNs, TimeUnit.NANOSECONDS);
  }

  @Override
  public double getSampleRatio() {
    return sampleRatio;
  }

  @Override
  public void close() {
    sdk.shutdown().join(FLUSH_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  private static Context createParent(Span span) {
    if (span.parentId() == 0) {
      return Context.root();
    }
    SpanContext parent =
        SpanContext.create(
            span.context().traceId(),
            SpanId.fromLong(span.parentId()),
            TraceFlags.getSampled(),
            TraceState.getDefault());
    return Context.root().with(io.opentelemetry.api.trace.Span.wrap(parent));
  }

  private static void redirectLog(Consumer<String> onWarning) {
    SDK_LOGGER.setUseParentHandlers(false);
    SDK_LOGGER.setLevel(Level.WARNING);
    Stream.of(SDK_LOGGER.getHandlers()).forEach(SDK_LOGGER::removeHandler);
    SDK_LOGGER.addHandler(
        new Handler() {
          @Override
          public void publish(LogRecord record) {
            onWarning.accept(
                "Tracing: "
                    + record.getMessage()
                    + (record.getThrown() == null ? "" : " " + record.getThrown()));
          }

          @Override
          public void flush() {}

          @Override
          public void close() {}
        });
  }
}
