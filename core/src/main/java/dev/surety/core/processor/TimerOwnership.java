package dev.surety.core.processor;

import dev.surety.core.state.PartitionState;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.TimerFired;
import dev.surety.protocol.TimerOrigin;

/** Decides which builds may get a fired timer. */
public final class TimerOwnership {
  private TimerOwnership() {}

  /** Whether {@code build} has set the timer at {@code offset}, declares it, or was given it. */
  public static boolean acceptsTimer(
      PartitionState state, Checkpoint checkpoint, Build build, long offset, TimerFired timer) {
    return isOwner(state, build, timer)
        || Declarations.declaresTimer(build.definition(), timer.getName())
        || (checkpoint.getReleasedTimerOffset() == offset
            && checkpoint.getReleasedTimerBuildIdsList().contains(build.id()));
  }

  /** Whether {@code processor} declares its timers, and {@code name} is none of them. */
  public static boolean excludesTimer(ProcessorDefinition processor, String name) {
    return processor.getTimerNamesCount() > 0 && !Declarations.declaresTimer(processor, name);
  }

  /** A rollback can span the upgrade, and a higher version is known to be another build. */
  private static boolean isOwner(PartitionState state, Build build, TimerFired timer) {
    TimerOrigin origin = timer.getOrigin();
    if (origin.getBuildId() != 0) {
      return origin.getBuildId() == build.id();
    }
    int setterVersion =
        timer.hasOrigin()
            ? origin.getProcessorVersion()
            : state.getDeployment(timer.getProcessorId()).getVersionAtUpgrade();
    return setterVersion <= build.getVersion()
        && UpgradeBuilds.isUpgradeBuild(state, timer.getProcessorId(), build.id());
  }
}
