package dev.surety.core.schedule;

import dev.surety.protocol.PermitSyncRequest;
import dev.surety.protocol.ScopeClaim;
import java.util.ArrayList;
import java.util.List;

/**
 * The slots that a node still owned when its session ended. A limit of N is N slots, each of which
 * allows one call a window, or one call at a time. The issuer of {@code term} gives these to no
 * other node, so its successor may use them while that issuer's lease still runs.
 */
final class SlotClaims {
  private record Claim(ScopeClaim counts, List<Long> startsNs) {}

  private final long term;
  private final long acceptedRequestNs;
  private final long releasedUntilNs;
  private final List<Claim> claims = new ArrayList<>();

  SlotClaims(long term, long acceptedRequestNs, long releasedUntilNs) {
    this.term = term;
    this.acceptedRequestNs = acceptedRequestNs;
    this.releasedUntilNs = releasedUntilNs;
  }

  /** Must precede the dropping of the scope's tokens. */
  void addScope(Scope scope) {
    ScopeLimit limit = scope.getLimit();
    if (limit.isLimited()
        && (claims.size() < ReportQueue.MAX_REPORT_COUNT || scope.parent == null)) {
      ScopeClaim counts =
          ScopeClaim.newBuilder()
              .setScope(scope.id)
              .setTokenCount(scope.getDueTokenCount())
              .setPermitCount(scope.slots.getPermitCount())
              .build();
      claims.add(
          new Claim(counts, scope.slots.listStartsAfter(releasedUntilNs - limit.getWindowNs())));
    }
  }

  /** Adds nothing if another issuer may have come between, which does not keep these slots. */
  void addToRequest(PermitSyncRequest.Builder request, long issuerTerm, long nowNs) {
    if (issuerTerm != term + 1) {
      return;
    }
    request.setClaimAgeUs(Math.ceilDiv(nowNs - acceptedRequestNs, Timing.MICROSECOND_NS));
    for (Claim claim : claims) {
      ScopeClaim.Builder added = claim.counts().toBuilder();
      claim
          .startsNs()
          .forEach(startNs -> added.addStartAgesUs((nowNs - startNs) / Timing.MICROSECOND_NS));
      request.addClaims(added);
    }
  }
}
