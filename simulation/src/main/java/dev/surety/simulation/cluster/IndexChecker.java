package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.obligation.ObligationIndexes;
import dev.surety.core.state.LaneHead;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ErasureProgress;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Rule;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks after each entry that one partition's indexes of lane heads and deadlines have exactly the
 * entries of the open obligations. While they are being built they may lack entries, but have no
 * wrong one. It keeps a parsed copy of the tables, so that it parses each value once.
 */
final class IndexChecker {
  /** An open obligation, with the index entries that it requires. */
  private record Row(
      StreamKeys keys,
      long offset,
      OpenObligation stored,
      Key laneKey,
      @Nullable LaneHead head,
      @Nullable Key headKey,
      @Nullable Key deadlineKey) {}

  private static final Key ERASURE_PROGRESS_KEY = Table.ERASURES.createKey();

  private final Map<Key, Row> obligations = new LinkedHashMap<>();
  private final Map<Key, LaneEnds> lanes = new HashMap<>();

  /** The stream of each entry in the two indexes. */
  private final Map<Key, String> heads = new LinkedHashMap<>();

  private final Map<Key, String> deadlines = new LinkedHashMap<>();
  private boolean isDeletingErasedStreams;

  /** Takes a change of the partition's store. A null {@code value} is a deletion. */
  void recordChange(Key key, byte @Nullable [] value) {
    if (isInTable(key, Table.OPEN_OBLIGATIONS)) {
      updateCopy(obligations, key, value, bytes -> parseRow(key, bytes));
    } else if (isInTable(key, Table.LANES)) {
      updateCopy(lanes, key, value, bytes -> BufferedStore.decodeValue(bytes, LaneEnds.parser()));
    } else if (isInTable(key, Table.LANE_HEADS)) {
      updateCopy(heads, key, value, _ -> LaneHead.parseKey(key).stream());
    } else if (isInTable(key, Table.DEADLINES)) {
      byte[] suffix = Arrays.copyOfRange(key.getBytes(), 1 + Long.BYTES, key.getBytes().length);
      updateCopy(deadlines, key, value, _ -> StreamKeys.parseStream(new Key(suffix)));
    } else if (key.equals(ERASURE_PROGRESS_KEY)) {
      ErasureProgress progress =
          BufferedStore.decodeValue(value == null ? new byte[0] : value, ErasureProgress.parser());
      isDeletingErasedStreams = progress.getDeletedCount() != progress.getErasedCount();
    }
  }

  /** Requires that {@code state} and the recorded changes end with the same entry. */
  void checkIndexes(PartitionState state) {
    // ErasureChecker requires that nothing is left of an erased stream.
    Predicate<String> isHidden =
        stream -> isDeletingErasedStreams && state.getErasures().isErased(stream);
    boolean isComplete = ObligationIndexes.areComplete(state);
    Set<Key> expectedHeads = HashSet.newHashSet(heads.size());
    Set<Key> expectedDeadlines = HashSet.newHashSet(deadlines.size());
    if (state.hasCommitted(Rule.OBLIGATION_INDEXES)) {
      for (Row row : obligations.values()) {
        if (isHidden.test(row.keys().getStream())) {
          continue;
        }
        checkLane(state, row, isComplete);
        if (row.headKey() != null) {
          expectedHeads.add(row.headKey());
        }
        if (row.deadlineKey() != null) {
          expectedDeadlines.add(row.deadlineKey());
        }
      }
    }
    checkIndex(Table.LANE_HEADS, heads, isHidden, expectedHeads, isComplete);
    checkIndex(Table.DEADLINES, deadlines, isHidden, expectedDeadlines, isComplete);
  }

  private void checkLane(PartitionState state, Row row, boolean isComplete) {
    LaneEnds lane = lanes.get(row.laneKey());
    LaneHead head = row.head();
    require(
        lane != null && (lane.getHeadOffset() != row.offset() || head != null),
        "lane has no head",
        row.stored());
    // No recovery can make a head with the due minute 0 due any earlier.
    if (isComplete && head != null && head.dueMinute() > 0) {
      OpenObligation recovered = state.accountForRecovery(row.keys(), row.offset(), row.stored());
      require(
          head.dueMinute() <= LaneHead.of(head.stream(), recovered).dueMinute(),
          "index hides a head that a recovery has made due",
          head);
    }
  }

  private static void checkIndex(
      Table table,
      Map<Key, String> actual,
      Predicate<String> isHidden,
      Set<Key> expected,
      boolean isComplete) {
    int entryCount = 0;
    for (Map.Entry<Key, String> entry : actual.entrySet()) {
      if (!isHidden.test(entry.getValue())) {
        require(expected.contains(entry.getKey()), "index has a wrong entry", table);
        entryCount++;
      }
    }
    require(!isComplete || entryCount == expected.size(), "index lacks an entry", table);
  }

  private static Row parseRow(Key key, byte[] value) {
    OpenObligation stored = BufferedStore.decodeValue(value, OpenObligation.parser());
    var keys = new StreamKeys(StreamKeys.parseStream(key));
    LaneHead head = stored.hasPreviousOffset() ? null : LaneHead.of(keys.getStream(), stored);
    return new Row(
        keys,
        StreamKeys.parseOffset(key),
        stored,
        keys.createKey(Table.LANES, stored.getProvider(), stored.getTarget()),
        head,
        head == null ? null : head.createKey(),
        stored.hasExpiresAtMs() && stored.getWithdrawalCause() == Cause.CAUSE_NONE
            ? Table.DEADLINES.createKey(stored.getExpiresAtMs(), key.getBytes())
            : null);
  }

  private static boolean isInTable(Key key, Table table) {
    return key.getBytes()[0] == table.createKey().getBytes()[0];
  }

  private static <T> void updateCopy(
      Map<Key, T> copy, Key key, byte @Nullable [] value, Function<byte[], T> parseValue) {
    if (value == null) {
      copy.remove(key);
    } else {
      copy.put(key, parseValue.apply(value));
    }
  }
}
