package dev.surety.core.dispatch;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.processor.Builds;
import dev.surety.protocol.Command;
import dev.surety.protocol.ConnectedBuild;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RecordBuilds;
import dev.surety.protocol.SetRunningProcessors;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Commits which processors have a worker at this leader. A record that is appended while a
 * processor has none is left for the next code that runs, whatever that declares.
 */
final class RunningProcessorReporter {
  private final LeaderContext context;
  private final Runnable onApplied;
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
   * Submits the builds that the log lacks, once for each slot. Their workers' start times order
   * them, because each node has its own order of connections.
   *
   * @param slots of registered processors, in the order in which each processor's workers connected
   */
  void reportBuilds(List<WorkerSlot> slots) {

    Map<ConnectedBuild, Long> startTimesMs = new LinkedHashMap<>();
    for (WorkerSlot slot : slots.stream().filter(each -> !each.buildReported).toList()) {
      if (slot.buildId != 0 && slot.getRevision(context.state()).buildNumber() == 0) {
        startTimesMs.merge(
            ConnectedBuild.newBuilder()
                .setProcessorId(slot.processor.getId())
                .setVersion(slot.processor.getVersion())
                .setBuildId(slot.buildId)
                .build(),
            slot.worker.getHello().getStartedAtMs(),
            Math::min);
      }
      slot.buildReported = true;
    }
    if (!startTimesMs.isEmpty()) {
      List<ConnectedBuild> builds = Builds.sortByStartTime(startTimesMs);
      context
          .batcher()
          .submit(
              Command.newBuilder().setRecordBuilds(RecordBuilds.newBuilder().addAllBuilds(builds)),
              result -> onApplied.run());
    }
  }

  private List<ProcessorDefinition> listCommittedProcessors() {
    return context.state().getConfiguration().getProcessorsList().stream()
        .filter(processor -> !context.state().isAbsent(processor.getId()))
        .toList();
  }
}
