package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import com.google.protobuf.Empty;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.state.TrimSchedule;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.RetentionRule;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TrimBlocker;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The model of docs/guides/retention.md. It checks each trim against the whole history, and tells
 * the other checkers from which offset an operator has accepted a processor's state.
 */
final class TrimChecker {
  private record Host(String stream, String processorId) {}

  private static final List<Table> UNSETTLED_TABLES =
      List.of(Table.OPEN_OBLIGATIONS, Table.UNKNOWN_OUTCOMES, Table.WITHHELD, Table.CLEANUPS);

  private final Function<String, List<StreamRecord>> getRecords;
  private final Consumer<String> onCase;
  private final Map<String, Long> firstOffsets = new HashMap<>();
  private final Map<String, ClusterConfiguration> configurations = new HashMap<>();

  /** The hosts that are parked for trimmed history, with the stream's first offset then. */
  private final Map<Host, Long> parkOffsets = new HashMap<>();

  private final Map<Host, Long> acceptedOffsets = new HashMap<>();
  private final Map<Host, Long> stateStartOffsets = new HashMap<>();
  private final Map<Host, Long> firstEventOffsets = new HashMap<>();
  private final Set<Host> startedHosts = new HashSet<>();

  TrimChecker(Function<String, List<StreamRecord>> getRecords, Consumer<String> onCase) {
    this.getRecords = getRecords;
    this.onCase = onCase;
  }

  /** The restored logs are then checked again. */
  void clearHistory() {
    List.of(
            firstOffsets,
            configurations,
            parkOffsets,
            acceptedOffsets,
            stateStartOffsets,
            firstEventOffsets)
        .forEach(Map::clear);
    startedHosts.clear();
  }

  /** Returns the offset from which the processor's state has to include every event. */
  long getStateStartOffset(String stream, String processorId) {
    return stateStartOffsets.getOrDefault(new Host(stream, processorId), 0L);
  }

  /** Returns the offset at which a new processor was told to start in a trimmed stream, or 0. */
  long getFirstEventOffset(String stream, String processorId) {
    return firstEventOffsets.getOrDefault(new Host(stream, processorId), 0L);
  }

  void checkRefusedRead(String stream, long offset) {
    require(offset < firstOffsets.getOrDefault(stream, 0L), "retained record is refused", offset);
    onCase.accept("trim/refused_read");
  }

  /** Must follow the application of {@code batch}. */
  void checkBatch(PartitionState state, CommandBatch batch, List<CommandResult> results) {
    for (int index = 0; index < results.size(); index++) {
      Command command = batch.getCommands(index);
      if (results.get(index) instanceof CommandResult.Applied) {
        recordCommand(state, command);
      } else if (results.get(index) instanceof CommandResult.Rejected rejected
          && rejected.code() == ErrorCode.ERROR_CODE_TRIMMED) {
        require(
            command.hasOperator() || command.hasRequestRerun() || command.hasRecordEvidence(),
            "the runtime's own work needs a trimmed record",
            command);
        onCase.accept("trim/rejected_command");
      }
    }
    if (state.getRetention().getRulesVersion() == 0) {
      return;
    }
    Set<Key> dueKeys = new HashSet<>();
    int blockedCount = 0;
    for (String stream : SimulatedClients.STREAMS) {
      var keys = new StreamKeys(stream);
      StreamHead head = state.getHead(keys);
      if (head.getNextOffset() > 0) { // An erased stream has no head.

        checkStream(state, keys, head, batch.getTimeMs() - batch.getTimeUncertaintyMs());
      }
      if (head.getTrim().getDueAtMs() != 0) {
        dueKeys.add(TrimSchedule.createKey(keys, head.getTrim().getDueAtMs()));
      }
      blockedCount += head.getTrim().getBlocker() == TrimBlocker.TRIM_BLOCKER_NONE ? 0 : 1;
    }
    require(
        dueKeys.equals(listKeys(state, Table.DUE_TRIMS.createKey()))
            && blockedCount == state.getRetention().getBlockedStreamCount(),
        "the index of due trims differs from the heads",
        dueKeys.size());
  }

  private void recordCommand(PartitionState state, Command command) {
    String stream = command.getStream();
    if (command.hasRecordFailure()) {
      var host = new Host(stream, command.getRecordFailure().getCondition().getProcessorId());
      parkOffsets.remove(host);
      if (command.getRecordFailure().getReason() == FailureReason.FAILURE_REASON_HISTORY_TRIMMED) {
        long firstOffset = state.log.getFirstOffset(new StreamKeys(stream));
        require(firstOffset > acceptedOffsets.getOrDefault(host, 0L), "needless park", command);
        parkOffsets.put(host, firstOffset);
        onCase.accept("trim/park");
      }
    } else if (command.getOperator().hasSkip()) {
      var host = new Host(stream, command.getOperator().getSkip().getProcessorId());
      Long firstOffset = parkOffsets.remove(host);
      if (firstOffset != null) {
        acceptedOffsets.put(host, firstOffset);
        if (!startedHosts.contains(host)) {
          stateStartOffsets.put(host, firstOffset);
          firstEventOffsets.put(host, firstOffset);
        }
        onCase.accept("trim/skip");
      }
    } else if (command.hasResetState() && !command.getResetState().hasPartialBytes()) {
      var host = new Host(stream, command.getResetState().getCondition().getProcessorId());
      stateStartOffsets.put(host, acceptedOffsets.getOrDefault(host, 0L));
    } else if (command.hasCommit()) {
      startedHosts.add(new Host(stream, command.getCommit().getCondition().getProcessorId()));
    }
  }

  private void checkStream(PartitionState state, StreamKeys keys, StreamHead head, long nowMs) {
    String stream = keys.getStream();
    long previousOffset = firstOffsets.getOrDefault(stream, 0L);
    long firstOffset = head.getFirstOffset();
    ClusterConfiguration previous = configurations.getOrDefault(stream, state.getConfiguration());
    // The rules can change within the entry.
    long retentionMs =
        Math.min(
            getRetentionMs(state.getConfiguration(), stream), getRetentionMs(previous, stream));
    configurations.put(stream, state.getConfiguration());
    firstOffsets.put(stream, firstOffset);
    if (firstOffset == previousOffset) {
      return;
    }
    onCase.accept("trim/stream");
    List<StreamRecord> records = getRecords.apply(stream);
    for (int offset = (int) previousOffset;
        offset < Math.min(records.size(), head.getNextOffset());
        offset++) {
      StreamRecord record = records.get(offset);
      long subjectOffset =
          record.hasObligationSettled()
              ? record.getObligationSettled().getObligationOffset()
              : offset;
      require(
          subjectOffset < previousOffset
              || subjectOffset >= firstOffset
              || nowMs - record.getTimeMs() >= retentionMs,
          "trimmed within the retention",
          stream + " at offset " + offset);
    }
    for (Table table : UNSETTLED_TABLES) {
      require(
          listKeys(state, keys.createKey(table)).stream()
              .allMatch(key -> StreamKeys.parseOffset(key) >= firstOffset),
          "unsettled work is trimmed",
          table);
    }
    for (Checkpoint checkpoint : head.getCheckpointsList()) {
      String processorId = checkpoint.getProcessorId();
      // This entry may have registered the processor, or its new version, after the trim.
      boolean isNew = !previous.getProcessorsList().contains(state.getProcessor(processorId));
      boolean rebuilds =
          checkpoint.getCursor() < checkpoint.getRebuildUntilOffset()
              || (state.needsRebuild(checkpoint) && !checkpoint.getRebuildRequired());
      require(
          !state.isBehind(checkpoint)
              || isNew
              || (!rebuilds
                  && (checkpoint.getCursor() >= firstOffset
                      || checkpoint.getCursor() >= checkpoint.getPendingEnd())),
          "a processor's history is trimmed",
          checkpoint);
    }
  }

  static Set<Key> listKeys(PartitionState state, Key prefix) {
    return state.store.scanAll(prefix, Empty.parser()).stream()
        .map(entry -> entry.key())
        .collect(Collectors.toSet());
  }

  private static long getRetentionMs(ClusterConfiguration configuration, String stream) {
    return configuration.getRetentionRulesList().stream()
        .filter(rule -> stream.startsWith(rule.getPrefix()))
        .max(Comparator.comparingInt(rule -> rule.getPrefix().length()))
        .map(RetentionRule::getRetentionMs)
        .filter(retentionMs -> retentionMs > 0)
        .orElse(Long.MAX_VALUE);
  }
}
