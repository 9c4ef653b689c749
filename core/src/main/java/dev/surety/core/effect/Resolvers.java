package dev.surety.core.effect;

import dev.surety.protocol.Accounts;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderDefinitionOrBuilder;
import java.util.List;

/** The settings that store a provider's {@code credentials} section. From feature version 3. */
public final class Resolvers {
  public static final String SECTION = "credentials";
  public static final String URL = SECTION + ".url";
  public static final String TOKEN = SECTION + ".token";
  public static final String CA_FILE = SECTION + ".ca_file";
  public static final String CACHE_TTL = SECTION + ".cache_ttl";
  public static final String SETTING = SECTION + ".setting";

  /** These select no account, because each reply of a resolver names it. */
  static final List<String> CONNECTION_KEYS = List.of(URL, TOKEN, CA_FILE, CACHE_TTL);

  private Resolvers() {}

  public static boolean hasResolver(ProviderDefinitionOrBuilder provider) {
    return provider.containsSettings(URL);
  }

  /** Returns the connector's secret that the resolver supplies. */
  public static String getSuppliedSetting(ProviderDefinitionOrBuilder provider) {
    return provider.getSettingsOrDefault(SETTING, "token");
  }

  /** A listed account keeps its own secret, and work without an account the provider's. */
  public static boolean usesResolver(ProviderDefinition provider, String account) {
    if (!hasResolver(provider)) {
      return false;
    }
    String setting = getSuppliedSetting(provider);
    return !(account.isEmpty()
        ? provider.containsSettings(setting)
        : Accounts.getAccount(provider, account).containsSettings(setting));
  }

  /**
   * Returns the fingerprint of a resolver's account_id together with that of the other secrets that
   * select the account, which is 0 if there is none. The high bits stay those of the account_id.
   */
  public static long combineFingerprints(long accountIdFingerprint, long secretsFingerprint) {
    return accountIdFingerprint ^ (secretsFingerprint >>> (Integer.SIZE - 1));
  }

  /** Compares two results of {@link #combineFingerprints}. */
  public static boolean haveSameAccountId(long firstFingerprint, long secondFingerprint) {
    return (firstFingerprint ^ secondFingerprint) >>> Integer.SIZE == 0;
  }

  /** Lets a pinned obligation follow a resolver that has moved. */
  static void copyConnection(ProviderDefinition current, ProviderDefinition.Builder pinned) {
    if (hasResolver(current)
        && hasResolver(pinned)
        && getSuppliedSetting(current).equals(getSuppliedSetting(pinned))) {
      for (String key : CONNECTION_KEYS) {
        pinned.removeSettings(key);
        if (current.containsSettings(key)) {
          pinned.putSettings(key, current.getSettingsOrThrow(key));
        }
      }
    }
  }
}
