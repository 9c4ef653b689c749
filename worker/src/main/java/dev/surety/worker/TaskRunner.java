package dev.surety.worker;

import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.TerminalText;
import dev.surety.worker.host.DeliveryRun;
import dev.surety.worker.host.HostRunner;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/** Runs one delivery on a processor's thread, and queues its result. Thread-safe. */
final class TaskRunner {
  /** After this time, a delivery commits what it has. */
  private static final int MAX_DELIVERY_MS = 50;

  private static final int LOG_INTERVAL_MS = 1000;

  /** In each interval. Every failure is also stored with its stream. */
  private static final int MAX_LOGGED_FAILURE_COUNT = 100;

  private final HostRunner runner;
  private final HeapGuard heapGuard;
  private final LongSupplier clockMs;
  private final HeapFailures heapFailures = new HeapFailures();
  private final AtomicInteger loggedFailureCount = new AtomicInteger();

  TaskRunner(HostRunner runner, HeapGuard heapGuard, LongSupplier clockMs) {
    this.runner = runner;
    this.heapGuard = heapGuard;
    this.clockMs = clockMs;
  }

  void runTick(long nowMs) {
    if (nowMs % LOG_INTERVAL_MS == 0) {
      loggedFailureCount.set(0);
    }
  }

  void runTask(ProcessorThread thread, DeliveryTask task) {
    if (task.isIsolated()) {
      // Otherwise the node would repeat completed deliveries as suspects after a crash.
      task.sink.writeResults();
      task.sink.writeStarted(task.createStarted());
    }
    if (!task.sink.isOpen()) {
      return; // The node has reassigned the delivery.
    }
    DeliveryResult result = heapFailures.takeMissedResult(task);
    if (result == null) {
      DeliveryRun run = runEvents(thread, task);
      result = run.finish();
      if (result == null) {
        return; // It has timed out.
      }
      if (run.getFailure() instanceof OutOfMemoryError) {
        result = result.toBuilder().setOutOfMemory(true).build();
        heapFailures.recordFailure(task, result);
      }
    }
    reportResult(task, result);
    if (task.isIsolated()) {
      task.sink.writeResults(); // Before the next isolated delivery can end the process.
    }
  }

  void reportResult(DeliveryTask task, DeliveryResult result) {
    task.queueResult(result);
    if (!result.getError().isEmpty()
        && loggedFailureCount.incrementAndGet() <= MAX_LOGGED_FAILURE_COUNT) {
      Log.logWarning(
          "Processor \"%s\" failed on stream \"%s\" at offset %d: %s"
              .formatted(
                  task.host.processorId(),
                  TerminalText.neutralizeText(task.host.stream()),
                  task.delivery.getEvents(result.getProcessedCount()).getOffset(),
                  result.getError().stripTrailing()));
    }
  }

  private DeliveryRun runEvents(ProcessorThread thread, DeliveryTask task) {
    DeliveryRun run = runner.startDelivery(task.delivery, Objects.requireNonNull(task.outputs));
    thread.run = run;
    long startMs = clockMs.getAsLong();
    boolean hasNextEvent;
    do {
      thread.startEvent(clockMs.getAsLong());
      hasNextEvent = run.processNextEvent();
      Thread.interrupted(); // A processor's interrupt status must not reach the next event.
    } while (hasNextEvent && clockMs.getAsLong() - startMs < MAX_DELIVERY_MS);
    if (run.getFailure() instanceof OutOfMemoryError) {
      heapGuard.requireFreeHeap();
    }
    return run;
  }
}
