package dev.surety.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.surety.archive.StoredHistory.RetentionState;
import dev.surety.archive.proto.ArchiveObject;
import dev.surety.archive.proto.Cut;
import dev.surety.archive.proto.History;
import dev.surety.archive.store.ObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The sequence of histories. Each is created only after its predecessor is fenced. */
record Histories(ArchiveContext context) {
  @Nullable StoredHistory findNewest() throws IOException {
    long number = new ObjectSequence(context, Keys.HISTORIES).findHighestListed();
    if (new ObjectSequence(context, Keys.getRunsPrefix(number + 1)).findHighestListed() > 0) {
      number++; // Either it has just been created, or its object is lost and the read fails.
    }
    return number == 0 ? null : StoredHistory.readHistory(context, number);
  }

  StoredHistory readNewest() throws IOException {
    StoredHistory newest = findNewest();
    if (newest == null) {
      throw ArchiveException.createRefused(context.store() + " has no archive. Check the URL");
    }
    return newest;
  }

  History startHistory(
      String clusterId,
      List<Integer> groups,
      String requestId,
      Predicate<History> mayReplaceRestore)
      throws IOException {
    StoredHistory newest = findNewest();
    if (newest != null && !newest.history().getClusterId().equals(clusterId)) {
      throw ArchiveException.createRefused(
          "%s has the archive of cluster %s, and this is cluster %s. Use an empty directory or prefix"
              .formatted(context.store(), newest.history().getClusterId(), clusterId));
    }
    History existing = newest == null ? null : findByRequestId(newest, requestId);
    if (existing != null) {
      return existing;
    }
    if (newest != null) {
      requireNotReplaced(newest.history(), mayReplaceRestore);
    }
    probeStore();
    if (newest != null) {
      newest.fenceHistory(/* isRestore= */ false);
    }
    return createHistory(
        newest,
        History.newBuilder().setClusterId(clusterId).addAllGroups(groups).setRequestId(requestId));
  }

  /** A restored cluster has the id of the old one, whose next history would fence it. */
  void requireNotReplaced(History newest, Predicate<History> mayReplaceRestore) throws IOException {
    History restore = newest;
    while (restore.getParentNumber() == 0 && restore.getNumber() > 1) {
      restore = StoredHistory.readHistory(context, restore.getNumber() - 1).history();
    }
    if (restore.getParentNumber() > 0 && !mayReplaceRestore.test(restore)) {
      throw ArchiveException.createRefused(
          ("another cluster was restored from this archive at %s, and would be fenced. Stop one of"
                  + " the two. To keep this one, enable its archive in an empty directory or prefix")
              .formatted(Instant.ofEpochMilli(restore.getCreationTimeMs())));
    }
  }

  History restoreHistory(String requestId, @Nullable Instant until, ByteString attributes)
      throws IOException {
    StoredHistory newest = readNewest();
    History existing = findByRequestId(newest, requestId);
    if (existing != null) {
      return existing;
    }
    probeStore();
    // A restore that cannot succeed must not stop a running cluster.
    planRestore(newest, until);
    newest.fenceHistory(/* isRestore= */ true);
    History plan = planRestore(newest, until, /* isFenced= */ true);
    return createHistory(
        newest, plan.toBuilder().setRequestId(requestId).setAttributes(attributes));
  }

  /** Searches the older histories too, so that a late node does not fence a later cluster. */
  private @Nullable History findByRequestId(StoredHistory newest, String requestId)
      throws IOException {
    for (long number = newest.getNumber(); number >= 1; number--) {
      History history = StoredHistory.readHistory(context, number).history();
      if (history.getRequestId().equals(requestId)) {
        return history;
      }
    }
    return null;
  }

  private History createHistory(@Nullable StoredHistory previous, History.Builder history)
      throws IOException {
    long number = previous == null ? 1 : previous.getNumber() + 1;
    history.setNumber(number).setCreationTimeMs(context.clock().millis());
    ArchiveObject object = context.createObjectBuilder().setHistory(history).build();
    String key = new ObjectSequence(context, Keys.HISTORIES).getKey(number);
    History winner = context.createObject(key, object).getHistory();
    if (!winner.getRequestId().equals(history.getRequestId())) {
      throw ArchiveException.createRefused(
          "another cluster has just created history %d of the archive. Only one can continue it"
              .formatted(number));
    }
    return winner;
  }

  /** Returns an unnumbered history whose bases and spans reach its cuts. */
  History planRestore(StoredHistory newest, @Nullable Instant until) throws IOException {
    return planRestore(newest, until, /* isFenced= */ false);
  }

  private History planRestore(StoredHistory newest, @Nullable Instant until, boolean isFenced)
      throws IOException {
    StoredHistory source = until == null ? newest : findSource(newest, until);
    return source.runWithStableRetention(
        state -> {
          History plan = computePlan(source, state, until, isFenced);
          var _ = new RestoreReader(context, plan);
          return plan;
        });
  }

  /** Returns the history that was the newest at {@code time}. */
  private StoredHistory findSource(StoredHistory newest, Instant time) throws IOException {
    StoredHistory source = newest;
    while (source.history().getCreationTimeMs() > time.toEpochMilli()) {
      checkRetained(source.readRetention(), time);
      if (source.getNumber() == 1) {
        throw createTooEarly(time, source.history().getCreationTimeMs());
      }
      source = StoredHistory.readHistory(context, source.getNumber() - 1);
    }
    return source;
  }

  private static void checkRetained(RetentionState state, Instant time) throws ArchiveException {
    if (state.sequence() > 0 && time.toEpochMilli() < state.retention().getEarliestTimeMs()) {
      throw createTooEarly(time, state.retention().getEarliestTimeMs());
    }
  }

  private static ArchiveException createTooEarly(Instant time, long earliestTimeMs) {
    return ArchiveException.createRefused(
        "the archive begins at %s, so it cannot restore to %s. Choose a later time"
            .formatted(Instant.ofEpochMilli(earliestTimeMs), time));
  }

  private History computePlan(
      StoredHistory source, RetentionState state, @Nullable Instant until, boolean isFenced)
      throws IOException {
    History.Builder plan =
        History.newBuilder()
            .setClusterId(source.history().getClusterId())
            .addAllGroups(source.history().getGroupsList())
            .setParentNumber(source.getNumber())
            .setCreationTimeMs(context.clock().millis());
    if (until != null) {
      checkRetained(state, until);
      plan.setUntilTimeMs(until.toEpochMilli());
    }
    List<RunLog> logs = source.openRunLogs(source.listRunNumbers(), state);
    // A listing that omits objects must not pass for the end. The caller repeats the restore.
    if (isFenced
        && !(state.isTerminated()
            && source.getRunList().findEnd(1).equals(new ObjectSequence.End(logs.size(), true))
            && logs.stream().allMatch(RunLog::isTerminated))) {
      throw new IOException(
          "a listing of history %d lacks its fence".formatted(source.getNumber()));
    }
    Map<Integer, Cut> cuts =
        source.computeCuts(logs, state, until == null ? Long.MAX_VALUE : until.toEpochMilli());
    for (int group : plan.getGroupsList()) {
      if (!cuts.containsKey(group)) {
        throw ArchiveException.createRefused(
            "the archive is incomplete: history %d has no base snapshot of group %d%s%s"
                .formatted(
                    source.getNumber(),
                    group,
                    until == null ? "" : " at " + until,
                    describeEarlierRestore(source.history())));
      }
    }
    return plan.putAllCuts(cuts).build();
  }

  private static String describeEarlierRestore(History history) {
    return history.getNumber() == 1
        ? ""
        : ". To restore the history before it, which loses later work, use --restore-until="
            + Instant.ofEpochMilli(history.getCreationTimeMs() - 1);
  }

  void probeStore() throws IOException {
    ObjectStore store = context.store();
    String key = "probes/" + context.idGenerator().get();
    byte[] firstContent = "first".getBytes(UTF_8);
    store.putIfAbsent(key, firstContent);
    boolean isReplaced = store.putIfAbsent(key, "second".getBytes(UTF_8));
    byte[] content = store.getObject(key);
    boolean isListed = store.listNames("probes/").contains(key.substring("probes/".length()));
    store.deleteObject(key);
    if (isReplaced || (content != null && !Arrays.equals(content, firstContent))) {
      throw ArchiveException.createRefused(
          store
              + " accepted two conditional PUTs of one key, so a restore could not fence the old"
              + " cluster. Use a store that supports If-None-Match");
    }
    if (content == null || !isListed) {
      throw ArchiveException.createRefused(
          store
              + " did not return or list an object that it had just stored. Use a store with"
              + " read-after-write consistency");
    }
  }
}
