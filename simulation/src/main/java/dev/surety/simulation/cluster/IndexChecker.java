package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.surety.core.obligation.ObligationIndexes;
import dev.surety.core.state.LaneHead;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Cause;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Rule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks after each entry that the indexes of lane heads and deadlines have exactly the entries of
 * the open obligations. While they are being built they may lack entries, but have no wrong one.
 */
final class IndexChecker {
  private IndexChecker() {}

  static void checkIndexes(PartitionState state) {
    boolean isComplete = ObligationIndexes.areComplete(state);
    Set<Key> heads = new HashSet<>();
    Set<Key> deadlines = new HashSet<>();
    if (state.hasCommitted(Rule.OBLIGATION_INDEXES)) {
      for (var entry : listEntries(state, Table.OPEN_OBLIGATIONS, OpenObligation.parser())) {
        OpenObligation stored = entry.value();
        var keys = new StreamKeys(StreamKeys.parseStream(entry.key()));
        long offset = StreamKeys.parseOffset(entry.key());
        var lane = state.findLane(keys, stored.getProvider(), stored.getTarget());
        require(
            lane != null && (lane.getHeadOffset() != offset || !stored.hasPreviousOffset()),
            "lane has no head",
            stored);
        if (!stored.hasPreviousOffset()) {
          LaneHead head = LaneHead.of(keys.getStream(), stored);
          heads.add(head.createKey());
          LaneHead recovered =
              LaneHead.of(keys.getStream(), state.accountForRecovery(keys, offset, stored));
          require(
              !isComplete || head.dueMinute() <= recovered.dueMinute(),
              "index hides a head that a recovery has made due",
              head);
        }
        if (stored.hasExpiresAtMs() && stored.getWithdrawalCause() == Cause.CAUSE_NONE) {
          deadlines.add(Table.DEADLINES.createKey(stored.getExpiresAtMs(), entry.key().getBytes()));
        }
      }
    }
    checkIndex(state, Table.LANE_HEADS, heads, isComplete);
    checkIndex(state, Table.DEADLINES, deadlines, isComplete);
  }

  private static void checkIndex(
      PartitionState state, Table table, Set<Key> expected, boolean isComplete) {
    var actual = listEntries(state, table, OffsetValue.parser());
    require(
        actual.stream().allMatch(entry -> expected.contains(entry.key())),
        "index has a wrong entry",
        table);
    require(!isComplete || actual.size() == expected.size(), "index lacks an entry", table);
  }

  private static <T extends MessageLite> List<BufferedStore.Entry<T>> listEntries(
      PartitionState state, Table table, Parser<T> parser) {
    // A scan omits erased streams, of which ErasureChecker requires that nothing is left.
    List<BufferedStore.Entry<T>> entries = new ArrayList<>();
    for (Key from = table.createKey(); from != null; ) {
      BufferedStore.Page<T> page = state.scan(table.createKey(), from, 1024, parser);
      entries.addAll(page.entries());
      from = page.nextKey();
    }
    return entries;
  }
}
