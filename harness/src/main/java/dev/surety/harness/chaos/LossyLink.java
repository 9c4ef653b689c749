package dev.surety.harness.chaos;

import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/**
 * One direction of a proxied connection. While it is lossy, bytes arrive when TCP would deliver
 * them over a link that adds 50 ms and loses 5% of its packets. It has no congestion window, so it
 * is milder than such a link. Belongs to one thread.
 */
final class LossyLink implements AutoCloseable {
  private static final long DELAY_NS = Duration.ofMillis(50).toNanos();
  private static final long RETRANSMISSION_TIMEOUT_NS = DELAY_NS + Duration.ofMillis(200).toNanos();
  private static final double LOSS_PROBABILITY = 0.05;
  private static final int PACKET_BYTES = 1448;

  private final OutputStream sink;
  private final BooleanSupplier isLossy;
  private CompletableFuture<Void> delayedWrites = CompletableFuture.completedFuture(null);
  private long lastSendNs = System.nanoTime() - DELAY_NS;

  LossyLink(OutputStream sink, BooleanSupplier isLossy) {
    this.sink = sink;
    this.isLossy = isLossy;
  }

  void sendBytes(byte[] buffer, int length) throws IOException {
    if (!isLossy.getAsBoolean()) {
      delayedWrites.join();
      sink.write(buffer, 0, length);
      return;
    }
    long nowNs = System.nanoTime();
    // The acknowledgement of another packet reveals a loss after one round trip.
    boolean isAlone = length <= PACKET_BYTES && nowNs - lastSendNs >= DELAY_NS;
    long retransmissionNs = isAlone ? RETRANSMISSION_TIMEOUT_NS : DELAY_NS;
    lastSendNs = nowNs;
    long dueNs = nowNs + DELAY_NS + drawRetransmissionCount(length) * retransmissionNs;
    byte[] bytes = Arrays.copyOf(buffer, length);
    delayedWrites =
        delayedWrites.thenRunAsync(() -> writeAt(bytes, dueNs), Thread::startVirtualThread);
  }

  /** Waits for the delayed bytes. */
  @Override
  public void close() {
    delayedWrites.join();
  }

  /** Returns how often the packet that is lost most often has to be sent again. */
  private static int drawRetransmissionCount(int length) {
    int maxCount = 0;
    for (int offset = 0; offset < length; offset += PACKET_BYTES) {
      int count = 0;
      while (ThreadLocalRandom.current().nextDouble() < LOSS_PROBABILITY) {
        count++;
      }
      maxCount = Math.max(maxCount, count);
    }
    return maxCount;
  }

  private void writeAt(byte[] bytes, long dueNs) {
    long delayNs = dueNs - System.nanoTime();
    if (delayNs > 0) {
      Waits.sleep(Duration.ofNanos(delayNs));
    }
    try {
      sink.write(bytes);
    } catch (IOException _) {
      // The other direction notices the closed socket, and closes the source.
    }
  }
}
