package dev.surety.sdk.connector;

/** A setting has an unusable value, so the account is paused until it is corrected. */
public final class InvalidSettingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidSettingException(String message) {
    super(message);
  }
}
