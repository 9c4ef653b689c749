package dev.surety.node.cluster;

import dev.surety.core.metadata.RegistrationPolicy;
import dev.surety.node.BarrierTimeoutException;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RequestError;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Registers processors, and waits for their barrier in every partition. */
public record ProcessorRegistrar(
    MetadataClient metadata, ClusterView view, BooleanSupplier hasPartitions) {
  private static final long BARRIER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final Executor AFTER_POLL_DELAY =
      CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS);

  /** A deploy with unchanged definitions needs neither the metadata group nor a round trip. */
  public CompletableFuture<Void> registerProcessors(List<ProcessorDefinition> processors) {
    return metadata
        .submitUnlessApplied(RegistrationPolicy.createRegistration(processors))
        .thenCompose(
            response ->
                response.hasError()
                    ? CompletableFuture.failedFuture(createFailure(response.getError()))
                    : awaitBarrier(response.getMetadata(), System.nanoTime() + BARRIER_TIMEOUT_NS));
  }

  /** Whether every partition has committed the processors of {@code registered}. */
  static boolean hasBarrier(ClusterView view, ClusterMetadata registered) {
    return IntStream.range(0, registered.getPartitionsCount())
        .allMatch(
            partition ->
                view.getConfigurationVersion(partition) >= registered.getProcessorsVersion());
  }

  private CompletableFuture<Void> awaitBarrier(ClusterMetadata registered, long deadlineNs) {
    boolean overdue = System.nanoTime() - deadlineNs >= 0;
    if (hasBarrier(view, registered) && hasPartitions.getAsBoolean()) {
      return CompletableFuture.completedFuture(null);
    }
    if (overdue) {
      return CompletableFuture.failedFuture(new BarrierTimeoutException());
    }
    return CompletableFuture.completedFuture(registered)
        .thenComposeAsync(_ -> awaitBarrier(registered, deadlineNs), AFTER_POLL_DELAY);
  }

  private static RuntimeException createFailure(RequestError error) {
    ErrorCode code = error.getCode();
    return code == ErrorCode.ERROR_CODE_INVALID || code == ErrorCode.ERROR_CODE_TOO_LARGE
        ? new InvalidInputException(code, error.getMessage())
        : new IllegalStateException(error.getMessage());
  }
}
