package dev.surety.examples;

import dev.surety.sdk.Obligation;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Creates obligations from the fields that all example events share. */
final class Obligations {
  private Obligations() {}

  static Obligation create(String provider, String target, Object payload, @Nullable Long ttlMs) {
    Obligation obligation = Obligation.of(provider, target, payload);
    return ttlMs == null ? obligation : obligation.withTtl(Duration.ofMillis(ttlMs));
  }
}
