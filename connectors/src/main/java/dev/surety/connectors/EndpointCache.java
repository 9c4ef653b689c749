package dev.surety.connectors;

import dev.surety.core.effect.ProviderSettings;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.InvalidSettingException;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The resolved endpoints of one event loop. It retains replaced secrets, so that a doubt that spans
 * the renewal of a token is settled with the token that it began with.
 */
final class EndpointCache {
  private static final int MAX_RETAINED_COUNT = 1_024;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);
  private static final TimedFileReader CALL_READER = new TimedFileReader(READ_TIMEOUT);

  /** A retained secret is used only for the URL and the references that it was read for. */
  private record SecretsKey(long fingerprint, String url, Map<String, String> references) {}

  private final ConnectorRegistry registry;
  private final IdentityHashMap<ProviderDefinition, Map<Object, Endpoint>> endpointsByAccount =
      new IdentityHashMap<>();

  private final IdentityHashMap<ProviderDefinition, Map<Object, Endpoint>> endpointsByToken =
      new IdentityHashMap<>();

  /** In the order of their last use. */
  private final LinkedHashMap<SecretsKey, Map<String, String>> secretsByFingerprint =
      new LinkedHashMap<>();

  EndpointCache(ConnectorRegistry registry) {
    this.registry = registry;
  }

  /**
   * Throws as {@link Endpoint#resolve} does.
   *
   * @param token from the provider's resolver, if the account uses that
   * @param fingerprint of the required secrets, or 0 for the current ones
   */
  Endpoint getEndpoint(
      ProviderDefinition provider,
      String account,
      TokenCache.@Nullable Token token,
      long fingerprint) {
    Map<Object, Endpoint> endpoints =
        token == null
            ? endpointsByAccount.computeIfAbsent(provider, unused -> new HashMap<>())
            : endpointsByToken.computeIfAbsent(provider, unused -> new IdentityHashMap<>());
    Object key = token == null ? account : token;
    Endpoint current = endpoints.get(key);
    if (current == null) {
      current = resolveEndpoint(provider, account, token, Map.of());
      endpoints.put(key, current);
    }
    if (fingerprint == 0 || fingerprint == current.credentialFingerprint()) {
      return current;
    }
    Map<String, String> formerSecrets =
        secretsByFingerprint.get(createKey(provider, account, current.connector(), fingerprint));
    Endpoint former =
        formerSecrets == null ? null : resolveEndpoint(provider, account, token, formerSecrets);
    if (former == null || former.credentialFingerprint() != fingerprint) {
      throw new InvalidSettingException(
          "the secret that the obligation is pinned to was replaced, and this node does not have it");
    }
    return former;
  }

  /** Makes the next call read its secrets again. */
  void evictEndpoints() {
    endpointsByAccount.clear();
    endpointsByToken.clear();
  }

  private Endpoint resolveEndpoint(
      ProviderDefinition provider,
      String account,
      TokenCache.@Nullable Token token,
      Map<String, String> formerSecrets) {
    Endpoint endpoint =
        Endpoint.resolve(provider, account, registry, formerSecrets, token, CALL_READER);
    Map<String, String> secrets =
        token == null
            ? Endpoint.selectCredentials(endpoint.connector(), endpoint.settings())
            : Endpoint.selectStaticCredentials(provider, endpoint.connector(), endpoint.settings());
    if (!secrets.isEmpty()) {
      secretsByFingerprint.putLast(
          createKey(provider, account, endpoint.connector(), endpoint.credentialFingerprint()),
          secrets);
    }
    if (secretsByFingerprint.size() > MAX_RETAINED_COUNT) {
      secretsByFingerprint.pollFirstEntry();
    }
    return endpoint;
  }

  private static SecretsKey createKey(
      ProviderDefinition provider, String account, Connector connector, long fingerprint) {
    Map<String, String> settings = ProviderSettings.getSettings(provider, account);
    return new SecretsKey(
        fingerprint,
        settings.getOrDefault("url", ""),
        Endpoint.selectCredentials(connector, settings));
  }
}
