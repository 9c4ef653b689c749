package dev.surety.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import io.vertx.core.internal.ContextInternal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProviderDialerTest {
  @Test
  void backsOffWhileTheEventLoopIsBusy() throws Exception {
    Vertx vertx = Vertx.vertx();
    try {
      var context = (ContextInternal) vertx.getOrCreateContext();
      var dialer = new ProviderDialer(context);
      var endNs = new CompletableFuture<Long>();
      long startNs = System.nanoTime();

      context
          .nettyEventLoop()
          .submit(
              () -> {
                dialer.runAfterBackoff(() -> endNs.complete(System.nanoTime()));
                Thread.sleep(10);
                return null;
              })
          .get();

      assertThat(endNs.get(60, TimeUnit.SECONDS) - startNs)
          .isGreaterThan(TimeUnit.MILLISECONDS.toNanos(500));
    } finally {
      vertx.close().await();
    }
  }
}
