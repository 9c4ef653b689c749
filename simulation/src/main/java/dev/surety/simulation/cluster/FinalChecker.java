package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BaseStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EntryWriters;
import dev.surety.protocol.StreamHash;
import dev.surety.protocol.StreamRecord;
import dev.surety.sdk.StateKey;
import dev.surety.simulation.cluster.SimulatedProcessors.Order;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Checks a cluster that has settled: every event was processed once, and the replicas agree. */
final class FinalChecker {
  private static final List<Table> WORK_INDEXES =
      List.of(
          Table.OPEN_OBLIGATIONS,
          Table.LANES,
          Table.LANE_HEADS,
          Table.LANE_HOLDS,
          Table.DEADLINES,
          Table.SUPERSEDE_KEYS,
          Table.BEHIND_STREAMS,
          Table.FAILURES,
          Table.TIMERS,
          Table.DUE_TIMERS);

  /** The other indexes of work derive from the open obligations. */
  private static final List<Table> PROCESSOR_INDEXES =
      List.of(Table.BEHIND_STREAMS, Table.FAILURES, Table.TIMERS, Table.DUE_TIMERS);

  private final SimulatedCluster cluster;
  private final PromiseChecker checker;

  FinalChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    checker = cluster.checker;
  }

  /** Returns the indexes that still list work. */
  List<Table> listNonEmptyIndexes() {
    checker.machines.forEach(machine -> machine.flushChanges());
    return WORK_INDEXES.stream()
        .filter(table -> checker.stores.stream().anyMatch(store -> !isEmpty(store, table)))
        .toList();
  }

  /**
   * Whether no processor or timer has work, and each open obligation is in one of {@code lanes}.
   */
  boolean hasWorkOnlyIn(Set<SettleChecker.Lane> lanes) {
    Key prefix = Table.OPEN_OBLIGATIONS.createKey();
    return Collections.disjoint(listNonEmptyIndexes(), PROCESSOR_INDEXES)
        && checker.stores.stream()
            .flatMap(
                store ->
                    store
                        .scan(
                            prefix.getBytes(), prefix.getPrefixEnd().getBytes(), Integer.MAX_VALUE)
                        .stream())
            .allMatch(entry -> lanes.contains(getLane(new Key(entry.key()))));
  }

  private SettleChecker.Lane getLane(Key obligationKey) {
    String stream = StreamKeys.parseStream(obligationKey);
    int offset = (int) StreamKeys.parseOffset(obligationKey);
    var request = checker.getRecords(stream).get(offset).getObligationRecorded().getRequest();
    return new SettleChecker.Lane(stream, request.getProvider(), request.getTarget());
  }

  void checkStream(String stream, boolean rebuilt) {
    BaseStore store = checker.stores.get(StreamHash.getPartition(stream, Scenario.PARTITION_COUNT));
    if (checker.erasures.checkStream(
        stream, checker.getState(stream), store, cluster.sendsEvents())) {
      return;
    }
    List<StreamRecord> records = checker.getRecords(stream);
    checker.deploys.checkStream(stream, checker.getState(stream), checker.trims);
    if (cluster.getConfiguration().getProcessorsList().stream()
        .anyMatch(processor -> processor.getId().equals(SimulatedBilling.ID))) {
      BillingChecker.checkSteps(records);
    }
    FindingChecker.checkStream(stream, records, checker.getState(stream).getOutcomeLog());
    if (!cluster.restoresCopies) {
      checker.sentEvents.checkStream(stream);
    }
    Set<String> eventIds = new HashSet<>();
    long nonceSum = 0;
    long missingTimerCount = 0;
    long missingEchoCount = 0;
    for (int offset = 0; offset < records.size(); offset++) {
      StreamRecord record = records.get(offset);
      require(!record.hasEvent() || eventIds.add(record.getEvent().getId()), "repeated id", record);
      if (hasType(record, SimulatedProcessors.ORDER_TYPE) && !record.getImported()) {
        Order order = Order.decode(record.getEvent().getData());
        require(
            countObligations(records, offset) == order.effects().size(),
            "obligation count",
            record);
        missingTimerCount += order.timerMs() >= 0 ? 1 : 0;
        missingEchoCount += order.emitsEcho() ? 1 : 0;
      } else if (record.getKeepsTimers()) {
        missingTimerCount += Order.decode(record.getEvent().getData()).timerMs() > 0 ? 1 : 0;
      } else if (record.hasObligationRecorded()
          && !record.getObligationRecorded().hasLineage()
          && !record.getObligationRecorded().hasResubmittedFromOffset()) {
        nonceSum +=
            Long.parseLong(
                record.getObligationRecorded().getRequest().getPayloadJson().toStringUtf8());
      }
      missingTimerCount -= isTimerOfMain(record) ? 1 : 0;
      missingEchoCount -= hasType(record, SimulatedProcessors.ECHO_TYPE) ? 1 : 0;
    }
    require(
        missingTimerCount == 0 && missingEchoCount == 0, "timers or emitted events differ", stream);
    require(
        rebuilt
            || nonceSum
                == getStateValue(
                    stream, SimulatedProcessors.MAIN_ID, SimulatedProcessors.NONCE_SUM),
        "state and obligations come from different tries",
        stream);
    checkOffsetHash(
        stream,
        SimulatedProcessors.MAIN_ID,
        record -> isTimerOfMain(record) || hasType(record, SimulatedProcessors.ORDER_TYPE));
    checkOffsetHash(
        stream,
        SimulatedProcessors.FOLLOWER_ID,
        record -> record.hasObligationSettled() || hasType(record, SimulatedProcessors.ECHO_TYPE));
  }

  /** Returns a hash of all stores, which a second run of the seed has to reproduce. */
  int checkReplicas() {
    int hash = 0;
    for (int index = 0; index < Scenario.PARTITION_COUNT; index++) {
      checker.machines.get(index).flushChanges();
      List<String> expected = dumpStore(checker.stores.get(index));
      hash = hash * 31 + expected.hashCode();
      for (SimulatedNode node : cluster.nodes) {
        node.getProcess().getPartition(index).applyDeferredBatches();
        node.getProcess().getPartition(index).flushChanges();
        node.disks.get(index).completeWrites();
        require(dumpStore(node.disks.get(index)).equals(expected), "replica differs", node.id);
      }
    }
    return hash;
  }

  private void checkOffsetHash(String stream, String processorId, Predicate<StreamRecord> filter) {
    checkStateBytes(stream, processorId);
    Set<Long> expected = Set.of(0L);
    List<StreamRecord> records = checker.getRecords(stream);
    int startOffset = (int) checker.trims.getStateStartOffset(stream, processorId);
    for (int offset = startOffset; offset < records.size(); offset++) {
      RerunChecker.Receipt receipt = checker.reruns.getReceipt(stream, processorId, offset);
      if (filter.test(records.get(offset)) && receipt != RerunChecker.Receipt.OMITTED) {
        Set<Long> next =
            new HashSet<>(receipt == RerunChecker.Receipt.EITHER ? expected : Set.of());
        for (long hash : expected) {
          next.add(SimulatedProcessors.addOffset(hash, offset));
        }
        expected = next;
      }
    }
    require(
        expected.contains(getStateValue(stream, processorId, SimulatedProcessors.OFFSET_HASH)),
        "a processor did not see each event once, in order",
        processorId + " on " + stream);
  }

  private void checkStateBytes(String stream, String processorId) {
    PartitionState state = checker.getState(stream);
    var keys = new StreamKeys(stream);
    Checkpoint checkpoint = state.findCheckpoint(keys, processorId);
    require(
        checkpoint == null
            || checkpoint.getStateBytes()
                == state.getProcessorState(keys, checkpoint).stream()
                    .mapToLong(EntryWriters::measureEntry)
                    .sum(),
        "state_bytes is not the size of the state",
        processorId + " on " + stream);
  }

  private long getStateValue(String stream, String processorId, StateKey<Long> key) {
    PartitionState state = checker.getState(stream);
    var keys = new StreamKeys(stream);
    Checkpoint checkpoint = state.findCheckpoint(keys, processorId);
    return checkpoint == null
        ? 0
        : state.getProcessorState(keys, checkpoint).stream()
            .filter(entry -> entry.getKey().equals(key.name()))
            .mapToLong(entry -> Long.parseLong(entry.getValueJson().toStringUtf8()))
            .sum();
  }

  private static long countObligations(List<StreamRecord> records, long sourceOffset) {
    return records.stream()
        .filter(StreamRecord::hasObligationRecorded)
        .map(StreamRecord::getObligationRecorded)
        .filter(recorded -> !recorded.getRerun() && !recorded.hasResubmittedFromOffset())
        .filter(recorded -> !recorded.getProcessorId().equals(SimulatedBilling.ID))
        .filter(recorded -> recorded.getSourceOffset() == sourceOffset)
        .count();
  }

  private static boolean isTimerOfMain(StreamRecord record) {
    return record.hasTimerFired()
        && record.getTimerFired().getProcessorId().equals(SimulatedProcessors.MAIN_ID);
  }

  private static boolean hasType(StreamRecord record, String type) {
    return record.getEvent().getType().equals(type);
  }

  private static boolean isEmpty(BaseStore store, Table table) {
    Key prefix = table.createKey();
    return store.scan(prefix.getBytes(), prefix.getPrefixEnd().getBytes(), 1).isEmpty();
  }

  private static List<String> dumpStore(BaseStore store) {
    return store.scan(new byte[0], new byte[] {(byte) 0xff}, Integer.MAX_VALUE).stream()
        .map(
            entry ->
                HexFormat.of().formatHex(entry.key())
                    + ":"
                    + HexFormat.of().formatHex(entry.value()))
        .toList();
  }
}
