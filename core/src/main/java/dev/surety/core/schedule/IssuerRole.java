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
 * <p>No token outlives the start of its issuer's last confirmation by more than LEASE_NS. That
 * start precedes the end of the next issuer's first confirmation, after which that issuer waits for
 * FENCE_NS. So the tokens of two issuers are never valid together.
 */
final class IssuerRole {
  private final Map<String, ProviderDefinition> definitions;
  private final PermitTransport transport;
  private final LongSupplier nowNsSupplier;
  private @Nullable PermitIssuer issuer;
  private long confirmedNs = Timing.DISTANT_PAST;
  private long nextConfirmationNs;
  private boolean confirming;

  /** Grows whenever this node is seen not to lead, which voids a confirmation under way. */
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
    if (!leads) {
      issuer = null;
      confirming = false;
      epoch++;
    } else if (!confirming && nowNs >= nextConfirmationNs && !definitions.isEmpty()) {
      confirming = true;
      // Shorter than the interval at which this method is certain to run.
      nextConfirmationNs = nowNs + Timing.IDLE_SYNC_NS / 2;
      long startEpoch = epoch;
      transport.confirmLeadership(
          confirmed -> {
            if (epoch == startEpoch) {
              handleConfirmation(confirmed, nowNs);
            }
          });
    }
  }

  void updateLimits(ProviderDefinition definition) {
    if (issuer != null) {
      issuer.updateLimits(definition, nowNsSupplier.getAsLong());
    }
  }

  PermitSyncReply handleRequest(String nodeId, PermitSyncRequest request) {
    return issuer == null
        ? PermitSyncReply.getDefaultInstance()
        : issuer.handleRequest(
            nodeId, request, nowNsSupplier.getAsLong(), confirmedNs + Timing.LEASE_NS);
  }

  private void handleConfirmation(boolean confirmed, long startNs) {
    confirming = false;
    if (!confirmed) {
      issuer = null;
      return;
    }
    long nowNs = nowNsSupplier.getAsLong();
    // After a longer gap, another node may have led and issued tokens without this one noticing.
    if (issuer == null || nowNs - confirmedNs > Timing.FENCE_NS) {
      issuer = new PermitIssuer(definitions, nowNs + Timing.FENCE_NS);
    }
    confirmedNs = startNs;
  }
}
