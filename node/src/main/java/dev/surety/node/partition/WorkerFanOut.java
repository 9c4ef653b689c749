package dev.surety.node.partition;

import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.port.WorkerLink;
import dev.surety.node.WorkerRegistry;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.ProcessorDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Passes what workers do on to the partitions. A worker is added only after its registration. */
public final class WorkerFanOut implements WorkerRegistry {
  private final LocalPartitions partitions;
  private final Function<List<ProcessorDefinition>, CompletableFuture<Void>> registrar;

  public WorkerFanOut(
      LocalPartitions partitions,
      Function<List<ProcessorDefinition>, CompletableFuture<Void>> registrar) {
    this.partitions = partitions;
    this.registrar = registrar;
  }

  @Override
  public CompletableFuture<Void> registerProcessors(List<ProcessorDefinition> processors) {
    return registrar.apply(processors);
  }

  @Override
  public PartitionMemory getMemory() {
    return partitions.getMemory();
  }

  @Override
  public void addWorker(WorkerLink worker) {

    partitions.postToAll(partition -> partition.addWorker(worker));
  }

  @Override
  public CompletableFuture<Void> drainWorker(WorkerLink worker) {
    return partitions.postToAll(partition -> partition.drainWorker(worker));
  }

  @Override
  public void removeWorker(WorkerLink worker) {
    partitions.postToAll(partition -> partition.removeWorker(worker));
  }

  @Override
  public void notifySilenceChanged() {
    partitions.postToAll(partition -> {}); // A partition dispatches after every task.
  }

  @Override
  public void handleDeliveryStarted(WorkerLink worker, DeliveryStarted started) {
    partitions.postTask(
        started.getPartition(), partition -> partition.handleDeliveryStarted(worker, started));
  }

  @Override
  public void handleDeliveryResults(WorkerLink worker, List<DeliveryResult> results) {
    partitions.postResults(worker, results);
  }
}
