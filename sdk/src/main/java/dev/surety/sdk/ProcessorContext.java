package dev.surety.sdk;

import java.time.Instant;

/**
 * One processor's state in one stream, and its output for one event. All of it is committed
 * atomically with the cursor after {@link Processor#process} returns, or none of it is. A context
 * is valid only during that call and is not thread-safe.
 *
 * <p>The runtime counts milliseconds. It rounds due times, not-before times and TTLs up, so that
 * none takes effect early.
 */
public interface ProcessorContext extends ProcessorState {
  /** Requests a side effect, which reaches exactly one {@link Outcome}. */
  void recordObligation(Obligation obligation);

  /**
   * Withdraws this processor's open obligation with {@code supersedeKey}, if there is one. Its
   * outcome shows whether that was in time. An obligation with this key from the current event is
   * removed from the output instead, and has no outcome.
   */
  void cancelObligation(String supersedeKey);

  /**
   * Appends an event to this stream. It reaches every processor that follows {@code type}.
   *
   * <p>An event fails once its emitted and sent descendants have emitted 100,000 events. An
   * operator's retry restarts that count, and each timer and outcome has its own.
   */
  void emitEvent(String type, Object data);

  /**
   * Appends an event to {@code stream} exactly once, after this stream's earlier events for it. It
   * is an obligation at the provider {@code surety.streams}, which cannot expire or be cancelled.
   *
   * <p>The event keeps its source's time and trace. With an archive, one pair of streams carries at
   * most 2,048 events or about 4 MiB for each upload, of which there are up to ten a second.
   */
  void sendEvent(String stream, String type, Object data);

  /**
   * Sets a durable timer, and replaces this processor's timer with {@code name} in this stream.
   *
   * @param name must match {@link ProcessorSpec#timerNames}
   */
  void setTimer(String name, Instant dueAt);

  /** Like {@link #setTimer(String, Instant)}, with a value for {@link Timer#data}. */
  void setTimer(String name, Instant dueAt, Object data);

  /** Cancels a timer. If it has already fired, its event still arrives. */
  void cancelTimer(String name);

  /**
   * Returns whether the event is imported, or replayed to rebuild the state. Only state changes are
   * kept then, so a processor needs this only to omit work of its own, such as logging.
   */
  boolean isRebuilding();
}
