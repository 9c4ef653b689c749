package dev.surety.harness.provider;

import dev.surety.harness.digest.Digests;
import dev.surety.harness.provider.Behavior.Ending;
import dev.surety.harness.provider.Behavior.Outage;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The log, limit and fault controls of one mock, whatever its wire format. Thread-safe. */
public final class MockContext {
  /** The call_timeout in every mock's configuration. */
  public static final long CALL_TIMEOUT_MS = 2_000;

  /** The latest that any mock commits a request after receiving it. */
  public static final long MAX_COMMIT_DELAY_MS = 8_000;

  private static final double NORMAL_QUANTILE_P99 = 2.326;

  /** Creates the context of each mock in a process. */
  public interface Factory {
    /**
     * @param behavior the initial behavior, whose limit the mock's YAML must also state
     */
    MockContext create(String name, Behavior behavior);
  }

  private final String name;
  private final Vertx vertx;
  private final ProviderLog log;
  private final long seed;
  private final Random random;
  private final Behavior initialBehavior;
  private final TokenBucket bucket = new TokenBucket();
  private final AtomicLong pendingCommitCount = new AtomicLong();
  private final Set<Condition> conditions = ConcurrentHashMap.newKeySet();
  private final Queue<ProxyReply> proxyReplies = new ConcurrentLinkedQueue<>();
  private volatile Behavior behavior;

  MockContext(String name, Behavior behavior, Vertx vertx, ProviderLog log, long seed) {
    this.name = name;
    this.initialBehavior = behavior;
    this.behavior = behavior;
    this.vertx = vertx;
    this.log = log;
    this.seed = seed;
    this.random = new Random(Digests.combine(seed, Digests.hashText(name)));
  }

  public String getName() {
    return name;
  }

  public Behavior getInitialBehavior() {
    return initialBehavior;
  }

  public Behavior getBehavior() {
    return behavior;
  }

  public synchronized void setBehavior(Behavior behavior) {
    if (this.behavior.requestsPerSecond() > 0) {
      bucket.refillTokens(this.behavior.requestsPerSecond(), WallClock.getEpochMicros());
    }
    this.behavior = behavior;
  }

  public void addCondition(Condition condition) {
    conditions.add(condition);
  }

  public void removeCondition(Condition condition) {
    conditions.remove(condition);
  }

  public boolean hasCondition(Condition condition) {
    return conditions.contains(condition);
  }

  /** Applies one reply to each of the next sends of an http mock. */
  public void addProxyReplies(ProxyReply... replies) {
    proxyReplies.addAll(List.of(replies));
  }

  @Nullable ProxyReply pollProxyReply() {
    return proxyReplies.poll();
  }

  public Random getRandom() {
    return random;
  }

  /** Call this under the lock that guards the change, so that the log has the true order. */
  public void log(Call call, Result result, Effect effect) {
    log.append(name, call, result, effect);
  }

  /**
   * Applies the outage and the limit to a request, and logs it if either refuses it.
   *
   * @param throttle writes the provider's reply to a request over the limit
   * @return true if the caller has to log and answer the request
   */
  public boolean admit(HttpServerRequest request, Call call, Effect effect, Runnable throttle) {
    Behavior current = behavior;
    if (current.outage() != Outage.NONE) {
      log(call, Result.UNAVAILABLE, effect);
      switch (current.outage()) {
        case STATUS_503 -> request.response().setStatusCode(503).end("outage");
        case STATUS_400 -> request.response().setStatusCode(400).end("invalid signature");
        case CONNECTION_CLOSED -> request.connection().close();
        case NO_REPLY, NONE -> {}
      }
      return false;
    }
    if (current.requestsPerSecond() > 0 && !takeToken(current.requestsPerSecond())) {
      log(call, Result.THROTTLED, effect);
      throttle.run();
      return false;
    }
    return true;
  }

  public Ending drawEnding() {
    Behavior current = behavior;
    if (current.ambiguousShare() == 0 || random.nextDouble() >= current.ambiguousShare()) {
      return Ending.NORMAL;
    }
    return current.endings().get(random.nextInt(current.endings().size()));
  }

  /** Draws from a log-normal distribution. */
  public long drawLatencyMs() {
    Behavior current = behavior;
    if (current.latencyMedianMs() == 0) {
      return 0;
    }
    double sigma =
        Math.log(current.latencyP99Ms() / current.latencyMedianMs()) / NORMAL_QUANTILE_P99;
    double latencyMs = current.latencyMedianMs() * Math.exp(sigma * random.nextGaussian());
    return Math.min(MAX_COMMIT_DELAY_MS, Math.round(latencyMs));
  }

  /** Draws the delay of an APPLIED_LATE commit: past the call timeout, and at most maxDelayMs. */
  public long drawLateDelayMs(long maxDelayMs) {
    return random.nextLong(Math.min(CALL_TIMEOUT_MS + 500, maxDelayMs), maxDelayMs + 1);
  }

  /** Gives the same answer for a key as long as declined_share is unchanged. */
  public boolean isDeclined(String key) {
    double share = behavior.declinedShare();
    return share > 0 && (Digests.combine(seed, Digests.hashText(key)) >>> 11) * 0x1p-53 < share;
  }

  /** Runs a task that may cause an effect. The checker waits until no such task is pending. */
  public void scheduleCommit(long delayMs, Runnable task) {
    pendingCommitCount.incrementAndGet();
    schedule(
        delayMs,
        () -> {
          try {
            task.run();
          } finally {
            pendingCommitCount.decrementAndGet();
          }
        });
  }

  public void schedule(long delayMs, Runnable task) {
    if (delayMs <= 0) {
      task.run();
    } else {
      vertx.setTimer(delayMs, _ -> task.run());
    }
  }

  /** Sends a JSON reply, or what {@code ending} leaves of it. */
  public void reply(HttpServerRequest request, Ending ending, int status, String json) {
    HttpServerResponse response = request.response();
    if (response.closed()) {
      return;
    }
    response.putHeader("content-type", "application/json");
    switch (ending) {
      case NORMAL, APPLIED_LATE ->
          response
              .setStatusCode(status)
              .end(json + " ".repeat(json.isEmpty() ? 0 : behavior.replyPaddingBytes()));
      case APPLIED_THEN_500 -> response.setStatusCode(500).end("{\"error\":\"internal\"}");
      case STALLED_BODY ->
          response
              .setStatusCode(status)
              .setChunked(true)
              .write(json.substring(0, json.length() / 2));
      case APPLIED_WITHOUT_REPLY, DROPPED -> {
        if (random.nextBoolean()) {
          request.connection().close();
        }
      }
    }
  }

  public long getPendingCommitCount() {
    return pendingCommitCount.get();
  }

  private synchronized boolean takeToken(double requestsPerSecond) {
    return bucket.tryAcquire(requestsPerSecond, WallClock.getEpochMicros());
  }
}
