package dev.surety.node.partition;

import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.core.port.RefusalLog;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Grants nothing once the node is stopping, so that its calls in flight come to an end. */
record StoppablePermits(PermitSource source, BooleanSupplier isStopping) implements PermitSource {
  @Override
  public @Nullable Permit tryAcquire(PermitRequest request) {
    return isStopping.getAsBoolean() ? null : source.tryAcquire(request);
  }

  @Override
  public Ticket enqueue(PermitRequest request, Consumer<Permit> onGrant) {
    return source.enqueue(
        request,
        permit -> {
          if (isStopping.getAsBoolean()) {
            permit.cancel();
          } else {
            onGrant.accept(permit);
          }
        });
  }

  @Override
  public RefusalLog getRefusalLog() {
    return source.getRefusalLog();
  }
}
