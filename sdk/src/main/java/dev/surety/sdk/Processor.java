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
   *
   * <p>A retry goes to another worker if there is one, and the fourth failure parks the stream. An
   * absent worker is no failure, but a worker that is killed during eight tries in a row looks like
   * a crash. A parked event is retried after 2 s, and then at intervals that double up to a minute,
   * with at most two failing retries a second for each processor and partition. An event that ends
   * the JVM, exhausts the heap while it runs alone, or ignores the interrupt of its timeout is not
   * retried automatically.
   */
  void process(Event event, ProcessorContext context) throws Exception;

  /**
   * Converts one stream's state from a lower {@link ProcessorSpec#stateVersion}, if the processor
   * declares {@link StateChange#MIGRATE}. It runs before the stream's next event, and its changes
   * are committed atomically with that event's output. If either fails, nothing is committed, and
   * both are retried.
   *
   * <p>Both share one event's timeout and output limit, so convert a larger state over several
   * events. Keep the code for every earlier state version, also for one whose rebuild may not have
   * reached every stream. A stored field is unknown here if the class that read it lacks it.
   */
  default void migrateState(MigrationContext context) throws Exception {
    throw new UnsupportedOperationException(getClass().getName() + ": must override migrateState");
  }
}
