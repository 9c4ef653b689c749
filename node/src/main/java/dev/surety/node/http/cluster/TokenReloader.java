package dev.surety.node.http.cluster;

import dev.surety.node.auth.TokenFile;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Reloads the token file so that a file system that hangs takes one thread, and none of a pool. */
public final class TokenReloader {
  private final TokenFile tokenFile;
  private final Executor executor;
  private final Runnable checkTokens;
  private final AtomicBoolean isReloading = new AtomicBoolean();

  /**
   * @param checkTokens runs after each reload, or on {@code executor} while one has not ended
   */
  public TokenReloader(TokenFile tokenFile, Executor executor, Runnable checkTokens) {
    this.tokenFile = tokenFile;
    this.executor = executor;
    this.checkTokens = checkTokens;
  }

  /** Never blocks. */
  public void startReload() {
    if (isReloading.compareAndSet(false, true)) {
      Thread.ofPlatform().name("token-reloader").daemon().start(this::reloadTokens);
    } else {
      executor.execute(checkTokens);
    }
  }

  private void reloadTokens() {
    try {
      tokenFile.reloadTokens();
      checkTokens.run();
    } finally {
      isReloading.set(false);
    }
  }
}
