package dev.surety.connectors;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.connectors.ResolverClient.ResolverException;
import dev.surety.core.port.Clock;
import dev.surety.core.port.CredentialStatus;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens that a node has from resolvers, only in memory. An account has at most one request at
 * a time, for all event loops. Thread-safe.
 *
 * <p>The cache takes a 64th of the heap, at about 350 bytes plus twice the token's length for each
 * account. A failed request is repeated after 0.25 to 10 s, and cached tokens stay in use
 * meanwhile.
 */
final class TokenCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(TokenCache.class);
  private static final long WARNING_INTERVAL_NS = Duration.ofMinutes(1).toNanos();
  private static final long ENTRY_OVERHEAD_BYTES = 320;

  /** For one change, which is more than the smallest entries that make room for the largest. */
  private static final int MAX_EVICTION_COUNT = 128;

  private static final long FIRST_RETRY_MS = 250;
  private static final long MAX_RETRY_MS = 8_000;

  /** A token is not used in the last quarter of its life, or in this time if that is less. */
  private static final Duration MAX_EXPIRY_MARGIN = Duration.ofMinutes(1);

  private static final Duration MIN_LIFETIME = Duration.ofMillis(100);

  /** One account's token, and the one before it, which a replayed response can still echo. */
  static final class Token {
    final String value;
    final String previousValue;
    final long fingerprint;
    final List<Long> digests;

    /** Its predecessor was rejected, and no request has got past the provider's check with it. */
    volatile boolean isUnproven;

    private final long resolvedNs;
    private long renewalNs;
    private long endNs;
    private boolean isRejected;

    private Token(ResolverClient.Reply reply, @Nullable Token previous, long nowNs, long validNs) {
      value = reply.token();
      previousValue =
          previous == null
              ? ""
              : previous.value.equals(value) ? previous.previousValue : previous.value;
      fingerprint =
          Secrets.computeFingerprint(new TreeMap<>(Map.of("account_id", reply.accountId())));
      digests = SecretDigests.listDigests(List.of(value));
      isUnproven = previous != null && previous.isRejected;
      resolvedNs = nowNs;
      renewalNs = nowNs + validNs / 4 * 3;
      endNs = nowNs + validNs;
    }
  }

  private static final class Resolver {
    final ResolverSettings settings;
    final ResolverClient client;
    final ResolverQueue queue = new ResolverQueue();

    /** Set while the last request has failed in a way that concerns every account. */
    String error = "";

    long nextWarningNs = Long.MIN_VALUE;

    Resolver(ResolverSettings settings) {
      this.settings = settings;
      client = new ResolverClient(settings);
    }
  }

  private record Key(Resolver resolver, String account) {}

  private static final class Entry {
    @Nullable Token token;
    String error = "";
    int failureCount;
    long retryNs = Long.MIN_VALUE;
    long byteCount;

    /** Not null from when a request is scheduled until it ends. */
    @Nullable List<Runnable> waiters;
  }

  private final long maxBytes;
  private final Map<ResolverSettings, Resolver> resolvers = new HashMap<>();

  /** In the order of their last use. */
  private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  private long byteCount;

  TokenCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized CredentialStatus getStatus(ResolverSettings settings, String account, Clock clock) {
    Key key = createKey(settings, account);
    Entry entry = entries.get(key);
    if (entry != null && entry.token != null && clock.getMonotonicNs() < entry.token.endNs) {
      return CredentialStatus.USABLE;
    }
    return new CredentialStatus(
        false, entry == null || entry.error.isEmpty() ? key.resolver.error : entry.error);
  }

  /** Returns the account's last token, also after it has expired. */
  synchronized @Nullable Token findLastToken(ResolverSettings settings, String account) {
    Entry entry = entries.get(createKey(settings, account));
    return entry == null ? null : entry.token;
  }

  /** Returns the token for a call, if it is valid. A use in its last quarter renews it. */
  synchronized @Nullable Token takeToken(ResolverSettings settings, String account, Clock clock) {
    Key key = createKey(settings, account);
    Entry entry = entries.get(key);
    long nowNs = clock.getMonotonicNs();
    if (entry == null || entry.token == null || nowNs >= entry.token.endNs) {
      return null;
    }
    Token token = entry.token;
    if (nowNs >= token.renewalNs && nowNs >= entry.retryNs) {
      scheduleRequest(key, entry, clock);
    }
    return token;
  }

  /** Calls {@code onDone} on any thread, after the account's next or current request. */
  synchronized void resolveToken(
      ResolverSettings settings, String account, Clock clock, Runnable onDone) {
    Key key = createKey(settings, account);
    Entry entry = entries.computeIfAbsent(key, unused -> new Entry());
    if (entry.token != null && clock.getMonotonicNs() < entry.token.endNs) {
      onDone.run(); // Another event loop has got it since the caller's check.
      return;
    }
    scheduleRequest(key, entry, clock).add(onDone);
    updateSize(key, entry);
  }

  /** Makes the next call resolve the account again. */
  synchronized void rejectToken(Token token) {
    token.isRejected = true;
    token.endNs = Long.MIN_VALUE;
  }

  /** Like {@link #rejectToken}, unless the resolver has just confirmed {@code token}. */
  synchronized void expireUnlessRecent(Token token, Clock clock) {
    if (clock.getMonotonicNs() - token.resolvedNs > MILLISECONDS.toNanos(MAX_RETRY_MS)) {
      token.endNs = Long.MIN_VALUE;
    }
  }

  /** Makes the next use renew {@code token}, which stays valid in case the resolver fails. */
  synchronized void renewEarly(Token token) {
    token.renewalNs =
        Math.min(token.renewalNs, token.resolvedNs + MILLISECONDS.toNanos(MAX_RETRY_MS));
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  private Key createKey(ResolverSettings settings, String account) {
    return new Key(resolvers.computeIfAbsent(settings, Resolver::new), account);
  }

  /** Returns the waiters of the request. */
  private List<Runnable> scheduleRequest(Key key, Entry entry, Clock clock) {
    if (entry.waiters != null) {
      return entry.waiters;
    }
    List<Runnable> waiters = new ArrayList<>(1);
    entry.waiters = waiters;
    long nowNs = clock.getMonotonicNs();
    boolean isRetry = entry.failureCount > 0;
    CompletableFuture.delayedExecutor(
            Math.max(nowNs, entry.retryNs) - nowNs, NANOSECONDS, Runnable::run)
        .execute(
            () -> {
              if (!key.resolver.queue.tryAddRequest(() -> runRequest(key, entry, clock), isRetry)) {
                recordFailure(
                    key,
                    entry,
                    clock,
                    new ResolverException("too many accounts wait for the resolver", true));
                finishRequest(key, entry);
              }
            });
    return waiters;
  }

  private boolean runRequest(Key key, Entry entry, Clock clock) {
    try {
      ResolverClient.Reply reply = key.resolver.client.requestToken(key.account);
      recordToken(key, entry, clock, reply, computeValidity(key.resolver.settings, reply, clock));
      return true;
    } catch (ResolverException e) {
      recordFailure(key, entry, clock, e);
      return false;
    } finally {
      finishRequest(key, entry);
    }
  }

  private static Duration computeValidity(
      ResolverSettings settings, ResolverClient.Reply reply, Clock clock) throws ResolverException {
    Duration ttl = Duration.ofMillis(Units.parseDurationMs(settings.cacheTtl()));
    if (reply.expiresAt().isEmpty()) {
      return ttl;
    }
    Duration lifetime =
        Duration.between(Instant.ofEpochMilli(clock.getWallMs()), reply.expiresAt().get());
    if (lifetime.compareTo(MIN_LIFETIME) < 0) {
      throw ResolverClient.createBadReply("has a token that expired at " + reply.expiresAt().get());
    }
    return min(ttl, lifetime.minus(min(lifetime.dividedBy(4), MAX_EXPIRY_MARGIN)));
  }

  private static Duration min(Duration first, Duration second) {
    return first.compareTo(second) <= 0 ? first : second;
  }

  private synchronized void recordToken(
      Key key, Entry entry, Clock clock, ResolverClient.Reply reply, Duration validity) {
    entry.token = new Token(reply, entry.token, clock.getMonotonicNs(), validity.toNanos());
    entry.error = "";
    entry.failureCount = 0;
    entry.retryNs = Long.MIN_VALUE;
    key.resolver.error = "";
  }

  private synchronized void recordFailure(
      Key key, Entry entry, Clock clock, ResolverException error) {
    long nowNs = clock.getMonotonicNs();
    long delayMs = Math.min(FIRST_RETRY_MS << Math.min(entry.failureCount++, 16), MAX_RETRY_MS);
    entry.retryNs =
        nowNs + MILLISECONDS.toNanos(delayMs + ThreadLocalRandom.current().nextLong(delayMs / 4));
    entry.error = String.valueOf(error.getMessage());
    key.resolver.error = error.isOutage ? entry.error : "";
    if (nowNs >= key.resolver.nextWarningNs) {
      key.resolver.nextWarningNs = nowNs + WARNING_INTERVAL_NS;
      LOGGER
          .atWarn()
          .addKeyValue("resolver", URI.create(key.resolver.settings.url()).getAuthority())
          .addKeyValue("error", entry.error)
          .log(
              "An account's token could not be resolved. Its calls wait, and the request is repeated");
    }
  }

  private void finishRequest(Key key, Entry entry) {
    List<Runnable> waiters;
    synchronized (this) {
      waiters = Objects.requireNonNull(entry.waiters);
      entry.waiters = null;
      updateSize(key, entry);
    }
    waiters.forEach(Runnable::run);
  }

  /** Evicts the entries that were used least recently, except those with a request. */
  private void updateSize(Key key, Entry entry) {
    entries.putLast(key, entry);
    byteCount -= entry.byteCount;
    entry.byteCount =
        ENTRY_OVERHEAD_BYTES
            + 2L * key.account.length()
            + (entry.token == null
                ? 0
                : entry.token.value.length() + entry.token.previousValue.length());
    byteCount += entry.byteCount;
    // An entry with a request moves to the end, so that no later eviction passes it again.
    for (int count = 0;
        count < MAX_EVICTION_COUNT && byteCount > maxBytes && entries.size() > 1;
        count++) {
      Map.Entry<Key, Entry> oldest = entries.pollFirstEntry();
      if (oldest.getValue().waiters == null && !oldest.getValue().equals(entry)) {
        byteCount -= oldest.getValue().byteCount;
      } else {
        entries.putLast(oldest.getKey(), oldest.getValue());
      }
    }
  }
}
