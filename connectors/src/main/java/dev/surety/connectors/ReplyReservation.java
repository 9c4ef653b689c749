package dev.surety.connectors;

import dev.surety.protocol.BudgetReservation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one reply's body. It is reserved whole, so that every admitted reply can finish. A
 * body of unknown length counts as a medium one at first, and then as one of the maximum size.
 */
final class ReplyReservation {
  /** This much is part of every call's reservation. */
  private static final int MAX_SMALL_BYTES = 16 << 10;

  private static final int MAX_MEDIUM_BYTES = 256 << 10;

  /** The growing buffer, and the body as text. */
  private static final int BYTES_PER_BODY_BYTE = 3;

  private final ProviderBudgets budgets;
  private final String stream;
  private final BudgetReservation reservation = new BudgetReservation("reply");
  private @Nullable ReplyMemory reservedMemory;
  private long admittedBytes = MAX_SMALL_BYTES;

  ReplyReservation(ProviderBudgets budgets, String stream) {
    this.budgets = budgets;
    this.stream = stream;
  }

  /** Returns whether {@code response} may be read beyond {@code receivedBytes}. */
  boolean tryAdmit(HttpResponse response, int receivedBytes, long nowNs) {
    if (receivedBytes <= admittedBytes) {
      return true;
    }
    // The decoder has validated the header, and removes it from a chunked response.
    String contentLength = response.headers().get(HttpHeaderNames.CONTENT_LENGTH);
    long bodyBytes =
        contentLength != null
            ? Math.clamp(
                Long.parseLong(contentLength), receivedBytes, ActiveCall.MAX_RESPONSE_BYTES)
            : receivedBytes <= MAX_MEDIUM_BYTES ? MAX_MEDIUM_BYTES : ActiveCall.MAX_RESPONSE_BYTES;
    ReplyMemory memory =
        bodyBytes <= MAX_MEDIUM_BYTES ? budgets.mediumReplies : budgets.largeReplies;
    if (!memory.tryReserve(reservation, stream, BYTES_PER_BODY_BYTE * bodyBytes, nowNs)) {
      return false;
    }
    releaseMemory();
    reservedMemory = memory;
    admittedBytes = bodyBytes;
    return true;
  }

  void close() {
    releaseMemory();
    reservation.close();
  }

  private void releaseMemory() {
    if (reservedMemory != null) {
      reservedMemory.release(reservation, stream, BYTES_PER_BODY_BYTE * admittedBytes);
      reservedMemory = null;
    }
  }
}
