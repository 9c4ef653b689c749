package dev.surety.sdk;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Declares a {@link Processor}. A worker runs every class in its jar that has this annotation. */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface ProcessorSpec {
  /**
   * The permanent identity of the processor's cursors, state and idempotency keys. A changed id is
   * a new processor, which repeats the effects of the old one if it starts at the earliest event.
   */
  String id();

  /** Where the processor starts in existing streams. It cannot change after the first deploy. */
  StartPosition start();

  /**
   * The highest version that has a worker gets the events, and retries the streams that another
   * version parked. A new version is required for any change of {@link #stateVersion} or {@link
   * #eventTypes}.
   */
  int version() default 1;

  /**
   * A changed state version, higher or lower, discards each stream's state and rebuilds it from
   * history. The rebuild records no obligation, emits no event and changes no timer.
   */
  int stateVersion() default 1;

  /**
   * Exact event types, or prefixes that end in {@code *}. The runtime's own types, such as {@link
   * Outcome#EVENT_TYPE}, match only a pattern that starts with {@code surety.}. The processor's own
   * timers always arrive.
   */
  String[] eventTypes() default "*";

  /**
   * The most events that one worker passes to this processor at once, for instance the size of its
   * connection pool. Further events wait, without a timeout. By default thousands can block at
   * once.
   */
  int maxConcurrency() default Integer.MAX_VALUE;
}
