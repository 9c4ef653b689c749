package dev.surety.worker.host;

import dev.surety.protocol.Delivery;

/** Identifies a host: one processor on one stream. */
public record HostId(String stream, String processorId) {
  public static HostId of(Delivery delivery) {
    return new HostId(delivery.getStream(), delivery.getProcessorId());
  }
}
