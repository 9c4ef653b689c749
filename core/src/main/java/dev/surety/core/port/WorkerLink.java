package dev.surety.core.port;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.WorkerHello;
import java.util.List;

/** One worker's connection to this node. Compared by identity. */
public interface WorkerLink {
  WorkerHello getHello();

  /** Whether the worker has missed its heartbeats, although its connection is still open. */
  default boolean isSilent() {
    return false;
  }

  /** Whether a delivery may have {@code encoded_state}. */
  default boolean acceptsEncodedState() {
    return false;
  }

  /** Queues {@code deliveries} without blocking. The caller bounds what is unanswered. */
  void sendDeliveries(List<Delivery> deliveries);
}
