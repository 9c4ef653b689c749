package dev.surety.core.stream;

import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.RequestError;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The refusal of an append's expected_offset. Every release has sent this text. */
public final class OffsetConflicts {
  private static final String PREFIX = "expected_offset: expected ";
  private static final String INFIX = ", but the stream's next offset is ";
  private static final Pattern MESSAGE =
      Pattern.compile(PREFIX + "(\\p{Nd}+)" + INFIX + "(\\p{Nd}+)");

  private OffsetConflicts() {}

  public static String formatMessage(long expectedOffset, long nextOffset) {
    return PREFIX + expectedOffset + INFIX + nextOffset;
  }

  /** Whether the refused append would succeed once the stream has grown. */
  public static boolean isAheadOfStream(RequestError error) {
    Matcher matcher = MESSAGE.matcher(error.getMessage());
    return error.getCode() == ErrorCode.ERROR_CODE_CONFLICT
        && matcher.matches()
        && Long.parseLong(matcher.group(1)) > Long.parseLong(matcher.group(2));
  }
}
