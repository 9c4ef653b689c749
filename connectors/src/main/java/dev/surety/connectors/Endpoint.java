package dev.surety.connectors;

import dev.surety.core.effect.Resolvers;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.InvalidSettingException;
import dev.surety.sdk.connector.Setting;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One account of one provider version, with its secrets resolved.
 *
 * @param basePath the path of the url, as configured
 * @param credentialFingerprint a hash of the secrets that select the account, or 0 if none does
 */
record Endpoint(
    Connector connector,
    Contract contract,
    Map<String, String> settings,
    Redactor redactor,
    Origin origin,
    String basePath,
    long credentialFingerprint) {
  static final Setting URL = Setting.required("url");
  static final Setting CA_FILE = Setting.optional("ca_file");
  private static final Setting IDLE_TIMEOUT = Setting.optional("connection_idle_timeout");

  /** Below 2 s, the shortest keep-alive timeout among common servers' defaults. */
  private static final String DEFAULT_IDLE_TIMEOUT = "1500ms";

  /**
   * Calls with equal origins share connections.
   *
   * @param trustedPem the trusted certificates, or empty for those of the JVM
   */
  record Origin(String host, int port, boolean tls, String trustedPem, long idleTimeoutMs) {}

  /** Returns the settings of the runtime and those of {@code connector}. */
  static List<Setting> listSettings(Connector connector) {
    return Stream.concat(Stream.of(URL, CA_FILE, IDLE_TIMEOUT), connector.getSettings().stream())
        .toList();
  }

  /** Returns {@code text}, or throws {@link ConfigurationException}. */
  static String validateSetting(Connector connector, Setting setting, String text) {
    if (setting.secret()) {
      Secrets.validateReference(text);
    } else if (setting.equals(URL)) {
      parseUrl(text);
    } else if (setting.equals(IDLE_TIMEOUT)) {
      Units.parseDurationMs(text);
    } else if (setting.equals(CA_FILE) && !Path.of(text).isAbsolute()) {
      throw new ConfigurationException("expected an absolute path, actual \"" + text + '"');
    } else if (connector.getSettings().contains(setting)) {
      try {
        connector.validateSetting(setting, text);
      } catch (InvalidSettingException e) {
        throw new ConfigurationException(String.valueOf(e.getMessage()));
      }
    }
    return text;
  }

  /**
   * Throws {@link InvalidSettingException} or {@link ConfigurationException}.
   *
   * @param formerSecrets by setting, the values to use instead of those behind the references
   * @param token from the provider's resolver, if the account uses that
   */
  static Endpoint resolve(
      ProviderDefinition provider,
      String account,
      ConnectorRegistry registry,
      Map<String, String> formerSecrets,
      TokenCache.@Nullable Token token,
      TimedFileReader reader) {
    Connector connector = registry.getConnector(provider.getConnector());
    Map<String, String> settings = new HashMap<>(provider.getSettingsMap());
    AccountDefinition accountDefinition = Accounts.findAccount(provider, account);
    if (accountDefinition != null) {
      settings.putAll(accountDefinition.getSettingsMap());
    } else if (token == null && !account.isEmpty() && hasAccountsOrSecrets(provider, connector)) {
      throw new InvalidSettingException(
          "account \"%s\" is not listed in the accounts of provider \"%s\""
              .formatted(account, provider.getName()));
    }
    List<String> secrets = new ArrayList<>();
    for (Setting setting : listSettings(connector)) {
      if (token != null && setting.name().equals(Resolvers.getSuppliedSetting(provider))) {
        settings.put(setting.name(), token.value);
        Stream.of(token.value, token.previousValue)
            .filter(text -> !text.isEmpty())
            .forEach(secrets::add);
        continue;
      }
      String value = settings.get(setting.name());
      if (value == null && setting.required()) {
        throw new InvalidSettingException(
            "%s: is not set for account \"%s\"".formatted(setting.name(), account));
      }
      if (value != null && setting.secret()) {
        String secret =
            formerSecrets.containsKey(setting.name())
                ? formerSecrets.get(setting.name())
                : Secrets.readSecret(setting.name(), value, reader);
        settings.put(setting.name(), secret);
        secrets.add(secret);
      }
    }
    URI url = parseUrl(settings.getOrDefault(URL.name(), ""));
    return new Endpoint(
        connector,
        ContractMessages.fromMessage(provider.getContract()),
        Map.copyOf(settings),
        new Redactor(secrets),
        createOrigin(url, settings, reader),
        url.getRawPath(),
        token != null
            ? Resolvers.combineFingerprints(
                token.fingerprint,
                Secrets.computeFingerprint(selectStaticCredentials(provider, connector, settings)))
            : Secrets.computeFingerprint(selectCredentials(connector, settings)));
  }

  /** Returns the secrets in {@code settings} that select the account. */
  static SortedMap<String, String> selectCredentials(
      Connector connector, Map<String, String> settings) {
    SortedMap<String, String> credentials = new TreeMap<>();
    for (Setting setting : connector.getSettings()) {
      if (setting.secret()
          && settings.containsKey(setting.name())
          && connector.selectsAccount(setting)) {
        credentials.put(setting.name(), settings.get(setting.name()));
      }
    }
    return credentials;
  }

  /** Like {@link #selectCredentials}, without the secret that the provider's resolver supplies. */
  static SortedMap<String, String> selectStaticCredentials(
      ProviderDefinition provider, Connector connector, Map<String, String> settings) {
    SortedMap<String, String> credentials = selectCredentials(connector, settings);
    credentials.remove(Resolvers.getSuppliedSetting(provider));
    return credentials;
  }

  /** Returns the request target for a connector's {@code path}, which may have a query. */
  String resolvePath(String path) {
    if (path.startsWith("/")) {
      return (basePath.endsWith("/") ? basePath + path.substring(1) : basePath + path);
    }
    return (basePath.isEmpty() ? "/" : basePath) + path;
  }

  /** Leaves out the settings, which hold secrets. */
  @Override
  public String toString() {
    return origin.host() + ':' + origin.port();
  }

  /** Without either, an account selects no credentials, and only scopes the limits. */
  private static boolean hasAccountsOrSecrets(ProviderDefinition provider, Connector connector) {
    return Accounts.hasAccounts(provider)
        || connector.getSettings().stream()
            .anyMatch(setting -> setting.secret() && provider.containsSettings(setting.name()));
  }

  private static Origin createOrigin(
      URI url, Map<String, String> settings, TimedFileReader reader) {
    boolean tls = url.getScheme().equalsIgnoreCase("https");
    int defaultPort = tls ? 443 : 80;
    String caFile = settings.get(CA_FILE.name());
    return new Origin(
        url.getHost(),
        url.getPort() < 0 ? defaultPort : url.getPort(),
        tls,
        caFile == null ? "" : Secrets.readFile(CA_FILE.name(), Path.of(caFile), reader),
        Units.parseDurationMs(settings.getOrDefault(IDLE_TIMEOUT.name(), DEFAULT_IDLE_TIMEOUT)));
  }

  /** The errors do not quote {@code text}, which may hold a password. */
  private static URI parseUrl(String text) {
    if (text.contains("{")) {
      throw new ConfigurationException(
          "invalid URL: it takes no placeholder. An operation's path, or for a resolver the account, is appended to it");
    }
    URI url;
    try {
      url = URI.create(new URI(text).toASCIIString());
    } catch (URISyntaxException e) {
      throw new ConfigurationException(
          "invalid URL: " + e.getReason() + " at index " + e.getIndex());
    }
    String scheme = String.valueOf(url.getScheme());
    if (!scheme.matches("(?i)https?") || url.getHost() == null || url.getPort() > 0xffff) {
      throw new ConfigurationException(
          "expected http://HOST[:PORT][/PATH], or the same with https");
    }
    if (url.getRawUserInfo() != null || url.getRawQuery() != null || url.getRawFragment() != null) {
      throw new ConfigurationException("expected a URL without credentials, query or fragment");
    }
    return url;
  }
}
