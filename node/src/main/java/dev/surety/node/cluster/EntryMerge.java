package dev.surety.node.cluster;

import dev.surety.core.metadata.OriginRules;
import dev.surety.protocol.EntryOrigin;
import dev.surety.protocol.FileStatement;
import dev.surety.protocol.Origin;
import dev.surety.protocol.ProviderOrigins;
import dev.surety.sdk.Json;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Decides which entries of one provider a node's file changes, and records what the file states. It
 * adds an entry that the cluster lacks, changes one that it stated before, and removes one that
 * still has the value which it stated. A change that another node's file has brought is not
 * repeated, so it undoes nothing that an operator has done since.
 */
final class EntryMerge {
  /** What happens to the cluster's value. */
  enum Decision {
    KEEP,
    /** The file has a change that it may not make. */
    REFUSE,
    APPLY
  }

  private static final long ABSENT = 0;

  private final ProviderOrigins.Builder origins;
  private final int fileIndex;
  private final boolean isFirstFile;

  /**
   * @param isFirstFile whether the node has no recorded file, so that this one may be of any age
   */
  EntryMerge(ProviderOrigins origins, int fileIndex, boolean isFirstFile) {
    this.origins = origins.toBuilder();
    this.fileIndex = fileIndex;
    this.isFirstFile = isFirstFile;
  }

  ProviderOrigins getOrigins() {
    return origins.build();
  }

  /** Whether a file set the entry, and no operator has since. */
  boolean isFromFile(String key) {
    return getEntry(key).getOrigin() == Origin.ORIGIN_FILE;
  }

  /**
   * @param stated the file's value, or null
   * @param current the cluster's value, or null
   * @param mayAdd whether the file may add a value that nobody has stated before
   */
  Decision mergeEntry(
      String key, @Nullable Object stated, @Nullable Object current, boolean mayAdd) {
    EntryOrigin entry = getEntry(key);
    long digest = computeDigest(stated);
    long previous = findStatement(entry);
    if (digest == previous) {
      return Decision.KEEP;
    }
    long currentDigest = computeDigest(current);
    Decision decision = decideChange(entry, previous, digest, currentDigest, mayAdd);
    EntryOrigin.Builder next = replaceStatement(entry, digest);
    if (decision == Decision.APPLY) {
      next.setOrigin(Origin.ORIGIN_FILE).setAppliedDigest(digest);
    } else if (digest == currentDigest && (!isFirstFile || isUnstated(entry))) {
      next.setAppliedDigest(digest);
      if (entry.getOrigin() == Origin.ORIGIN_UNRECORDED) {
        next.setOrigin(Origin.ORIGIN_FILE); // The file states exactly this value.
      }
    }
    storeEntry(key, next);
    return decision;
  }

  /** Records what the file states for a provider that it does not change. */
  void recordStatement(String key, @Nullable Object stated) {
    storeEntry(key, replaceStatement(getEntry(key), computeDigest(stated)));
  }

  /** Records an entry of a provider that the file adds. */
  void recordAddition(String key, @Nullable Object stated) {
    long digest = computeDigest(stated);
    storeEntry(
        key,
        replaceStatement(getEntry(key), digest)
            .setOrigin(Origin.ORIGIN_FILE)
            .setAppliedDigest(digest));
  }

  /** Records that the file's removal of the provider waits for its open obligations. */
  void markRetained() {
    origins.putEntries(
        OriginRules.PROVIDER_KEY,
        getEntry(OriginRules.PROVIDER_KEY).toBuilder().setRetained(true).build());
  }

  private Decision decideChange(
      EntryOrigin entry, long previous, long stated, long current, boolean mayAdd) {
    if (stated == current || (stated != ABSENT && stated == entry.getAppliedDigest())) {
      return Decision.KEEP;
    }
    boolean isAllowed;
    if (stated == ABSENT) {
      isAllowed =
          entry.getOrigin() == Origin.ORIGIN_FILE
              && current == previous
              && entry.getAppliedDigest() == previous;
    } else if (previous == ABSENT) {
      isAllowed = current == ABSENT && mayAdd && (!isFirstFile || isUnstated(entry));
    } else {
      isAllowed = true;
    }
    return isAllowed ? Decision.APPLY : Decision.REFUSE;
  }

  private static boolean isUnstated(EntryOrigin entry) {
    return entry.getStatementsCount() == 0;
  }

  private long findStatement(EntryOrigin entry) {
    return entry.getStatementsList().stream()
        .filter(statement -> statement.getFileIndexesList().contains(fileIndex))
        .mapToLong(FileStatement::getDigest)
        .findAny()
        .orElse(ABSENT);
  }

  private EntryOrigin.Builder replaceStatement(EntryOrigin entry, long digest) {
    EntryOrigin.Builder result = entry.toBuilder().clearStatements().clearRetained();
    FileStatement.Builder own = FileStatement.newBuilder().setDigest(digest);
    for (FileStatement statement : entry.getStatementsList()) {
      var others =
          statement.getFileIndexesList().stream().filter(index -> index != fileIndex).toList();
      if (statement.getDigest() == digest) {
        own.addAllFileIndexes(others);
      } else if (!others.isEmpty()) {
        result.addStatements(statement.toBuilder().clearFileIndexes().addAllFileIndexes(others));
      }
    }
    return digest == ABSENT ? result : result.addStatements(own.addFileIndexes(fileIndex));
  }

  private EntryOrigin getEntry(String key) {
    return origins.getEntriesOrDefault(key, EntryOrigin.getDefaultInstance());
  }

  private void storeEntry(String key, EntryOrigin.Builder entry) {
    if (entry.getStatementsCount() > 0 || entry.getOrigin() == Origin.ORIGIN_OPERATOR) {
      origins.putEntries(key, entry.build());
    } else {
      origins.removeEntries(key);
    }
  }

  /** Clusters store the result, so it can never change. The variant bits make it nonzero. */
  static long computeDigest(@Nullable Object value) {
    return value == null
        ? ABSENT
        : UUID.nameUUIDFromBytes(Json.encode("value", value)).getLeastSignificantBits();
  }
}
