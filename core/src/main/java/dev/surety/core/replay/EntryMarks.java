package dev.surety.core.replay;

import dev.surety.protocol.StateEntry;

/** Marks a stored state entry with the newest code whose fields it can have. */
public final class EntryMarks {
  /** No shorter value has a field. Marks on millions of those could overflow a delivery. */
  private static final int MIN_MARKED_BYTES = "{\"\":0}".length();

  private EntryMarks() {}

  /** Leaves a value unmarked that cannot have a field. */
  public static StateEntry markEntry(StateEntry entry, CodeRevision writer) {
    return !isScalar(entry) && entry.getValueJson().size() >= MIN_MARKED_BYTES
        ? entry.toBuilder()
            .setWriterVersion(writer.version())
            .setWriterBuildNumber(writer.buildNumber())
            .build()
        : entry;
  }

  /** Whether the value is neither an object nor an array. */
  private static boolean isScalar(StateEntry entry) {
    byte firstByte = entry.getValueJson().byteAt(0);
    return firstByte != '{' && firstByte != '[';
  }

  /** Whether code that is newer than {@code revision} may have written {@code entry}. */
  public static boolean mayHaveNewerWriter(StateEntry entry, CodeRevision revision) {
    return !entry.hasWriterVersion()
        || revision.isOlderThan(
            new CodeRevision(entry.getWriterVersion(), entry.getWriterBuildNumber()));
  }
}
