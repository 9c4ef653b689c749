package dev.surety.node.storage;

/** A database takes no more writes, but its files are intact, and reopening it helps. */
public final class StoreStoppedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  StoreStoppedException(Throwable cause) {
    super(cause.getMessage(), cause);
  }
}
