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
  private final IdentityHashMap<ProviderDefinition, Map<String, Endpoint>> endpointsByAccount =
      new IdentityHashMap<>();

  private final IdentityHashMap<ProviderDefinition, IdentityHashMap<TokenCache.Token, Endpoint>>
      endpointsByToken = new IdentityHashMap<>();

  /** In the order of their last use. */
  private final LinkedHashMap<SecretsKey, Map<String, String>> secretsByFingerprint =
      new LinkedHashMap<>();

  EndpointCache(ConnectorRegistry registry) {
    this.registry = registry;
  }

  /**
   * Throws as {@link Endpoint#resolve} does.
   *
   * @param fingerprint of the required secrets, or 0 for the current ones
   */
  Endpoint getEndpoint(ProviderDefinition provider, String account, long fingerprint) {
    Endpoint current =
        endpointsByAccount
            .computeIfAbsent(provider, key -> new HashMap<>())
            .computeIfAbsent(account, key -> resolveEndpoint(provider, account, Map.of()));
    if (fingerprint == 0 || fingerprint == current.credentialFingerprint()) {
      return current;
    }
    Map<String, String> formerSecrets =
        secretsByFingerprint.get(createKey(provider, account, current.connector(), fingerprint));
    if (formerSecrets == null) {
      throw new InvalidSettingException(
          "the secret that the obligation is pinned to was replaced, and this node does not have it");
    }
    return resolveEndpoint(provider, account, formerSecrets);
  }

  /** Throws as {@link Endpoint#resolve} does. */
  Endpoint getEndpoint(ProviderDefinition provider, String account, TokenCache.Token token) {
    return endpointsByToken
        .computeIfAbsent(provider, key -> new IdentityHashMap<>())
        .computeIfAbsent(
            token,
            key -> Endpoint.resolve(provider, account, registry, Map.of(), token, CALL_READER));
  }

  /** Makes the next call read its secrets again. */
  void evictEndpoints() {
    endpointsByAccount.clear();
    endpointsByToken.clear();
  }

  private Endpoint resolveEndpoint(
      ProviderDefinition provider, String account, Map<String, String> formerSecrets) {
    Endpoint endpoint =
        Endpoint.resolve(provider, account, registry, formerSecrets, null, CALL_READER);
    secretsByFingerprint.putLast(
        createKey(provider, account, endpoint.connector(), endpoint.credentialFingerprint()),
        Endpoint.selectCredentials(endpoint.connector(), endpoint.settings()));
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
