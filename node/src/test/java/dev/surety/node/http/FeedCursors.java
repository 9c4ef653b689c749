package dev.surety.node.http;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.protocol.Cause;
import dev.surety.protocol.OutcomeCursor;
import dev.surety.protocol.ReadOutcomesRequest;
import java.util.HexFormat;
import java.util.function.UnaryOperator;

/** Produces the feed cursors of another release or history. */
public final class FeedCursors {
  private FeedCursors() {}

  /**
   * @param cursor that of the feed {@code ?outcome=fulfilled}
   */
  public static String editCursor(
      String clusterId, String cursor, UnaryOperator<OutcomeCursor.Builder> edit)
      throws InvalidProtocolBufferException {
    var filter =
        ReadOutcomesRequest.newBuilder().addCauses(Cause.CAUSE_NONE).setUntilMs(Long.MAX_VALUE);
    String listingKey = clusterId + HexFormat.of().formatHex(filter.build().toByteArray());
    PageToken token = PageToken.decodeToken(listingKey, cursor).orElseThrow();
    OutcomeCursor edited = edit.apply(OutcomeCursor.parseFrom(token.key()).toBuilder()).build();
    return new PageToken(token.partition(), edited.toByteString()).encodeToken(listingKey);
  }
}
