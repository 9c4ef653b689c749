package dev.surety.core.query;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.BulkPage;
import dev.surety.protocol.Command;
import dev.surety.protocol.ConfirmCredentials;
import dev.surety.protocol.ProviderDefinition;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the secrets for one page of an operator's confirmation, one at a time and off the
 * partition's thread. A stored fingerprint cannot be used, because it can be that of a removed
 * secret. It reads no state, because the replica can be closed before a read ends.
 */
public final class CredentialConfirmation {
  /** The most accounts that one page confirms. */
  public static final int MAX_ACCOUNT_COUNT = 512;

  /** Ends a page of slow files before its request times out. */
  private static final long MAX_PAGE_DURATION_NS = SECONDS.toNanos(1);

  private final LeaderContext context;
  private final ProviderDefinition provider;
  private final List<String> owners;
  private final BulkPage.Builder page;
  private final Consumer<Command.Builder> onCommand;
  private final ConfirmCredentials.Builder command;
  private final long deadlineNs;

  /**
   * @param owners not empty
   * @param page gets the unreadable owners, and the first one that was not read
   */
  CredentialConfirmation(
      LeaderContext context,
      ProviderDefinition provider,
      List<String> owners,
      BulkPage.Builder page,
      Consumer<Command.Builder> onCommand) {
    this.context = context;
    this.provider = provider;
    this.owners = owners;
    this.page = page;
    this.onCommand = onCommand;
    command = ConfirmCredentials.newBuilder().setProvider(provider.getName());
    deadlineNs = context.getMonotonicNs() + MAX_PAGE_DURATION_NS;
  }

  void startReads() {
    startRead(0);
  }

  private void startRead(int index) {
    context
        .ports()
        .providers()
        .startConfirmationRead(
            provider, owners.get(index), fingerprint -> finishRead(index, fingerprint));
  }

  private void finishRead(int index, long fingerprint) {
    if (fingerprint == ProviderGateway.UNREADABLE_CREDENTIALS) {
      page.addUnreadableOwners(owners.get(index));
    } else if (fingerprint != 0) {
      command.putFingerprints(owners.get(index), fingerprint);
    }
    int nextIndex = index + 1;
    if (nextIndex < owners.size()) {
      if (nextIndex < MAX_ACCOUNT_COUNT && context.getMonotonicNs() < deadlineNs) {
        startRead(nextIndex);
        return;
      }
      page.setNextOwner(owners.get(nextIndex));
    }
    onCommand.accept(Command.newBuilder().setConfirmCredentials(command));
  }
}
