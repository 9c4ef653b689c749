package dev.surety.core.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.port.ProviderGateway;
import dev.surety.core.restore.CredentialHistory;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.Command;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordCredentials;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;

/**
 * Keeps {@link CredentialHistory} current, so that a backup has the fingerprints of accounts that
 * the partition has not called yet. It reads the accounts in turn, at a paced rate, and those of
 * {@link ReplacedSecrets} out of turn.
 */
public final class CredentialRecorder {
  private static final int ACCOUNTS_PER_STEP = 16;
  private static final long STEP_INTERVAL_NS = SECONDS.toNanos(1);

  record AccountId(String provider, String account) {}

  private record Reading(AccountId id, long fingerprint) {}

  private final LeaderContext context;
  private final PartitionState state;
  private final Deque<AccountId> unreadAccounts = new ArrayDeque<>();
  private final Deque<Reading> readings = new ArrayDeque<>();
  private long nextStepNs = Long.MIN_VALUE;
  private long configurationVersion;

  /** The unfinished reads and commands. */
  private int pendingCount;

  public CredentialRecorder(LeaderContext context) {
    this.context = context;
    state = context.state();
  }

  public void recordCredentials(long nowNs) {
    recordReadings();
    if (pendingCount == 0) {
      context.replacedSecrets().takeFingerprints().forEach(this::startReadIfUnrecorded);
      startPeriodicReads(nowNs);
      recordReadings();
    }
  }

  private void recordReadings() {
    while (!readings.isEmpty()) {
      recordIfChanged(readings.removeFirst());
    }
  }

  /** Reads again, because {@code seenFingerprint} can be cached from before a confirmation. */
  private void startReadIfUnrecorded(AccountId id, long seenFingerprint) {
    if (seenFingerprint != CredentialHistory.getFingerprint(state, id.provider(), id.account())) {
      startRead(id);
    }
  }

  private void startPeriodicReads(long nowNs) {
    long version = state.getConfiguration().getVersion();
    if (nowNs < nextStepNs && version == configurationVersion) {
      return;
    }
    nextStepNs = nowNs + STEP_INTERVAL_NS;
    configurationVersion = version;
    if (unreadAccounts.isEmpty()) {
      state.getConfiguration().getProvidersList().forEach(this::enqueueAccounts);
    }
    for (int count = 0; count < ACCOUNTS_PER_STEP && !unreadAccounts.isEmpty(); count++) {
      startRead(unreadAccounts.removeFirst());
    }
  }

  private void enqueueAccounts(ProviderDefinition provider) {
    if (provider.getRemoved()) {
      return;
    }
    unreadAccounts.addFirst(new AccountId(provider.getName(), ""));
    provider.getAccountsMap().entrySet().stream()
        .filter(entry -> entry.getValue().getSettingsCount() > 0)
        .map(Map.Entry::getKey)
        .forEach(account -> unreadAccounts.addLast(new AccountId(provider.getName(), account)));
  }

  /** The callback reads no state, because the replica can be closed by then. */
  private void startRead(AccountId id) {
    pendingCount++;
    context
        .ports()
        .providers()
        .startFingerprintRead(
            state.getCurrentProvider(id.provider()),
            id.account(),
            fingerprint -> readings.add(new Reading(id, fingerprint)));
  }

  private void recordIfChanged(Reading reading) {
    pendingCount--;
    AccountId id = reading.id();
    long fingerprint = reading.fingerprint();
    if (fingerprint == 0
        || fingerprint == ProviderGateway.UNREADABLE_CREDENTIALS
        || fingerprint == CredentialHistory.getFingerprint(state, id.provider(), id.account())) {
      return;
    }
    RecordCredentials.Builder command =
        RecordCredentials.newBuilder()
            .setProvider(id.provider())
            .setAccount(id.account())
            .setFingerprint(fingerprint);
    pendingCount++;
    context
        .batcher()
        .submit(Command.newBuilder().setRecordCredentials(command), result -> pendingCount--);
  }
}
