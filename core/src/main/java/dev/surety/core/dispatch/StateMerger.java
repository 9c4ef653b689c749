package dev.surety.core.dispatch;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.processor.StateChunks;
import dev.surety.core.processor.StateMeasurement;
import dev.surety.core.processor.StateSplicer;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Command;
import dev.surety.protocol.Commit;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.HeapSizes;
import dev.surety.protocol.MergeState;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.StateTotals;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The leader's part of {@link StateChunks}. A merge that a term leaves unfinished continues when a
 * delivery or a read needs the state.
 */
public final class StateMerger {
  /** A commit with more changes stores them in chunks. */
  private static final int MAX_DIRECT_CHANGE_COUNT = 10_000;

  /** A large result with so few changes has large values, which splices may replace. */
  private static final int MAX_PARSED_CHANGE_COUNT = 64;

  private final LeaderContext context;
  private final StateSplicer splicer = new StateSplicer();

  /**
   * In round-robin order. Only the first has a command in flight, so other commands wait for one
   * chunk at most.
   */
  private final SequencedMap<Host.Id, List<Runnable>> callbacksByHost = new LinkedHashMap<>();

  StateMerger(LeaderContext context) {
    this.context = context;
  }

  /** Runs {@code onMerged} once the checkpoint has no unmerged changes, unless the term ends. */
  public void mergeChanges(String stream, String processorId, Runnable onMerged) {
    boolean wasIdle = callbacksByHost.isEmpty();
    callbacksByHost
        .computeIfAbsent(new Host.Id(stream, processorId), id -> new ArrayList<>())
        .add(onMerged);
    if (wasIdle) {
      submitMerge();
    }
  }

  /** Sets the splices of a small commit, or over several tasks the totals of a large one. */
  void prepareCommit(
      String stream, Commit.Builder commit, List<StateEntry> storedEntries, Runnable onPrepared) {
    if (commit.getEncodedStateChanges().isEmpty()) {
      splicer.spliceChanges(context.state(), stream, commit, storedEntries);
      onPrepared.run();
      return;
    }
    var keys = new StreamKeys(stream);
    var changes = new EncodedStateEntries(commit.getEncodedStateChanges());
    Checkpoint checkpoint =
        context.state().findCheckpoint(keys, commit.getCondition().getProcessorId());
    if (changes.size() <= MAX_PARSED_CHANGE_COUNT) {
      commit.clearEncodedStateChanges().addAllStateChanges(changes);
      splicer.spliceChanges(context.state(), stream, commit, storedEntries);
    }
    if (checkpoint == null || changes.size() <= MAX_DIRECT_CHANGE_COUNT) {
      onPrepared.run();
      return;
    }
    long heapBytes =
        HeapSizes.estimateBytes(Command.newBuilder().setCommit(commit).build())
            + commit.getEncodedStateChanges().size()
            + (long) (Integer.BYTES + Long.BYTES) * changes.size();
    context.batcher().addBudgetedBytes(heapBytes);
    continueMeasuring(
        new StateMeasurement(context.state(), keys, checkpoint, changes),
        commit,
        () -> {
          context.batcher().addBudgetedBytes(-heapBytes);
          onPrepared.run();
        });
  }

  private void continueMeasuring(
      StateMeasurement measurement, Commit.Builder commit, Runnable onMeasured) {
    if (!measurement.measureChanges()) {
      context.scheduleAfter(0, () -> continueMeasuring(measurement, commit, onMeasured));
      return;
    }
    StateTotals totals = measurement.computeTotals();
    if (totals != null) {
      commit.setStateTotals(totals);
    }
    onMeasured.run();
  }

  private void submitMerge() {
    Host.Id id = callbacksByHost.firstEntry().getKey();
    context
        .batcher()
        .submit(
            Command.newBuilder()
                .setStream(id.stream())
                .setMergeState(MergeState.newBuilder().setProcessorId(id.processorId())),
            result -> {
              if (!result.equals(CommandResult.UNKNOWN)) {
                continueMerging(id);
              }
            });
  }

  private void continueMerging(Host.Id id) {
    Checkpoint checkpoint =
        context.state().findCheckpoint(new StreamKeys(id.stream()), id.processorId());
    List<Runnable> callbacks = callbacksByHost.pollFirstEntry().getValue();
    boolean isMerged = checkpoint == null || !checkpoint.hasUnmergedChanges();
    if (!isMerged) {
      callbacksByHost.putLast(id, callbacks);
    }
    if (!callbacksByHost.isEmpty()) {
      submitMerge();
    }
    if (isMerged) {
      callbacks.forEach(Runnable::run);
    }
  }
}
