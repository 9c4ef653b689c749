package dev.surety.sdk;

/** What a higher {@link ProcessorSpec#stateVersion} does to the stored state. */
public enum StateChange {
  /** A worker with a higher state version exits, and a rerun is refused. */
  UNDECLARED,

  /** {@link Processor#migrateState} converts each stream's state before the stream's next event. */
  MIGRATE,

  /**
   * Declares that the state depends only on the stream's events, and on no clock, random number or
   * database. Each stream's state is discarded and rebuilt from history, which records no
   * obligation, emits no event and changes no timer. A rerun needs this too.
   *
   * <p>It also declares that this code leaves no work pending that earlier code has done for the
   * same events. Otherwise the next event repeats that work, so use {@link #MIGRATE}.
   *
   * <p>The history begins at the processor's start position. Skipped events stay skipped, and
   * timers that {@link ProcessorSpec#timerNames} omits are left out.
   */
  REBUILD
}
