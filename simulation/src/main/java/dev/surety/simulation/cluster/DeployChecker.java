package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.LedgerBuild.declaresType;
import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Commit;
import dev.surety.protocol.Event;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RecordFailure;
import dev.surety.protocol.ResetState;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateChange;
import dev.surety.protocol.StreamHash;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The model of "Deploys and rollbacks" in docs/guides/writing-processors.md, for {@link
 * LedgerBuild}. It keeps every event and every registration of the committed logs, and folds each
 * stream's history.
 */
final class DeployChecker {
  private static final class LedgerEvent {
    final String stream;
    final String type;
    long offset = -1;

    /** It precedes the first registration of a LATEST processor. */
    boolean beforeStart;

    boolean declaredWhenAppended;

    /** Code has run since its append while neither it nor a rolled-back version declared it. */
    boolean mayBePassed;

    /** Such code was running at its append. */
    boolean mustBePassed;

    boolean reportedAsSkipped;

    /** How many registrations preceded its receipt. 0 if it has none. */
    int receiptRegistrationCount;

    /** How many registrations preceded the last applied commit with output for it. */
    int commitRegistrationCount;

    LedgerEvent(String stream, String type) {
      this.stream = stream;
      this.type = type;
    }
  }

  private static final class PartitionHistory {
    /** By id, in the order of their appends. */
    final Map<String, LedgerEvent> events = new LinkedHashMap<>();

    final List<ProcessorDefinition> registrations = new ArrayList<>();

    /** The earlier registrations whose version no later one has reached. */
    final List<ProcessorDefinition> rolledBack = new ArrayList<>();

    /** Also those that were reached since, because a registration can overtake a park. */
    final Set<ProcessorDefinition> everRolledBack = new HashSet<>();

    /** The size of {@code registrations} before each command of the latest batch. */
    final List<Integer> registrationCounts = new ArrayList<>();

    long configurationVersion;

    /**
     * The index of the last registration that feature version 2 made rebuild every stream, or -1.
     */
    int rebuildIndex = -1;

    /** The index since which a declared rebuild is due for a new state version, or -1. */
    int raiseIndex = -1;

    final Map<String, RebuildChecker> streams = new HashMap<>();

    /** Null until they are recorded. */
    @Nullable List<Long> upgradeBuildIds;

    boolean predatesUpgrade;
    boolean predatesFourthVersion;
    boolean hasEarlierRebuild;
    boolean running;
  }

  /** What the runs have exercised. */
  final Map<String, Long> counts = new TreeMap<>();

  /** Every build that was deployed, by its id. */
  final Map<Long, LedgerBuild> builds = new HashMap<>();

  private final Map<Integer, PartitionHistory> partitions = new HashMap<>();
  private final List<String> violations = new ArrayList<>();

  static @Nullable ProcessorDefinition findDefinition(ClusterConfiguration configuration) {
    return findDefinition(configuration.getProcessorsList());
  }

  private static @Nullable ProcessorDefinition findDefinition(List<ProcessorDefinition> all) {
    return all.stream().filter(each -> each.getId().equals(LedgerBuild.ID)).findAny().orElse(null);
  }

  void recordViolation(String message) {
    violations.add(message);
  }

  /** The restored logs are then recorded again. */
  void clearHistory() {
    partitions.clear();
  }

  boolean isRunningEverywhere() {
    return partitions.values().stream().allMatch(history -> history.running);
  }

  /** Must precede the application of {@code batch}. */
  void recordBatch(int partition, CommandBatch batch) {
    require(violations.isEmpty(), "wrong delivery", violations);
    PartitionHistory history = getHistory(partition);
    history.registrationCounts.clear();
    history.predatesUpgrade = !Rule.BUILD_IDS.holdsAt(batch.getFeatureVersion());
    history.predatesFourthVersion = !Rule.ADDED_TYPES.holdsAt(batch.getFeatureVersion());
    for (Command command : batch.getCommandsList()) {
      history.registrationCounts.add(history.registrations.size());
      if (command.getConfigure().getVersion() > history.configurationVersion) {
        history.configurationVersion = command.getConfigure().getVersion();
        recordRegistration(history, command.getConfigure());
      } else if (command.hasSetRunningProcessors()) {
        ProcessorDefinition code =
            findDefinition(command.getSetRunningProcessors().getProcessorsList());
        history.running =
            code != null && haveSameDeclaration(code, history.registrations.getLast());
        history.events.values().forEach(event -> event.mayBePassed |= isPassing(history, event));
      }
      for (Event event : command.getAppend().getEventsList()) {
        if (SimulatedDeploys.TYPES.contains(event.getType())) {
          history.events.computeIfAbsent(
              event.getId(), id -> createEvent(history, command.getStream(), event.getType()));
        }
      }
    }
  }

  /** Orders the commits of {@code batch} among its registrations, before {@link #checkRecord}. */
  void recordResults(int partition, CommandBatch batch, List<CommandResult> results) {
    for (int index = 0; index < results.size(); index++) {
      Command command = batch.getCommands(index);
      if (results.get(index) instanceof CommandResult.Applied) {
        checkCommand(getHistory(partition), command, index);
      }
      if (results.get(index) instanceof CommandResult.Applied
          && command.getCommit().getCondition().getProcessorId().equals(LedgerBuild.ID)) {
        for (LedgerEvent event : listEvents(command.getStream())) {
          if (command.getCommit().getOutputsList().stream()
              .anyMatch(output -> output.getSourceOffset() == event.offset)) {
            event.commitRegistrationCount = getHistory(partition).registrationCounts.get(index);
          }
          require(
              event.offset < command.getCommit().getCondition().getCursor()
                  || event.offset >= command.getCommit().getNewCursor()
                  || event.commitRegistrationCount > 0
                  || event.mayBePassed
                  || event.beforeStart,
              "event is lost by a commit",
              command);
        }
      }
    }
  }

  /** Checks the applied command at {@code index} of the latest batch. */
  private void checkCommand(PartitionHistory history, Command command, int index) {
    RebuildChecker stream = getStream(history, command.getStream());
    Commit commit = command.getCommit();
    ResetState reset = command.getResetState();
    RecordFailure failure = command.getRecordFailure();
    OperatorRequest decision = command.getOperator();
    if (isLedger(commit.getCondition().getProcessorId())) {
      stream.checkCommit(commit, getBuild(commit.getBuildId()), history.predatesUpgrade);
    } else if (isLedger(reset.getCondition().getProcessorId())) {
      stream.checkReset(
          reset, getBuild(reset.getBuildId()), history.predatesUpgrade, history.hasEarlierRebuild);
      stream.resetIndex = history.registrationCounts.get(index) - 1;
    } else if (isLedger(failure.getCondition().getProcessorId())) {
      stream.checkFailure(failure, getBuild(failure.getBuildId()));
      require(
          failure.getReason() != FailureReason.FAILURE_REASON_UNDECLARED_TYPE
              || isTypeRolledBack(history, command),
          "needless park",
          command);
    } else if (isLedger(decision.getRetry().getProcessorId())
        || isLedger(decision.getSkip().getProcessorId())) {
      stream.recordDecision(decision, history.predatesUpgrade);
    } else if (isLedger(command.getRequestRerun().getProcessorId())
        && command.getRequestRerun().getStartsRebuild()) {
      stream.recordRerun(command.getRequestRerun().getProcessorVersion(), history.predatesUpgrade);
      history.hasEarlierRebuild |= history.predatesUpgrade;
    } else if (isLedger(command.getRecordUpgradeBuilds().getProcessorId())) {
      history.upgradeBuildIds = command.getRecordUpgradeBuilds().getBuildIdsList();
    }
  }

  /** Whether only a version above that of the failure declares the type of its event. */
  private boolean isTypeRolledBack(PartitionHistory history, Command command) {
    RecordFailure failure = command.getRecordFailure();
    LedgerBuild build = getBuild(failure.getBuildId());
    return listEvents(command.getStream()).stream()
        .filter(
            event ->
                event.offset == failure.getEventOffset()
                    && !declaresType(build.definition(), event.type))
        .anyMatch(
            event ->
                history.everRolledBack.stream()
                    .anyMatch(
                        code ->
                            code.getVersion() > build.getVersion()
                                && declaresType(code, event.type)));
  }

  /** Before feature version 4, a processor that is behind has not passed the newest events. */
  void recordBacklog(String stream, PartitionState state) {
    Checkpoint checkpoint = state.findCheckpoint(new StreamKeys(stream), LedgerBuild.ID);
    if (checkpoint != null
        && state.isBehind(checkpoint)
        && getHistory(stream).predatesFourthVersion) {
      listEvents(stream).forEach(event -> event.mustBePassed &= event.offset >= 0);
    }
  }

  void checkRecord(String stream, long offset, StreamRecord record) {
    PartitionHistory history = getHistory(stream);
    LedgerEvent appended = history.events.get(record.getEvent().getId());
    if (appended != null) {
      appended.offset = offset;
    } else if (record.getEvent().getType().equals(LedgerBuild.RECEIPT_TYPE)) {
      long sourceOffset = Long.parseLong(record.getEvent().getData().toStringUtf8());
      for (LedgerEvent event : listEvents(stream)) {
        require(
            event.offset < sourceOffset || event.receiptRegistrationCount == 0,
            "output is repeated or out of order",
            record);
        if (event.offset == sourceOffset) {
          require(!event.beforeStart && !event.mustBePassed, "output for a past event", record);
          require(event.commitRegistrationCount > 0, "output without an applied commit", record);
          event.receiptRegistrationCount = event.commitRegistrationCount;
          counts.merge(
              event.declaredWhenAppended ? "deploy/event" : "deploy/inherited_event",
              1L,
              Long::sum);
        }
      }
    } else if (isLedger(record.getTimerFired().getProcessorId())) {
      getStream(history, stream).timers.recordFiredTimer(offset, record.getTimerFired().getName());
    } else if (record.getOperatorAction().getAction().equals("skip_undeclared")) {
      long firstOffset = record.getOperatorAction().getEventOffset();
      listEvents(stream).forEach(event -> event.reportedAsSkipped |= event.offset >= firstOffset);
      counts.merge("deploy/skip_undeclared", 1L, Long::sum);
    }
  }

  /** Checks a stream of a cluster that has settled. */
  void checkStream(String stream, PartitionState state, TrimChecker trims) {
    long startOffset = trims.getStateStartOffset(stream, LedgerBuild.ID);
    PartitionHistory history = getHistory(stream);
    int rebuildIndex =
        Math.max(
            Math.max(history.rebuildIndex, history.raiseIndex),
            getStream(history, stream).resetIndex);
    List<ProcessorDefinition> stateWriters =
        history.registrations.subList(Math.max(0, rebuildIndex), history.registrations.size());
    String actual = readOffsets(stream, state);
    var expected = new StringBuilder();
    for (LedgerEvent event : listEvents(stream)) {
      if (event.beforeStart || event.offset < trims.getFirstEventOffset(stream, LedgerBuild.ID)) {
        continue;
      }
      boolean processed = event.receiptRegistrationCount > 0;
      String subject = stream + " at offset " + event.offset;
      require(processed || event.mayBePassed, "event is lost", subject);
      require(
          processed || !event.declaredWhenAppended || event.reportedAsSkipped,
          "event is skipped silently",
          subject);
      long declaringCount =
          stateWriters.stream().filter(code -> declaresType(code, event.type)).count();
      // If the types changed after the state version, either code may have replayed the event.
      boolean replayed =
          rebuildIndex >= 0
              && (declaringCount == stateWriters.size()
                  || (declaringCount > 0 && ("," + actual).contains("," + event.offset + ",")));
      boolean processedSinceRebuild =
          event.receiptRegistrationCount > Math.max(0, rebuildIndex)
              && event.offset >= getStream(history, stream).rebuildEndOffset
              && declaringCount > 0;
      if ((replayed || processedSinceRebuild) && event.offset >= startOffset) {
        expected.append(event.offset).append(',');
      }
    }
    require(
        actual.contentEquals(expected),
        "state differs from the fold of the history",
        "%s: expected [%s], actual [%s]".formatted(stream, expected, actual));
  }

  private void recordRegistration(PartitionHistory history, ClusterConfiguration configuration) {
    ProcessorDefinition next = findDefinition(configuration);
    if (next == null) {
      return;
    }
    if (history.registrations.isEmpty()) {
      boolean latest = next.getStartPosition() == StartPosition.START_POSITION_LATEST;
      history.events.values().forEach(event -> event.beforeStart = latest);
    } else {
      ProcessorDefinition previous = history.registrations.getLast();
      history.running &= haveSameDeclaration(previous, next);
      recordStateVersion(history, previous, next);
      if (next.getVersion() < previous.getVersion()) {
        counts.merge("deploy/rollback", 1L, Long::sum);
      }
    }
    if (!history.registrations.isEmpty()) {
      history.rolledBack.add(history.registrations.getLast());
    }
    configuration.getRolledBackProcessorsList().stream()
        .filter(code -> isLedger(code.getId()))
        .forEach(history.rolledBack::add);
    history.rolledBack.removeIf(code -> code.getVersion() <= next.getVersion());
    history.everRolledBack.addAll(history.rolledBack);
    history.registrations.add(next);
    history.events.values().forEach(event -> event.mayBePassed |= isPassing(history, event));
  }

  private static void recordStateVersion(
      PartitionHistory history, ProcessorDefinition previous, ProcessorDefinition next) {
    boolean isChanged = next.getStateVersion() != previous.getStateVersion();
    if (isChanged && history.predatesUpgrade) {
      history.rebuildIndex = history.registrations.size();
      history.hasEarlierRebuild = true;
    } else if (next.getOnStateVersionChange() != StateChange.STATE_CHANGE_REBUILD) {
      history.raiseIndex = -1;
    } else if (isChanged) {
      // A stream can still have a state version that was registered before.
      boolean isNew =
          history.registrations.stream()
              .allMatch(code -> code.getStateVersion() < next.getStateVersion());
      history.raiseIndex = isNew ? history.registrations.size() : -1;
    }
  }

  private static LedgerEvent createEvent(PartitionHistory history, String stream, String type) {
    var event = new LedgerEvent(stream, type);
    event.declaredWhenAppended =
        !history.registrations.isEmpty() && declaresType(history.registrations.getLast(), type);
    event.mayBePassed = isPassing(history, event);
    event.mustBePassed = event.mayBePassed;
    return event;
  }

  private static boolean isPassing(PartitionHistory history, LedgerEvent event) {
    return history.running
        && !declaresType(history.registrations.getLast(), event.type)
        && history.rolledBack.stream().noneMatch(code -> declaresType(code, event.type));
  }

  private static boolean haveSameDeclaration(
      ProcessorDefinition first, ProcessorDefinition second) {
    return first.getStateVersion() == second.getStateVersion()
        && first.getEventTypesList().equals(second.getEventTypesList());
  }

  private static String readOffsets(String stream, PartitionState state) {
    var keys = new StreamKeys(stream);
    Checkpoint checkpoint = state.findCheckpoint(keys, LedgerBuild.ID);
    return checkpoint == null
        ? ""
        : state.getProcessorState(keys, checkpoint).stream()
            .filter(entry -> entry.getKey().equals(LedgerBuild.OFFSETS.name()))
            .map(entry -> LedgerBuild.OFFSETS.decodeValue(entry.getValueJson().toByteArray()))
            .findAny()
            .orElse("");
  }

  private List<LedgerEvent> listEvents(String stream) {
    return getHistory(stream).events.values().stream()
        .filter(event -> event.stream.equals(stream))
        .toList();
  }

  private PartitionHistory getHistory(String stream) {
    return getHistory(StreamHash.getPartition(stream, Scenario.PARTITION_COUNT));
  }

  private PartitionHistory getHistory(int partition) {
    return partitions.computeIfAbsent(partition, index -> new PartitionHistory());
  }

  private RebuildChecker getStream(PartitionHistory history, String stream) {
    return history.streams.computeIfAbsent(
        stream,
        name ->
            new RebuildChecker(
                build ->
                    history.upgradeBuildIds == null || history.upgradeBuildIds.contains(build.id()),
                counter -> counts.merge(counter, 1L, Long::sum)));
  }

  private LedgerBuild getBuild(long id) {
    return Objects.requireNonNull(builds.get(id), "build");
  }

  private static boolean isLedger(String processorId) {
    return processorId.equals(LedgerBuild.ID);
  }
}
