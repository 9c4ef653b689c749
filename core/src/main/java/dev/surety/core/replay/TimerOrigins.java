package dev.surety.core.replay;

import dev.surety.core.state.PartitionState;
import dev.surety.protocol.ProcessorDeployment;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerFired;

/** Decides whether newer code has set a fired timer. */
public final class TimerOrigins {
  private TimerOrigins() {}

  /** A timer from before feature version 2 counts as set by the version that was then running. */
  public static boolean isNewerTimer(
      PartitionState state, StreamRecord record, CodeRevision revision) {
    if (!record.hasTimerFired() || !state.hasCommitted(Rule.TIMER_ORIGINS)) {
      return false;
    }
    TimerFired timer = record.getTimerFired();
    if (timer.hasOrigin()) {
      return revision.isOlderThan(
          new CodeRevision(
              timer.getOrigin().getProcessorVersion(), timer.getOrigin().getBuildNumber()));
    }
    ProcessorDeployment deployment = state.getDeployment(timer.getProcessorId());
    return revision.version()
        < (deployment.hasVersionAtUpgrade()
            ? deployment.getVersionAtUpgrade()
            : state.getProcessor(timer.getProcessorId()).getVersion());
  }
}
