package dev.surety.core.port;

import dev.surety.protocol.WaitReason;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One partition's access to the cluster-wide provider budgets. Called on its thread. */
public interface PermitSource {
  /** A queued request. */
  interface Ticket {
    /** Leaves the queue. A grant that is already on its way still arrives. */
    void cancel();

    WaitReason getWaitReason();
  }

  /** Returns a permit if one is on hand and no queued request has a better claim, or null. */
  @Nullable Permit tryAcquire(PermitRequest request);

  /**
   * Queues {@code request}. Calls {@code onGrant} at most once, later, on the partition's thread.
   */
  Ticket enqueue(PermitRequest request, Consumer<Permit> onGrant);

  RefusalLog getRefusalLog();
}
