package dev.surety.sdk;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares a {@link Processor}. A worker runs every class in its jar that has this annotation.
 *
 * <p>A worker refuses to start for a public processor without the annotation, a duplicate id, two
 * builds of one class, or a jar without a processor. It scans every class file, unless {@code
 * META-INF/services/dev.surety.sdk.Processor} lists the classes to run. The class files identify
 * the build.
 */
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
   *
   * <p>It is also required for a change of {@link #timerNames} or {@link #onStateVersionChange},
   * except to declare them for the first time. A lower version takes over once it has been the
   * highest for 5 s. Events wait meanwhile, unless both have the same event types and state
   * version.
   */
  int version() default 1;

  /**
   * The format of the state. A higher one needs {@link #onStateVersionChange}. After a rollback, a
   * stream whose state has a higher one is parked.
   */
  int stateVersion() default 1;

  /** What happens to a state of a lower {@link #stateVersion}. */
  StateChange onStateVersionChange() default StateChange.UNDECLARED;

  /**
   * Exact event types, or prefixes that end in {@code *}. The runtime's own types, such as {@link
   * Outcome#EVENT_TYPE}, match only a pattern that starts with {@code surety.}. Timers arrive
   * whatever this lists.
   */
  String[] eventTypes() default "*";

  /**
   * The timers that this code sets and handles: exact names, or prefixes that end in {@code *}. A
   * timer that another build has set arrives only if its name matches, and otherwise parks its
   * stream. {@link ProcessorContext#setTimer} refuses a name that does not match. Without this
   * element it does so only in the test kit.
   */
  String[] timerNames() default {};

  /**
   * The most events that one worker passes to this processor at once, for instance the size of its
   * connection pool. Further events wait, without a timeout. By default thousands can block at
   * once.
   *
   * <p>An event that has timed out no longer counts.
   */
  int maxConcurrency() default Integer.MAX_VALUE;
}
