package dev.surety.core.dispatch;

/** The leader's view of one (stream, processor), which exists only while that is behind. */
final class Host {
  record Id(String stream, String processorId) {}

  final Id id;

  /**
   * Events below this offset were in flight when a worker was lost. Any of them may have killed it,
   * so they are delivered singly and traced.
   */
  long tracedUntilOffset;

  /** Events below this offset were in a rejected commit, and are delivered singly to find which. */
  long singleUntilOffset;

  /** The worker has no cached state, so the next delivery carries all of it. */
  boolean stateNeeded;

  Host(Id id) {
    this.id = id;
  }
}
