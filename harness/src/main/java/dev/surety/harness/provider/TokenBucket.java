package dev.surety.harness.provider;

/** A token bucket that starts full and holds one second of its rate. Not thread-safe. */
public final class TokenBucket {
  private double tokenCount = Double.MAX_VALUE;
  private long updatedAtMicros;

  /** Adds the tokens for the time since the last call. It has to precede a change of the rate. */
  void refillTokens(double tokensPerSecond, long nowMicros) {
    double refill = Math.max(0, nowMicros - updatedAtMicros) / 1e6 * tokensPerSecond;
    tokenCount = Math.min(Math.max(1, tokensPerSecond), tokenCount + refill);
    updatedAtMicros = nowMicros;
  }

  /** Takes a token if there is one at {@code nowMicros}. */
  public boolean tryAcquire(double tokensPerSecond, long nowMicros) {
    refillTokens(tokensPerSecond, nowMicros);
    if (tokenCount < 1) {
      return false;
    }
    tokenCount--;
    return true;
  }
}
