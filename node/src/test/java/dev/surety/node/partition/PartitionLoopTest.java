package dev.surety.node.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.Clock;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.Evidence;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionLoopTest implements Clock, ProviderGateway {
  private final Vertx vertx = Vertx.vertx();
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private final PartitionLoop loop =
      new PartitionLoop(
          vertx.getOrCreateContext(), this, () -> Long.MAX_VALUE, result::completeExceptionally);

  // These are confined to the event loop.
  private long nowNs;
  private long waitingCallCount;
  private long dequeuedCallCount;

  @AfterEach
  void closeVertx() {
    vertx.close().await();
  }

  @Test
  void runsAReplyBeforeTheQueuedTasks() throws Exception {
    List<String> names = new CopyOnWriteArrayList<>();

    loop.getEventLoop()
        .execute(
            () -> {
              loop.execute(() -> names.add("result"));
              loop.executeFirst(() -> names.add("reply"));
              loop.execute(() -> result.complete(0L));
            });

    result.get(60, SECONDS);
    assertThat(names).containsExactly("reply", "result");
  }

  /** Each poll takes 1 ms and serves one call, if one waits. */
  @ParameterizedTest
  @CsvSource({"6, 0, 0", "6, 3, 3", "6, 100, 6", "50, 100, 10"})
  void pollsWhileThatServesCallsForAsLongAsTheLastBurst(
      long burstMs, long callCount, long expectedCallCount) throws Exception {
    loop.shareLoopWith(this);

    loop.execute(
        () -> {
          nowNs += MILLISECONDS.toNanos(burstMs);
          waitingCallCount = callCount;
          loop.execute(() -> result.complete(dequeuedCallCount));
        });

    // The clock is read before the count, so the last poll is not included in the limit.
    assertThat(result.get(60, SECONDS)).isBetween(expectedCallCount, expectedCallCount + 1);
  }

  @Override
  public long getDequeuedCallCount() {
    if (waitingCallCount > dequeuedCallCount) {
      dequeuedCallCount++;
      nowNs += MILLISECONDS.toNanos(1);
    }
    return dequeuedCallCount;
  }

  @Override
  public void startCall(ProviderCall call, Consumer<Evidence> onEvidence) {
    throw new UnsupportedOperationException("startCall");
  }

  @Override
  public long getWallMs() {
    return 0;
  }

  @Override
  public long getMonotonicNs() {
    return nowNs;
  }
}
