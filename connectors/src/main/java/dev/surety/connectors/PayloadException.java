package dev.surety.connectors;

import dev.surety.sdk.connector.InvalidObligationException;

/** A built-in connector's rejection of a target or payload, with what else that proves. */
public final class PayloadException extends InvalidObligationException {
  private static final long serialVersionUID = 1;

  /** Whether other settings or another release could build a request. */
  public enum Kind {
    /** Another payload_pointer could, so the obligation waits as refused. */
    MISPLACED,
    /**
     * None could, so no earlier attempt has sent one. A check that a release adds is never this.
     */
    UNSENDABLE
  }

  private final Kind kind;

  public PayloadException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }
}
