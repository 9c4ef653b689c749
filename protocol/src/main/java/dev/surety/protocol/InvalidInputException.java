package dev.surety.protocol;

/** Input that is refused. The message names the field and the limit. */
public final class InvalidInputException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public InvalidInputException(String message) {
    this(ErrorCode.ERROR_CODE_INVALID, message);
  }

  public InvalidInputException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  /** Returns ERROR_CODE_INVALID or ERROR_CODE_TOO_LARGE. */
  public ErrorCode getCode() {
    return code;
  }
}
