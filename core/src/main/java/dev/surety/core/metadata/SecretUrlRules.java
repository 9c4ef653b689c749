package dev.surety.core.metadata;

import dev.surety.core.effect.Resolvers;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.SecretReferences;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a scoped token from choosing where secrets go. A reference can name any file or variable of
 * a node, including the root token.
 */
public final class SecretUrlRules {
  private static final String URL_KEY = "url";
  private static final List<String> RESOLVER_KEYS =
      List.of(Resolvers.URL, Resolvers.TOKEN, Resolvers.CA_FILE, Resolvers.SETTING);

  private SecretUrlRules() {}

  /** Throws if {@code next} pairs a secret with a URL that gets none under {@code current}. */
  static void rejectNewUrls(ClusterConfiguration current, ClusterConfiguration next) {
    next.getProvidersList().forEach(provider -> rejectNewResolver(current, provider));
    // A removed provider's open obligations are still sent, but its URL is trusted for no other.
    Set<String> newUrls = new TreeSet<>();
    for (boolean includesRemoved : List.of(false, true)) {
      Set<String> urls = new TreeSet<>();
      for (ProviderDefinition provider : selectProviders(next, includesRemoved)) {
        streamUrls(provider, streamAffectedAccounts(current, provider)).forEach(urls::add);
      }
      for (ProviderDefinition provider : selectProviders(current, includesRemoved)) {
        streamUrls(provider, Accounts.streamNames(provider))
            .takeWhile(url -> !urls.isEmpty())
            .forEach(urls::remove);
      }
      newUrls.addAll(urls);
    }
    if (!newUrls.isEmpty()) {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_FORBIDDEN,
          "Only the root token can configure a secret for a url that gets none yet: "
              + newUrls.iterator().next());
    }
  }

  /**
   * Throws if a provider of {@code stated} has a URL in {@code next} by {@link #findUnstatedUrl}.
   */
  static void rejectUnstatedUrls(
      ClusterConfiguration current, List<ProviderDefinition> stated, ClusterConfiguration next) {
    Map<String, ProviderDefinition> stored = indexByName(current);
    Map<String, ProviderDefinition> merged = indexByName(next);
    for (ProviderDefinition provider : stated) {
      ProviderDefinition before = stored.get(provider.getName());
      ProviderDefinition after = merged.get(provider.getName());
      if (before != null && after != null) {
        findUnstatedUrl(before, provider, after)
            .ifPresent(
                url -> {
                  throw new InvalidInputException(
                      ErrorCode.ERROR_CODE_CONFLICT,
                      "provider \"%s\": an account has the url %s, which would get a secret although the configuration does not state it. List that account in the configuration, or remove it first"
                          .formatted(provider.getName(), url));
                });
      }
    }
  }

  /**
   * Returns a URL to which {@code merged} would send a secret, although {@code stated} does not
   * name it and {@code stored} sends none there. A scoped token may have chosen it.
   */
  public static Optional<String> findUnstatedUrl(
      ProviderDefinition stored, ProviderDefinition stated, ProviderDefinition merged) {
    Set<String> trustedUrls = new HashSet<>();
    streamUrls(stored, Accounts.streamNames(stored)).forEach(trustedUrls::add);
    trustedUrls.add(stated.getSettingsOrDefault(URL_KEY, ""));
    Accounts.streamNames(stated)
        .map(name -> Accounts.getAccount(stated, name).getSettingsOrDefault(URL_KEY, ""))
        .forEach(trustedUrls::add);
    trustedUrls.add("");
    return streamUrls(merged, Accounts.streamNames(merged))
        .filter(url -> !trustedUrls.contains(url))
        .findFirst();
  }

  private static Map<String, ProviderDefinition> indexByName(ClusterConfiguration configuration) {
    return configuration.getProvidersList().stream()
        .collect(Collectors.toMap(ProviderDefinition::getName, provider -> provider));
  }

  /** A resolver has every customer's token, so it stays bound to its provider and its URLs. */
  private static void rejectNewResolver(ClusterConfiguration current, ProviderDefinition next) {
    if (!Resolvers.hasResolver(next)) {
      return;
    }
    boolean isUnchanged =
        current.getProvidersList().stream()
            .filter(old -> old.getName().equals(next.getName()))
            .filter(old -> next.getRemoved() || !old.getRemoved())
            .filter(old -> old.getConnector().equals(next.getConnector()))
            .filter(
                old ->
                    RESOLVER_KEYS.stream()
                        .allMatch(
                            key ->
                                old.getSettingsOrDefault(key, "")
                                    .equals(next.getSettingsOrDefault(key, ""))))
            .anyMatch(
                old ->
                    streamUrls(next, streamAffectedAccounts(current, next))
                        .distinct()
                        .allMatch(
                            url ->
                                streamUrls(old, Accounts.streamNames(old)).anyMatch(url::equals)));
    if (!isUnchanged) {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_FORBIDDEN,
          "Only the root token can add or change the credentials of provider \"%s\", or a url that gets their tokens"
              .formatted(next.getName()));
    }
  }

  private static List<ProviderDefinition> selectProviders(
      ClusterConfiguration configuration, boolean includesRemoved) {
    return configuration.getProvidersList().stream()
        .filter(provider -> includesRemoved || !provider.getRemoved())
        .toList();
  }

  /** Omits the accounts that have the same URL and secrets under {@code current}. */
  private static Stream<String> streamAffectedAccounts(
      ClusterConfiguration current, ProviderDefinition next) {
    for (ProviderDefinition old : current.getProvidersList()) {
      if (old.getName().equals(next.getName())
          && old.getRemoved() == next.getRemoved()
          && old.getSettingsMap().equals(next.getSettingsMap())) {
        return Accounts.listChangedNames(old, next).stream();
      }
    }
    return Accounts.streamNames(next);
  }

  /** Returns the URLs that get a secret. An account that is not listed has the provider's. */
  private static Stream<String> streamUrls(ProviderDefinition provider, Stream<String> accounts) {
    boolean hasSecret = hasSecret(provider.getSettingsMap()) || Resolvers.hasResolver(provider);
    String url = provider.getSettingsOrDefault(URL_KEY, "");
    return Stream.concat(
            Stream.of(AccountDefinition.getDefaultInstance()),
            accounts.map(name -> Accounts.getAccount(provider, name)))
        .filter(account -> hasSecret || hasSecret(account.getSettingsMap()))
        .map(account -> account.getSettingsOrDefault(URL_KEY, url));
  }

  private static boolean hasSecret(Map<String, String> settings) {
    return settings.values().stream().anyMatch(SecretReferences::hasPrefix);
  }
}
