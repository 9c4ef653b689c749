package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.Empty;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BaseStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Erasure;
import dev.surety.protocol.ErasureIds;
import dev.surety.protocol.ErasurePage;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.StreamHash;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Checks that only settled streams are erased, that nothing of them is left, and that it lasts. */
final class ErasureChecker {
  /** What the runs have exercised. */
  final Map<String, Long> counts = new TreeMap<>();

  /** The erasures that an operator was told of, in any history. */
  private final Map<String, Erasure> acknowledged = new TreeMap<>();

  /** The streams whose acknowledged erasure precedes the last restore. */
  private final Set<String> closedStreams = new HashSet<>();

  /** As of each stream's last change, because an erased stream has no head. */
  private final Map<String, StreamHead> heads = new HashMap<>();

  /** The records that a stream got in the entry that erased it. */
  private final Map<ObligationId, StreamRecord> lastRecords = new HashMap<>();

  long getEndOffset(String stream) {
    return heads.getOrDefault(stream, StreamHead.getDefaultInstance()).getNextOffset();
  }

  StreamRecord getRecord(PartitionState state, String stream, long offset) {
    StreamRecord last = lastRecords.get(new ObligationId(stream, offset));
    return last != null ? last : state.log.getRecord(new StreamKeys(stream), offset);
  }

  void recordChange(String stream, PartitionState state) {
    require(!state.getErasures().isErased(stream), "erased stream is changed", stream);
    heads.put(stream, state.getHead(new StreamKeys(stream)));
  }

  /** Runs within the command, and so before any of the stream's records is deleted. */
  void checkErasure(String stream, PartitionState state, CommandBatch batch, int knownCount) {
    StreamHead head = Objects.requireNonNull(heads.get(stream));
    boolean isForced =
        batch.getCommandsList().stream()
            .anyMatch(each -> each.getStream().equals(stream) && each.getErase().getForce());
    var keys = new StreamKeys(stream);
    require(
        countKeys(state, keys.createKey(Table.OPEN_OBLIGATIONS)) == 0,
        "open obligation is erased",
        stream);
    require(
        isForced || head.getCheckpointsList().stream().noneMatch(state::isBehind),
        "unprocessed event is erased",
        stream);
    require(
        isForced || countKeys(state, keys.createKey(Table.UNKNOWN_OUTCOMES)) == 0,
        "unknown outcome is erased",
        stream);
    for (long offset = knownCount; offset < head.getNextOffset(); offset++) {
      lastRecords.put(new ObligationId(stream, offset), state.log.getRecord(keys, offset));
    }
    counts.merge(isForced ? "erasure/forced" : "erasure/unforced", 1L, Long::sum);
  }

  /** Must precede the application of {@code batch}. Nodes purge their logs only up to a purge. */
  void checkEntry(PartitionState state, CommandBatch batch) {
    for (Command command : batch.getCommandsList()) {
      Erasure erasure = state.getErasures().findErasure(ErasureIds.computeId(command.getStream()));
      require(
          erasure == null || erasure.getPurgeGeneration() == 0,
          "the log names a purged stream",
          command);
    }
  }

  /** Neither a record nor a provider's request may follow the restore of an erased stream. */
  void checkActivity(String stream) {
    require(!closedStreams.contains(stream), "erased stream is back", stream);
  }

  void recordAcknowledgement(String stream, Erasure erasure) {
    acknowledged.put(stream, erasure);
  }

  /** The restored logs are then recorded again. */
  void startRestore() {
    heads.clear();
    lastRecords.clear();
    closedStreams.addAll(acknowledged.keySet());
  }

  /** An acknowledged erasure is in the archived log, unless only a list of erasures restores it. */
  void checkArchivedLog(Function<String, PartitionState> getState) {
    for (String stream : acknowledged.keySet()) {
      require(
          getState.apply(stream).getErasures().isErased(stream),
          "a restore lost an erasure",
          stream);
      counts.merge("erasure/restored", 1L, Long::sum);
    }
  }

  /** Returns what the archive lists for a restore to an earlier time, by partition. */
  Map<Integer, ErasurePage> listArchivedErasures(Function<String, PartitionState> getState) {
    Map<Integer, ErasurePage> pages = new TreeMap<>();
    acknowledged.forEach(
        (stream, erasure) -> {
          pages.merge(
              StreamHash.getPartition(stream, Scenario.PARTITION_COUNT),
              ErasurePage.newBuilder().addErasures(erasure).build(),
              (first, second) -> first.toBuilder().mergeFrom(second).build());
          StreamHead head = getState.apply(stream).getHead(new StreamKeys(stream));
          if (head.getNextOffset() > 0) {
            counts.merge("erasure/repeated", 1L, Long::sum);
          }
          if (head.getOpenObligationCount() > 0) {
            counts.merge("erasure/repeated_with_open_obligation", 1L, Long::sum);
          }
        });
    return pages;
  }

  /**
   * Returns whether {@code stream} is erased, in a cluster that has settled.
   *
   * @param sendsEvents whether other streams' records can name it, as a target or a source
   */
  boolean checkStream(String stream, PartitionState state, BaseStore store, boolean sendsEvents) {
    if (!state.getErasures().isErased(stream)) {
      require(!acknowledged.containsKey(stream), "erased stream is back", stream);
      return false;
    }
    // Every table encodes the name after its length. Only a long name is unique without that.
    String encoded =
        new String(new StreamKeys(stream).createKey(Table.STREAMS).getBytes(), ISO_8859_1)
            .substring(1 + Integer.BYTES);
    String name = encoded.substring(Short.BYTES);
    for (var entry : store.scan(new byte[0], new byte[] {(byte) 0xff}, Integer.MAX_VALUE)) {
      String key = new String(entry.key(), ISO_8859_1);
      boolean mayNameOthers =
          sendsEvents && entry.key()[0] == Table.RECORDS.createKey().getBytes()[0];
      String value = mayNameOthers ? "" : new String(entry.value(), ISO_8859_1);
      require(
          name.length() == 1 || !(key.contains(encoded) || value.contains(name)),
          "erased stream is left in table",
          key.charAt(0));
    }
    for (Table table : Table.values()) {
      require(
          countKeys(state, new StreamKeys(stream).createKey(table)) == 0,
          "erased stream is left in table",
          table);
    }
    checkCount(state, Table.OPEN_OBLIGATIONS, ProviderCounts::getOpenCount);
    checkCount(state, Table.UNKNOWN_OUTCOMES, ProviderCounts::getOutcomeUnknownCount);
    checkCount(state, Table.WITHHELD, each -> each.getWithheldCount() + each.getDeniedCount());
    return true;
  }

  private static void checkCount(
      PartitionState state, Table table, ToLongFunction<ProviderCounts> getCount) {
    require(
        state.getProviderCounts().values().stream().mapToLong(getCount).sum()
            == countKeys(state, table.createKey()),
        "the providers' counts differ from table",
        table);
  }

  private static int countKeys(PartitionState state, Key prefix) {
    return state.store.scanAll(prefix, Empty.parser()).size();
  }
}
