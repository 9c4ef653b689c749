package dev.surety.core.dispatch;

import dev.surety.core.leader.LeaderContext;
import dev.surety.protocol.Command;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RecordUpgradeBuilds;
import dev.surety.protocol.SetRunningProcessors;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Commits which processors have a worker at this leader. A record that is appended while a
 * processor has none is left for the next code that runs, whatever that declares.
 */
final class RunningProcessorReporter {
  private final LeaderContext context;
  private final Runnable onApplied;

  /** The processors whose RecordUpgradeBuilds is in flight. */
  private final Set<String> upgradingIds = new HashSet<>();

  private List<ProcessorDefinition> lastSubmitted = List.of();
  private int pendingCount;

  /**
   * @param onApplied must cause another report, since a registration may have preceded the command
   */
  RunningProcessorReporter(LeaderContext context, Runnable onApplied) {
    this.context = context;
    this.onApplied = onApplied;
  }

  /** Submits {@code running}, a sublist of the registered processors, unless the log has it. */
  void reportProcessors(List<ProcessorDefinition> running) {
    if (running.equals(pendingCount > 0 ? lastSubmitted : listCommittedProcessors())) {
      return;
    }
    lastSubmitted = running;
    pendingCount++;
    context
        .batcher()
        .submit(
            Command.newBuilder()
                .setSetRunningProcessors(
                    SetRunningProcessors.newBuilder().addAllProcessors(running)),
            result -> {
              pendingCount--;
              onApplied.run();
            });
  }

  /**
   * Submits the builds that run at the upgrade, once the processor has a worker. A worker of this
   * release can connect just after it, so those of earlier releases take precedence.
   */
  void reportUpgradeBuilds(ProcessorQueue queue) {
    String id = queue.processorId;
    if (!context.state().getDeployment(id).getAwaitsUpgradeBuilds()
        || queue.workers.slots.isEmpty()
        || !upgradingIds.add(id)) {
      return;
    }
    List<WorkerSlot> earlierSlots =
        queue.workers.slots.stream().filter(slot -> slot.legacy).toList();
    RecordUpgradeBuilds.Builder builds =
        RecordUpgradeBuilds.newBuilder()
            .setProcessorId(id)
            .addAllBuildIds(
                (earlierSlots.isEmpty() ? queue.workers.slots : earlierSlots)
                    .stream().map(slot -> slot.build.id()).distinct().toList());
    context
        .batcher()
        .submit(
            Command.newBuilder().setRecordUpgradeBuilds(builds),
            result -> {
              upgradingIds.remove(id);
              onApplied.run();
            });
  }

  private List<ProcessorDefinition> listCommittedProcessors() {
    return context.state().getConfiguration().getProcessorsList().stream()
        .filter(processor -> !context.state().isAbsent(processor.getId()))
        .toList();
  }
}
