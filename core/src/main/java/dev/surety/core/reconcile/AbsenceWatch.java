package dev.surety.core.reconcile;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.RefusalLog;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RefusalScope;

/**
 * Bounds the cycle of a send that gets an error, a lookup that proves its absence, and the next
 * send. Each proof ends the doubt, so doubt_timeout never applies.
 */
final class AbsenceWatch {
  /** A success during the first cycle precedes the send of the second. */
  private static final int CONFIRMING_CYCLE_COUNT = 2;

  private boolean wasSendAnswered;
  private boolean hasProof;
  private long firstProofNs;
  private long lastProofNs;

  /** The latest cycles in a row in which other work of the account has succeeded. */
  private int confirmedCycleCount;

  /** A timeout or a reset says nothing about the request, and starts the watch again. */
  void recordSend(boolean isAnswered) {
    wasSendAnswered = isAnswered;
  }

  /** Counts a proof of absence, and returns whether the obligation is to fail. */
  boolean recordProof(LeaderContext context, OpenObligation obligation, String operation) {
    long nowNs = context.getMonotonicNs();
    if (!hasProof || !wasSendAnswered) {
      hasProof = true;
      firstProofNs = nowNs;
      lastProofNs = nowNs;
      confirmedCycleCount = 0;
    }
    wasSendAnswered = false;
    long ageNs = nowNs - lastProofNs;
    lastProofNs = nowNs;
    var scope =
        RefusalLog.Scope.of(
            obligation.getProvider(),
            CallKind.CALL_KIND_SEND,
            operation,
            obligation.getAccount(),
            obligation.getTarget(),
            RefusalScope.REFUSAL_SCOPE_ACCOUNT);
    // The first query of a scope also makes the log follow it.
    boolean othersSucceed =
        context.ports().permits().getRefusalLog().acceptsOtherWork(scope, ageNs, ageNs);
    confirmedCycleCount = othersSucceed ? confirmedCycleCount + 1 : 0;
    ProviderDefinition provider = context.state().getCurrentProvider(obligation.getProvider());
    return confirmedCycleCount >= CONFIRMING_CYCLE_COUNT
        && NANOSECONDS.toMillis(nowNs - firstProofNs) >= RefusalWatch.getTimeoutMs(provider);
  }
}
