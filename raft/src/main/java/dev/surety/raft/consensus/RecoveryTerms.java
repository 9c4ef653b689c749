package dev.surety.raft.consensus;

import dev.surety.raft.CorruptLogException;
import java.io.UncheckedIOException;

/** A forced recovery moves the term to the next multiple of 2^32, which marks all older logs. */
public final class RecoveryTerms {
  private static final long STEP = 1L << 32;

  private RecoveryTerms() {}

  public static long getFirstTerm(int recoveryCount) {
    return recoveryCount * STEP;
  }

  static long computeNextTerm(long term) {
    return (term / STEP + 1) * STEP;
  }

  /** Refuses a term from after a forced recovery in which {@code log} took no part. */
  static void checkNoMissedRecovery(long ownTerm, long otherTerm, RaftLog log) {
    if (otherTerm / STEP > ownTerm / STEP && log.getLastIndex() > 0) {
      throw new UncheckedIOException(
          new CorruptLogException(
              "the group went through a forced recovery without this replica, whose entries may"
                  + " conflict with it"));
    }
  }
}
