package dev.surety.core.port;

import dev.surety.protocol.Evidence;
import dev.surety.protocol.ProviderDefinition;
import java.util.List;
import java.util.function.Consumer;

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

  /** Returns whether a call for {@code account} has its token, if that comes from a resolver. */
  default CredentialStatus getCredentialStatus(ProviderDefinition provider, String account) {
    return CredentialStatus.USABLE;
  }

  /**
   * Asks the provider's resolver for the token of {@code account}, after the backoff of a failed
   * request. Calls {@code onDone} once, later and on the partition's thread, also after a failure.
   */
  default void resolveCredentials(ProviderDefinition provider, String account, Runnable onDone) {
    throw new UnsupportedOperationException("provider " + provider.getName() + " has no resolver");
  }

  /** Identifies the current values of the secrets that select {@code account}. 0 if none does. */
  default long getCredentialFingerprint(ProviderDefinition provider, String account) {
    return 0;
  }

  /** Returns how many calls have got a connection after a wait, while further ones waited. */
  default long getDequeuedCallCount() {
    return 0;
  }

  /** Whether this node has the secrets of {@code fingerprint}, which may be replaced ones. */
  default boolean hasSecrets(ProviderDefinition provider, String account, long fingerprint) {
    return true;
  }

  /**
   * Returns digests by which a reply can be searched for the current secrets of {@code account}.
   */
  default List<Long> listSecretDigests(ProviderDefinition provider, String account) {
    return List.of();
  }

  /**
   * Returns why the settings of {@code current} cannot continue the obligation of {@code send}
   * under the contract of {@code pinned}, or an empty string. Makes no request.
   */
  default String findRepinConflict(
      ProviderDefinition pinned, ProviderDefinition current, ProviderCall send) {
    return "";
  }
}
