package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.Contracts;
import dev.surety.core.leader.IndexScanner;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.obligation.LaneHoldApplier;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.Command;
import dev.surety.protocol.LaneHold;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordProgress;
import dev.surety.protocol.ReviewLaneHold;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Times the attempts of each {@link LaneHold}, and removes it when they have lapsed. */
public final class LaneHoldRunner {
  /** Further holds stay in their table, and their time starts when a pass finds room. */
  private static final int MAX_TRACKED_COUNT = 8_192;

  private static final class Watch {
    HeadProgress progress = new HeadProgress(-1);
    long nextCommitNs;
  }

  private final LeaderContext context;
  private final LapseClock lapseClock;
  private final IndexScanner<LaneHold> scanner;
  private final Map<Lane.Id, Watch> watches = new HashMap<>();
  private final long termStartNs;

  LaneHoldRunner(LeaderContext context, LapseClock lapseClock) {
    this.context = context;
    this.lapseClock = lapseClock;
    termStartNs = context.getMonotonicNs();
    scanner =
        new IndexScanner<>(
            context,
            Table.LANE_HOLDS,
            LaneHold.parser(),
            0,
            entry -> {
              OpenObligation held = entry.value().getObligation();
              markHold(StreamKeys.parseStream(entry.key()), held.getProvider(), held.getTarget());
            });
  }

  public void markHold(String stream, String provider, String target) {
    var id = new Lane.Id(stream, provider, target);
    if (watches.containsKey(id)) {
      return;
    }
    if (watches.size() == MAX_TRACKED_COUNT) {
      scanner.requestEarlyPass();
      return;
    }
    var watch = new Watch();
    watches.put(id, watch);
    context.scheduleAfter(0, () -> reviewHold(id, watch));
  }

  private void reviewHold(Lane.Id id, Watch watch) {
    LaneHold hold =
        LaneHoldApplier.findHold(
            context.state(), new StreamKeys(id.stream()), id.provider(), id.target());
    if (hold == null) {
      watches.remove(id);
      return;
    }
    long nowNs = context.getMonotonicNs();
    if (watch.progress.offset != hold.getOffset()) {
      watch.progress = new HeadProgress(hold.getOffset());
      watch.nextCommitNs = DoubtWatch.getNextCommitNs(termStartNs, nowNs);
    }
    OpenObligation held = hold.getObligation();
    ProviderDefinition provider =
        Contracts.addRequestLifetime(
            context.state().getProvider(held),
            context.state().getCurrentProvider(id.provider()).getContract());
    LapseClock.Reading lapses = lapseClock.readLapses(watch.progress, held, provider);
    boolean hasLapsed = Attempts.haveLapsed(held, lapses.lapsedAttemptNumbers());
    if (!hasLapsed && nowNs < watch.nextCommitNs) {
      long delayNs = Math.min(lapses.nextReconcileNs(), watch.nextCommitNs) - nowNs;
      context.scheduleAfter(NANOSECONDS.toMillis(delayNs) + 1, () -> reviewHold(id, watch));
      return;
    }
    watch.nextCommitNs = DoubtWatch.getNextCommitNs(termStartNs, nowNs);
    List<Attempt> times =
        lapseClock.listUncommittedTimes(watch.progress, held, provider.getContract());
    ReviewLaneHold.Builder review =
        ReviewLaneHold.newBuilder()
            .setProvider(id.provider())
            .setTarget(id.target())
            .setProgress(
                RecordProgress.newBuilder().setOffset(hold.getOffset()).addAllAttempts(times))
            .addAllLapsedAttemptNumbers(lapses.lapsedAttemptNumbers());
    context
        .batcher()
        .submit(
            Command.newBuilder().setStream(id.stream()).setReviewLaneHold(review),
            result -> context.scheduleAfter(1, () -> reviewHold(id, watch)));
  }
}
