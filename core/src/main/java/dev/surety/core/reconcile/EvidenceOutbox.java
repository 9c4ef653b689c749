package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.leader.WakeQueue;
import dev.surety.core.port.PartitionPorts;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;

/**
 * Repeats the evidence that a past leader could not commit until the current one has. It outlives
 * terms and replicas, and holds at most one reply for each call that was in flight.
 */
public final class EvidenceOutbox {
  private static final long RETRY_INTERVAL_NS = MILLISECONDS.toNanos(100);

  private final PartitionPorts ports;
  private final WakeQueue retries = new WakeQueue();

  public EvidenceOutbox(PartitionPorts ports) {
    this.ports = ports;
  }

  /** A conflict means that the evidence adds nothing, and so does that for a trimmed obligation. */
  public static boolean isCommitted(PartitionResponse response) {
    return !response.hasError()
        || response.getError().getCode() == ErrorCode.ERROR_CODE_CONFLICT
        || response.getError().getCode() == ErrorCode.ERROR_CODE_ERASED
        || response.getError().getCode() == ErrorCode.ERROR_CODE_TRIMMED;
  }

  public void forwardEvidence(PartitionRequest request, Runnable onCommitted) {
    ports
        .peers()
        .forwardToLeader(
            request,
            response -> {
              if (isCommitted(response)) {
                onCommitted.run();
              } else {
                long dueNs = ports.clock().getMonotonicNs() + RETRY_INTERVAL_NS;
                retries.schedule(dueNs, () -> forwardEvidence(request, onCommitted));
              }
            });
  }

  /** Returns the monotonic time at which there is more to do. */
  public long runDueRetries() {
    retries.runDue(ports.clock().getMonotonicNs());
    return retries.getNextDueNs();
  }
}
