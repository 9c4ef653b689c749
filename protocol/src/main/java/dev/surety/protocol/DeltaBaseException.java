package dev.surety.protocol;

/** A delta was computed against another base than the one to which it is applied. */
public final class DeltaBaseException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DeltaBaseException(String message) {
    super(message);
  }
}
