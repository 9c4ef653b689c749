package dev.surety.core.leader;

import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.port.PartitionPorts;
import dev.surety.core.port.TimeRange;
import dev.surety.core.share.UsageMeter;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import java.util.concurrent.TimeUnit;

/**
 * What the parts of one leader share during its term.
 *
 * @param reservation the memory that this term holds, which its end releases
 */
public record LeaderContext(
    int partition,
    long term,
    PartitionState state,
    CommandBatcher batcher,
    ArchiveBarrier barrier,
    WakeQueue wakes,
    BudgetReservation reservation,
    UsageMeter usage,
    PartitionPorts ports,
    PartitionSettings settings) {
  private static final int HORIZON_RESCAN_COUNT = 3;

  /** Returns the wall time that has certainly been reached. */
  public long getWallMs() {
    return getTimeRange().earliestMs();
  }

  public TimeRange getTimeRange() {
    return ports.clock().getTimeRange();
  }

  public long getMonotonicNs() {
    return ports.clock().getMonotonicNs();
  }

  /**
   * Whether several rescans precede {@code timeMs}, so that work due then need not be in memory.
   */
  public boolean isBeyondHorizon(long timeMs) {
    return timeMs > 0
        && timeMs - HORIZON_RESCAN_COUNT * settings.rescanInterval().toMillis() > getWallMs();
  }

  public WakeQueue.Wake scheduleAfter(long delayMs, Runnable action) {
    return wakes.schedule(getMonotonicNs() + TimeUnit.MILLISECONDS.toNanos(delayMs), action);
  }

  /** Returns the definition for the next call. Unlike the stored one, it can differ by node. */
  public ProviderDefinition getCallProvider(OpenObligation obligation) {
    return ports.providers().addLocalDeclarations(state.getProvider(obligation));
  }

  /** Identifies the secrets that new work for the account of {@code obligation} would use. */
  public long getCurrentFingerprint(OpenObligation obligation) {
    return getCurrentFingerprint(obligation.getProvider(), obligation.getAccount());
  }

  public long getCurrentFingerprint(String provider, String account) {
    return ports.providers().getCredentialFingerprint(state.getCurrentProvider(provider), account);
  }

  /** Returns false if new work for {@code account} has to wait for the provider's resolver. */
  public boolean hasCredentials(String provider, String account) {
    return ports
        .providers()
        .getCredentialStatus(state.getCurrentProvider(provider), account)
        .isUsable();
  }

  /** Returns the provider version for a command with a current fingerprint. */
  public long getFingerprintVersion(String provider) {
    return state.getCurrentProvider(provider).getVersion();
  }

  /** Whether the settings in {@code used}, or the secrets behind them, have been replaced. */
  public boolean areSettingsOutdated(
      OpenObligation obligation, ProviderDefinition used, long usedFingerprint) {
    ProviderDefinition current = state.getCurrentProvider(obligation.getProvider());
    return !ProviderSettings.haveSameSettings(used, current, obligation.getAccount())
        || (usedFingerprint != 0
            && ProviderSettings.areSecretsReplaced(
                usedFingerprint, getCurrentFingerprint(obligation)));
  }
}
