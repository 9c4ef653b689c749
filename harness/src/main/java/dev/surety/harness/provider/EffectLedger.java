package dev.surety.harness.provider;

import dev.surety.harness.provider.ProviderLogEntry.Result;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * The state of a mock provider: it keeps its contract and gives nothing beyond it. Each method is
 * atomic, and reads the clock under the lock so that lookups and commits are ordered by time.
 */
final class EffectLedger {
  enum State {
    ABSENT,
    PENDING,
    APPLIED,
    DECLINED,
    ABORTED
  }

  /** A key's state, as the provider reports it at nowMs. */
  record Report(State state, long nowMs) {}

  private static final class Entry {
    State state = State.ABSENT;
    long createdAtMs;
    long finishedAtMs = Long.MAX_VALUE;
    long keyStoredAtMs;
  }

  private final MockContract contract;
  private final LongSupplier clockMs;
  private final BiConsumer<Result, Effect> log;
  private final Map<String, Entry> entries = new HashMap<>();

  EffectLedger(MockContract contract, LongSupplier clockMs, BiConsumer<Result, Effect> log) {
    this.contract = contract;
    this.clockMs = clockMs;
    this.log = log;
  }

  /** The result of a commit. If {@code started}, the caller has to call {@link #finish} later. */
  record Commit(State state, boolean started) {}

  /**
   * Commits a send.
   *
   * @param deadlineMs the last instant at which the request may take effect
   * @return ABSENT if the deadline has passed and the key is not recognized
   */
  synchronized Commit commit(Effect effect, long deadlineMs, boolean declined) {
    long nowMs = clockMs.getAsLong();
    Entry entry = entries.get(effect.key());
    if (entry != null && isRecognized(entry, nowMs)) {
      return new Commit(entry.state, false);
    }
    if (nowMs > deadlineMs) {
      return new Commit(State.ABSENT, false);
    }
    if (entry == null) {
      entry = new Entry();
      entry.createdAtMs = nowMs;
      entries.put(effect.key(), entry);
    }
    entry.keyStoredAtMs = nowMs;
    if (contract.readyAfterMs() > 0) {
      entry.state = State.PENDING;
      return new Commit(State.PENDING, true);
    }
    finish(effect, declined);
    return new Commit(entry.state, false);
  }

  /** Completes a committed send. */
  synchronized void finish(Effect effect, boolean declined) {
    Entry entry = entries.get(effect.key());
    if (entry != null && entry.state != State.ABORTED) {
      // A decline is final even if declined_share has changed since.
      boolean refused = entry.state == State.DECLINED || (declined && entry.state != State.APPLIED);
      entry.state = refused ? State.DECLINED : State.APPLIED;
      entry.finishedAtMs = Math.min(entry.finishedAtMs, clockMs.getAsLong());
      log.accept(refused ? Result.DECLINED : Result.APPLIED, effect);
    }
  }

  /** Reports the state that the key had {@code lagMs} ago. */
  synchronized Report lookUp(String key, long lagMs) {
    long nowMs = clockMs.getAsLong();
    Entry entry = entries.get(key);
    long visibleAtMs = nowMs - lagMs;
    if (entry == null || entry.createdAtMs > visibleAtMs) {
      return new Report(State.ABSENT, nowMs);
    }
    return new Report(entry.finishedAtMs <= visibleAtMs ? entry.state : State.PENDING, nowMs);
  }

  synchronized Report abort(String key) {
    long nowMs = clockMs.getAsLong();
    Entry entry = entries.computeIfAbsent(key, _ -> new Entry());
    if (entry.state == State.ABSENT || entry.state == State.PENDING) {
      entry.state = State.ABORTED;
      entry.finishedAtMs = nowMs;
      log.accept(Result.ABORTED, Effect.ofKey(key));
    }
    return new Report(entry.state, nowMs);
  }

  /** An abort bars a key for good. Any other key is pruned after its retention. */
  private boolean isRecognized(Entry entry, long nowMs) {
    Long retentionMs = contract.keyRetentionMs();
    return entry.state == State.ABORTED
        || (retentionMs != null && nowMs - entry.keyStoredAtMs <= retentionMs);
  }
}
