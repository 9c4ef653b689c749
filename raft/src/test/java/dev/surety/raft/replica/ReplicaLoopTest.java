package dev.surety.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.replica.ReplicaLoop.InlineResult;
import io.netty.util.concurrent.DefaultEventExecutor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReplicaLoopTest {
  private final DefaultEventExecutor thread = new DefaultEventExecutor();
  private final AtomicInteger burstCount = new AtomicInteger();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final ReplicaLoop loop =
      new ReplicaLoop(
          thread,
          _ -> {
            burstCount.incrementAndGet();
            return Long.MAX_VALUE;
          },
          failures::add);

  @AfterEach
  void stopThread() {
    thread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @Test
  void inlineTaskStartsABurstOnlyIfItNeedsOne() {
    assertThat(loop.tryRunInline(() -> InlineResult.DONE)).isTrue();
    assertThat(loop.tryRunInline(() -> InlineResult.DECLINED)).isFalse();
    awaitThread();
    assertThat(burstCount).hasValue(0);

    assertThat(loop.tryRunInline(() -> InlineResult.NEEDS_BURST)).isTrue();
    awaitThread();
    assertThat(burstCount).hasValue(1);
  }

  @Test
  void inlineTaskDoesNotPassAWaitingOne() {
    var released = new CompletableFuture<Void>();
    thread.execute(released::join);
    loop.execute(() -> {});

    assertThat(loop.tryRunInline(() -> InlineResult.DONE)).isFalse();
    released.complete(null);
  }

  @Test
  void inlineTaskDoesNotOverlapABurst() {
    var nestedResult = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          nestedResult.complete(loop.tryRunInline(() -> InlineResult.DONE));
          released.join();
        });

    assertThat(nestedResult.join()).isFalse();
    assertThat(loop.tryRunInline(() -> InlineResult.DONE)).isFalse();
    released.complete(null);
  }

  @Test
  void failedInlineTaskIsReportedAndNotRepeated() {
    var failure = new IllegalStateException("test");

    boolean isHandled =
        loop.tryRunInline(
            () -> {
              throw failure;
            });

    assertThat(isHandled).isTrue();
    assertThat(failures).containsExactly(failure);
  }

  private void awaitThread() {
    thread.submit(() -> {}).syncUninterruptibly();
  }
}
