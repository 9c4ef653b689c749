package dev.surety.core.port;

import dev.surety.protocol.Evidence;
import dev.surety.protocol.ProviderDefinition;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Makes requests to providers. */
public interface ProviderGateway {
  /** The fingerprint of secrets that cannot be read. No request is made for it. */
  long UNREADABLE_CREDENTIALS = -1;

  /**
   * Makes at most one request, and never resends it. Calls {@code onEvidence} exactly once, later,
   * on the partition's thread, within the provider's call_timeout unless its reply waits for
   * memory, and only when nothing more can be written for the request. The caller fills in
   * call_kind and the attempt numbers.
   */
  void startCall(ProviderCall call, Consumer<Evidence> onEvidence);

  /**
   * Returns {@code provider} with the reply declarations that it lacks and this node's file has. No
   * definition stores them below feature version 3.
   */
  default ProviderDefinition addLocalDeclarations(ProviderDefinition provider) {
    return provider;
  }

  /** Identifies the current values of the secrets that select {@code account}. 0 if none does. */
  default long getCredentialFingerprint(ProviderDefinition provider, String account) {
    return 0;
  }

  /**
   * Like {@link #getCredentialFingerprint}, for an account that may get no call. It displaces no
   * secret that is retained for a pinned obligation.
   */
  default long readCredentialFingerprint(ProviderDefinition provider, String account) {
    return 0;
  }

  /**
   * Like {@link #readCredentialFingerprint}, but waits for no file. Calls {@code onFingerprint}
   * once, on the partition's thread, possibly before it returns.
   */
  default void startFingerprintRead(
      ProviderDefinition provider, String account, LongConsumer onFingerprint) {
    onFingerprint.accept(readCredentialFingerprint(provider, account));
  }

  /** Like {@link #startFingerprintRead}, but is not queued behind the reads of that method. */
  default void startConfirmationRead(
      ProviderDefinition provider, String account, LongConsumer onFingerprint) {
    startFingerprintRead(provider, account, onFingerprint);
  }
}
