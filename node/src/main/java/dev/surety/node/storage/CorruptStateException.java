package dev.surety.node.storage;

import org.jspecify.annotations.Nullable;

/** A replica's stored state fails a check, so it has to be rebuilt from the other replicas. */
public final class CorruptStateException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptStateException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
