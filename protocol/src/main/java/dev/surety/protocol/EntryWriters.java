package dev.surety.protocol;

/** Accounts for the writer with which feature version 2 marks a stored state entry. */
public final class EntryWriters {
  private EntryWriters() {}

  /** Returns the size that counts against the state limit, which excludes the mark. */
  public static int measureEntry(StateEntry entry) {
    return (entry.hasWriterVersion()
            ? entry.toBuilder().clearWriterVersion().clearWriterBuildNumber().build()
            : entry)
        .getSerializedSize();
  }
}
