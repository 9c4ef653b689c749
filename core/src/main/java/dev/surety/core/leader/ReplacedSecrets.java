package dev.surety.core.leader;

import dev.surety.core.leader.CredentialRecorder.AccountId;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The accounts for which a leader has seen another secret than an obligation is pinned to, until
 * {@link CredentialRecorder} takes them.
 */
public final class ReplacedSecrets {
  private Map<AccountId, Long> fingerprints = new LinkedHashMap<>();

  void addAccount(AccountId id, long fingerprint) {
    fingerprints.put(id, fingerprint);
  }

  /** Returns the fingerprint that was last seen for each account, and forgets them. */
  Map<AccountId, Long> takeFingerprints() {
    if (fingerprints.isEmpty()) {
      return Map.of();
    }
    Map<AccountId, Long> taken = fingerprints;
    fingerprints = new LinkedHashMap<>();
    return taken;
  }
}
