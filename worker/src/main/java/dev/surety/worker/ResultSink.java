package dev.surety.worker;

import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;

/** The connection on which a delivery arrived. Thread-safe. Once closed, it discards everything. */
interface ResultSink {
  boolean isOpen();

  /** Never blocks. The result is written after the next flush, or with the next heartbeat. */
  void queueResult(DeliveryResult result);

  /** Never blocks. */
  void flushResults();

  /** Never blocks. The node may get {@code started} after the delivery's result. */
  void queueStarted(DeliveryStarted started);

  /** Blocks until the queued results are written to the socket. */
  void writeResults();

  /** Blocks until {@code started} is written to the socket. */
  void writeStarted(DeliveryStarted started);
}
