package dev.surety.core.dispatch;

import dev.surety.core.processor.Build;
import dev.surety.core.processor.Failures;
import dev.surety.core.processor.StateRebuilds;
import dev.surety.core.processor.TrimmedHistory;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StateChange;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a ready host's next step, and the build for it, from what the checkpoint has recorded and
 * what each active build declares. It changes nothing.
 */
final class HostPlanner {
  /** If the active builds differ, the earliest of their steps is taken. */
  enum Step {
    DELIVER,
    /** The build was the last to fail at the event, and has tries left or is due for a retry. */
    REPEAT,
    /** The build has failed at the event before another one did. */
    REPEAT_ON_EARLIER_BUILD,
    /** Moves the cursor over records that are no events of the build, which needs no state. */
    PASS_RECORDS,
    REBUILD,
    /** Precedes PARK, or two builds would replace each other's failure without end. */
    STAY_PARKED,
    PARK,
    /** Waits for the next selection of workers, which follows each change of the registration. */
    DEFER;

    boolean needsCredit() {
      return this == DELIVER || this == REPEAT || this == REPEAT_ON_EARLIER_BUILD;
    }
  }

  /**
   * @param reason for {@link Step#PARK}
   */
  record Plan(Step step, Build build, FailureReason reason) {
    Plan(Step step, Build build) {
      this(step, build, FailureReason.FAILURE_REASON_UNSPECIFIED);
    }
  }

  private final PartitionState state;
  private final Host host;
  private final WorkerPool workers;
  private final Set<Build> builds;
  private final StreamKeys keys;
  private final Checkpoint checkpoint;

  HostPlanner(PartitionState state, Host host, StreamKeys keys, Checkpoint checkpoint) {
    this.state = state;
    this.host = host;
    workers = host.queue.workers;
    builds = workers.selectGroup(host, checkpoint).slotsByBuild().keySet();
    this.keys = keys;
    this.checkpoint = checkpoint;
  }

  /** Whether a delivery to {@code build} has to migrate the state. */
  static boolean needsMigration(Checkpoint checkpoint, Build build) {
    return checkpoint.getStateVersion() < build.definition().getStateVersion()
        && hasState(checkpoint);
  }

  /** Returns a plan for {@code preferred}, unless another active build has a better one. */
  Plan choosePlan(Build preferred) {
    if (state.getDeployment(checkpoint.getProcessorId()).getAwaitsUpgradeBuilds()) {
      return new Plan(Step.DEFER, preferred); // The command that records them is in flight.
    }
    Plan best = planBuild(preferred);
    if (builds.size() > 1) {
      for (Build build : builds) {
        if (build.id() == checkpoint.getRebuildingBuildId()) {
          best = planBuild(build); // Two builds that restarted each other would never finish.
          break;
        }
        Plan plan =
            best.step() == Step.DELIVER || build.equals(preferred) ? best : planBuild(build);
        best = plan.step().compareTo(best.step()) < 0 ? plan : best;
      }
    }
    return deferUnlessRegistered(best);
  }

  /** Returns the plan for a {@code blocker} that a delivery has found at the cursor. */
  Plan planBlockedEvent(Build build, FailureReason blocker) {
    return deferUnlessRegistered(planPark(build, blocker));
  }

  /** Reads up to the first event of {@code build}. */
  DeliveryReader.Range readFirstEvent(Build build, Delivery.Builder delivery) {
    return DeliveryReader.readEvents(state, keys, checkpoint, build, 1, delivery);
  }

  /**
   * A higher version can connect before its registration arrives, which may end the cause of a
   * park. A standby would void the tries or the rebuild of the registered version while that
   * restarts.
   */
  private Plan deferUnlessRegistered(Plan plan) {
    if (workers.isCanary(plan.build())) {
      return plan;
    }
    int version = plan.build().getVersion();
    ProcessorFailure failure = checkpoint.getFailure();
    int registeredVersion = state.getProcessor(checkpoint.getProcessorId()).getVersion();
    if (version > registeredVersion && plan.step() == Step.PARK) {
      return new Plan(Step.DEFER, plan.build());
    }
    if (version >= registeredVersion
        || (plan.step().needsCredit()
            && !StateRebuilds.isUnfinished(checkpoint)
            && failure.getProcessorVersion() <= version)) {
      return plan;
    }
    return new Plan(failure.getParked() ? Step.STAY_PARKED : Step.DEFER, plan.build());
  }

  private Plan planBuild(Build build) {
    if (TrimmedHistory.preventsDelivery(state, keys, checkpoint)) {
      return planPark(build, FailureReason.FAILURE_REASON_HISTORY_TRIMMED);
    }
    Plan plan = planWithHistory(build);
    return plan.step() == Step.REBUILD
            && TrimmedHistory.preventsRebuild(state, keys, checkpoint.getProcessorId())
        ? planPark(build, FailureReason.FAILURE_REASON_HISTORY_TRIMMED)
        : plan;
  }

  private Plan planWithHistory(Build build) {
    if (checkpoint.getRebuildRequired()
        || (StateRebuilds.isUnfinished(checkpoint) && !canContinueRebuild(build))) {
      return planRestart(build);
    }
    if (state.needsRebuild(checkpoint)) {
      return planDueRebuild(build);
    }
    FailureReason blocker = findStateBlocker(build);
    if (blocker == null) {
      return planEvent(build);
    }
    Plan park = planPark(build, blocker);
    Delivery.Builder delivery = Delivery.newBuilder();
    return park.step() == Step.PARK
            && readFirstEvent(build, delivery).endOffset() > checkpoint.getCursor()
            && delivery.getEventsCount() == 0
        ? new Plan(Step.PASS_RECORDS, build)
        : park;
  }

  /** Plans the rebuild for the registered state version, which not every build has to declare. */
  private Plan planDueRebuild(Build build) {
    if (Declarations.allowsRebuild(build.definition())
        || !state.hasCommitted(Rule.DECLARED_STATE_CHANGES)) {
      return new Plan(Step.REBUILD, build);
    }
    if (build.definition().getOnStateVersionChange() == StateChange.STATE_CHANGE_MIGRATE) {
      return new Plan(Step.DEFER, build); // Its worker has arrived before its registration.
    }
    // No commit would clear the failure of an idle stream once the rebuild is no longer due.
    return checkpoint.getCursor() < checkpoint.getPendingEnd()
        ? planPark(build, FailureReason.FAILURE_REASON_LOWER_STATE_VERSION)
        : new Plan(Step.STAY_PARKED, build);
  }

  /** A rebuild that feature version 2 began names no build. */
  private boolean canContinueRebuild(Build build) {
    return checkpoint.getStateVersion() == build.definition().getStateVersion()
        && (checkpoint.getRebuildingBuildId() == 0
            ? !StateRebuilds.mayLackState(state, checkpoint, build)
            : checkpoint.getRebuildingBuildId() == build.id());
  }

  /** Plans a rebuild that is requested, or that another build has left unfinished. */
  private Plan planRestart(Build build) {
    ProcessorDefinition definition = build.definition();
    // Release 0.3.0 promised this rebuild to code that could declare nothing.
    if (!checkpoint.hasRebuildingVersion()
        && definition.getOnStateVersionChange() != StateChange.STATE_CHANGE_MIGRATE) {
      return new Plan(Step.REBUILD, build);
    }
    boolean isRequested =
        checkpoint.getRebuildRequired()
            && checkpoint.hasRebuildingVersion()
            && checkpoint.getRebuildingVersion() == build.getVersion();
    if (hasHigherState(build) && !isRequested) {
      return planPark(build, FailureReason.FAILURE_REASON_HIGHER_STATE_VERSION);
    }
    return Declarations.allowsRebuild(definition) || checkpoint.getRebuildingBuildId() == build.id()
        ? new Plan(Step.REBUILD, build)
        : planPark(build, FailureReason.FAILURE_REASON_UNFINISHED_REBUILD);
  }

  /** Returns why {@code build} cannot run on the stored state, or null. */
  private @Nullable FailureReason findStateBlocker(Build build) {
    if (hasHigherState(build)) {
      return FailureReason.FAILURE_REASON_HIGHER_STATE_VERSION;
    }
    if (StateRebuilds.mayLackState(state, checkpoint, build)) {
      return FailureReason.FAILURE_REASON_STATE_REBUILT;
    }
    return needsMigration(checkpoint, build)
            && build.definition().getOnStateVersionChange() != StateChange.STATE_CHANGE_MIGRATE
        ? FailureReason.FAILURE_REASON_LOWER_STATE_VERSION
        : null;
  }

  private boolean hasHigherState(Build build) {
    return checkpoint.getStateVersion() > build.definition().getStateVersion()
        && hasState(checkpoint);
  }

  private Plan planEvent(Build build) {
    ProcessorFailure failure = checkpoint.getFailure();
    boolean hasFailed = hasFailed(build, FailureReason.FAILURE_REASON_EVENT_FAILED);
    if (hasFailed && failure.getParked() && !host.isRetrying()) {
      return new Plan(Step.STAY_PARKED, build);
    }
    if (checkpoint.hasRerunVersion() && !workers.supportsRerun()) {
      return planPark(build, FailureReason.FAILURE_REASON_RERUN_UNSUPPORTED);
    }
    // Otherwise the delivery finds the blocker, which saves a read for each host.
    if (builds.size() > 1
        && (checkpoint.hasFailure()
            || state.log.getStoredRecord(keys, checkpoint.getCursor()).hasTimerFired())) {
      DeliveryReader.Range range = readFirstEvent(build, Delivery.newBuilder());
      if (range.endOffset() == checkpoint.getCursor() && range.blocker() != null) {
        return planPark(build, range.blocker());
      }
    }
    if (!hasFailed) {
      return new Plan(Step.DELIVER, build);
    }
    List<Long> failedIds = failure.getFailedBuildIdsList();
    return new Plan(
        failedIds.isEmpty() || failedIds.getLast() == build.id()
            ? Step.REPEAT
            : Step.REPEAT_ON_EARLIER_BUILD,
        build);
  }

  /**
   * An operator's decision goes to the last build of a failure, so that has to be a running one.
   */
  private Plan planPark(Build build, FailureReason reason) {
    ProcessorFailure failure = checkpoint.getFailure();
    List<Long> failedIds = failure.getFailedBuildIdsList();
    boolean isRecorded =
        hasFailed(build, reason)
            && failure.getParked()
            && failure.getEventOffset() == checkpoint.getCursor()
            && failure.getProcessorVersion() == build.getVersion()
            && (failedIds.isEmpty() || failedIds.getLast() == build.id());
    return new Plan(isRecorded ? Step.STAY_PARKED : Step.PARK, build, reason);
  }

  private boolean hasFailed(Build build, FailureReason reason) {
    return Failures.listsBuild(state, checkpoint, build.getVersion(), build.id())
        && Failures.getReason(checkpoint.getFailure()) == reason;
  }

  /** A checkpoint keeps epoch 0 until code has run on it, and so fits any state version. */
  private static boolean hasState(Checkpoint checkpoint) {
    return checkpoint.getEpoch() != 0;
  }
}
