package dev.surety.core.schedule;

import dev.surety.core.port.PermitRequest;
import dev.surety.core.schedule.SimulatedLanes.Reply;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.RefusalScope;
import java.util.function.Function;

/** A provider whose bucket holds one second of its rate, and that throttles when it is empty. */
final class TokenBucketProvider implements Function<PermitRequest, Reply> {
  double ratePerSecond;
  boolean namesScope = true;
  private final VirtualTime time;
  private final long retryAfterMs;
  private double tokenCount;
  private double refillSeconds;

  TokenBucketProvider(VirtualTime time, double ratePerSecond, long retryAfterMs) {
    this.time = time;
    this.ratePerSecond = ratePerSecond;
    this.retryAfterMs = retryAfterMs;
    tokenCount = ratePerSecond;
  }

  @Override
  public Reply apply(PermitRequest request) {
    tokenCount =
        Math.min(ratePerSecond, tokenCount + (time.getSeconds() - refillSeconds) * ratePerSecond);
    refillSeconds = time.getSeconds();
    if (tokenCount >= 1) {
      tokenCount--;
      return new Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 0.05);
    }
    Evidence.Builder evidence = Evidence.newBuilder().setKind(EvidenceKind.EVIDENCE_KIND_THROTTLED);
    if (!namesScope) {
      evidence.setScope(RefusalScope.REFUSAL_SCOPE_TARGET).setScopeUnknown(true);
    }
    return new Reply(evidence.setRetryAfterMs(retryAfterMs).build(), 0.01);
  }
}
