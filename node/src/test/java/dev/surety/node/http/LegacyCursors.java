package dev.surety.node.http;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.protocol.Cause;
import dev.surety.protocol.OutcomeCursor;
import dev.surety.protocol.ReadOutcomesRequest;
import java.util.HexFormat;

/** Produces the feed cursors of release 0.2.0, which have no recovery id. */
public final class LegacyCursors {
  private LegacyCursors() {}

  /**
   * @param cursor that of the feed {@code ?outcome=fulfilled}
   */
  public static String removeRecoveryId(String clusterId, String cursor)
      throws InvalidProtocolBufferException {
    var filter =
        ReadOutcomesRequest.newBuilder().addCauses(Cause.CAUSE_NONE).setUntilMs(Long.MAX_VALUE);
    String listingKey = clusterId + HexFormat.of().formatHex(filter.build().toByteArray());
    PageToken token = PageToken.decodeToken(listingKey, cursor).orElseThrow();
    OutcomeCursor legacy =
        OutcomeCursor.parseFrom(token.key()).toBuilder().clearRecoveryId().build();
    return new PageToken(token.partition(), legacy.toByteString()).encodeToken(listingKey);
  }
}
