package dev.surety.node;

import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.port.WorkerLink;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.ProcessorDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Connects workers to this node's replicas, including those that are opened later. Thread-safe.
 * Each replica sees the calls of one thread in order. Links are called on the partitions' threads.
 */
public interface WorkerRegistry {
  /**
   * Registers {@code processors} and completes once every partition has committed the barrier.
   * Fails with an {@link dev.surety.protocol.InvalidInputException} if the registration is refused
   * permanently, and with another exception if the worker should try again. After a {@link
   * BarrierTimeoutException}, the worker may be added meanwhile.
   */
  CompletableFuture<Void> registerProcessors(List<ProcessorDefinition> processors);

  /** Returns the budgets that count deliveries and results. */
  PartitionMemory getMemory();

  void addWorker(WorkerLink worker);

  /** Completes once no replica will pass another delivery to {@code worker}. */
  CompletableFuture<Void> drainWorker(WorkerLink worker);

  void removeWorker(WorkerLink worker);

  void handleDeliveryStarted(WorkerLink worker, DeliveryStarted started);

  /** Hands {@code results}, of any partitions, to their threads. */
  void handleDeliveryResults(WorkerLink worker, List<DeliveryResult> results);

  /** Makes the partitions notice that {@link WorkerLink#isSilent} has changed for a worker. */
  void notifySilenceChanged();
}
