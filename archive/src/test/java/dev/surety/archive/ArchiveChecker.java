package dev.surety.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.archive.StoredHistory.RetentionState;
import dev.surety.archive.proto.ArchiveObject.ContentCase;
import dev.surety.archive.proto.Chunk;
import dev.surety.archive.proto.History;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares the store with the model. It reads without faults, while no task runs. */
final class ArchiveChecker {
  private final MemoryStore store;
  private final ArchiveContext context;
  private final Archive archive;
  private final Map<Long, ModelCluster> clusters = new TreeMap<>();

  ArchiveChecker(MemoryStore store, InstantSource clock) {
    this.store = store;
    this.context = new ArchiveContext(store, clock, () -> "checker", 1);
    this.archive = new Archive(context);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static void check(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new AssertionError(format.formatted(arguments));
    }
  }

  ModelCluster getCluster(long number) throws IOException {
    ModelCluster cluster = clusters.get(number);
    if (cluster == null) {
      History history = archive.readHistory(number);
      long parentNumber = history.getParentNumber();
      cluster = new ModelCluster(history, parentNumber == 0 ? null : getCluster(parentNumber));
      clusters.put(number, cluster);
    }
    return cluster;
  }

  long getNewestNumber() throws IOException {
    return archive.findNewestHistory().getNumber();
  }

  /** Returns whether the retention of a later history has given up history {@code number}. */
  boolean isExpired(long number) throws IOException {
    for (long later = number + 1; later <= getNewestNumber(); later++) {
      if (archive.findEarliestRetainedTime(getCluster(later).history) != null) {
        return true;
      }
    }
    return false;
  }

  void checkArchive() throws IOException {
    long newestNumber = getNewestNumber();
    Map<String, Long> numbersByRequest = new HashMap<>();
    for (long number = 1; number <= newestNumber; number++) {
      History history = getCluster(number).history;
      check(
          numbersByRequest.put(history.getRequestId(), number) == null,
          "request %s has created two histories",
          history.getRequestId());
      if (history.getParentNumber() != 0) {
        checkReportedIndexes(history);
      }
      if (!isExpired(number)) {
        checkRetainedHistory(getCluster(number), number == newestNumber);
      }
    }
  }

  private void checkRetainedHistory(ModelCluster cluster, boolean isNewest) throws IOException {
    History history = cluster.history;
    var stored = new StoredHistory(context, history);
    RetentionState state = stored.readRetention();
    if (state.sequence() > 0) {
      checkPlan(archive.planRestore(Instant.ofEpochMilli(state.retention().getEarliestTimeMs())));
    } else if (history.getParentNumber() != 0 && !isExpired(history.getParentNumber())) {
      checkContent(history);
    }
    boolean isComplete =
        history.getParentNumber() != 0
            || history.getGroupsList().stream()
                .allMatch(group -> cluster.getReportedIndex(group, Long.MAX_VALUE) > 0);
    if (isNewest && isComplete) {
      checkPlan(archive.planRestore(null));
    }
    for (int group : history.getGroupsList()) {
      for (String key :
          stored.listBaseKeys(group, state.getOldestBaseIndex(group), Long.MAX_VALUE)) {
        new BaseSnapshots(context)
            .verifyBases(List.of(context.readObject(key, ContentCase.BASE).getBase()));
      }
    }
  }

  private void checkPlan(History plan) throws IOException {
    checkReportedIndexes(plan);
    checkContent(plan);
  }

  /** Whatever a writer was told is archived, before or after the restore, is in it. */
  private void checkReportedIndexes(History history) throws IOException {
    long untilMs = history.hasUntilTimeMs() ? history.getUntilTimeMs() : Long.MAX_VALUE;
    for (int group : history.getGroupsList()) {
      long reportedIndex = getCluster(history.getParentNumber()).getReportedIndex(group, untilMs);
      long cutIndex = history.getCutsOrThrow(group).getIndex();
      check(
          cutIndex >= reportedIndex,
          "group %d: index %d was reported as archived, but history %d has the cut %d",
          group,
          reportedIndex,
          history.getNumber(),
          cutIndex);
      long cutTimeMs = history.getCutsOrThrow(group).getTimeMs();
      long commitTimeMs = getCluster(history.getParentNumber()).getCommitTimeMs(group, cutIndex);
      check(
          commitTimeMs <= cutTimeMs && cutTimeMs <= untilMs,
          "time of a cut: expected %d to %d, actual %d",
          commitTimeMs,
          untilMs,
          cutTimeMs);
    }
  }

  /** The base and the entries of each group are exactly its true state at the cut. */
  private void checkContent(History history) throws IOException {
    RestoreReader reader = archive.openReader(history);
    Map<Integer, StringBuilder> states = new HashMap<>();
    for (int group : history.getGroupsList()) {
      new BaseSnapshots(context).verifyBases(List.of(reader.getBase(group)));
      states.put(group, new StringBuilder());
      for (Chunk chunk : BaseSnapshots.listChunks(reader.getBase(group))) {
        states.get(group).append(new String(store.getObject(chunk.getKey()), UTF_8));
      }
    }
    reader.readEntries(
        history.getGroupsList(),
        (group, entry) -> states.get(group).append(entry.getData().toStringUtf8()));
    for (int group : history.getGroupsList()) {
      long cutIndex = history.getCutsOrThrow(group).getIndex();
      String expected = getCluster(history.getParentNumber()).getState(group, 1, cutIndex);
      String actual = states.get(group).toString();
      check(actual.equals(expected), "group %d: expected %s, actual %s", group, expected, actual);
    }
  }
}
