package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import com.google.protobuf.ByteString;
import dev.surety.core.processor.Failures;
import dev.surety.core.record.WireNames;
import dev.surety.protocol.Commit;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.RecordFailure;
import dev.surety.protocol.ResetState;
import dev.surety.protocol.StateChange;
import dev.surety.protocol.StateEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The model of "Parked streams" in docs/guides/bad-deploys.md, for {@link LedgerBuild} in one
 * stream. It knows no order of builds. Only declared code rebuilds a state, one build at a time. No
 * build continues a state that another has rebuilt without its changes. Nothing is parked or
 * rebuilt without a cause.
 */
final class RebuildChecker {
  /**
   * @param predatesUpgrade the change counts as one of each build of that version at the upgrade
   */
  private record Writer(LedgerBuild build, boolean predatesUpgrade) {}

  /** No build of at least {@code version}, other than {@code rebuilder}, can rely on the state. */
  private record Loss(int version, LedgerBuild rebuilder) {
    boolean affectsBuild(LedgerBuild build) {
      return build.getVersion() >= version && !build.equals(rebuilder);
    }
  }

  private static final Pattern FIELD_NAME = Pattern.compile("\"([^\"]+)\":");

  final TimerChecker timers;

  /** The index of the registration at the last reset, or -1. */
  int resetIndex = -1;

  /** The last rebuild has replayed the events below this offset. */
  long rebuildEndOffset;

  private final FieldChecker fields;
  private final Predicate<LedgerBuild> isUpgradeBuild;
  private final Consumer<String> onCase;
  private final Set<Writer> writers = new HashSet<>();
  private final Map<String, ByteString> entries = new HashMap<>();

  /** The entries before the unfinished rebuild, if reproducing them undoes its {@link #loss}. */
  private @Nullable Map<String, ByteString> previousEntries;

  /** The keys and fields from before the rebuilds that no decision of an operator has followed. */
  private final Set<String> requiredPaths = new HashSet<>();

  private @Nullable Loss loss;

  /** The build of the unfinished rebuild. Null also if feature version 2 began it. */
  private @Nullable LedgerBuild rebuilder;

  /** The build that an operator has told to take over the unfinished rebuild. */
  private @Nullable LedgerBuild permittedBuild;

  private RecordFailure failure = RecordFailure.getDefaultInstance();
  private @Nullable LedgerBuild failedBuild;

  /** 0 until code has run. */
  private int stateVersion;

  /** The version for which a rerun or a retry has requested a rebuild, or 0. */
  private int requestedVersion;

  private boolean isPartlyReset;
  private boolean isRerun;

  /** Feature version 2 has rebuilt the state, and its own rules say whom that parks. */
  private boolean hasEarlierLoss;

  /** A rebuild was requested or begun under feature version 3. */
  private boolean hasDeclaredRebuild;

  /** A retry has taken over a rebuild of feature version 2, which recorded no build to compare. */
  private boolean isTakenOver;

  RebuildChecker(Predicate<LedgerBuild> isUpgradeBuild, Consumer<String> onCase) {
    this.isUpgradeBuild = isUpgradeBuild;
    this.onCase = onCase;
    timers = new TimerChecker(isUpgradeBuild, onCase);
    fields = new FieldChecker(onCase);
  }

  void checkCommit(Commit commit, LedgerBuild build, boolean predatesUpgrade) {
    boolean isRebuilding = commit.getCondition().getCursor() < rebuildEndOffset;
    if (isRebuilding && rebuilder == null && !predatesUpgrade) {
      beginRebuild(build);
    }
    require(
        !isRebuilding || rebuilder == null || rebuilder.equals(build),
        "rebuild mixes two builds",
        commit);
    if (commit.getNewEpoch() != commit.getCondition().getEpoch()) {
      require(
          loss == null || !loss.affectsBuild(build), "code continues without its state", commit);
      if (stateVersion != 0 && stateVersion < build.definition().getStateVersion()) {
        onCase.accept("deploy/migration");
      }
      stateVersion = build.definition().getStateVersion();
    }
    for (StateEntry change : commit.getStateChangesList()) {
      entries.put(change.getKey(), change.getValueJson());
      if (change.getKey().equals(LedgerBuild.ACCOUNT_KEY)) {
        fields.checkChange(change, build, predatesUpgrade);
      }
    }
    String timerOffsets =
        entries
            .getOrDefault(LedgerBuild.TIMER_OFFSETS.name(), ByteString.EMPTY)
            .toStringUtf8()
            .replace("\"", "");
    timers.checkCommit(commit, build, timerOffsets, rebuildEndOffset, predatesUpgrade);
    if (commit.getStateChangesCount() > 0 && (rebuilder == null || isRerun)) {
      writers.add(new Writer(build, predatesUpgrade));
    }
    if (commit.getNewCursor() >= rebuildEndOffset && requestedVersion == 0) {
      finishRebuild();
    }
  }

  /**
   * @param hasEarlierChange feature version 2 has changed the state version, or requested a rerun
   */
  void checkReset(
      ResetState reset, LedgerBuild build, boolean predatesUpgrade, boolean hasEarlierChange) {
    long cursor = reset.getCondition().getCursor();
    if (predatesUpgrade) {
      hasEarlierLoss = true;
      previousEntries =
          cursor >= rebuildEndOffset && !isPartlyReset ? Map.copyOf(entries) : previousEntries;
    } else {
      checkCause(reset, build, hasEarlierChange && !hasDeclaredRebuild);
      boolean isComparable =
          rebuilder == null
              && cursor >= rebuildEndOffset
              && loss == null
              && !isTakenOver
              && stateVersion == build.definition().getStateVersion();
      if (stateVersion != build.definition().getStateVersion()) {
        requiredPaths.clear();
      } else if (rebuilder == null && cursor >= rebuildEndOffset && !isTakenOver) {
        requiredPaths.addAll(listPaths());
      }
      if (!build.equals(rebuilder)) {
        previousEntries = isComparable ? Map.copyOf(entries) : null;
      }
      beginRebuild(build);
      hasEarlierLoss &= loss != null;
    }
    isPartlyReset = reset.hasPartialBytes();
    if (!isPartlyReset) {
      rebuildEndOffset = Math.max(rebuildEndOffset, cursor);
      stateVersion = build.definition().getStateVersion();
      requestedVersion = 0;
      entries.clear();
      fields.recordReset();
      if (reset.getStartOffset() >= rebuildEndOffset && !isRerun) {
        finishRebuild();
      }
    }
  }

  void checkFailure(RecordFailure command, LedgerBuild build) {
    failure = command;
    failedBuild = build;
    int buildStateVersion = build.definition().getStateVersion();
    boolean hasCause =
        switch (command.getReason()) {
          case FAILURE_REASON_STATE_REBUILT ->
              hasEarlierLoss || (loss != null && loss.affectsBuild(build));
          case FAILURE_REASON_HIGHER_STATE_VERSION -> stateVersion > buildStateVersion;
          case FAILURE_REASON_LOWER_STATE_VERSION ->
              stateVersion < buildStateVersion
                  && build.definition().getOnStateVersionChange()
                      != StateChange.STATE_CHANGE_MIGRATE;
          case FAILURE_REASON_UNFINISHED_REBUILD -> !build.declaresRebuild();
          default -> true;
        };
    require(hasCause, "needless park", command);
    if (command.getReason() == FailureReason.FAILURE_REASON_UNDECLARED_TIMER) {
      timers.checkPark(command, build);
    }
    onCase.accept("deploy/" + WireNames.getName(command.getReason()));
  }

  void recordDecision(OperatorRequest decision, boolean predatesUpgrade) {
    FailureReason reason = failure.getReason();
    if (reason == FailureReason.FAILURE_REASON_STATE_REBUILT) {
      requiredPaths.clear();
    }
    if (decision.getRetry().getDeliversTimer()) {
      timers.recordRelease(
          failure.getEventOffset(), Predicate.<LedgerBuild>isEqual(failedBuild).or(isUpgradeBuild));
    } else if (decision.hasSkip() && reason == FailureReason.FAILURE_REASON_HISTORY_TRIMMED) {
      onCase.accept("deploy/skip_trimmed");
    } else if ((decision.hasSkip() && reason == FailureReason.FAILURE_REASON_UNFINISHED_REBUILD)
        || reason == FailureReason.FAILURE_REASON_HISTORY_TRIMMED) {
      require(rebuilder == null, "code continues half of a state", failure);
      requestedVersion = 0;
      isRerun = false;
      onCase.accept("deploy/cancelled_rebuild");
    } else if (decision.hasSkip()) {
      require(
          reason == FailureReason.FAILURE_REASON_STATE_REBUILT, "late skip is applied", failure);
      loss = null;
      hasEarlierLoss = false;
      onCase.accept("deploy/skip_rebuild");
    } else if (Failures.decidesRebuild(reason)) {
      isTakenOver |=
          reason == FailureReason.FAILURE_REASON_UNFINISHED_REBUILD && !hasDeclaredRebuild;
      requestRebuild(failure.getProcessorVersion(), predatesUpgrade);
      permittedBuild =
          reason == FailureReason.FAILURE_REASON_UNFINISHED_REBUILD ? failedBuild : permittedBuild;
      onCase.accept("deploy/retry_rebuild");
    }
  }

  void recordRerun(int version, boolean predatesUpgrade) {
    requestRebuild(version, predatesUpgrade);
    isRerun = true;
    onCase.accept("deploy/rerun");
  }

  private void requestRebuild(int version, boolean predatesUpgrade) {
    requestedVersion = version;
    hasDeclaredRebuild |= !predatesUpgrade;
  }

  /**
   * @param isPromised feature version 2 may have requested this rebuild, for undeclared code
   */
  private void checkCause(ResetState reset, LedgerBuild build, boolean isPromised) {
    if (isPromised) {
      return;
    }
    int buildStateVersion = build.definition().getStateVersion();
    require(
        build.declaresRebuild() || build.equals(permittedBuild) || build.equals(rebuilder),
        "rebuild without a declaration",
        reset);
    require(
        stateVersion <= buildStateVersion || requestedVersion == build.getVersion(),
        "higher state is discarded",
        reset);
    boolean isRestart = rebuilder != null && !rebuilder.equals(build);
    require(
        stateVersion < buildStateVersion || requestedVersion != 0 || isRestart || isPartlyReset,
        "needless rebuild",
        reset);
    onCase.accept(isRestart ? "deploy/restarted_rebuild" : "deploy/rebuild");
  }

  private void beginRebuild(LedgerBuild build) {
    rebuilder = build;
    permittedBuild = null;
    hasDeclaredRebuild = true;
    boolean discardsOtherCode = writers.stream().anyMatch(writer -> isOtherCode(writer, build));
    loss =
        discardsOtherCode
            ? new Loss(
                Math.min(build.getVersion(), loss == null ? Integer.MAX_VALUE : loss.version()),
                build)
            : null;
  }

  private boolean isOtherCode(Writer writer, LedgerBuild build) {
    return writer.build().getVersion() == build.getVersion()
        ? !(writer.predatesUpgrade() ? isUpgradeBuild.test(build) : writer.build().equals(build))
        : writer.build().getVersion() > build.getVersion();
  }

  private void finishRebuild() {
    if (rebuilder != null && !entries.isEmpty()) {
      writers.add(new Writer(rebuilder, false));
    }
    if (loss != null && entries.equals(previousEntries)) {
      loss = null;
      onCase.accept("deploy/reproduced_state");
    }
    if (rebuilder != null) {
      requiredPaths.removeAll(listPaths());
      if (!requiredPaths.isEmpty()) {
        loss = new Loss(0, rebuilder);
        onCase.accept("deploy/dropped_fields");
      }
    }
    rebuilder = null;
    previousEntries = null;
    isRerun = false;
    isTakenOver = false;
  }

  /** The ledger's values have no nested objects. */
  private Set<String> listPaths() {
    Set<String> paths = new HashSet<>();
    entries.forEach(
        (key, value) -> {
          if (!value.isEmpty()) {
            paths.add(key);
            FIELD_NAME
                .matcher(value.toStringUtf8())
                .results()
                .forEach(field -> paths.add(key + "." + field.group(1)));
          }
        });
    return paths;
  }
}
