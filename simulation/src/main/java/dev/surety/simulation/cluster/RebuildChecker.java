package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.protocol.Command;
import dev.surety.protocol.Commit;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.simulation.cluster.BuildOrderChecker.Build;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The model of "Choose a state after a rollback" in docs/bad-deploys.md, for one partition. Code
 * never continues a state that older code has rebuilt without its changes, and no stream is parked
 * or rebuilt without such a cause.
 */
final class RebuildChecker {
  /**
   * @param buildId 0 if the worker reports none
   */
  private record Code(int version, long buildId, int stateVersion) {}

  private static final class StateHistory {
    /** The code that has changed the state, other than in an unfinished rebuild. */
    final Set<Code> writers = new HashSet<>();

    final Set<Code> unfinishedWriters = new HashSet<>();

    /** The writers whose changes the last rebuild may have dropped. */
    final Set<Code> droppedWriters = new HashSet<>();

    /** The index of the registration at the last reset. */
    int resetIndex;

    /** The index of the registration at the last reset without a change of the state version. */
    int repeatedRebuildIndex;

    long rebuildEndOffset;

    /** Code that is older than one of {@code unfinishedWriters} has continued their rebuild. */
    boolean isRebuildInterrupted;

    boolean awaitsDecision;
    boolean isRebuildRequested;
  }

  /** The oldest first. {@link BuildOrderChecker} updates and checks it. */
  private final List<Build> builds;

  /** By stream. */
  private final Map<String, StateHistory> states = new HashMap<>();

  private final Map<String, Long> counts;

  RebuildChecker(List<Build> builds, Map<String, Long> counts) {
    this.builds = builds;
    this.counts = counts;
  }

  int getRepeatedRebuildIndex(String stream) {
    return getHistory(stream).repeatedRebuildIndex;
  }

  /**
   * @param command one that was applied
   * @param registrations those that preceded {@code command}
   */
  void checkCommand(Command command, List<ProcessorDefinition> registrations) {
    StateHistory state = getHistory(command.getStream());
    if (isLedger(command.getCommit().getCondition().getProcessorId())) {
      checkCommit(state, command, registrations.getLast().getStateVersion());
    } else if (isLedger(command.getResetState().getCondition().getProcessorId())) {
      checkReset(state, command, registrations);
    } else if (isLedger(command.getRecordFailure().getCondition().getProcessorId())) {
      state.awaitsDecision = command.getRecordFailure().getAwaitsRebuildDecision();
      require(!state.awaitsDecision || !state.droppedWriters.isEmpty(), "needless park", command);
    } else if (state.awaitsDecision
        && isLedger(command.getOperator().getRetry().getProcessorId())) {
      state.awaitsDecision = false;
      state.isRebuildRequested = true;
    } else if (state.awaitsDecision && isLedger(command.getOperator().getSkip().getProcessorId())) {
      state.awaitsDecision = false;
      state.droppedWriters.clear();
      counts.merge("deploy/skip_rebuild", 1L, Long::sum);
    }
  }

  private void checkCommit(StateHistory state, Command command, int stateVersion) {
    Commit commit = command.getCommit();
    var code = new Code(commit.getProcessorVersion(), commit.getBuildId(), stateVersion);
    require(!state.droppedWriters.contains(code), "code continues without its state", command);
    if (commit.getCondition().getCursor() < state.rebuildEndOffset) {
      state.isRebuildInterrupted |=
          state.unfinishedWriters.stream().anyMatch(writer -> isOlder(code, writer));
      state.writers.stream()
          .filter(writer -> isOlder(code, writer))
          .forEach(state.droppedWriters::add);
    }
    if (commit.getStateChangesCount() > 0) {
      state.unfinishedWriters.add(code);
    }
    if (commit.getNewCursor() >= state.rebuildEndOffset || !state.droppedWriters.isEmpty()) {
      state.writers.addAll(state.unfinishedWriters);
      state.unfinishedWriters.clear();
      state.isRebuildInterrupted = false;
    }
    if (state.writers.stream()
        .anyMatch(writer -> writer.version() == code.version() && isOlder(code, writer))) {
      counts.merge("deploy/older_build", 1L, Long::sum);
    }
  }

  /** Newer code restarts an unfinished rebuild by itself, and a finished one only on request. */
  private void checkReset(
      StateHistory state, Command command, List<ProcessorDefinition> registrations) {
    long cursor = command.getResetState().getCondition().getCursor();
    long stateVersionCount =
        registrations.subList(state.resetIndex, registrations.size()).stream()
            .map(ProcessorDefinition::getStateVersion)
            .distinct()
            .count();
    boolean isRestart =
        cursor < state.rebuildEndOffset
            && (state.isRebuildInterrupted || !state.droppedWriters.isEmpty());
    require(
        stateVersionCount > 1 || isRestart || state.isRebuildRequested,
        "needless rebuild",
        command);
    if (stateVersionCount == 1) {
      state.repeatedRebuildIndex = registrations.size() - 1;
      counts.merge("deploy/repeated_rebuild", 1L, Long::sum);
    }
    state.resetIndex = registrations.size() - 1;
    state.rebuildEndOffset = Math.max(state.rebuildEndOffset, cursor);
    state.droppedWriters.clear();
    state.isRebuildInterrupted = false;
    state.awaitsDecision = false;
    state.isRebuildRequested = false;
  }

  private boolean isOlder(Code first, Code second) {
    return first.version() == second.version()
        ? first.buildId() != 0 && getBuildIndex(first) < getBuildIndex(second)
        : first.version() < second.version();
  }

  private int getBuildIndex(Code code) {
    int index = builds.indexOf(new Build(code.version(), code.buildId()));
    require(index >= 0, "build has no number", code);
    return index;
  }

  private StateHistory getHistory(String stream) {
    return states.computeIfAbsent(stream, name -> new StateHistory());
  }

  private static boolean isLedger(String processorId) {
    return processorId.equals(LedgerRelease.ID);
  }
}
