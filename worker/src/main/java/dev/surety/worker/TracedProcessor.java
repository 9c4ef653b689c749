package dev.surety.worker;

import dev.surety.protocol.Span;
import dev.surety.protocol.SpanAttributes;
import dev.surety.protocol.SpanSink;
import dev.surety.protocol.Traceparent;
import dev.surety.sdk.Event;
import dev.surety.sdk.MigrationContext;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.tracing.OtlpExporter;
import dev.surety.worker.host.HostEvent;
import dev.surety.worker.host.LoadedProcessor;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Adds a span for the time that a processor's own code takes, below the node's span of the
 * delivery.
 */
record TracedProcessor(String id, Processor processor, SpanSink sink) implements Processor {
  /** The launcher puts OpenTelemetry on the class path only with --otlp-endpoint. */
  static List<LoadedProcessor> traceProcessors(
      List<LoadedProcessor> processors,
      URI endpoint,
      String workerId,
      List<Runnable> closeActions) {
    Thread thread = Thread.currentThread();
    ClassLoader processorLoader = thread.getContextClassLoader();
    // The SDK finds its parts through this loader, and a processor's jar can have another SDK.
    thread.setContextClassLoader(TracedProcessor.class.getClassLoader());
    try {
      var exporter = new OtlpExporter(endpoint, "surety-worker", workerId, 0, Log::logWarning);
      closeActions.add(exporter::close);
      return processors.stream()
          .map(
              loaded ->
                  loaded.withWrapper(
                      new TracedProcessor(
                          loaded.definition().getId(), loaded.processor(), exporter)))
          .toList();
    } finally {
      thread.setContextClassLoader(processorLoader);
    }
  }

  @Override
  public void process(Event event, ProcessorContext context) throws Exception {
    Traceparent parent =
        context.isRebuilding()
            ? null
            : Traceparent.parseSampled(event.attributes().getOrDefault(Traceparent.NAME, ""));
    if (parent == null) {
      processor.process(event, context);
      return;
    }
    long startNs = System.nanoTime();
    String error = "";
    try {
      processor.process(event, context);
    } catch (Throwable e) {
      error = e.getClass().getName();
      throw e;
    } finally {
      Map<String, Object> attributes =
          SpanAttributes.describeEvent(
              event.stream(), event.offset(), ((HostEvent) event).delivered().getEvent());
      attributes.put(SpanAttributes.PROCESSOR, id);
      sink.exportSpan(
          new Span(
              Span.Kind.INTERNAL,
              "execute " + id,
              parent.deriveSpan(ThreadLocalRandom.current().nextLong(), 0),
              parent.spanId(),
              System.nanoTime() - startNs,
              attributes,
              error));
    }
  }

  @Override
  public void migrateState(MigrationContext context) throws Exception {
    processor.migrateState(context);
  }
}
