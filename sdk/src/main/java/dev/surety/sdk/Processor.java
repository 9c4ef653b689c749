package dev.surety.sdk;

/**
 * Reacts to the events of streams. An implementation is a public class with a public constructor
 * without parameters and a {@link ProcessorSpec} annotation.
 *
 * <p>One instance serves all streams, on several threads. The events of one stream arrive one at a
 * time, in offset order. Keep per-stream data in the context's state, never in a field.
 *
 * <p>{@link #process} may be called more than once for an event, but the output of exactly one call
 * is committed. It must therefore cause side effects only through {@link
 * ProcessorContext#recordObligation}. It need not be deterministic.
 */
public interface Processor {
  /**
   * Handles one event. If this method throws or times out, its output is discarded and the event is
   * retried. Repeated failures park this processor on this stream.
   */
  void process(Event event, ProcessorContext context) throws Exception;

  /**
   * Converts one stream's state from a lower {@link ProcessorSpec#stateVersion}, if the processor
   * declares {@link StateChange#MIGRATE}. It runs before the stream's next event, and its changes
   * are committed atomically with that event's output. If either fails, nothing is committed, and
   * both are retried.
   */
  default void migrateState(MigrationContext context) throws Exception {
    throw new UnsupportedOperationException(getClass().getName() + ": must override migrateState");
  }
}
