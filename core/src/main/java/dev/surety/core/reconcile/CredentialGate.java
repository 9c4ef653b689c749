package dev.surety.core.reconcile;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.CredentialStatus;
import dev.surety.core.port.Permit;
import dev.surety.protocol.ProviderDefinition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a lane from its reservation and its attempt until the node has the account's token. The
 * token is requested once the lane has a permit, since it could expire in a long queue.
 */
final class CredentialGate {
  private static final long MAX_PERMIT_HOLD_MS = 5_000;

  /** One request for a token. */
  static final class Wait {
    private final ProviderDefinition provider;
    private final String account;
    private @Nullable Permit permit;

    private Wait(ProviderDefinition provider, String account) {
      this.provider = provider;
      this.account = account;
    }
  }

  private final LeaderContext context;
  private final LaneCache lanes;
  private final SendReserver.PermitSpender spender;

  CredentialGate(LeaderContext context, LaneCache lanes, SendReserver.PermitSpender spender) {
    this.context = context;
    this.lanes = lanes;
    this.spender = spender;
  }

  /**
   * Returns whether the lane has to wait, and is marked afterwards. It must then take no permit,
   * because an account with a failing or slow resolver would keep it from the others.
   */
  boolean awaitFailingResolver(Lane lane, ProviderDefinition provider, String account) {
    CredentialStatus status = context.ports().providers().getCredentialStatus(provider, account);
    if (!status.error().isEmpty()) {
      lane.group.credentialsError = status.error();
    } else if (status.isUsable() || lane.credentialWait == null) {
      return false;
    }
    startWait(lane, provider, account);
    return true;
  }

  /** Returns whether the token is missing. If so, {@code permit} is spent or cancelled later. */
  boolean awaitToken(Lane lane, ProviderDefinition provider, String account, Permit permit) {
    if (context.ports().providers().getCredentialStatus(provider, account).isUsable()) {
      return false;
    }
    Wait wait = startWait(lane, provider, account);
    wait.permit = permit;
    lane.pendingCount++;
    context.scheduleAfter(MAX_PERMIT_HOLD_MS, () -> releasePermit(lane, wait, false));
    return true;
  }

  /** Returns why {@code lane} has no token yet, or an empty string. */
  String getError(@Nullable Lane lane) {
    Wait wait = lane == null ? null : lane.credentialWait;
    return wait == null ? "" : getStatus(wait).error();
  }

  private Wait startWait(Lane lane, ProviderDefinition provider, String account) {
    Wait existing = lane.credentialWait;
    if (existing != null
        && existing.account.equals(account)
        && existing.provider.getSettingsMap().equals(provider.getSettingsMap())) {
      return existing;
    }
    var wait = new Wait(provider, account);
    lane.setCredentialWait(wait);
    context.ports().providers().resolveCredentials(provider, account, () -> endWait(lane, wait));
    return wait;
  }

  private void endWait(Lane lane, Wait wait) {
    if (wait.equals(lane.credentialWait)) {
      lane.setCredentialWait(null);
    }
    if (lane.progress != null && !getStatus(wait).error().isEmpty()) {
      lane.progress.triedSettingsVersion = 0; // As after a failed call.
    }
    if (wait.permit == null) {
      lanes.markLane(lane);
    } else {
      releasePermit(lane, wait, getStatus(wait).isUsable());
    }
  }

  private void releasePermit(Lane lane, Wait wait, boolean hasToken) {
    Permit permit = wait.permit;
    if (permit == null) {
      return;
    }
    wait.permit = null;
    if (hasToken && lane.pendingCount == 1 && !lane.isRemoved) {
      lane.pendingCount--;
      spender.spendPermit(lane, wait.account, permit);
    } else {
      permit.cancel();
      lanes.finishOperation(lane);
    }
  }

  private CredentialStatus getStatus(Wait wait) {
    return context.ports().providers().getCredentialStatus(wait.provider, wait.account);
  }
}
