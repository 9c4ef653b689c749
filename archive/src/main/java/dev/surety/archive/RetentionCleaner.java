package dev.surety.archive;

import dev.surety.archive.StoredHistory.RetentionState;
import dev.surety.archive.proto.ArchiveObject;
import dev.surety.archive.proto.ArchiveObject.ContentCase;
import dev.surety.archive.proto.Base;
import dev.surety.archive.proto.Cut;
import dev.surety.archive.proto.LogObject;
import dev.surety.archive.proto.Retention;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Deletes what no restore to a retained time needs. It first records what it gives up, with a
 * conditional write that a fence prevents, so readers and fences can tell deletion from damage.
 */
record RetentionCleaner(ArchiveContext context, StoredHistory stored) {
  /** Returns the number of deleted objects. It also finishes an interrupted earlier call. */
  long deleteExpired(long earliestTimeMs) throws IOException {
    RetentionState state = stored.readRetention();
    Retention next = stored.runWithStableRetention(_ -> planRetention(state, earliestTimeMs));
    if (!next.equals(state.retention())) {
      // This fails after a fence or a concurrent deletion, and then theirs is the valid state.
      context.createObject(
          stored.getRetentionList().getKey(state.sequence() + 1),
          context.createObjectBuilder().setRetention(next).build());
    }
    return deleteObjects(stored.readRetention());
  }

  /** Returns the current retention unless every group has a base from {@code earliestTimeMs}. */
  private Retention planRetention(RetentionState state, long earliestTimeMs) throws IOException {
    Retention current = state.retention();
    if (earliestTimeMs < stored.history().getCreationTimeMs()
        || earliestTimeMs <= current.getEarliestTimeMs()
        || stored.readRetention().sequence() != state.sequence()) {
      return current;
    }
    List<RunLog> logs = stored.openRunLogs(stored.listRunNumbers(), state);
    Map<Integer, Cut> cuts = stored.computeCuts(logs, state, earliestTimeMs);
    Retention.Builder next = current.toBuilder();
    List<Base> newOldestBases = new ArrayList<>();
    for (int group : stored.history().getGroupsList()) {
      Cut cut = cuts.getOrDefault(group, Cut.getDefaultInstance());
      List<String> keys =
          stored.listBaseKeys(group, state.getOldestBaseIndex(group), cut.getIndex());
      if (keys.isEmpty()) {
        return current;
      }
      Base base = context.readObject(keys.getLast(), ContentCase.BASE).getBase();
      if (base.getIndex() > state.getOldestBaseIndex(group)) {
        newOldestBases.add(base);
        long timeMs = Math.min(base.getTimeMs(), cut.getTimeMs());
        next.putOldestBases(
            group, Cut.newBuilder().setIndex(base.getIndex()).setTimeMs(timeMs).build());
      }
    }
    // What is deleted may be the only other way to restore their groups.
    new BaseSnapshots(context).verifyBases(newOldestBases);
    for (RunLog log : logs) {
      long sequence = log.findFirstSequence(header -> isNeeded(header, next));
      if (sequence > 1) {
        next.putFirstSequences(log.getRunNumber(), sequence);
      }
    }
    return next.build().equals(current) ? current : next.setEarliestTimeMs(earliestTimeMs).build();
  }

  /** Returns whether this or an earlier object of its run has more than the oldest bases. */
  private static boolean isNeeded(LogObject header, Retention.Builder retention) {
    return header.getSummariesMap().entrySet().stream()
        .anyMatch(
            entry ->
                Math.max(entry.getValue().getMaxIndex(), entry.getValue().getArchived().getIndex())
                    > retention
                        .getOldestBasesOrDefault(entry.getKey(), Cut.getDefaultInstance())
                        .getIndex());
  }

  private long deleteObjects(RetentionState state) throws IOException {
    if (state.sequence() == 0) {
      return 0;
    }
    long deletedCount = 0;
    for (long run : state.retention().getFirstSequencesMap().keySet()) {
      deletedCount += stored.getLog(run).deleteBefore(state.getFirstSequence(run));
    }
    for (int group : stored.history().getGroupsList()) {
      long oldestIndex = state.getOldestBaseIndex(group);
      Set<String> neededKeys = findNeededChunks(group, oldestIndex);
      if (stored.readRetention().sequence() != state.sequence()) {
        // A later deletion may have removed a reservation before it was read. That one continues.
        return deletedCount;
      }
      deletedCount += deleteBases(stored, group, oldestIndex, neededKeys);
    }
    for (long number = 1; number < stored.getNumber(); number++) {
      deletedCount += deleteHistory(StoredHistory.readHistory(context, number));
    }
    return deletedCount;
  }

  /** Returns the chunks that bases from {@code oldestIndex} on use, complete or not. */
  private Set<String> findNeededChunks(int group, long oldestIndex) throws IOException {
    Set<String> keys = new HashSet<>();
    String prefix = Keys.getChunksPrefix(stored.getNumber(), group);
    for (String name : context.store().listNames(prefix)) {
      if (Keys.parseBaseIndex(name) >= oldestIndex) {
        ArchiveObject reservation = context.findObject(prefix + name + Keys.REUSED_CHUNKS_NAME);
        if (reservation != null) {
          keys.addAll(reservation.getReusedChunks().getKeysList());
        }
      }
    }
    // The manifests repeat this, so that a lost reservation does not destroy a base.
    for (String key : stored.listBaseKeys(group, oldestIndex, Long.MAX_VALUE)) {
      ArchiveObject manifest = context.findObject(key);
      if (manifest != null) {
        BaseSnapshots.listChunks(manifest.getBase()).forEach(chunk -> keys.add(chunk.getKey()));
      }
    }
    return keys;
  }

  private long deleteBases(
      StoredHistory history, int group, long oldestIndex, Set<String> neededKeys)
      throws IOException {
    long deletedCount = context.deleteObjects(history.listBaseKeys(group, 0, oldestIndex - 1));
    String prefix = Keys.getChunksPrefix(history.getNumber(), group);
    for (String name : context.store().listNames(prefix)) {
      long index = Keys.parseBaseIndex(name);
      if (index >= 0 && index < oldestIndex && name.endsWith("/")) {
        deletedCount +=
            context.deleteObjects(
                context.store().listNames(prefix + name).stream()
                    .map(chunkName -> prefix + name + chunkName)
                    .filter(key -> !neededKeys.contains(key))
                    .toList());
      }
    }
    return deletedCount;
  }

  /** Leaves the lists and the terminal objects, which still fence the history's processes. */
  private long deleteHistory(StoredHistory history) throws IOException {
    long deletedCount = 0;
    for (long run : history.listRunNumbers()) {
      ObjectSequence log = history.getLog(run);
      deletedCount += log.deleteBefore(log.findHighestListed());
    }
    for (int group : history.history().getGroupsList()) {
      deletedCount += deleteBases(history, group, Long.MAX_VALUE, Set.of());
    }
    return deletedCount;
  }
}
