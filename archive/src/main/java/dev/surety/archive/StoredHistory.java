package dev.surety.archive;

import dev.surety.archive.ArchiveContext.IoFunction;
import dev.surety.archive.ObjectSequence.End;
import dev.surety.archive.proto.ArchiveObject;
import dev.surety.archive.proto.ArchiveObject.ContentCase;
import dev.surety.archive.proto.Cut;
import dev.surety.archive.proto.History;
import dev.surety.archive.proto.Retention;
import dev.surety.archive.proto.Run;
import dev.surety.archive.proto.Terminal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The objects of one history: its list of runs, their logs, its bases and its retention. */
record StoredHistory(ArchiveContext context, History history) {
  /**
   * @param sequence 0 if nothing was ever deleted
   */
  record RetentionState(long sequence, Retention retention, boolean isTerminated) {
    long getFirstSequence(long run) {
      return retention.getFirstSequencesOrDefault(run, 1);
    }

    long getOldestBaseIndex(int group) {
      return retention.getOldestBasesOrDefault(group, Cut.getDefaultInstance()).getIndex();
    }
  }

  static StoredHistory readHistory(ArchiveContext context, long number) throws IOException {
    String key = new ObjectSequence(context, Keys.HISTORIES).getKey(number);
    return new StoredHistory(context, context.readObject(key, ContentCase.HISTORY).getHistory());
  }

  long getNumber() {
    return history.getNumber();
  }

  ObjectSequence getRunList() {
    return new ObjectSequence(context, Keys.getRunsPrefix(getNumber()));
  }

  ObjectSequence getRetentionList() {
    return new ObjectSequence(context, Keys.getRetentionPrefix(getNumber()));
  }

  ObjectSequence getLog(long run) {
    return new ObjectSequence(context, Keys.getLogPrefix(getNumber(), run));
  }

  RetentionState readRetention() throws IOException {
    End end = getRetentionList().findEnd(1);
    Retention retention =
        end.lastSequence() == 0
            ? Retention.getDefaultInstance()
            : context
                .readObject(getRetentionList().getKey(end.lastSequence()), ContentCase.RETENTION)
                .getRetention();
    return new RetentionState(end.lastSequence(), retention, end.isTerminated());
  }

  /**
   * Repeats {@code operation} until the retention has not changed during it. Then no object that it
   * expected was deleted, so that an absent one is damage or the end.
   */
  <T> T runWithStableRetention(IoFunction<RetentionState, T> operation) throws IOException {
    return retryAfterDeletion(
        state -> {
          T result = operation.apply(state);
          if (readRetention().sequence() != state.sequence()) {
            throw ArchiveException.createRefused("the retention has changed");
          }
          return result;
        });
  }

  /** Repeats {@code operation} if it fails and the retention has changed during it. */
  <T> T retryAfterDeletion(IoFunction<RetentionState, T> operation) throws IOException {
    while (true) {
      RetentionState state = readRetention();
      try {
        return operation.apply(state);
      } catch (ArchiveException e) {
        if (readRetention().sequence() == state.sequence()) {
          throw e;
        }
      }
    }
  }

  Run joinRun(String nodeId) throws IOException {
    ArchiveObject.Builder object = context.createObjectBuilder();
    Run.Builder run =
        Run.newBuilder()
            .setHistoryNumber(getNumber())
            .setNodeId(nodeId)
            .setJoinTimeMs(context.clock().millis());
    for (long number = countRuns() + 1; ; number++) {
      object.setRun(run.setNumber(number));
      ArchiveObject winner = context.createObject(getRunList().getKey(number), object.build());
      if (winner.hasTerminal()) {
        throw ArchiveException.createFenced(getRunList().getKey(number));
      }
      if (winner.getWriterId().equals(object.getWriterId())) {
        return winner.getRun();
      }
    }
  }

  long countRuns() throws IOException {
    long runCount = getRunList().findEnd(1).lastSequence();
    if (getLog(runCount + 1).findHighestListed() > 0) {
      // Either that run has just joined, or the last object of the list is lost.
      readRun(runCount + 1);
    }
    return runCount;
  }

  List<Long> listRunNumbers() throws IOException {
    return LongStream.rangeClosed(1, countRuns()).boxed().toList();
  }

  Run readRun(long number) throws IOException {
    return context.readObject(getRunList().getKey(number), ContentCase.RUN).getRun();
  }

  /** Afterwards no upload, join or further deletion can succeed in this history. */
  void fenceHistory(boolean isRestore) throws IOException {
    getRetentionList().terminate(1, null, Terminal.newBuilder().setByRestore(isRestore).build());
    getRunList().terminate(1, null);
    fenceRuns(listRunNumbers());
  }

  @Nullable Terminal findFence() throws IOException {
    End end = getRetentionList().findEnd(1);
    return end.isTerminated()
        ? context
            .readObject(getRetentionList().getKey(end.lastSequence() + 1), ContentCase.TERMINAL)
            .getTerminal()
        : null;
  }

  void fenceRuns(List<Long> runs) throws IOException {
    runWithStableRetention(state -> context.mapConcurrently(runs, run -> fenceRun(run, state)));
  }

  private long fenceRun(long run, RetentionState state) throws IOException {
    getLog(run).terminate(state.getFirstSequence(run), Keys.getStopRequestKey(getNumber(), run));
    return run;
  }

  List<RunLog> openRunLogs(List<Long> runs, RetentionState state) throws IOException {
    return context.mapConcurrently(
        runs, run -> RunLog.openLog(getLog(run), run, state.getFirstSequence(run)));
  }

  /**
   * Returns the cut of each group that has one, from the uploads that started by {@code timeMs}.
   */
  Map<Integer, Cut> computeCuts(List<RunLog> logs, RetentionState state, long timeMs)
      throws IOException {
    Map<Integer, Cut> cuts = new TreeMap<>(history.getCutsMap());
    for (Map<Integer, Cut> runCuts : context.mapConcurrently(logs, log -> log.readCuts(timeMs))) {
      mergeCuts(cuts, runCuts);
    }
    mergeCuts(cuts, state.retention().getOldestBasesMap());
    return cuts;
  }

  /** Keeps the higher index of each group, and the earlier time of equal indexes. */
  static void mergeCuts(Map<Integer, Cut> target, Map<Integer, Cut> source) {
    Comparator<Cut> order =
        Comparator.comparingLong(Cut::getIndex).thenComparingLong(cut -> -cut.getTimeMs());
    source.forEach(
        (group, cut) -> target.merge(group, cut, (a, b) -> order.compare(a, b) >= 0 ? a : b));
  }

  /** Returns the keys of the manifests in a range of indexes, by ascending index. */
  List<String> listBaseKeys(int group, long minIndex, long maxIndex) throws IOException {
    String prefix = Keys.getBasesPrefix(getNumber(), group);
    List<String> names = new ArrayList<>(context.store().listNames(prefix));
    names.sort(Comparator.comparingLong(Keys::parseBaseIndex).thenComparing(name -> name));
    return names.stream()
        .filter(name -> Keys.parseBaseIndex(name) >= minIndex)
        .filter(name -> Keys.parseBaseIndex(name) <= maxIndex)
        .map(name -> prefix + name)
        .toList();
  }
}
