package dev.surety.worker.host;

import dev.surety.protocol.Delivery;

/** Identifies a host: one processor on one stream. */
public record HostId(String stream, String processorId) {
  public static HostId of(Delivery delivery) {
    return new HostId(delivery.getStream(), delivery.getProcessorId());
  }

  // The implicit methods use method handles, which are slow without the optimizing compiler.
  @Override
  public int hashCode() {
    return 31 * stream.hashCode() + processorId.hashCode();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof HostId id
        && stream.equals(id.stream)
        && processorId.equals(id.processorId);
  }
}
