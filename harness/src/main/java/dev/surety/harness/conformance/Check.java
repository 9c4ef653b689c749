package dev.surety.harness.conformance;

import java.util.Locale;
import java.util.function.Consumer;

/** The checks, in the order in which they run. Each starts workers of its own. */
enum Check {
  HELLO(ConnectionChecks::checkHello),
  HANDSHAKE(ConnectionChecks::checkHandshake),
  HEARTBEATS(ConnectionChecks::checkHeartbeats),
  SILENCE(ConnectionChecks::checkSilence),
  LOST_CONNECTION(ConnectionChecks::checkLostConnection),
  NODE_RESTART(ConnectionChecks::checkNodeRestart),
  EVENTS(EventChecks::checkEvents),
  STATE_CHANGES(EventChecks::checkStateChanges),
  FAILED_EVENTS(EventChecks::checkFailedEvents),
  OBLIGATIONS(EventChecks::checkObligations),
  EMITTED_EVENTS(EventChecks::checkEmittedEvents),
  TIMERS(EventChecks::checkTimers),
  OUTCOMES(EventChecks::checkOutcomes),
  NUMBERS(EventChecks::checkNumbers),
  REBUILDING(EventChecks::checkRebuilding),
  LARGE_STATES(StateChecks::checkLargeStates),
  STATE_CACHE(StateChecks::checkStateCache),
  MIGRATION(StateChecks::checkMigration),
  UNKNOWN_FIELDS(StateChecks::checkUnknownFields),
  ROLLBACK(StateChecks::checkRollback),
  QUEUEING(SchedulingChecks::checkQueueing),
  HANGS(SchedulingChecks::checkHangs),
  SERIAL_ISOLATION(SchedulingChecks::checkSerialIsolation),
  EXCLUSIVE_ISOLATION(SchedulingChecks::checkExclusiveIsolation),
  WRITES_BEFORE_CRASH(SchedulingChecks::checkWritesBeforeCrash),
  DRAINING(SchedulingChecks::checkDraining),
  CRASHES(SchedulingChecks::checkCrashes);

  @SuppressWarnings("ImmutableEnumChecker") // Each is a static method.
  private final Consumer<Session> body;

  Check(Consumer<Session> body) {
    this.body = body;
  }

  /** Throws {@link RuleViolation} if the worker fails. */
  void runCheck(Session session) {
    body.accept(session);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
