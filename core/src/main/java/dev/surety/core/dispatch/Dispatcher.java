package dev.surety.core.dispatch;

import dev.surety.core.leader.IndexScanner;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.WorkBudget;
import dev.surety.core.port.WorkerLink;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.HostWaitReason;
import dev.surety.protocol.PartitionStatistics;
import dev.surety.protocol.ProcessorDefinition;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Pushes committed events to workers and turns their results into atomic commits. {@link HostTable}
 * finds the hosts that are behind, {@link HostScheduler} gives them turns, {@link HostSteps} sends
 * their deliveries, and {@link DeliveryTracker} passes the results to {@link ResultCommitter}.
 */
public final class Dispatcher {
  private final LeaderContext context;
  private final PartitionState state;
  private final SequencedSet<String> markedStreams = new LinkedHashSet<>();
  private final HostTable hosts;
  private final StateMerger merger;
  private final DeliveryTracker deliveries;
  private final RebuildDelays rebuildDelays;
  private final HostScheduler scheduler;
  private final RunningProcessorReporter reporter;

  /** The configuration for which the active workers were selected. Null if that is due again. */
  private @Nullable ClusterConfiguration selectionConfiguration;

  private long connectionCount;

  /** The next task starts after it, because a processor can use up a budget or fill the log. */
  private int lastQueueIndex;

  private boolean isWaitingForMemory;

  /**
   * @param onCommitSubmitted receives a commit's stream and outputs before the commit is proposed
   */
  public Dispatcher(
      LeaderContext context, BiConsumer<String, List<EventOutput>> onCommitSubmitted) {
    this.context = context;
    state = context.state();
    hosts = new HostTable(context);
    merger = new StateMerger(context);
    rebuildDelays = new RebuildDelays(context, hosts);
    deliveries =
        new DeliveryTracker(context, hosts, new ResultCommitter(hosts, merger, onCommitSubmitted));
    scheduler =
        new HostScheduler(
            context, hosts, new HostSteps(context, hosts, deliveries, rebuildDelays), merger);
    reporter = new RunningProcessorReporter(context, () -> selectionConfiguration = null);
  }

  public IndexScanner<?> getScanner() {
    return hosts.scanner;
  }

  public StateMerger getMerger() {
    return merger;
  }

  public int getBehindHostCount() {
    return hosts.getHostCount();
  }

  public int getParkedHostCount() {
    return hosts.queues.stream().mapToInt(queue -> queue.parkedHosts.getCount()).sum();
  }

  public void addStatistics(PartitionStatistics.Builder statistics) {
    statistics.setOmitsHosts(hosts.omitsHosts());
    for (ProcessorQueue queue : hosts.queues) {
      statistics.putProcessors(
          queue.processorId, ProcessorLag.measureLag(context, queue, deliveries.getDeliveries()));
    }
  }

  /** Returns why the processor of {@code checkpoint} is behind in {@code stream}. */
  public HostWaitReason getWaitReason(String stream, Checkpoint checkpoint) {
    return HostWaitReasons.getReason(context, hosts, stream, checkpoint);
  }

  public void markStream(String stream) {
    markedStreams.add(stream);
  }

  /** Removes a parked host that a skip has left with no event, which no mark would reach. */
  public void reviewParkedHost(String stream, String processorId) {
    hosts.unparkHost(new Host.Id(stream, processorId));
  }

  /** Removes the hosts of an erased stream that get no turn. The others find no checkpoint then. */
  public void reviewParkedHosts(String stream) {
    for (ProcessorQueue queue : List.copyOf(hosts.queues)) {
      reviewParkedHost(stream, queue.processorId);
      hosts.resumeHostAwaitingRerun(new Host.Id(stream, queue.processorId));
    }
  }

  /** Starts no rebuild of one host until {@link #endRebuildDelay}, or for a few seconds. */
  public void delayRebuild(String stream, String processorId) {
    rebuildDelays.startDelay(new Host.Id(stream, processorId));
  }

  public void endRebuildDelay(String stream, String processorId) {
    rebuildDelays.endDelay(new Host.Id(stream, processorId));
  }

  /** Starts nothing more for one host until {@link #resumePausedHost}. */
  public void pauseHost(String stream, String processorId) {
    hosts.setPausedId(new Host.Id(stream, processorId));
  }

  public void resumePausedHost() {
    hosts.resumePausedHost();
  }

  public void addWorker(WorkerLink worker) {
    long nowNs = context.getMonotonicNs();
    for (ProcessorDefinition processor : worker.getHello().getProcessorsList()) {
      hosts
          .getQueue(processor.getId())
          .workers
          .addWorker(worker, processor, connectionCount, nowNs);
    }
    connectionCount++;
    selectionConfiguration = null;
  }

  public void drainWorker(WorkerLink worker) {
    selectionConfiguration = null;
    for (ProcessorQueue queue : hosts.queues) {
      queue.workers.slots.forEach(slot -> slot.draining |= slot.worker.equals(worker));
    }
  }

  public void removeWorker(WorkerLink worker) {
    selectionConfiguration = null;
    for (ProcessorQueue queue : hosts.queues) {
      queue.workers.removeWorker(worker, connectionCount, context.getMonotonicNs());
    }
    deliveries.reassignDeliveries(worker, connectionCount);
  }

  /**
   * Follows a change of the workers or registrations. It must precede the next append and the next
   * delivery, so that the log has them on the right side of the change.
   */
  @SuppressWarnings("ReferenceEquality") // A configuration is immutable, and can be large.
  public void selectActiveWorkers() {
    if (selectionConfiguration == state.getConfiguration()) {
      return;
    }
    selectionConfiguration = state.getConfiguration();
    List<ProcessorDefinition> running = new ArrayList<>();
    for (ProcessorDefinition registered : state.getConfiguration().getProcessorsList()) {
      ProcessorQueue queue = hosts.getQueue(registered.getId());
      reporter.reportUpgradeBuilds(queue);
      queue.releaseHeldHosts();
      if (state.isStopped(registered.getId())) {
        // A pause is no absence, whose records would go to the types that the next deploy adds.
        if (!state.isRemoved(registered.getId())
            && state.getDeployment(registered.getId()).getPauseGeneration() > 0) {
          queue.workers.selectActiveSlots(state, registered);
          if (queue.workers.hasActiveSlot()) {
            running.add(registered);
          }
        }
        queue.workers.deactivateSlots();
        if (state.isRemoved(registered.getId())) {
          hosts.unparkHosts(queue);
        }
      } else if (queue.workers.selectActiveSlots(state, registered)) {
        hosts.unparkHosts(queue);
      }
      if (queue.workers.hasActiveSlot()) {
        running.add(registered);
        deliveries.reassignSilentDeliveries(queue, connectionCount);
      }
    }
    reporter.reportProcessors(running);
  }

  /** Returns the connected definition that gets events once it is registered, or null. */
  public @Nullable ProcessorDefinition findSuccessor(String processorId) {
    return hosts.getQueue(processorId).workers.getSuccessor();
  }

  public void handleStarted(WorkerLink worker, DeliveryStarted started) {
    deliveries.handleStarted(worker, started);
  }

  public void handleResult(WorkerLink worker, DeliveryResult result) {
    deliveries.handleResult(worker, result);
  }

  /**
   * Sends what credit allows. Returns whether it stopped only to give other work a turn. Call it at
   * least once a second, which also starts the retries of parked events.
   */
  public boolean dispatchEvents() {
    selectActiveWorkers();
    for (var work = new WorkBudget(state); !markedStreams.isEmpty() && !work.isExhausted(); ) {
      work.addCost(1);
      hosts.addHosts(markedStreams.removeFirst());
    }
    long nowNs = context.getMonotonicNs();
    var budget = new DispatchBudget(context);
    boolean unfinished = false;
    int queueCount = hosts.queues.size();
    int startIndex = lastQueueIndex + 1;
    for (int count = 0; count < queueCount; count++) {
      int index = (startIndex + count) % queueCount;
      ProcessorQueue queue = hosts.queues.get(index);
      advanceTime(queue, nowNs);
      if (!budget.isExhausted()) {
        unfinished |= scheduler.dispatchQueue(queue, budget);
        if (count == 0 || budget.isExhausted()) {
          lastQueueIndex = index;
        }
      }
    }
    isWaitingForMemory = budget.isMemoryExhausted();
    return !markedStreams.isEmpty()
        || (!isWaitingForMemory && (unfinished || budget.isExhausted()));
  }

  /**
   * Whether the last {@link #dispatchEvents} ended with a full pool, whose release wakes nobody.
   */
  public boolean isWaitingForMemory() {
    return isWaitingForMemory;
  }

  private void advanceTime(ProcessorQueue queue, long nowNs) {
    if (queue.workers.advanceTime(nowNs)) {
      queue.releaseHeldHosts();
      deliveries.reassignSilentDeliveries(queue, connectionCount);
    }
    if (queue.workers.canRetryParkedEvents()) {
      hosts.startDueRetries(queue, nowNs);
    }
  }
}
