package dev.surety.sdk.connector;

/** No request can be built from an obligation's target or payload, so the obligation fails. */
public class InvalidObligationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidObligationException(String message) {
    super(message);
  }
}
