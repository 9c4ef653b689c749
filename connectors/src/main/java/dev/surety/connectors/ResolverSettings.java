package dev.surety.connectors;

import dev.surety.core.effect.Resolvers;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Setting;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A provider's {@code credentials} section. Providers with equal sections share their tokens.
 *
 * @param tokenReference of the secret that the resolver gets, or empty
 * @param caFile empty for the JVM's trust store
 */
record ResolverSettings(String url, String tokenReference, String caFile, String cacheTtl) {
  private static final String DEFAULT_CACHE_TTL = "5m";

  /** A token has to outlast the commit of the attempt that it was requested for. */
  private static final long MIN_CACHE_TTL_MS = 1_000;

  private static final List<Setting> CONNECTION_SETTINGS =
      List.of(Endpoint.URL, Endpoint.CA_FILE, Setting.optional("token").asSecret());

  static ResolverSettings of(ProviderDefinition provider) {
    return new ResolverSettings(
        provider.getSettingsOrThrow(Resolvers.URL),
        provider.getSettingsOrDefault(Resolvers.TOKEN, ""),
        provider.getSettingsOrDefault(Resolvers.CA_FILE, ""),
        provider.getSettingsOrDefault(Resolvers.CACHE_TTL, DEFAULT_CACHE_TTL));
  }

  /** Returns the settings that store the section of {@code provider}, if it has one. */
  static Map<String, String> parseSection(YamlMapping provider, Connector connector) {
    if (!provider.getKeys().contains(Resolvers.SECTION)) {
      return Map.of();
    }
    YamlMapping section = provider.getMapping(Resolvers.SECTION);
    section.rejectUnknownKeys(List.of("url", "token", "ca_file", "cache_ttl", "setting"));
    Map<String, String> values = new TreeMap<>();
    for (Setting setting : CONNECTION_SETTINGS) {
      section
          .parseValue(setting.name(), text -> Endpoint.validateSetting(connector, setting, text))
          .ifPresent(text -> values.put(Resolvers.SECTION + '.' + setting.name(), text));
    }
    if (!values.containsKey(Resolvers.URL)) {
      throw section.createError("url", "is required");
    }
    section
        .parseValue("cache_ttl", ResolverSettings::validateCacheTtl)
        .ifPresent(text -> values.put(Resolvers.CACHE_TTL, text));
    section
        .parseValue("setting", text -> text)
        .ifPresent(text -> values.put(Resolvers.SETTING, text));
    List<String> secrets =
        connector.getSettings().stream().filter(Setting::secret).map(Setting::name).toList();
    if (!secrets.contains(values.getOrDefault(Resolvers.SETTING, "token"))) {
      throw section.createError(
          "setting", "expected the connector's secret that gets the token, one of " + secrets);
    }
    return values;
  }

  private static String validateCacheTtl(String text) {
    if (Units.parseDurationMs(text) < MIN_CACHE_TTL_MS) {
      throw new ConfigurationException("expected at least 1s, actual \"" + text + '"');
    }
    return text;
  }
}
