package dev.surety.worker;

import static dev.surety.worker.host.Deliveries.createDelivery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StateEntry;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;
import dev.surety.worker.host.HostRunner;
import dev.surety.worker.host.LoadedProcessor;
import dev.surety.worker.host.StateCache;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The test's thread runs the ticks, so no result depends on the speed of the machine. */
@Timeout(120)
class DeliveryExecutorTest implements ResultSink {
  private static final Duration EVENT_TIMEOUT = Duration.ofMinutes(30);
  private static final long TIMEOUT_TICK_COUNT =
      EVENT_TIMEOUT.toMillis() / DeliveryExecutor.TICK_MS;

  private static final int HEAP_BYTES = 10 << 20;

  private final BlockingQueue<DeliveryStarted> startedMessages = new LinkedBlockingQueue<>();
  private final BlockingQueue<DeliveryStarted> writtenStartedMessages = new LinkedBlockingQueue<>();
  private final Semaphore busySamples = new Semaphore(0);
  private volatile double waitFraction;
  private final BlockingQueue<DeliveryResult> results = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> fatalErrors = new LinkedBlockingQueue<>();
  private final Semaphore blockedEvents = new Semaphore(0);
  private final Semaphore releases = new Semaphore(0);
  private final Semaphore grownEvents = new Semaphore(0);
  private final Semaphore grownReleases = new Semaphore(0);
  private DeliveryExecutor executor = createExecutor(EVENT_TIMEOUT);
  private volatile boolean spinning = true;

  private DeliveryExecutor createExecutor(Duration eventTimeout) {
    return new DeliveryExecutor(
        new HostRunner(
            List.of(loadProcessor("test", Integer.MAX_VALUE), loadProcessor("limited", 3)),
            new StateCache(0)),
        eventTimeout,
        fatalErrors::add,
        HEAP_BYTES,
        this::measureWaitFraction);
  }

  private double measureWaitFraction(int busyCount) {
    if (busyCount > 0) {
      busySamples.release();
    }
    return waitFraction;
  }

  private LoadedProcessor loadProcessor(String id, int maxConcurrency) {
    return new LoadedProcessor(
        ProcessorDefinition.newBuilder().setId(id).build(), this::process, maxConcurrency);
  }

  private void process(Event event, ProcessorContext context) throws InterruptedException {
    context.recordObligation(Obligation.of("p", "t", 1));
    switch (event.type()) {
      case "block" -> {
        blockedEvents.release();
        releases.acquireUninterruptibly();
      }
      case "spin" -> {
        blockedEvents.release();
        while (spinning) {
          Thread.onSpinWait();
        }
      }
      case "interrupt" -> Thread.currentThread().interrupt();
      case "exhaust-heap" -> {
        blockedEvents.release();
        throw new OutOfMemoryError("test");
      }
      case "cancel-timers" -> IntStream.range(0, 4000).forEach(id -> context.cancelTimer("t" + id));
      case "grow" -> {
        blockedEvents.release();
        releases.acquireUninterruptibly();
        try {
          IntStream.range(0, 6000)
              .forEach(id -> context.set(StateKey.of("k" + id, Integer.class), 1));
        } catch (IllegalStateException e) {
          return; // A processor that hides the refusal must not commit a part of its changes.
        }
        grownEvents.release();
        grownReleases.acquireUninterruptibly();
      }
      case "sleep" -> Thread.sleep(1);
      default -> {}
    }
  }

  @AfterEach
  void stopExecutor() {
    executor.close();
    spinning = false;
    releases.release(100_000);
    grownReleases.release(100_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"block", "spin"})
  void hungProcessorDoesNotStarveAnother(String type) throws Exception {
    for (int index = 0; index < 5000; index++) {
      submit(createDelivery("s" + index, index, type));
    }
    int hungCount =
        type.equals("block") ? 5000 : Math.min(100, 2 * Runtime.getRuntime().availableProcessors());
    runTicksUntil(() -> blockedEvents.availablePermits() >= hungCount);

    submit(createDelivery("s0", 5000, "sleep").setProcessorId("limited"));

    assertThat(results.take().getEpoch()).isEqualTo(5000);
  }

  @Test
  void runsNoMoreEventsThanAProcessorDeclares() throws Exception {
    for (int index = 0; index < 10; index++) {
      submit(createDelivery("s" + index, index, "block").setProcessorId("limited"));
    }
    assertStartedCount(3);
    releases.release(2);
    assertStartedCount(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"ISOLATION_SERIAL", "ISOLATION_EXCLUSIVE"})
  void runsOneIsolatedDeliveryAtATimeAndAnnouncesEach(Isolation isolation) throws Exception {
    submit(createDelivery("a", 1, "block").setIsolation(isolation));
    submit(createDelivery("b", 2, "block").setIsolation(Isolation.ISOLATION_SERIAL));
    submit(createDelivery("c", 3, "block").setIsolation(isolation).setProcessorId("limited"));
    for (long epoch = 1; epoch <= 3; epoch++) {
      runTicks(1000);
      assertStartedCount(1);
      assertThat(writtenStartedMessages).map(DeliveryStarted::getEpoch).containsExactly(epoch);
      writtenStartedMessages.clear();
      releases.release();
      assertThat(results.take().getEpoch()).isEqualTo(epoch);
    }
  }

  @Test
  void serialDeliveryPausesNoOrdinaryOne() throws Exception {
    submit(createDelivery("a", 1, "block").setIsolation(Isolation.ISOLATION_SERIAL));
    submit(createDelivery("b", 2, "block").setIsolation(Isolation.ISOLATION_EXCLUSIVE));
    assertStartedCount(1);

    submit(createDelivery("ordinary", 3, "ok"));

    assertThat(results.take().getProcessedCount()).isEqualTo(1);
  }

  @Test
  void drainDeclinesTheIsolatedDeliveriesThatWait() throws Exception {
    submit(createDelivery("a", 1, "block").setIsolation(Isolation.ISOLATION_SERIAL));
    submit(createDelivery("b", 2, "block").setIsolation(Isolation.ISOLATION_SERIAL));
    assertStartedCount(1);

    executor.startDraining();
    runTicks(100);

    assertThat(results).singleElement().matches(each -> each.getEpoch() == 2 && each.getDeclined());
  }

  @Test
  void declinesWhatCannotStartWithinItsStartTimeout() throws Exception {
    for (int index = 0; index < 4; index++) {
      submit(
          createDelivery("s" + index, index, "block")
              .setProcessorId("limited")
              .setStartTimeoutMs(2000));
    }
    assertStartedCount(3);
    submit(createDelivery("s0", 4, "ok").setProcessorId("limited").setStartTimeoutMs(2000));

    runTicks(199);
    assertThat(results).isEmpty();
    runTicks(1);

    assertThat(results)
        .allMatch(result -> result.getDeclined() && result.getQueueTimeMs() == 2000)
        .map(DeliveryResult::getEpoch)
        .containsExactlyInAnyOrder(3L, 4L);
  }

  @Test
  void startsBackgroundDeliveriesLastAndReportsTheQueueTime() throws Exception {
    for (int index = 0; index < 3; index++) {
      submit(createDelivery("s" + index, index, "block").setProcessorId("limited"));
    }
    assertStartedCount(3);
    submit(createDelivery("idle", 3, "ok").setProcessorId("limited").setBackground(true));
    submit(createDelivery("live", 4, "ok").setProcessorId("limited"));
    runTicks(30);

    releases.release();

    assertThat(results.take().getQueueTimeMs()).isZero();
    assertThat(results.take())
        .matches(each -> each.getEpoch() == 4 && each.getQueueTimeMs() == 300);
    assertThat(results.take().getEpoch()).isEqualTo(3);
  }

  @Test
  void timeoutEndangersTheWorkerOnlyWhileAnEarlierCallOfItsHostStillRuns() throws Exception {
    for (int epoch = 1; epoch <= 2; epoch++) {
      submit(createDelivery("s", epoch, "block"));
      blockedEvents.acquire();
      runTicks(TIMEOUT_TICK_COUNT + 1);
      assertThat(results.take().getEndangersWorker()).isEqualTo(epoch == 2);
    }
  }

  @Test
  void exclusiveDeliveryRunsBesideNoOther() throws Exception {
    submit(createDelivery("earlier", 1, "block").setProcessorId("limited"));
    assertStartedCount(1);
    submit(createDelivery("suspect", 2, "block").setIsolation(Isolation.ISOLATION_EXCLUSIVE));
    assertStartedCount(0);
    releases.release();
    assertStartedCount(1);

    submit(createDelivery("later", 3, "block"));
    assertStartedCount(0);
    releases.release();
    assertStartedCount(1);
  }

  @Test
  void declinesWhatWaitsForASlowExclusiveDelivery() throws Exception {
    submit(createDelivery("suspect", 1, "block").setIsolation(Isolation.ISOLATION_EXCLUSIVE));
    assertStartedCount(1);
    submit(createDelivery("other", 2, "ok"));

    runTicks(100);

    assertThat(results.take().getDeclined()).isTrue();
  }

  @Test
  void declinesLargeStatesThatDoNotFitBesideTheRunningOnes() throws Exception {
    submit(addState(createDelivery("a", 1, "block"), HEAP_BYTES / 2));
    assertStartedCount(1);
    submit(addState(createDelivery("b", 2, "ok"), HEAP_BYTES / 2));
    assertThat(results.take().getDeclined()).isTrue();
    submit(createDelivery("small", 3, "ok"));
    assertThat(results.take().getProcessedCount()).isEqualTo(1);

    releases.release();
    assertThat(results.take().getEpoch()).isEqualTo(1);
    do { // The memory is released just after the result is queued.
      submit(addState(createDelivery("b", 4, "ok"), HEAP_BYTES / 2));
    } while (results.take().getDeclined());
  }

  @Test
  void declinesSmallDeliveriesWhoseParsedStatesFillTheHeap() throws Exception {
    var entry = StateEntry.newBuilder().setKey("k").setValueJson(ByteString.copyFromUtf8("1"));
    for (int index = 0; index < 200; index++) {
      Delivery.Builder delivery = createDelivery("s" + index, index, "block");
      IntStream.range(0, 400).forEach(id -> delivery.addState(entry.setKey("k" + id)));
      submit(delivery.setStateIncluded(true));
    }
    assertThat(results).hasSizeBetween(120, 150).allMatch(DeliveryResult::getDeclined);
    results.clear();

    submit(createDelivery("other", 200, "ok").setProcessorId("limited"));

    assertThat(results.take().getProcessedCount()).isEqualTo(1);
  }

  @Test
  void discardsEventsWhoseChangesOutgrowTheHeapAndStartsNoMoreOfThem() throws Exception {
    for (int index = 0; index < 20; index++) {
      submit(createDelivery("s" + index, index, "grow"));
    }
    assertStartedCount(20);

    releases.release(20);
    runTicksUntil(() -> results.size() + grownEvents.availablePermits() == 20);

    int grownCount = grownEvents.availablePermits();
    assertThat(grownCount).isBetween(1, 2); // Each takes a fifth of the heap.
    assertThat(results).allMatch(each -> each.getDeclined() && each.getStateChangesCount() == 0);
    results.clear();
    submit(createDelivery("queued", 20, "ok"));
    submit(createDelivery("other", 21, "ok").setProcessorId("limited"));
    assertThat(results.take().getEpoch()).isEqualTo(21);
    assertThat(results).isEmpty();

    grownReleases.release(grownCount);
    runTicksUntil(() -> results.size() == grownCount + 1);
    assertThat(results).allMatch(each -> each.getProcessedCount() == 1);
  }

  @Test
  void blockedLargeStatesOfOneProcessorLeaveMemoryForAnother() throws Exception {
    submit(addState(createDelivery("a", 1, "block"), HEAP_BYTES / 2));
    assertStartedCount(1);

    submit(addState(createDelivery("b", 2, "block").setProcessorId("limited"), HEAP_BYTES / 30));
    assertThat(results).isEmpty();
    assertStartedCount(1);
    submit(addState(createDelivery("c", 3, "ok").setProcessorId("limited"), HEAP_BYTES / 30));

    assertThat(results.take().getDeclined()).isTrue();
  }

  @Test
  void computingEventTimesOutHoweverManyShareItsCore() throws Exception {
    executor.close();
    executor = createExecutor(Duration.ofSeconds(1));
    waitFraction = 0.999;
    submit(createDelivery("s", 1, "spin"));
    blockedEvents.acquire();
    busySamples.drainPermits();
    busySamples.acquire(3);

    runTicks(1000 * 1000 / DeliveryExecutor.TICK_MS);

    assertThat(results).singleElement().matches(result -> result.getError().contains("timed out"));
  }

  @Test
  void announcesALargeDeliveryThatRunsLongOnce() throws Exception {
    submit(addState(createDelivery("large", 1, "block"), 1 << 20));
    submit(createDelivery("small", 2, "block"));
    assertStartedCount(2);

    runTicks(100);

    assertThat(startedMessages).extracting(DeliveryStarted::getEpoch).containsExactly(1L);
  }

  @Test
  void declinesALargeDeliveryThatWaitsForASlowOneOfItsHost() throws Exception {
    submit(createDelivery("s", 1, "block"));
    assertStartedCount(1);
    submit(addState(createDelivery("s", 2, "ok"), 1 << 20));
    submit(createDelivery("s", 3, "ok"));

    runTicks(100);

    assertThat(results).singleElement().matches(each -> each.getEpoch() == 2 && each.getDeclined());
    results.clear();
    releases.release();
    assertThat(results.take().getEpoch()).isEqualTo(1);
    assertThat(results.take().getEpoch()).isEqualTo(3);
  }

  @Test
  void announcesOnlyFourDeliveriesOfEachProcessorDuringABacklog() throws Exception {
    for (int index = 0; index < 20; index++) {
      submit(addState(createDelivery("s" + index, index, "block"), HEAP_BYTES / 100));
    }
    submit(addState(createDelivery("other", 20, "block").setProcessorId("limited"), 10 << 10));
    assertStartedCount(21);

    runTicks(100);

    assertThat(startedMessages).hasSize(5).extracting(DeliveryStarted::getEpoch).contains(20L);
  }

  @Test
  void announcesEveryLargeDeliveryWhileFewBytesAreInFlight() throws Exception {
    for (int index = 0; index < 20; index++) {
      submit(addState(createDelivery("s" + index, index, "block"), 10 << 10));
    }
    assertStartedCount(20);

    runTicks(100);

    assertThat(startedMessages).hasSize(20);
  }

  @Test
  void drainDeclinesOnlyTheDeliveriesThatWait() throws Exception {
    for (int index = 0; index < 5; index++) {
      submit(createDelivery("s" + index, index, "block").setProcessorId("limited"));
    }
    assertStartedCount(3);

    executor.startDraining();
    runTicks(100);

    assertThat(results).hasSize(2).allMatch(DeliveryResult::getDeclined);
  }

  @Test
  void timeoutExcludesTheTimeForWhichAComputingEventWaitsForACore() throws Exception {
    waitFraction = 0.5;
    submit(createDelivery("s", 1, "spin"));
    blockedEvents.acquire();
    busySamples.drainPermits();
    busySamples.acquire(3);

    runTicks(TIMEOUT_TICK_COUNT * 19 / 10);
    assertThat(results).isEmpty();
    runTicks(TIMEOUT_TICK_COUNT / 5);

    assertThat(results.remove().getError()).contains("timed out");
  }

  @Test
  void heapFailureThatTheNodeMissedAnswersTheRepeatedDeliveryOnce() throws Exception {
    submit(createDelivery("s", 1, "exhaust-heap"));
    assertThat(results.take()).matches(each -> each.getOutOfMemory() && !each.getEndangersWorker());
    // The node repeats a delivery with a higher loss_count only if it got no result.
    submit(createDelivery("s", 2, "exhaust-heap").setLossCount(1));

    DeliveryResult result = results.take();

    assertThat(result.getEpoch()).isEqualTo(2);
    assertThat(result.getError()).contains("OutOfMemoryError");
    assertThat(blockedEvents.availablePermits()).isEqualTo(1);
    submit(createDelivery("s", 3, "exhaust-heap").setLossCount(1));
    results.take();
    submit(createDelivery("s", 4, "exhaust-heap").setLossCount(1));
    results.take();
    assertThat(blockedEvents.availablePermits()).isEqualTo(3);
  }

  private static Delivery.Builder addState(Delivery.Builder delivery, int byteCount) {
    return delivery.addState(
        StateEntry.newBuilder().setKey("k").setValueJson(ByteString.copyFrom(new byte[byteCount])));
  }

  @Test
  void blockedStreamsDoNotStarveOthers() throws Exception {
    for (int index = 0; index < 100; index++) {
      submit(createDelivery("blocked-" + index, index, "block"));
    }
    submit(createDelivery("a", 1000, "ok"));
    submit(createDelivery("b", 1001, "ok").setIsolation(Isolation.ISOLATION_SERIAL));

    runTicksUntil(() -> results.size() == 2);

    assertThat(results)
        .extracting(DeliveryResult::getEpoch)
        .containsExactlyInAnyOrder(1000L, 1001L);
  }

  @Test
  void neverRunsOneHostConcurrently() throws Exception {
    submit(createDelivery("s", 1, "block"));
    submit(createDelivery("s", 2, "ok"));
    submit(createDelivery("other", 3, "ok"));

    runTicksUntil(() -> !results.isEmpty());
    assertThat(results.take().getEpoch()).isEqualTo(3);
    releases.release();

    assertThat(results.take().getEpoch()).isEqualTo(1);
    assertThat(results.take().getEpoch()).isEqualTo(2);
  }

  @Test
  void timeoutFailsOnlyTheHungEvent() throws Exception {
    submit(createDelivery("s", 1, "ok", "block", "ok"));
    blockedEvents.acquire();

    runTicks(TIMEOUT_TICK_COUNT);
    assertThat(results).isEmpty();
    runTicks(1);
    DeliveryResult result = results.take();
    releases.release();
    submit(createDelivery("s", 2, "ok"));

    assertThat(result.getError()).contains("timed out", "DeliveryExecutorTest.process");
    assertThat(result.getProcessedCount()).isEqualTo(1);
    assertThat(result.getOutputsCount()).isEqualTo(1);
    assertThat(results.take().getEpoch()).isEqualTo(2);
    assertThat(results.poll(100, TimeUnit.MILLISECONDS)).isNull();
  }

  @Test
  void tooManyAbandonedThreadsAreFatal() throws Exception {
    int hungCount = EventTimeouts.MAX_ABANDONED_COUNT + 1;
    for (int index = 0; index < hungCount; index++) {
      submit(createDelivery("s" + index, index, "block"));
    }
    runTicksUntil(() -> blockedEvents.availablePermits() == hungCount);
    assertThat(fatalErrors).isEmpty();

    runTicks(TIMEOUT_TICK_COUNT + 1);

    assertThat(fatalErrors).singleElement().asString().contains("still running");
  }

  @Test
  void longDeliveryStopsEarly() throws Exception {
    submit(createDelivery("s", 1, "block", "ok"));
    blockedEvents.acquire();
    runTicks(10);
    releases.release();

    DeliveryResult result = results.take();

    assertThat(result.getProcessedCount()).isEqualTo(1);
    assertThat(result.getError()).isEmpty();
  }

  @Test
  void deliveryStopsAfterTenThousandOutputs() throws Exception {
    submit(createDelivery("s", 1, Collections.nCopies(5, "cancel-timers").toArray(String[]::new)));

    DeliveryResult result = results.take();

    assertThat(result.getProcessedCount()).isEqualTo(3);
    assertThat(result.getError()).isEmpty();
  }

  @Test
  void interruptDoesNotReachTheNextEvent() throws Exception {
    submit(createDelivery("s", 1, "interrupt", "sleep"));

    assertThat(results.take().getProcessedCount()).isEqualTo(2);
  }

  private void assertStartedCount(int expectedCount) throws InterruptedException {
    blockedEvents.acquire(expectedCount);
    assertThat(blockedEvents.tryAcquire(100, TimeUnit.MILLISECONDS)).isFalse();
  }

  private void submit(Delivery.Builder delivery) {
    executor.submitDeliveries(List.of(delivery.build()), this);
  }

  private void runTicks(long tickCount) {
    for (long index = 0; index < tickCount; index++) {
      executor.runTick();
    }
  }

  private void runTicksUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      executor.runTick();
      Thread.sleep(1);
    }
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public void queueResult(DeliveryResult result) {
    results.add(result);
  }

  @Override
  public void flushResults() {}

  @Override
  public void queueStarted(DeliveryStarted started) {
    startedMessages.add(started);
  }

  @Override
  public void writeResults() {}

  @Override
  public void writeStarted(DeliveryStarted started) {
    writtenStartedMessages.add(started);
  }
}
