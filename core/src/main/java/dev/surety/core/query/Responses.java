package dev.surety.core.query;

import com.google.protobuf.ByteString;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.TrimmedException;
import dev.surety.core.store.Key;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.RequestError;
import org.jspecify.annotations.Nullable;

/** Errors, page tokens and the page size that all requests share. */
public final class Responses {
  public static final PartitionResponse NOT_LEADER =
      createError(ErrorCode.ERROR_CODE_NOT_LEADER, "This node does not lead the partition");

  public static final PartitionResponse ERASED =
      createError(CommandResult.ERASED.code(), CommandResult.ERASED.message());

  /** A page ends after the item that reaches this size. */
  public static final int MAX_PAGE_BYTES = 4 << 20;

  private Responses() {}

  public static PartitionResponse createError(ErrorCode code, String message) {
    return PartitionResponse.newBuilder()
        .setError(RequestError.newBuilder().setCode(code).setMessage(message))
        .build();
  }

  static PartitionResponse createError(TrimmedException error) {
    return createError(ErrorCode.ERROR_CODE_TRIMMED, error.toRejection().message());
  }

  static @Nullable Key parsePageToken(ByteString token) {
    return token.isEmpty() ? null : new Key(token.toByteArray());
  }

  static ByteString createPageToken(@Nullable Key nextKey) {
    return nextKey == null ? ByteString.EMPTY : ByteString.copyFrom(nextKey.getBytes());
  }
}
