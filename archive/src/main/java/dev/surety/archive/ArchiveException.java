package dev.surety.archive;

import java.io.IOException;

/**
 * A failure that a retry does not cure, with a message for an operator. Any other {@link
 * IOException} of this package comes from the store or a local file, and the call can be repeated.
 */
public final class ArchiveException extends IOException {
  private static final long serialVersionUID = 1;

  /** Why the operation failed. */
  public enum Reason {
    /** An object is missing or corrupt, or contradicts another. */
    DAMAGED,
    /** A restore, or a later process of the same node, has ended the history or the run. */
    FENCED,
    /** The archive is intact, but the request does not fit it or its store. */
    REFUSED
  }

  private final Reason reason;

  private ArchiveException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  void rethrowUnlessDamaged() throws ArchiveException {
    if (reason != Reason.DAMAGED) {
      throw this;
    }
  }

  static ArchiveException createDamaged(String detail) {
    return new ArchiveException(
        Reason.DAMAGED,
        "the archive is damaged: "
            + detail
            + ". Put the object back from a copy, or restore to an earlier time");
  }

  static ArchiveException createFenced(String key) {
    return new ArchiveException(
        Reason.FENCED,
        "the archive is fenced at "
            + key
            + ": a restored cluster or a later process of this node continues it. If neither runs,"
            + " these disks are old: start every node on an empty data directory with --restore-from");
  }

  static ArchiveException createRefused(String message) {
    return new ArchiveException(Reason.REFUSED, message);
  }
}
