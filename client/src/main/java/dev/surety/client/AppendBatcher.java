package dev.surety.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one append request in flight for each stream, which preserves the order of calls. Calls
 * that arrive meanwhile share the next request, so batching adds no delay.
 */
final class AppendBatcher {
  private static final int MAX_MERGED_EVENT_COUNT = 1000;
  private static final int MAX_MERGED_BYTES = 1 << 20;
  private static final int CALL_OVERHEAD_BYTES = 256;

  /** One caller's events, which are stored all or not at all. */
  private record Call(
      List<NewEvent> events,
      @Nullable Long expectedOffset,
      int byteCount,
      CompletableFuture<List<Long>> result) {}

  private final AppendMultiplexer multiplexer;
  private final Executor executor;
  private final int maxBufferedBytes;
  private final Semaphore bufferPermits;

  /** Has an entry for each stream whose sender is running. Guarded by itself. */
  private final Map<String, Queue<Call>> queues = new HashMap<>();

  AppendBatcher(AppendMultiplexer multiplexer, Executor executor, int maxBufferedBytes) {
    this.multiplexer = multiplexer;
    this.executor = executor;
    this.maxBufferedBytes = maxBufferedBytes;
    bufferPermits = new Semaphore(maxBufferedBytes, true);
  }

  /** Blocks while the buffer is full. */
  CompletableFuture<List<Long>> submitEvents(
      String stream, List<NewEvent> events, @Nullable Long expectedOffset) {
    if (events.isEmpty()) {
      throw new IllegalArgumentException("events: expected at least one event");
    }
    long byteCount = CALL_OVERHEAD_BYTES;
    for (NewEvent event : events) {
      byteCount += event.getBytes().length;
    }
    int permitCount = (int) Math.min(byteCount, maxBufferedBytes);
    var call =
        new Call(List.copyOf(events), expectedOffset, permitCount, new CompletableFuture<>());
    acquirePermits(permitCount);
    synchronized (queues) {
      Queue<Call> queue = queues.get(stream);
      if (queue == null) {
        queue = new ArrayDeque<>();
        queues.put(stream, queue);
        executor.execute(() -> drainQueue(stream));
      }
      queue.add(call);
    }
    return call.result;
  }

  /** Blocks until every earlier call has its result. */
  void flushCalls() {
    acquirePermits(maxBufferedBytes);
    bufferPermits.release(maxBufferedBytes);
  }

  private void acquirePermits(int permitCount) {
    try {
      bufferPermits.acquire(permitCount);
    } catch (InterruptedException e) {
      throw SuretyException.createInterrupted(e, false);
    }
  }

  private void drainQueue(String stream) {
    for (List<Call> calls = takeCalls(stream); !calls.isEmpty(); calls = takeCalls(stream)) {
      if (!sendCalls(stream, calls)) {
        List<Call> queued;
        synchronized (queues) {
          queued = List.copyOf(queues.remove(stream));
        }
        failAsNotSent(queued);
        return;
      }
    }
  }

  private List<Call> takeCalls(String stream) {
    List<Call> calls = new ArrayList<>();
    long eventCount = 0;
    long byteCount = 0;
    synchronized (queues) {
      Queue<Call> queue = queues.getOrDefault(stream, new ArrayDeque<>(0));
      for (Call next; (next = queue.peek()) != null; ) {
        eventCount += next.events.size();
        byteCount += next.byteCount;
        if (!calls.isEmpty()
            && (eventCount > MAX_MERGED_EVENT_COUNT
                || byteCount > MAX_MERGED_BYTES
                || next.expectedOffset != null
                || calls.getFirst().expectedOffset != null)) {
          break;
        }
        calls.add(queue.remove());
      }
      if (calls.isEmpty()) {
        queues.remove(stream);
      }
    }
    return calls;
  }

  /**
   * Gives each of {@code calls} its result. Returns false after a failure that is not the events'
   * own: they may still be stored or be appended again, and later events must not overtake them.
   */
  private boolean sendCalls(String stream, List<Call> calls) {
    JsonNode offsets;
    try {
      offsets =
          multiplexer.appendEvents(stream, encodeEvents(calls), calls.getFirst().expectedOffset);
      if (offsets.size() != calls.stream().mapToInt(call -> call.events.size()).sum()) {
        throw new SuretyException(200, "The response lacks an offset for each event", true, null);
      }
    } catch (RuntimeException e) {
      boolean refused =
          e instanceof SuretyException failure
              && SuretyException.isContentRefused(failure.getStatus());
      if (refused && calls.size() > 1) {
        return sendHalves(stream, calls);
      }
      calls.forEach(call -> failCall(call, e));
      return refused && !((SuretyException) e).mayHaveTakenEffect();
    }
    int index = 0;
    for (Call call : calls) {
      List<Long> callOffsets = new ArrayList<>(call.events.size());
      while (callOffsets.size() < call.events.size()) {
        callOffsets.add(offsets.get(index++).asLong());
      }
      finishCall(call, () -> call.result.complete(callOffsets));
    }
    return true;
  }

  /** A refused request stored nothing, so bisection isolates the calls that caused the refusal. */
  private boolean sendHalves(String stream, List<Call> calls) {
    List<Call> secondHalf = calls.subList(calls.size() / 2, calls.size());
    if (sendCalls(stream, calls.subList(0, calls.size() / 2))) {
      return sendCalls(stream, secondHalf);
    }
    failAsNotSent(secondHalf);
    return false;
  }

  private void failAsNotSent(List<Call> calls) {
    var failure =
        new SuretyException(
            0, "Not sent, because an earlier append to the stream failed", false, null);
    calls.forEach(call -> failCall(call, failure));
  }

  private void failCall(Call call, RuntimeException failure) {
    finishCall(call, () -> call.result.completeExceptionally(failure));
  }

  /** Completes on another thread, so that a caller's callback can block or append again. */
  private void finishCall(Call call, Runnable complete) {
    bufferPermits.release(call.byteCount);
    executor.execute(complete);
  }

  private static byte[] encodeEvents(List<Call> calls) {
    var body = new ByteArrayOutputStream();
    for (Call call : calls) {
      for (NewEvent event : call.events) {
        body.write(body.size() == 0 ? '[' : ',');
        body.writeBytes(event.getBytes());
      }
    }
    body.write(']');
    return body.toByteArray();
  }
}
