package dev.surety.core.schedule;

import dev.surety.core.effect.EvidenceRules;
import dev.surety.core.port.RefusalLog;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.RefusalScope;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.LongSupplier;

/** Follows the successes of one node in the scopes in which it has seen a refusal. */
public final class RefusalTracker implements RefusalLog {
  /** A correction reaches a provider's servers one by one, and the others still refuse. */
  private static final long RECOVERY_PERIOD_NS = 30 * Timing.SECOND_NS;

  /** Evicting a scope only delays the failure of its invalid obligations. */
  private static final long RETENTION_NS = 3_600 * Timing.SECOND_NS;

  private static final int MAX_SCOPE_COUNT = 16_384;
  private static final List<RefusalScope> EXTENTS =
      List.of(
          RefusalScope.REFUSAL_SCOPE_PROVIDER,
          RefusalScope.REFUSAL_SCOPE_ACCOUNT,
          RefusalScope.REFUSAL_SCOPE_TARGET);

  private static final class History {
    long successStartNs = Timing.DISTANT_PAST;
    long successReplyNs = Timing.DISTANT_PAST;
    long recoveryNs = Timing.DISTANT_PAST;
    long lastUseNs;
    long firstRefusalCount;
  }

  private final LongSupplier nowNsSupplier;

  /** In the order of their last use. */
  private final LinkedHashMap<RefusalLog.Scope, History> histories = new LinkedHashMap<>();

  public RefusalTracker(LongSupplier nowNsSupplier) {
    this.nowNsSupplier = nowNsSupplier;
  }

  /** Takes the reply to any call, which started at {@code startNs}. */
  public void recordReply(
      String provider, String account, String target, Evidence reply, long startNs) {
    if (histories.isEmpty()
        || !EvidenceRules.isSuccess(reply)
        || reply.getInconclusive()
        || reply.getOutdatedSettings()) {
      return;
    }
    for (RefusalScope extent : EXTENTS) {
      History history =
          histories.get(
              RefusalLog.Scope.of(
                  provider, reply.getCallKind(), reply.getOperation(), account, target, extent));
      if (history != null && startNs >= history.successStartNs) {
        history.successStartNs = startNs;
        history.successReplyNs = nowNsSupplier.getAsLong();
      }
    }
    if (startNs - histories.firstEntry().getValue().lastUseNs > RETENTION_NS) {
      histories.pollFirstEntry();
    }
  }

  /** The scope may have begun to refuse everything, so earlier successes no longer count. */
  @Override
  public void recordFirstRefusal(RefusalLog.Scope scope) {
    useHistory(scope).successStartNs = Timing.DISTANT_PAST;
    useHistory(scope).firstRefusalCount++;
  }

  @Override
  public long getFirstRefusalCount(RefusalLog.Scope scope) {
    return useHistory(scope).firstRefusalCount;
  }

  @Override
  public void recordRecovery(RefusalLog.Scope scope) {
    useHistory(scope).recoveryNs = nowNsSupplier.getAsLong();
  }

  @Override
  public boolean acceptsOtherWork(RefusalLog.Scope scope, long ageNs, long replyAgeNs) {
    History history = useHistory(scope);
    long nowNs = nowNsSupplier.getAsLong();
    return history.successStartNs > Math.max(nowNs - ageNs, history.recoveryNs)
        && history.successReplyNs >= nowNs - replyAgeNs
        && nowNs >= history.recoveryNs + RECOVERY_PERIOD_NS;
  }

  private History useHistory(RefusalLog.Scope scope) {
    History history = histories.getOrDefault(scope, new History());
    history.lastUseNs = nowNsSupplier.getAsLong();
    histories.putLast(scope, history);
    if (histories.size() > MAX_SCOPE_COUNT) {
      histories.pollFirstEntry();
    }
    return history;
  }
}
