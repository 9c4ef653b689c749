package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.protocol.Commit;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.RecordFailure;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Checks that each timer of one stream reaches exactly the {@link LedgerBuild}s that have set it,
 * declare it, or were given it by an operator.
 */
final class TimerChecker {
  /**
   * @param predatesUpgrade an entry of feature version 2 has set it
   */
  private record Origin(LedgerBuild build, boolean predatesUpgrade) {}

  private final Map<String, Origin> originsByName = new HashMap<>();
  private final Map<Long, String> namesByOffset = new HashMap<>();
  private final Predicate<LedgerBuild> isUpgradeBuild;
  private final Consumer<String> onCase;
  private long releasedOffset = -1;
  private Predicate<LedgerBuild> isReleasedTo = build -> false;

  TimerChecker(Predicate<LedgerBuild> isUpgradeBuild, Consumer<String> onCase) {
    this.isUpgradeBuild = isUpgradeBuild;
    this.onCase = onCase;
  }

  void recordFiredTimer(long offset, String name) {
    namesByOffset.put(offset, name);
  }

  void recordRelease(long offset, Predicate<LedgerBuild> recipients) {
    releasedOffset = offset;
    isReleasedTo = recipients;
    onCase.accept("deploy/released_timer");
  }

  /**
   * @param receivedOffsets the value of {@link LedgerBuild#TIMER_OFFSETS} after {@code commit}
   * @param rebuildEndOffset events below it have had their turn
   */
  void checkCommit(
      Commit commit,
      LedgerBuild build,
      String receivedOffsets,
      long rebuildEndOffset,
      boolean predatesUpgrade) {
    for (long offset = commit.getCondition().getCursor();
        offset < commit.getNewCursor();
        offset++) {
      String name = namesByOffset.get(offset);
      if (name == null) {
        continue;
      }
      if (("," + receivedOffsets).contains("," + offset + ",")) {
        require(mayReceive(build, offset), "code got another build's timer", commit);
        onCase.accept(
            getOrigin(offset).build().equals(build) ? "deploy/own_timer" : "deploy/foreign_timer");
      } else {
        boolean isExcluded =
            build.definition().getTimerNamesCount() > 0 && !build.declaresTimer(name);
        require(offset < rebuildEndOffset && isExcluded, "timer is lost", commit);
        onCase.accept("deploy/omitted_timer");
      }
    }
    for (EventOutput output : commit.getOutputsList()) {
      if (output.getSourceOffset() >= rebuildEndOffset) {
        output
            .getTimerChangesList()
            .forEach(
                timer -> originsByName.put(timer.getName(), new Origin(build, predatesUpgrade)));
      }
    }
  }

  void checkPark(RecordFailure failure, LedgerBuild build) {
    long offset = failure.getEventOffset();
    Origin origin = getOrigin(offset);
    require(
        (origin.predatesUpgrade() || !origin.build().equals(build))
            && !build.declaresTimer(Objects.requireNonNull(namesByOffset.get(offset))),
        "needless park",
        failure);
  }

  private boolean mayReceive(LedgerBuild build, long offset) {
    Origin origin = getOrigin(offset);
    return origin.build().equals(build)
        || build.declaresTimer(Objects.requireNonNull(namesByOffset.get(offset)))
        || (offset == releasedOffset && isReleasedTo.test(build))
        || (origin.predatesUpgrade()
            && isUpgradeBuild.test(build)
            && origin.build().getVersion() <= build.getVersion());
  }

  private Origin getOrigin(long offset) {
    return Objects.requireNonNull(originsByName.get(namesByOffset.get(offset)), "origin");
  }
}
