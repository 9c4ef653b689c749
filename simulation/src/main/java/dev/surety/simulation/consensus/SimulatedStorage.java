package dev.surety.simulation.consensus;

import dev.surety.raft.consensus.ConsensusPorts;
import dev.surety.raft.consensus.LogEntry;
import dev.surety.raft.consensus.RaftMessage;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.trust.MarkerRules.WitnessReading;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One process's log writer. A batch is atomic, and a crash loses every batch before its sync. */
final class SimulatedStorage implements ConsensusPorts.Storage {
  private final ReplicaProcess process;
  private final Machine machine;

  /** The disk as it will be after all writes. */
  private final LogDisk view;

  private List<Consumer<LogDisk>> queuedWrites = new ArrayList<>();
  private List<Runnable> queuedActions = new ArrayList<>();
  private boolean isSyncing;

  SimulatedStorage(ReplicaProcess process, Machine machine) {
    this.process = process;
    this.machine = machine;
    view = machine.disk.copy();
  }

  @Nullable ReplicaState getState() {
    return view.state;
  }

  void updateState(UnaryOperator<ReplicaState.Builder> update) {
    ReplicaState state =
        update
            .apply(view.state == null ? ReplicaState.newBuilder() : view.state.toBuilder())
            .build();
    if (!Objects.equals(state, view.state)) {
      queueWrite(disk -> disk.state = state);
    }
  }

  void releaseEntries(long index) {
    queueWrite(disk -> disk.releaseEntries(index));
  }

  /** Runs {@code action} on the writer's thread. */
  void runAfterWrites(Runnable action) {
    if (isSyncing) {
      queuedActions.add(action);
    } else {
      action.run();
    }
  }

  @Override
  public void writeVote(long term, String votedFor) {
    updateState(state -> state.setTerm(term).setVotedFor(votedFor));
  }

  @Override
  public void writeEntries(List<LogEntry> entries) {
    process.group.checker.checkLogMatching(process.getCore().getLog(), entries);
    queueWrite(disk -> disk.writeEntries(entries));
  }

  @Override
  public void resetLog(long nextIndex) {
    queueWrite(disk -> disk.resetLog(nextIndex));
  }

  @Override
  public void sendAfterWrites(String nodeId, RaftMessage message) {
    runAfterWrites(() -> process.sendMessage(nodeId, message));
  }

  @Override
  public LogEntry readEntry(long index) {
    return view.getEntry(index);
  }

  private void queueWrite(Consumer<LogDisk> write) {
    write.accept(view);
    queuedWrites.add(write);
    if (!isSyncing) {
      isSyncing = true;
      process.schedule(0, this::startBatch);
    }
  }

  private void startBatch() {
    List<Consumer<LogDisk>> writes = queuedWrites;
    List<Runnable> actions = queuedActions;
    queuedWrites = new ArrayList<>();
    queuedActions = new ArrayList<>();
    isSyncing = !writes.isEmpty();
    if (!isSyncing) {
      actions.forEach(Runnable::run);
      return;
    }
    process.schedule(
        process.group.timeline.drawNs(machine.maxSyncMs),
        () -> {
          writes.forEach(write -> write.accept(machine.disk));
          machine.disk.logEnd++;
          // A crash can still come between the sync and its acknowledgements.
          process.schedule(process.group.timeline.drawNs(1), () -> finishBatch(actions));
        });
  }

  private void finishBatch(List<Runnable> actions) {
    if (machine.witness != null) {
      machine.witness = new WitnessReading(machine.witness.witnessId(), machine.disk.logEnd);
    }
    actions.forEach(Runnable::run);
    startBatch();
  }
}
