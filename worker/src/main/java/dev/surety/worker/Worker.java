package dev.surety.worker;

import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.WorkerHello;
import dev.surety.worker.host.HostRunner;
import dev.surety.worker.host.LoadedProcessor;
import dev.surety.worker.host.StateCache;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A running worker: its connections to the nodes, and the threads that run its processors. */
public final class Worker implements AutoCloseable {
  /** The nodes reassign whatever is still running after the event timeout and this time. */
  private static final Duration DRAIN_MARGIN = Duration.ofSeconds(2);

  /** Sending a smaller state costs less than a cache miss, or than its copying by the collector. */
  private static final int MAX_UNCACHED_STATE_BYTES = 16 << 10;

  private final StateCache cache;
  private final DeliveryExecutor executor;
  private final NodeConnections connections;
  private final String id;
  private final long idleTimeoutMs;
  private final Duration drainTimeout;
  private final List<Runnable> closeActions = new ArrayList<>();
  private volatile boolean closed;

  private Worker(
      WorkerOptions options,
      List<LoadedProcessor> processors,
      CompletableFuture<Void> warmUp,
      Consumer<String> onFatalError)
      throws IOException {
    // The cache must leave room for deliveries and for the processors themselves.
    cache =
        new StateCache(Math.min(options.memoryBudgetBytes(), Runtime.getRuntime().maxMemory() / 3));
    idleTimeoutMs = options.idleTimeout().toMillis();
    drainTimeout = options.eventTimeout().plus(DRAIN_MARGIN);
    id = "worker-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    List<LoadedProcessor> loaded = options.applyFieldOptions(processors);
    if (options.otlpEndpoint() != null) {
      loaded = TracedProcessor.traceProcessors(loaded, options.otlpEndpoint(), id, closeActions);
    }
    var runner = new HostRunner(loaded, cache, MAX_UNCACHED_STATE_BYTES);
    executor = new DeliveryExecutor(runner, options.eventTimeout(), onFatalError);
    connections =
        new NodeConnections(
            options.nodeUrls(),
            new Credentials(options.tokenFile(), options.caFile()),
            warmUp.handle((ignored, error) -> createHello(runner, id)),
            executor,
            onFatalError);
  }

  /**
   * Starts connecting, and returns at once. Processors run with the caller's context class loader.
   *
   * @param onFatalError called with the reason, on any thread, when the process has to exit
   */
  public static Worker start(
      WorkerOptions options, List<LoadedProcessor> processors, Consumer<String> onFatalError)
      throws IOException {
    return start(options, processors, CompletableFuture.completedFuture(null), onFatalError);
  }

  /** Offers the processors only after {@code warmUp}, so that no stream has to wait for it. */
  static Worker start(
      WorkerOptions options,
      List<LoadedProcessor> processors,
      CompletableFuture<Void> warmUp,
      Consumer<String> onFatalError)
      throws IOException {
    var worker = new Worker(options, processors, warmUp, onFatalError);
    worker.connections.start();
    Thread.ofPlatform().name("surety-timer").daemon().start(worker::runTimer);
    return worker;
  }

  boolean isReady() {
    return connections.isReady();
  }

  Stream<Thread> listProcessorThreads() {
    return executor.listThreads();
  }

  public String getId() {
    return id;
  }

  /** Hands the worker's streams over to the other workers, and stops. */
  @Override
  public void close() {
    try {
      executor.startDraining();
      connections.drainAndClose(drainTimeout);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      closed = true;
      executor.close();
      closeActions.forEach(Runnable::run);
    }
  }

  private static WorkerHello createHello(HostRunner runner, String id) {
    WorkerHello.Builder hello =
        runner.createHello(id).toBuilder()
            .setAcceptsEncodedAttributes(true)
            .setAcceptsEncodedState(true);
    for (ProcessorDefinition processor : hello.getProcessorsList()) {
      int maxConcurrency = runner.getProcessor(processor.getId()).maxConcurrency();
      if (maxConcurrency != Integer.MAX_VALUE) {
        hello.putMaxConcurrency(processor.getId(), maxConcurrency);
      }
    }
    return hello.build();
  }

  private void runTimer() {
    while (!closed) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(DeliveryExecutor.TICK_MS));
      try {
        executor.awaitFreeHeap();
        cache.evictIdleHosts(executor.runTick(), idleTimeoutMs);
      } catch (OutOfMemoryError e) {
        // A processor has exhausted the heap, and the thread of its event handles that.
      }
    }
  }
}
