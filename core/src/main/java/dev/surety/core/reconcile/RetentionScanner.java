package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.state.LaneHead;
import dev.surety.core.state.LaneHead.Level;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Contract;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import java.util.HashMap;
import java.util.Map;

/**
 * Loads the uncached doubts and jobs whose provider is about to forget their effect. In a full
 * {@link LaneCache} they would otherwise wait for other lanes to expire, and end as
 * outcome_unknown.
 */
final class RetentionScanner {
  private static final int PAGE_SIZE = 128;
  private static final long PAGE_INTERVAL_MS = 5;
  private static final long BLOCKED_INTERVAL_MS = 100;
  private static final long CHECK_INTERVAL_NS = SECONDS.toNanos(1);

  private final LeaderContext context;
  private final PartitionState state;
  private final LaneCache lanes;

  /** By provider. It is {@code Long.MAX_VALUE} during a pass. */
  private final Map<String, Long> nextPassTimesNs = new HashMap<>();

  private long nextCheckNs = Long.MIN_VALUE;

  RetentionScanner(LeaderContext context, LaneCache lanes) {
    this.context = context;
    this.lanes = lanes;
    state = context.state();
  }

  /** Call repeatedly for as long as the cache has no room for a due lane. */
  void startDuePasses() {
    long nowNs = context.getMonotonicNs();
    if (nowNs < nextCheckNs) {
      return;
    }
    nextCheckNs = nowNs + CHECK_INTERVAL_NS;
    for (ProviderDefinition provider : state.getConfiguration().getProvidersList()) {
      String name = provider.getName();
      if ((provider.getContract().getAbort() || provider.getContract().hasLookupLagMs())
          && nowNs >= nextPassTimesNs.getOrDefault(name, Long.MIN_VALUE)) {
        nextPassTimesNs.put(name, Long.MAX_VALUE);
        long nextPassNs =
            nowNs + MILLISECONDS.toNanos(HeadProgress.getMaxAbortIntervalMs(provider));
        Runnable onPassEnd = () -> nextPassTimesNs.put(name, nextPassNs);
        readPhase(
            name,
            LaneHead.Phase.STARTED,
            () -> readPhase(name, LaneHead.Phase.ACCEPTED, onPassEnd));
      }
    }
  }

  private void readPhase(String provider, LaneHead.Phase phase, Runnable onEnd) {
    Key key = new LaneHead(provider, phase, "", 0, "", "").createKey();
    Key prefix = LaneHead.getPrefix(key, Level.PHASE);
    readPage(prefix, prefix, onEnd);
  }

  private void readPage(Key prefix, Key startKey, Runnable onPassEnd) {
    BufferedStore.Page<OffsetValue> page =
        state.scan(prefix, startKey, PAGE_SIZE, OffsetValue.parser());
    for (var entry : page.entries()) {
      LaneHead head = LaneHead.parseKey(entry.key());
      if (lanes.findLane(head) != null || !isRetentionEnding(head)) {
        continue;
      }
      if (!lanes.tryFreeCapacity(head, LaneCache.Replacement.SLEEPING)) {
        context.scheduleAfter(BLOCKED_INTERVAL_MS, () -> readPage(prefix, entry.key(), onPassEnd));
        return;
      }
      Lane lane = lanes.addLane(head);
      lane.isRetentionEnding = true;
      lanes.markLane(lane);
    }
    Key nextKey = page.nextKey();
    if (nextKey == null) {
      onPassEnd.run();
    } else {
      context.scheduleAfter(PAGE_INTERVAL_MS, () -> readPage(prefix, nextKey, onPassEnd));
    }
  }

  /** Whether a call can still resolve the doubt of {@code head}, but not for long. */
  private boolean isRetentionEnding(LaneHead head) {
    var keys = new StreamKeys(head.stream());
    LaneEnds ends = state.findLane(keys, head.provider(), head.target());
    OpenObligation obligation =
        ends == null ? null : state.getOpenObligation(keys, ends.getHeadOffset());
    if (obligation == null || obligation.getWithheld() || !EffectRules.mayHaveEffect(obligation)) {
      return false;
    }
    ProviderDefinition provider = context.getCallProvider(obligation);
    Contract contract = provider.getContract();
    CallKind kind =
        contract.getAbort() && !Contracts.canProveAbsenceByLookup(contract)
            ? CallKind.CALL_KIND_ABORT
            : CallKind.CALL_KIND_LOOKUP;
    var retention = new RetentionClock();
    retention.observeObligation(obligation, context.getMonotonicNs());
    return retention.isRetentionEnding(context, provider, kind)
        && retention.isEffectRetained(context, provider, kind);
  }
}
