package dev.surety.core.schedule;

import dev.surety.protocol.PermitSyncReply;
import dev.surety.protocol.PermitSyncRequest;
import dev.surety.protocol.ProviderDefinition;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link PermitIssuer} while this node leads, fenced by time.
 *
 * <p>No token outlives the start of its issuer's last confirmation by more than the {@link
 * IssuerLease}. That start precedes the end of the next issuer's first confirmation, after which
 * that issuer waits for longer. So the tokens of two issuers are never valid together.
 */
final class IssuerRole {
  private final Map<String, ProviderDefinition> definitions;
  private final PermitTransport transport;
  private final LongSupplier nowNsSupplier;
  private final RoundTripMeter confirmations = new RoundTripMeter();
  private @Nullable PermitIssuer issuer;
  private long nextConfirmationNs;
  private boolean confirming;
  private long term;

  /** Grows whenever this node is seen not to lead in {@code term}, which voids a confirmation. */
  private long epoch;

  IssuerRole(
      Map<String, ProviderDefinition> definitions,
      PermitTransport transport,
      LongSupplier nowNsSupplier) {
    this.definitions = definitions;
    this.transport = transport;
    this.nowNsSupplier = nowNsSupplier;
  }

  void runDueWork(boolean leads, long nowNs) {
    long previousTerm = term;
    term = leads ? transport.getLeaderTerm() : 0;
    if (term == 0 || term != previousTerm) {
      issuer = null;
      confirming = false;
      epoch++;
    }
    if (issuer != null) {
      issuer.lease.updateTarget(confirmations.getMedianNs() + issuer.getRoundTripNs(), nowNs);
    }
    if (term > 0 && !confirming && nowNs >= nextConfirmationNs && !definitions.isEmpty()) {
      startConfirmation(nowNs);
    }
  }

  void updateLimits(@Nullable ProviderDefinition previous, ProviderDefinition definition) {
    if (issuer != null) {
      issuer.updateLimits(previous, definition, nowNsSupplier.getAsLong());
    }
  }

  PermitSyncReply handleRequest(String nodeId, PermitSyncRequest request) {
    return issuer == null
        ? PermitSyncReply.getDefaultInstance()
        : issuer.handleRequest(nodeId, request, nowNsSupplier.getAsLong());
  }

  private void startConfirmation(long startNs) {
    confirming = true;
    // Shorter than the interval at which runDueWork is certain to run.
    nextConfirmationNs = startNs + Timing.IDLE_SYNC_NS / 2;
    long startEpoch = epoch;
    long leaseDurationNs =
        issuer == null ? IssuerLease.MIN_DURATION_NS : issuer.lease.getDurationNs();
    transport.confirmLeadership(
        confirmed -> {
          if (epoch == startEpoch) {
            handleConfirmation(
                confirmed && transport.getLeaderTerm() == term, startNs, leaseDurationNs);
          }
        });
  }

  private void handleConfirmation(boolean confirmed, long startNs, long leaseDurationNs) {
    confirming = false;
    if (!confirmed) {
      issuer = null;
      return;
    }
    long nowNs = nowNsSupplier.getAsLong();
    confirmations.recordSample(nowNs - startNs);
    if (issuer == null) {
      issuer = new PermitIssuer(definitions, new IssuerLease(transport, term, nowNs));
    }
    issuer.lease.renewLease(startNs, leaseDurationNs);
  }
}
