package dev.surety.harness.bench;

/** A way in which one project can delay the others. */
enum Neighbor {
  /** One stream has 2,000 targets that never answer. */
  HANGING_TARGETS,
  /** One target always answers 429. */
  THROTTLED_TARGET,
  /** One stream has 100,000 obligations on distinct targets, whose calls take 8 s. */
  SLOW_CALLS,
  /** The same, while the quiet streams call another provider on the same origin. */
  SLOW_CALLS_SAME_ORIGIN,
  /** One stream has two events a second, with 9,000 obligations on distinct targets each. */
  FAN_OUT,
  /** 300 streams have a target that answers 503, and one has a backlog, under one rate limit. */
  FAILING_TARGETS,
  /** One stream has 64 writers of 1 MB events. */
  LARGE_EVENTS,
  /** One stream's calls get replies of 4 MB. */
  LARGE_REPLIES,
  /** A processor emits two events for each event of one stream. */
  EMIT_LOOP,
  /** A token with a prefix has uploads that never end, and tails that it does not read. */
  STALLED_CONNECTIONS,
  /** A processor hangs on 1,500 streams. */
  HANGING_PROCESSOR;

  /** Returns whether the quiet streams call the provider that has a rate limit. */
  boolean usesLimitedProvider() {
    return this == SLOW_CALLS_SAME_ORIGIN || this == FAILING_TARGETS;
  }

  boolean hasSlowCalls() {
    return this == SLOW_CALLS || this == SLOW_CALLS_SAME_ORIGIN;
  }
}
