package dev.surety.client;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A request that was refused, or that no node answered before the retry timeout. */
public final class SuretyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final boolean mayHaveTakenEffect;
  private final long retryAfterSeconds;

  SuretyException(
      int status, String message, boolean mayHaveTakenEffect, @Nullable Throwable cause) {
    this(
        new AttemptFailure(status, message, mayHaveTakenEffect, false, 0, cause),
        mayHaveTakenEffect);
  }

  SuretyException(AttemptFailure lastFailure, boolean mayHaveTakenEffect) {
    super(lastFailure.message(), lastFailure.cause());
    status = lastFailure.status();
    retryAfterSeconds = lastFailure.retryAfterMs() / 1000;
    this.mayHaveTakenEffect = mayHaveTakenEffect;
  }

  /** Returns the HTTP status of the last response, or 0 if there was none. */
  public int getStatus() {
    return status;
  }

  /**
   * If true, repeat an append with the same ids to learn its offsets. If false, nothing changed.
   */
  public boolean mayHaveTakenEffect() {
    return mayHaveTakenEffect;
  }

  /** Returns this failure for a call whose earlier requests have taken effect. */
  SuretyException asPartialFailure() {
    return new SuretyException(status, String.valueOf(getMessage()), true, this);
  }

  /** Returns the Retry-After of the last response, or 0. */
  long getRetryAfterSeconds() {
    return retryAfterSeconds;
  }

  static boolean isRetryable(int status) {
    return status == 0 || status == 408 || status == 429 || status >= 500;
  }

  /** The content of the request was refused, so repeating it cannot help. */
  static boolean isContentRefused(int status) {
    return status == 400 || status == 409 || status == 413;
  }

  /**
   * Returns the value of {@code result}, or throws its failure.
   *
   * @param isWrite whether the request may take effect although the caller is interrupted
   */
  static <T extends @Nullable Object> T waitForResult(Future<T> result, boolean isWrite) {
    try {
      return result.get();
    } catch (InterruptedException e) {
      throw createInterrupted(e, isWrite);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    }
  }

  static SuretyException createInterrupted(InterruptedException cause, boolean sent) {
    Thread.currentThread().interrupt();
    return new SuretyException(0, "The thread was interrupted", sent, cause);
  }
}
