package dev.surety.core.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.dispatch.Host.State;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.WorkBudget;
import dev.surety.core.port.WorkerLink;
import dev.surety.protocol.Command;
import dev.surety.protocol.CountLostDeliveries;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.HeapSizes;
import dev.surety.protocol.StateEntry;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** The deliveries in flight, each until it has a result, is declined or is lost with its worker. */
final class DeliveryTracker {
  /**
   * Workers that are killed together close their connections up to about this far apart. A delivery
   * that moved from one to the next would be lost again.
   */
  private static final long REDELIVERY_DELAY_MS = 200;

  private static final long EMPTY_RESULT_BACKOFF_MS = 10;

  /** How long other workers are preferred to one that has declined a delivery. */
  private static final long DECLINE_DURATION_MS = 1000;

  /** A declined delivery waits 1 ms longer for each time it has this size. */
  private static final int DECLINED_BYTES_PER_MS = 10 << 10;

  /** Further results read their stored entries again. */
  private static final int MAX_STORED_ENTRY_BYTES = 4 << 20;

  private final LeaderContext context;
  private final HostTable hosts;
  private final ResultCommitter committer;

  /** By epoch, in the order in which they were sent. */
  private final Map<Long, PendingDelivery> deliveries = new LinkedHashMap<>();

  private long storedEntryBytes;

  DeliveryTracker(LeaderContext context, HostTable hosts, ResultCommitter committer) {
    this.context = context;
    this.hosts = hosts;
    this.committer = committer;
  }

  Collection<PendingDelivery> getDeliveries() {
    return deliveries.values();
  }

  /**
   * @param storedEntries were read for the delivery, and its result is compared with them
   */
  void addDelivery(long epoch, PendingDelivery delivery, List<StateEntry> storedEntries) {
    long byteCount = measureEntries(storedEntries);
    if (storedEntryBytes + byteCount
        <= context.settings().memory().scaleLimit(MAX_STORED_ENTRY_BYTES)) {
      delivery.storedEntries = storedEntries;
      storedEntryBytes += byteCount;
    }
    delivery.host.enterState(State.DELIVERED);
    delivery.takeCredit();
    deliveries.put(epoch, delivery);
  }

  void handleStarted(WorkerLink worker, DeliveryStarted started) {
    PendingDelivery delivery = deliveries.get(started.getEpoch());
    if (delivery != null && delivery.slot.worker.equals(worker)) {
      delivery.markStarted();
    }
  }

  void handleResult(WorkerLink worker, DeliveryResult result) {
    PendingDelivery delivery = deliveries.get(result.getEpoch());
    if (delivery == null || !delivery.slot.worker.equals(worker)) {
      return; // From an earlier term, or the delivery was reassigned.
    }
    deliveries.remove(result.getEpoch());
    List<StateEntry> storedEntries = takeStoredEntries(delivery);
    delivery.credit.adaptWindow(delivery, result);
    Host host = delivery.host.leaveState(State.DELIVERED);
    String resultError = delivery.findResultError(result);
    boolean isEmpty = result.getProcessedCount() == 0 && result.getError().isEmpty();
    if (resultError == null && isEmpty && !result.getStateNeeded()) {
      handleDecline(delivery);
      return;
    }
    delivery.returnCredit();
    context.usage().recordDelivery(host.id.stream(), delivery.sentNs);
    if (resultError != null) {
      committer.handleInvalidResult(delivery, result, resultError);
    } else if (result.getStateNeeded()) {
      host.stateNeeded = true;
      hosts.restoreHost(host);
    } else {
      committer.commitResult(delivery, result, storedEntries);
    }
  }

  /**
   * @param connectionCount the connection index of the next worker
   */
  void reassignDeliveries(WorkerLink closedWorker, long connectionCount) {
    reassignDeliveries(
        delivery -> delivery.slot.worker.equals(closedWorker),
        REDELIVERY_DELAY_MS,
        connectionCount);
  }

  /** An event that runs alone stays, because only the end of the connection can blame it. */
  void reassignSilentDeliveries(ProcessorQueue queue, long connectionCount) {
    if (queue.workers.slots.stream().anyMatch(slot -> slot.silent)
        && queue.workers.hasResponsiveSlot()) {
      reassignDeliveries(
          each -> each.host.queue.equals(queue) && each.slot.silent && !each.isRunningAlone(),
          /* delayMs= */ 0,
          connectionCount);
    }
  }

  private void reassignDeliveries(
      Predicate<PendingDelivery> isLost, long delayMs, long connectionCount) {
    List<PendingDelivery> lost = deliveries.values().stream().filter(isLost).toList();
    long suspectCount = lost.stream().filter(each -> each.level != SuspectRange.Level.NONE).count();
    deliveries.values().removeIf(isLost);
    countRolloutLosses(lost);
    var budget = new WorkBudget(context.state());
    // Each goes to the front of its queue, so the oldest has to be the last.
    for (PendingDelivery delivery : lost.reversed()) {
      takeStoredEntries(delivery);
      delivery.returnCredit();
      Host host = delivery.host.leaveState(State.DELIVERED);
      if (delivery.slot.draining) { // The worker was told to stop, so no event is suspected.
        if (budget.isExhausted()) {
          hosts.restoreHostAfter(host, 0);
        } else {
          hosts.restoreHost(host);
        }
        continue;
      }
      if (delivery.level != SuspectRange.Level.NONE) {
        host.queue.workers.crashLoop.recordRepeatedLoss(context.getMonotonicNs());
      }
      host.suspects.recordLoss(delivery, suspectCount, connectionCount);
      if (delivery.isRunningAlone()) {
        committer.submitWorkerExit(delivery);
      } else {
        hosts.restoreHostAfter(host, delayMs);
      }
    }
  }

  private List<StateEntry> takeStoredEntries(PendingDelivery delivery) {
    List<StateEntry> entries = delivery.storedEntries;
    delivery.storedEntries = List.of();
    storedEntryBytes -= measureEntries(entries);
    return entries;
  }

  private static long measureEntries(List<StateEntry> entries) {
    long byteCount = 0;
    for (int index = 0; index < entries.size(); index++) {
      byteCount += HeapSizes.ITEM_BYTES + entries.get(index).getSerializedSize();
    }
    return byteCount;
  }

  /**
   * The registered version takes over from a canary that crashes, so no failure would show that.
   */
  private void countRolloutLosses(List<PendingDelivery> lost) {
    Map<WorkerSlot, CountLostDeliveries.Builder> commands = new LinkedHashMap<>();
    for (PendingDelivery delivery : lost) {
      if (delivery.host.queue.workers.hasRollout() && !delivery.slot.draining) {
        var command =
            commands.computeIfAbsent(delivery.slot, slot -> CountLostDeliveries.newBuilder());
        command
            .setProcessorId(delivery.host.id.processorId())
            .setProcessorVersion(delivery.slot.build.getVersion())
            .setCount(command.getCount() + 1);
      }
    }
    for (CountLostDeliveries.Builder command : commands.values()) {
      context.batcher().submit(Command.newBuilder().setCountLostDeliveries(command), result -> {});
    }
  }

  /** The credit returns late, or a worker that declines everything would get each host in turn. */
  private void handleDecline(PendingDelivery delivery) {
    Host host = delivery.host;
    if (host.failedWorkerWeight.isPresent()) {
      host.failedWorkerWeight = OptionalLong.of(delivery.slot.getWeight(host.id.stream()));
    }
    delivery.slot.avoidUntil(context.getMonotonicNs() + MILLISECONDS.toNanos(DECLINE_DURATION_MS));
    delivery.credit.limitBytes(delivery, 0);
    context.scheduleAfter(EMPTY_RESULT_BACKOFF_MS, delivery::returnCredit);
    hosts.restoreHostAfter(
        host, EMPTY_RESULT_BACKOFF_MS + delivery.byteCount / DECLINED_BYTES_PER_MS);
  }
}
