package dev.surety.archive;

import com.google.protobuf.ByteString;
import dev.surety.archive.proto.ArchiveObject.ContentCase;
import dev.surety.archive.proto.Base;
import dev.surety.archive.proto.Batch;
import dev.surety.archive.proto.Chunk;
import dev.surety.archive.proto.Cut;
import dev.surety.archive.proto.Disabled;
import dev.surety.archive.proto.History;
import dev.surety.archive.proto.Run;
import dev.surety.archive.proto.Terminal;
import dev.surety.archive.store.ObjectStore;
import dev.surety.archive.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The archive of a cluster's replicated logs. Methods block, are thread-safe, and can be repeated
 * after an {@link IOException} that is no {@link ArchiveException}.
 *
 * <p>A process calls {@link #joinHistory} and {@link #startWriter}. For each group that it starts
 * to lead, it passes the index from {@link #readCuts} to {@link ArchiveWriter#markArchived}, and
 * offers the entries after it. Without a cut or those entries, it offers what it has, and marks the
 * index of a base from {@link #uploadBase} that they continue.
 */
public final class Archive implements AutoCloseable {
  public static final int PARALLELISM = 8;

  /** A read of the log holds three objects for each request, as bytes and parsed. */
  public static final long MAX_BYTES_PER_REQUEST = 6L * ArchiveWriter.MAX_OBJECT_BYTES;

  /**
   * What {@link #verifyRestore} has read.
   *
   * @param plan has the cuts
   */
  public record Verification(
      History plan, Map<Integer, Base> bases, long baseBytes, long entryCount, long entryBytes) {}

  /** Reads what a restore would start from. */
  public interface PlanReader<T> {
    T readPlan(History plan, RestoreReader reader) throws IOException;
  }

  /**
   * Where a new leader continues a group.
   *
   * @param lastBatch ends at the cut. Null if only {@link #findBatch} can tell whether there is one
   */
  public record GroupEnd(@Nullable Cut cut, @Nullable Batch lastBatch, @Nullable Base newestBase) {}

  private interface CutReader<T> {
    T readCuts(Map<Integer, Cut> cuts, List<RunLog> logs) throws IOException;
  }

  private record RunId(long historyNumber, long runNumber) {}

  private record TerminatedRun(Map<Integer, Cut> cuts, Map<Integer, Long> maxIndexes) {}

  private final ArchiveContext context;
  private final Histories histories;
  private final Map<RunId, TerminatedRun> terminatedRuns = new ConcurrentHashMap<>();

  public Archive(ObjectStore store, InstantSource clock) {
    this(store, clock, PARALLELISM);
  }

  private Archive(ObjectStore store, InstantSource clock, int parallelism) {
    this(new ArchiveContext(store, clock, () -> UUID.randomUUID().toString(), parallelism));
  }

  Archive(ArchiveContext context) {
    this.context = context;
    this.histories = new Histories(context);
  }

  /** Makes no request. {@link ObjectStores#openStore} describes {@code url}. */
  public static Archive openArchive(String url) {
    return openArchive(url, PARALLELISM);
  }

  /**
   * @param parallelism the most concurrent requests of one operation. It can hold {@link
   *     #MAX_BYTES_PER_REQUEST} for each
   */
  public static Archive openArchive(String url, int parallelism) {
    return openArchive(url, parallelism, InstantSource.system());
  }

  /** Like the other overloads, with the {@code clock} that dates new objects. */
  public static Archive openArchive(String url, int parallelism, InstantSource clock) {
    return new Archive(ObjectStores.openStore(url), clock, parallelism);
  }

  /** Refuses a store that accepts two conditional PUTs of one key, or hides a new object. */
  public void probeStore() throws IOException {
    histories.probeStore();
  }

  /**
   * Probes the store and creates a history without a parent, after fencing an earlier one of this
   * cluster. Refuses another cluster's archive.
   *
   * @param requestId if a history has this id, the call only returns it
   * @param mayReplaceRestore tests the history of the last restore. If it fails, nothing is fenced
   */
  public History startHistory(
      String clusterId,
      List<Integer> groups,
      String requestId,
      Predicate<History> mayReplaceRestore)
      throws IOException {
    return histories.startHistory(clusterId, groups, requestId, mayReplaceRestore);
  }

  /** For a cluster that may replace any restored one. */
  public History startHistory(String clusterId, List<Integer> groups, String requestId)
      throws IOException {
    return startHistory(clusterId, groups, requestId, _ -> true);
  }

  /** Fails as {@link #startHistory} would, if the last restore up to {@code newest} is foreign. */
  public void requireNotReplaced(History newest, Predicate<History> mayReplaceRestore)
      throws IOException {
    histories.requireNotReplaced(newest, mayReplaceRestore);
  }

  public @Nullable History findNewestHistory() throws IOException {
    StoredHistory newest = histories.findNewest();
    return newest == null ? null : newest.history();
  }

  public History readHistory(long number) throws IOException {
    return StoredHistory.readHistory(context, number).history();
  }

  /** Records that the cluster has continued without {@code history}. It fences nothing. */
  public void markDisabled(History history) throws IOException {
    context.createObject(
        Keys.getDisabledKey(history.getNumber()),
        context.createObjectBuilder().setDisabled(Disabled.getDefaultInstance()).build());
  }

  public boolean isDisabled(long historyNumber) throws IOException {
    return context.findObject(Keys.getDisabledKey(historyNumber)) != null;
  }

  /** Returns what has ended a whole history, or null if at most single runs of it are fenced. */
  public @Nullable Terminal findFence(long historyNumber) throws IOException {
    return StoredHistory.readHistory(context, historyNumber).findFence();
  }

  /** Adds a run to the list of {@code history}, or fails with the reason {@code FENCED}. */
  public Run joinHistory(History history, String nodeId) throws IOException {
    return wrapHistory(history).joinRun(nodeId);
  }

  public List<Run> listRuns(History history) throws IOException {
    StoredHistory stored = wrapHistory(history);
    return context.mapConcurrently(stored.listRunNumbers(), stored::readRun);
  }

  /** Fences the runs that the node of {@code run} joined before it. */
  public void fenceEarlierRuns(History history, Run run) throws IOException {
    wrapHistory(history)
        .fenceRuns(
            listRuns(history).stream()
                .filter(other -> other.getNodeId().equals(run.getNodeId()))
                .map(Run::getNumber)
                .filter(number -> number < run.getNumber())
                .toList());
  }

  /** Starts the only writer that {@code run} ever has. Makes no request. */
  public ArchiveWriter startWriter(History history, Run run, ArchiveWriter.Listener listener) {
    var writer = new ArchiveWriter(context, history, run, listener);
    writer.startThread();
    return writer;
  }

  /**
   * Returns the cut of each group that has one. It includes every upload that completed before this
   * call. It takes about three requests for each run that is not fenced, and ten more.
   */
  public Map<Integer, Cut> readCuts(History history) throws IOException {
    return readCuts(history, (cuts, _) -> cuts);
  }

  /**
   * Combines {@link #readCuts}, {@link #findBatch} and {@link #findNewestBase} in about ten
   * consecutive requests. A new leader makes no call to a provider until it has the result.
   */
  public GroupEnd readGroupEnd(History history, int group) throws IOException {
    var base = new AtomicReference<@Nullable Base>();
    GroupEnd end =
        context.runBeside(
            () -> base.set(findNewestBase(history, group)),
            () -> readCuts(history, (cuts, logs) -> findLastBatch(cuts.get(group), logs, group)));
    return new GroupEnd(end.cut(), end.lastBatch(), base.get());
  }

  private static GroupEnd findLastBatch(@Nullable Cut cut, List<RunLog> logs, int group)
      throws IOException {
    if (cut != null) {
      for (RunLog log : logs.reversed()) {
        Optional<Batch> batch = log.findLastBatch(group, cut.getIndex());
        if (batch.isPresent()) {
          return new GroupEnd(cut, batch.get(), null);
        }
      }
    }
    return new GroupEnd(cut, null, null);
  }

  /** {@code reader} also gets the logs that were opened, by ascending run number. */
  private <T> T readCuts(History history, CutReader<T> reader) throws IOException {
    StoredHistory stored = wrapHistory(history);
    Map<RunId, TerminatedRun> newlyTerminated = new ConcurrentHashMap<>();
    T result =
        stored.runWithStableRetention(
            state -> {
              newlyTerminated.clear();
              Map<Integer, Cut> cuts = new TreeMap<>();
              List<Long> openRuns = new ArrayList<>();
              for (long run : stored.listRunNumbers()) {
                TerminatedRun known = terminatedRuns.get(new RunId(history.getNumber(), run));
                if (known == null) {
                  openRuns.add(run);
                } else {
                  StoredHistory.mergeCuts(cuts, known.cuts());
                }
              }
              List<RunLog> logs = stored.openRunLogs(openRuns, state);
              StoredHistory.mergeCuts(cuts, stored.computeCuts(logs, state, Long.MAX_VALUE));
              for (RunLog log : logs) {
                if (log.isTerminated()) {
                  newlyTerminated.put(
                      new RunId(history.getNumber(), log.getRunNumber()),
                      new TerminatedRun(log.readCuts(Long.MAX_VALUE), log.readMaxIndexes()));
                }
              }
              return reader.readCuts(cuts, logs);
            });
    terminatedRuns.putAll(newlyTerminated);
    return result;
  }

  /**
   * Returns a batch of {@code history} itself that covers {@code index}. Returns null if only a
   * base or the parent covers it, or the retention has deleted it.
   */
  public @Nullable Batch findBatch(History history, int group, long index) throws IOException {
    StoredHistory stored = wrapHistory(history);
    return stored
        .<Optional<Batch>>runWithStableRetention(
            state -> {
              List<Long> runs =
                  stored.listRunNumbers().reversed().stream()
                      .filter(
                          run -> mayHaveIndex(new RunId(history.getNumber(), run), group, index))
                      .toList();
              for (RunLog log : stored.openRunLogs(runs, state)) {
                Optional<Batch> batch = log.findBatch(group, index);
                if (batch.isPresent()) {
                  return batch;
                }
              }
              return Optional.empty();
            })
        .orElse(null);
  }

  /**
   * Uploads the files of the flat {@code directory}, which must not change meanwhile, as the state
   * of {@code group} at {@code index}. Pass the index to {@link ArchiveWriter#markArchived} then.
   *
   * @param reusesChunks whether to refer to equal chunks of the newest base without reading them.
   *     Pass false to replace a damaged base
   */
  public Base uploadBase(
      History history,
      int group,
      long index,
      Path directory,
      ByteString attributes,
      boolean reusesChunks)
      throws IOException {
    Base header =
        Base.newBuilder().setGroup(group).setIndex(index).setAttributes(attributes).build();
    return uploadBase(history, header, directory, reusesChunks);
  }

  /** Like the other overload, with a {@code header} that lacks only the time and the files. */
  public Base uploadBase(History history, Base header, Path directory, boolean reusesChunks)
      throws IOException {
    int group = header.getGroup();
    long index = header.getIndex();
    long minIndex =
        Math.max(1, history.getCutsOrDefault(group, Cut.getDefaultInstance()).getIndex());
    if (index < minIndex || !history.getGroupsList().contains(group)) {
      throw new IllegalArgumentException(
          "expected a group in %s and an index from %d, actual group %d and index %d"
              .formatted(history.getGroupsList(), minIndex, group, index));
    }
    Base dated = header.toBuilder().setTimeMs(context.clock().millis()).build();
    return new BaseSnapshots(context)
        .uploadBase(wrapHistory(history), dated, directory, reusesChunks);
  }

  /** Returns the base of {@code group} with the highest index in {@code history} itself. */
  public @Nullable Base findNewestBase(History history, int group) throws IOException {
    StoredHistory stored = wrapHistory(history);
    List<String> keys = stored.listBaseKeys(group, 0, Long.MAX_VALUE);
    return keys.isEmpty() ? null : context.readObject(keys.getLast(), ContentCase.BASE).getBase();
  }

  /**
   * Fences the newest history, and creates the next with each group's cut. It first checks that
   * {@link #planRestore} succeeds. Of concurrent calls with different ids, only one may succeed.
   *
   * @param requestId the same on all nodes of the new cluster, and different for every restore. If
   *     a history has this id, the call only returns it, even if it is fenced
   * @param until null for the archive's end, and otherwise the latest start of an included upload
   * @param attributes stored in the history, if this call is the one that creates it
   */
  public History restoreHistory(String requestId, @Nullable Instant until, ByteString attributes)
      throws IOException {
    return histories.restoreHistory(requestId, until, attributes);
  }

  /** Returns the history that a restore would create, with the number 0. Writes nothing. */
  public History planRestore(@Nullable Instant until) throws IOException {
    return histories.planRestore(histories.readNewest(), until);
  }

  /** Opens the result of {@link #restoreHistory} or {@link #planRestore}. Writes nothing. */
  public RestoreReader openReader(History history) throws IOException {
    return new RestoreReader(context, history);
  }

  /** Reads and checks every object that a restore to {@code until} needs. Writes nothing. */
  public Verification verifyRestore(@Nullable Instant until) throws IOException {
    return verifyBases(
        until,
        (plan, reader) -> {
          var sizes = new LongSummaryStatistics();
          reader.readEntries(
              plan.getGroupsList(), (_, entry) -> sizes.accept(entry.getData().size()));
          Map<Integer, Base> bases = new TreeMap<>();
          plan.getGroupsList().forEach(group -> bases.put(group, reader.getBase(group)));
          long baseBytes =
              bases.values().stream()
                  .flatMap(base -> BaseSnapshots.listChunks(base).stream())
                  .mapToLong(Chunk::getSize)
                  .sum();
          return new Verification(plan, bases, baseBytes, sizes.getCount(), sizes.getSum());
        });
  }

  /**
   * Checks every object that a restore to {@code until} needs, except the log, which {@code
   * logReader} checks by reading it. That is repeated if the retention has deleted an object.
   */
  public <T> T verifyBases(@Nullable Instant until, PlanReader<T> logReader) throws IOException {
    return verifyBases(until, Map.of(), logReader);
  }

  /**
   * Like {@link #verifyBases}, but the plan replaces a base with a damaged chunk by an earlier one
   * whose log reaches the cut. If there is none, the first damage is reported.
   */
  public <T> T verifyIntactBases(@Nullable Instant until, PlanReader<T> logReader)
      throws IOException {
    try {
      return verifyBases(until, logReader);
    } catch (ArchiveException damage) {
      damage.rethrowUnlessDamaged();
      try {
        return verifyBases(until, findMaxBaseIndexes(planRestore(until)), logReader);
      } catch (ArchiveException e) {
        damage.addSuppressed(e);
        throw damage;
      }
    }
  }

  private Map<Integer, Long> findMaxBaseIndexes(History plan) throws IOException {
    History.Builder limited = plan.toBuilder();
    RestoreReader reader = openReader(plan);
    for (int group : plan.getGroupsList()) {
      while (!isIntact(reader.getBase(group))) {
        limited.putMaxBaseIndexes(group, reader.getBase(group).getIndex() - 1);
        reader = openReader(limited.build());
      }
    }
    return limited.getMaxBaseIndexesMap();
  }

  private boolean isIntact(Base base) throws IOException {
    try {
      new BaseSnapshots(context).verifyBases(List.of(base));
      return true;
    } catch (ArchiveException e) {
      e.rethrowUnlessDamaged();
      return false;
    }
  }

  private <T> T verifyBases(
      @Nullable Instant until, Map<Integer, Long> maxBaseIndexes, PlanReader<T> logReader)
      throws IOException {
    StoredHistory newest = histories.readNewest();
    return newest.retryAfterDeletion(
        _ -> {
          History plan =
              histories.planRestore(newest, until).toBuilder()
                  .putAllMaxBaseIndexes(maxBaseIndexes)
                  .build();
          RestoreReader reader = openReader(plan);
          listRuns(readHistory(plan.getParentNumber()));
          return context.runBeside(
              () ->
                  new BaseSnapshots(context)
                      .verifyBases(plan.getGroupsList().stream().map(reader::getBase).toList()),
              () -> logReader.readPlan(plan, reader));
        });
  }

  /**
   * Deletes the objects that no restore to {@code earliestTime} or later needs, and returns their
   * number. Nothing is deleted until every group has a base in {@code history} itself from before
   * that time. Then all earlier histories are deleted too. It reads each base that becomes the
   * oldest, and deletes nothing if one is damaged.
   */
  public long deleteExpired(History history, Instant earliestTime) throws IOException {
    return new RetentionCleaner(context, wrapHistory(history))
        .deleteExpired(earliestTime.toEpochMilli());
  }

  /**
   * Returns the lowest purge number of the bases in {@code history}, or 0 if it has deleted
   * nothing. After {@link #deleteExpired}, the archive has no object from before those bases.
   */
  public long findPurgeNumber(History history) throws IOException {
    StoredHistory stored = wrapHistory(history);
    if (stored.readRetention().sequence() == 0) {
      return 0;
    }
    List<String> keys = new ArrayList<>();
    for (int group : history.getGroupsList()) {
      keys.addAll(stored.listBaseKeys(group, 0, Long.MAX_VALUE));
    }
    return context
        .mapConcurrently(
            keys, key -> context.readObject(key, ContentCase.BASE).getBase().getPurgeNumber())
        .stream()
        .min(Long::compare)
        .orElse(0L);
  }

  /** Deletes the files of uploads that a crash has interrupted, which can have erased data. */
  public void deletePartialWrites() throws IOException {
    context.store().deletePartialWrites();
  }

  public ErasureLists getErasureLists() {
    return new ErasureLists(context);
  }

  /** Returns the time before which the retention of {@code history} has deleted, if it has. */
  public @Nullable Instant findEarliestRetainedTime(History history) throws IOException {
    StoredHistory.RetentionState state = wrapHistory(history).readRetention();
    return state.sequence() == 0
        ? null
        : Instant.ofEpochMilli(state.retention().getEarliestTimeMs());
  }

  private boolean mayHaveIndex(RunId run, int group, long index) {
    TerminatedRun terminated = terminatedRuns.get(run);
    return terminated == null || terminated.maxIndexes().getOrDefault(group, 0L) >= index;
  }

  private StoredHistory wrapHistory(History history) {
    if (history.getNumber() == 0) {
      throw new IllegalArgumentException("history is the plan of a test copy, which is not stored");
    }
    return new StoredHistory(context, history);
  }

  @Override
  public void close() {
    context.store().close();
  }
}
