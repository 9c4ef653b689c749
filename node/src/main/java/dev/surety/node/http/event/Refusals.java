package dev.surety.node.http.event;

import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;

/** Creates exceptions whose message has the form "field: cause". */
public final class Refusals {
  private static final int MAX_QUOTED_LENGTH = 80;

  private Refusals() {}

  public static InvalidInputException createInvalid(String field, String cause) {
    return new InvalidInputException(field + ": " + cause);
  }

  public static InvalidInputException createUnexpected(
      String field, String expected, String actual) {
    return createInvalid(field, "expected " + expected + ", actual " + quoteValue(actual));
  }

  public static InvalidInputException createTooLarge(String field, long limit, String unit) {
    return new InvalidInputException(
        ErrorCode.ERROR_CODE_TOO_LARGE, field + ": the limit is " + limit + " " + unit);
  }

  public static String quoteValue(String value) {
    return '"' + InputValidator.truncateMessage(value, MAX_QUOTED_LENGTH) + '"';
  }
}
