package dev.surety.core.metadata;

import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.SecretReferences;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps a scoped token from choosing where secrets go. A reference can name any file or variable of
 * a node, including the root token.
 */
final class SecretUrlRules {
  private static final String URL_KEY = "url";

  private SecretUrlRules() {}

  /** Throws if {@code next} pairs a secret with a URL that gets none under {@code current}. */
  static void rejectNewUrls(ClusterConfiguration current, ClusterConfiguration next) {
    // A removed provider's open obligations are still sent, but its URL is trusted for no other.
    Set<String> newUrls = new TreeSet<>();
    for (boolean includesRemoved : List.of(false, true)) {
      Set<String> urls = listUrls(next, includesRemoved);
      urls.removeAll(listUrls(current, includesRemoved));
      newUrls.addAll(urls);
    }
    if (!newUrls.isEmpty()) {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_FORBIDDEN,
          "Only the root token can configure a secret for a url that gets none yet: "
              + newUrls.iterator().next());
    }
  }

  private static Set<String> listUrls(ClusterConfiguration configuration, boolean includesRemoved) {
    Set<String> urls = new TreeSet<>();
    for (ProviderDefinition provider : configuration.getProvidersList()) {
      if (provider.getRemoved() && !includesRemoved) {
        continue;
      }
      boolean hasSecret = hasSecret(provider.getSettingsMap());
      String url = provider.getSettingsOrDefault(URL_KEY, "");
      if (hasSecret) {
        urls.add(url);
      }
      for (AccountDefinition account : provider.getAccountsMap().values()) {
        if (hasSecret || hasSecret(account.getSettingsMap())) {
          urls.add(account.getSettingsOrDefault(URL_KEY, url));
        }
      }
    }
    return urls;
  }

  private static boolean hasSecret(Map<String, String> settings) {
    return settings.values().stream().anyMatch(SecretReferences::hasPrefix);
  }
}
