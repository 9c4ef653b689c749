package dev.surety.node.http;

import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.RequestError;

/** A refusal with its HTTP status. A message of the form "field: cause" names the field. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final int retryAfterMs;
  private long nextOffset = -1;

  public ApiException(int status, String detail) {
    this(status, detail, 0);
  }

  public ApiException(RequestError error) {
    this(getStatus(error.getCode()), error.getMessage(), error.getRetryAfterMs());
  }

  private ApiException(int status, String detail, int retryAfterMs) {
    super(detail, null, false, false);
    this.status = status;
    this.retryAfterMs = retryAfterMs;
  }

  /** Returns when a request that got 429 or 503 should be repeated. */
  public int getRetryAfterSeconds() {
    return Math.max(1, Math.ceilDiv(retryAfterMs, 1000));
  }

  /** Adds the field next_offset to the problem document. */
  public ApiException withNextOffset(long offset) {
    nextOffset = offset;
    return this;
  }

  /** Returns -1 if there is none. */
  long getNextOffset() {
    return nextOffset;
  }

  public int getStatus() {
    return status;
  }

  public static int getStatus(ErrorCode code) {
    return switch (code) {
      case ERROR_CODE_INVALID -> 400;
      case ERROR_CODE_FORBIDDEN -> 403;
      case ERROR_CODE_TRIMMED, ERROR_CODE_ERASED -> 410;
      case ERROR_CODE_NOT_FOUND -> 404;
      case ERROR_CODE_UNDELIVERABLE, ERROR_CODE_CONFLICT -> 409;
      case ERROR_CODE_TOO_LARGE -> 413;
      case ERROR_CODE_OVERLOADED -> 429;
      case ERROR_CODE_NOT_LEADER, ERROR_CODE_UNAVAILABLE, ERROR_CODE_NOT_ARCHIVED -> 503;
      case ERROR_CODE_UNSPECIFIED, UNRECOGNIZED -> 500;
    };
  }
}
