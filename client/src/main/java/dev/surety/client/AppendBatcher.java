package dev.surety.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one append request in flight for each stream, which preserves the order of calls. Calls
 * that arrive meanwhile share the next request, so batching adds no delay.
 */
final class AppendBatcher {
  private static final int MAX_MERGED_EVENT_COUNT = 1000;
  private static final int MAX_MERGED_BYTES = 1 << 20;
  private static final int CALL_OVERHEAD_BYTES = 256;

  /**
   * One caller's events, which are stored all or not at all.
   *
   * @param result the future that the caller holds, which completes with {@code offsets}
   */
  private record Call(
      List<NewEvent> events,
      @Nullable Long expectedOffset,
      int byteCount,
      CompletableFuture<List<Long>> offsets,
      CompletableFuture<?> result) {}

  /** One stream's calls. It exists while it has a sender, a blocked call or a recent failure. */
  private static final class StreamQueue {
    final Deque<Call> calls = new ArrayDeque<>();
    boolean hasSender;
    int blockedCallCount;

    /** Rises with each failure that later calls must not overtake. */
    int failureCount;

    /** The calls that the last such failure has ended. */
    List<Call> failedCalls = List.of();

    /** Until a result is complete, no caller can know of the failure, or be repeating a call. */
    boolean hasUnreportedFailure() {
      return !failedCalls.isEmpty() && failedCalls.stream().noneMatch(call -> call.result.isDone());
    }
  }

  private final AppendMultiplexer multiplexer;
  private final Executor executor;
  private final int maxBufferedBytes;
  private final Semaphore bufferPermits;
  private final Set<CompletableFuture<?>> pendingResults =
      Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));

  /** Guarded by itself, as are its values. */
  private final Map<String, StreamQueue> queues = new HashMap<>();

  AppendBatcher(AppendMultiplexer multiplexer, Executor executor, int maxBufferedBytes) {
    this.multiplexer = multiplexer;
    this.executor = executor;
    this.maxBufferedBytes = maxBufferedBytes;
    bufferPermits = new Semaphore(maxBufferedBytes, true);
  }

  /** Blocks while the buffer is full. */
  CompletableFuture<List<Long>> submitEvents(
      String stream, List<NewEvent> events, @Nullable Long expectedOffset) {
    return submitEvents(stream, events, expectedOffset, Function.identity());
  }

  /** Derives the result itself, so that {@link #flushCalls} can wait for it. */
  <T> CompletableFuture<T> submitEvents(
      String stream,
      List<NewEvent> events,
      @Nullable Long expectedOffset,
      Function<CompletableFuture<List<Long>>, CompletableFuture<T>> deriveResult) {
    if (events.isEmpty()) {
      throw new IllegalArgumentException("events: expected at least one event");
    }
    long byteCount = CALL_OVERHEAD_BYTES;
    for (NewEvent event : events) {
      byteCount += event.getBytes().length;
    }
    var offsets = new CompletableFuture<List<Long>>();
    CompletableFuture<T> result = deriveResult.apply(offsets);
    enqueueCall(
        stream,
        new Call(
            List.copyOf(events),
            expectedOffset,
            (int) Math.min(byteCount, maxBufferedBytes),
            offsets,
            result));
    return result;
  }

  /** Blocks until every earlier call has its result, also on an interrupted thread. */
  void flushCalls() {
    bufferPermits.acquireUninterruptibly(maxBufferedBytes);
    bufferPermits.release(maxBufferedBytes);
    for (CompletableFuture<?> result : new ArrayList<>(pendingResults)) {
      result.handle((value, failure) -> true).join();
    }
  }

  /** The call belongs to its stream before it blocks, so that it fails with the calls before it. */
  private void enqueueCall(String stream, Call call) {
    StreamQueue queue;
    int failureCount;
    synchronized (queues) {
      queue = queues.computeIfAbsent(stream, name -> new StreamQueue());
      queue.blockedCallCount++;
      failureCount = queue.hasUnreportedFailure() ? -1 : queue.failureCount;
    }
    try {
      bufferPermits.acquire(call.byteCount);
    } catch (InterruptedException e) {
      changeQueue(stream, queue, () -> queue.blockedCallCount--);
      throw SuretyException.createInterrupted(e, false);
    }
    pendingResults.add(call.result);
    changeQueue(
        stream,
        queue,
        () -> {
          queue.blockedCallCount--;
          if (queue.failureCount != failureCount) {
            finishCall(call, () -> call.offsets.completeExceptionally(createNotSent()));
            return;
          }
          queue.calls.add(call);
          if (!queue.hasSender) {
            queue.hasSender = true;
            executor.execute(() -> drainQueue(stream, queue));
          }
        });
  }

  /** Runs {@code change} under the lock, and then drops the queue if nothing needs it. */
  private void changeQueue(String stream, StreamQueue queue, Runnable change) {
    synchronized (queues) {
      change.run();
      if (!queue.hasSender && queue.blockedCallCount == 0 && !queue.hasUnreportedFailure()) {
        queues.remove(stream, queue);
      }
    }
  }

  private void drainQueue(String stream, StreamQueue queue) {
    for (var calls = takeCalls(stream, queue); !calls.isEmpty(); calls = takeCalls(stream, queue)) {
      sendCalls(stream, queue, calls);
    }
  }

  private List<Call> takeCalls(String stream, StreamQueue queue) {
    List<Call> calls = new ArrayList<>();
    long eventCount = 0;
    long byteCount = 0;
    synchronized (queues) {
      for (Call next; (next = queue.calls.peek()) != null; ) {
        eventCount += next.events.size();
        byteCount += next.byteCount;
        if (!calls.isEmpty()
            && (eventCount > MAX_MERGED_EVENT_COUNT
                || byteCount > MAX_MERGED_BYTES
                || next.expectedOffset != null
                || calls.getFirst().expectedOffset != null)) {
          break;
        }
        calls.add(queue.calls.remove());
      }
      changeQueue(stream, queue, () -> queue.hasSender = !calls.isEmpty());
    }
    return calls;
  }

  /**
   * Gives each of {@code calls} its result. A refused request stored nothing, so bisection isolates
   * the calls that caused the refusal.
   */
  private void sendCalls(String stream, StreamQueue queue, List<Call> calls) {
    Deque<List<Call>> requests = new ArrayDeque<>(List.of(calls));
    for (List<Call> request; (request = requests.poll()) != null; ) {
      try {
        appendCalls(stream, request);
      } catch (RuntimeException e) {
        boolean refused =
            e instanceof SuretyException failure
                && SuretyException.isContentRefused(failure.getStatus());
        if (refused && request.size() > 1) {
          requests.addFirst(request.subList(request.size() / 2, request.size()));
          requests.addFirst(request.subList(0, request.size() / 2));
        } else if (refused && !((SuretyException) e).mayHaveTakenEffect()) {
          Call call = request.getFirst();
          finishCall(call, () -> call.offsets.completeExceptionally(e));
        } else {
          failStream(stream, queue, request, requests, e);
          return;
        }
      }
    }
  }

  private void appendCalls(String stream, List<Call> calls) {
    JsonNode offsets =
        multiplexer.appendEvents(stream, encodeEvents(calls), calls.getFirst().expectedOffset);
    if (offsets.size() != calls.stream().mapToInt(call -> call.events.size()).sum()) {
      throw new SuretyException(200, "The response lacks an offset for each event", true, null);
    }
    int index = 0;
    for (Call call : calls) {
      List<Long> callOffsets = new ArrayList<>(call.events.size());
      while (callOffsets.size() < call.events.size()) {
        callOffsets.add(offsets.get(index++).asLong());
      }
      finishCall(call, () -> call.offsets.complete(callOffsets));
    }
  }

  /**
   * Handles a failure that is not the events' own: they may still be stored or be appended again,
   * and later events must not overtake them.
   */
  private void failStream(
      String stream,
      StreamQueue queue,
      List<Call> sent,
      Collection<List<Call>> unsent,
      RuntimeException failure) {
    List<Call> failed = new ArrayList<>(sent);
    unsent.forEach(failed::addAll);
    synchronized (queues) {
      failed.addAll(queue.calls);
      queue.calls.clear();
      queue.failureCount++;
      queue.failedCalls = failed;
    }
    SuretyException notSent = createNotSent();
    for (int index = 0; index < failed.size(); index++) {
      Call call = failed.get(index);
      RuntimeException cause = index < sent.size() ? failure : notSent;
      finishCall(
          call,
          () -> {
            call.offsets.completeExceptionally(cause);
            changeQueue(stream, queue, () -> {});
          });
    }
  }

  private static SuretyException createNotSent() {
    return new SuretyException(
        0, "Not sent, because an earlier append to the stream failed", false, null);
  }

  /** Completes on another thread, so that a caller's callback can block or append again. */
  @SuppressWarnings("CollectionUndefinedEquality") // The set compares identities.
  private void finishCall(Call call, Runnable complete) {
    bufferPermits.release(call.byteCount);
    executor.execute(
        () -> {
          complete.run();
          pendingResults.remove(call.result);
        });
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
