package dev.surety.cli;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;

/**
 * Drops the error that JRaft logs when a leader steps down before its first entry commits. That is
 * normal while nodes start or stop.
 */
public final class RaftLogFilter extends Filter<ILoggingEvent> {
  private static final String STEP_DOWN_MESSAGE =
      "Fail to run ConfigurationChangeDone, status: Status[EPERM<1008>: Leader stepped down].";

  @Override
  public FilterReply decide(ILoggingEvent event) {
    return STEP_DOWN_MESSAGE.equals(event.getFormattedMessage())
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }
}
