package dev.surety.simulation.cluster;

import dev.surety.core.apply.StateMachine;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.StreamHash;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Follows the committed logs with replicas of its own, which never crash, and passes each entry,
 * record and restore to the checker of each promise.
 */
final class PromiseChecker {
  private interface LossListener {
    void handleLoss(String stream, int keptCount, List<StreamRecord> lostRecords);
  }

  final TimeChecker time;
  final List<MemoryStore> stores = new ArrayList<>();
  final List<StateMachine> machines = new ArrayList<>();
  final List<IndexChecker> indexes = new ArrayList<>();
  final DeployChecker deploys = new DeployChecker();
  final RerunChecker reruns = new RerunChecker();
  final RestoreChecker restores = new RestoreChecker();
  final SentEventChecker sentEvents = new SentEventChecker(this);
  final ArchiveChecker archive;
  final ObligationChecker obligations;
  final ResponseChecker responses;
  final RateChecker rates;
  final ErasureChecker erasures = new ErasureChecker();
  final TrimChecker trims =
      new TrimChecker(this::getRecords, name -> deploys.counts.merge(name, 1L, Long::sum));

  private final Map<String, List<StreamRecord>> streams = new HashMap<>();

  private final Set<String> rerunStreams = new HashSet<>();

  private int restoreCount;

  PromiseChecker(Scenario scenario, TimeChecker time, boolean comparesWork, boolean hasTraces) {
    archive = new ArchiveChecker(scenario);
    this.time = time;
    obligations = new ObligationChecker(this, scenario, comparesWork);
    responses = new ResponseChecker(this, hasTraces);
    rates = new RateChecker(scenario.replicaCount());
    for (int index = 0; index < Scenario.PARTITION_COUNT; index++) {
      indexes.add(new IndexChecker());
      stores.add(new MemoryStore());
      machines.add(new StateMachine(stores.getLast(), /* hashSeed= */ 0));
    }
  }

  static void require(boolean condition, String message, Object subject) {
    if (!condition) {
      throw new AssertionError(message + ": " + subject);
    }
  }

  PartitionState getState(String stream) {
    return machines.get(StreamHash.getPartition(stream, Scenario.PARTITION_COUNT)).getState();
  }

  boolean isErased(String stream) {
    return getState(stream).getErasures().isErased(stream);
  }

  List<StreamRecord> getRecords(String stream) {
    return streams.computeIfAbsent(stream, ignored -> new ArrayList<>());
  }

  void checkCommit(int partition, CommandBatch batch) {
    StateMachine machine = machines.get(partition);
    obligations.recordEvidence(batch);
    for (String stream : applyBatch(partition, batch)) {
      List<StreamRecord> records = getRecords(stream);
      while (records.size() < erasures.getEndOffset(stream)) {
        erasures.checkActivity(stream);
        StreamRecord record = erasures.getRecord(machine.getState(), stream, records.size());
        restores.checkRecord(stream, records, record);
        sentEvents.checkRecord(stream, record);
        obligations.checkRecord(new ObligationId(stream, records.size()), record);
        if (record.hasTimerFired()) {
          time.checkTimer(record);
        }
        deploys.checkRecord(stream, records.size(), record);
        reruns.checkRecord(records, record);
        records.add(record);
      }
    }
    indexes.get(partition).checkIndexes(machine.getState());
  }

  /** Returns the streams that {@code batch} has changed. */
  private List<String> applyBatch(int partition, CommandBatch batch) {
    StateMachine machine = machines.get(partition);
    deploys.recordBatch(partition, batch);
    erasures.checkEntry(machine.getState(), batch);
    batch.getCommandsList().stream()
        .filter(Command::hasRequestRerun)
        .forEach(command -> rerunStreams.add(command.getStream()));
    List<String> changedStreams = new ArrayList<>();
    var results =
        machine.applyBatch(
            machine.getState().getAppliedIndex() + 1,
            batch,
            new StateObserver() {
              @Override
              public void onStreamChanged(String stream, boolean behind) {
                changedStreams.add(stream);
                deploys.recordBacklog(stream, machine.getState());
                erasures.recordChange(stream, machine.getState());
                if (rerunStreams.contains(stream) && !isErased(stream)) {
                  reruns.recordReplacements(machine.getState(), stream);
                }
              }

              @Override
              public void onStreamErased(String stream) {
                erasures.checkErasure(stream, machine.getState(), batch, getRecords(stream).size());
              }
            });

    trims.checkBatch(machine.getState(), batch, results);
    deploys.recordResults(partition, batch, results);
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof CommandResult.AttemptStarted started
          && !isErased(batch.getCommands(index).getStream())) {
        var keys = new StreamKeys(batch.getCommands(index).getStream());
        obligations.recordAttempt(
            machine.getState(),
            keys,
            started.offset(),
            batch.getTimeMs() - batch.getTimeUncertaintyMs());
      }
    }
    return changedStreams;
  }

  /** Rebuilds the partition's state and its model of deploys from {@code log}. */
  private void replayLog(int partition, List<CommandBatch> log) {
    stores.set(partition, new MemoryStore());
    machines.set(partition, new StateMachine(stores.get(partition), /* hashSeed= */ 0));
    Map<String, Integer> endOffsets = new HashMap<>();
    for (CommandBatch batch : log) {
      for (String stream : applyBatch(partition, batch)) {
        int endOffset = (int) erasures.getEndOffset(stream);
        for (int offset = endOffsets.getOrDefault(stream, 0); offset < endOffset; offset++) {
          deploys.checkRecord(stream, offset, getRecords(stream).get(offset));
        }
        endOffsets.put(stream, endOffset);
      }
    }
  }

  /**
   * Continues from a prefix of each partition's log. Only the providers' effects are remembered.
   */
  void restoreLogs(List<List<CommandBatch>> logs) {
    restoreLogs(logs, restores::recordRestore);
  }

  /** Like {@link #restoreLogs}, but no work counts as old, and every promise holds as before. */
  void restoreArchive(List<List<CommandBatch>> logs) {
    restoreLogs(logs, archive::checkLoss);
    erasures.checkArchivedLog(this::getState);
    obligations.recordReservations();
  }

  int getRestoreCount() {
    return restoreCount;
  }

  private void restoreLogs(List<List<CommandBatch>> logs, LossListener onLoss) {
    restoreCount++;
    deploys.clearHistory();
    reruns.clearHistory();
    erasures.startRestore();
    trims.clearHistory();
    for (int partition = 0; partition < logs.size(); partition++) {
      replayLog(partition, logs.get(partition));
    }
    obligations.clearHistory();
    responses.clearHistory();
    streams.forEach((stream, records) -> restoreStream(stream, records, onLoss));
  }

  private void restoreStream(String stream, List<StreamRecord> records, LossListener onLoss) {
    long endOffset = erasures.getEndOffset(stream);
    List<StreamRecord> lostRecords = records.subList((int) endOffset, records.size());
    onLoss.handleLoss(stream, (int) endOffset, lostRecords);
    lostRecords.clear();
    obligations.restoreRecords(stream, records);
  }
}
