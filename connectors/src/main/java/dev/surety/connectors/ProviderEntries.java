package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.core.effect.Resolvers;
import dev.surety.core.metadata.OriginRules;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.Contract;
import dev.surety.protocol.OverduePolicy;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.TerminalText;
import dev.surety.sdk.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.representer.Represent;
import org.yaml.snakeyaml.representer.Representer;

/**
 * A provider as the entries of a configuration file, without defaults. An entry is the unit that a
 * file changes: a key such as {@code url}, a nested key such as {@code contract.abort}, or a whole
 * account such as {@code accounts.acme}. Clusters store digests of the values, so their form must
 * not change.
 */
public final class ProviderEntries {
  private static final List<String> SECTIONS =
      List.of("contract", Resolvers.SECTION, "staleness", "per_account", "per_target", "accounts");

  /** Only a connector declares these. */
  private static final List<String> CONNECTOR_PROMISES = List.of("prepare", "cleanup");

  /** Puts invisible characters in double quotes, where the CLI's escapes keep their meaning. */
  private static final class QuotingRepresenter extends Representer {
    QuotingRepresenter(DumperOptions options) {
      super(options);
      Represent plain = Objects.requireNonNull(representers.get(String.class));
      representers.put(
          String.class,
          value ->
              TerminalText.neutralizeText((String) value).equals(value)
                  ? plain.representData(value)
                  : representScalar(
                      Tag.STR, (String) value, DumperOptions.ScalarStyle.DOUBLE_QUOTED));
    }
  }

  private ProviderEntries() {}

  /** Returns the entries in the order of a file. A value is a scalar, a list or a sorted map. */
  public static Map<String, Object> listEntries(
      ProviderDefinition provider, ConnectorRegistry registry) {
    Map<String, Object> entries = new LinkedHashMap<>();
    entries.put("connector", provider.getConnector());
    entries.putAll(new TreeMap<>(provider.getSettingsMap()));
    removeReplacedStates(provider, entries);
    if (provider.getConnector().equals(ReplyDeclarations.REST_CONNECTOR)
        && registry.getConnector(provider.getConnector())
            instanceof StructuredSettings structured) {
      structured
          .listStructuredSettings()
          .forEach(key -> entries.computeIfPresent(key, (name, json) -> parseMapping(json)));
    }
    getConfiguredContract(provider, registry)
        .getAllFields()
        .forEach((field, value) -> addContractEntry(entries, field.getName(), value));
    addTimeouts(entries, provider);
    addLimit(provider.getLimit(), entries::put);
    addLimit(provider.getAccountLimit(), (key, value) -> entries.put("per_account." + key, value));
    addLimit(provider.getTargetLimit(), (key, value) -> entries.put("per_target." + key, value));
    if (provider.getStaleness().hasDefaultTtlMs()) {
      entries.put(
          "staleness.default_ttl", Units.formatDuration(provider.getStaleness().getDefaultTtlMs()));
    }
    if (provider.getStaleness().getWhenOverdueInDoubt() == OverduePolicy.OVERDUE_POLICY_WAIT) {
      entries.put("staleness.when_overdue_in_doubt", "wait");
    }
    new TreeMap<>(Accounts.listAccounts(provider))
        .forEach(
            (name, account) ->
                entries.put(OriginRules.getAccountKey(name), listKeys(provider, account)));
    return entries;
  }

  /** Returns a configuration file with the providers that are not removed. */
  public static String exportProviders(
      List<ProviderDefinition> providers, ConnectorRegistry registry) {
    Map<String, Object> sections = new LinkedHashMap<>();
    for (ProviderDefinition provider : providers) {
      if (!provider.getRemoved()) {
        sections.put(provider.getName(), nestEntries(listEntries(provider, registry)));
      }
    }
    return formatFile(sections);
  }

  /** The inverse of {@link #listEntries}. Throws {@link ConfigurationException}. */
  public static ProviderDefinition parseEntries(
      String name, Map<String, Object> entries, ConnectorRegistry registry) {
    return ProviderConfiguration.parse(formatFile(Map.of(name, nestEntries(entries))), registry)
        .getFirst();
  }

  /**
   * Returns {@code next} with the stored form of each part whose entries are the same in {@code
   * stored}, so that a limit that was inherited or made unlimited does not count as a change.
   */
  public static ProviderDefinition keepUnchangedParts(
      ProviderDefinition next, ProviderDefinition stored, ConnectorRegistry registry) {
    ProviderDefinition nextOwn = next.toBuilder().clearAccounts().build();
    ProviderDefinition storedOwn =
        stored.toBuilder()
            .clearAccounts()
            .clearAccountTable()
            .clearVersion()
            .clearPaused()
            .clearPausedAccounts()
            .clearResumeCount()
            .clearRemoved()
            .build();
    boolean isUnchanged =
        next.getContract().equals(stored.getContract())
            && listEntries(nextOwn, registry).equals(listEntries(storedOwn, registry));
    ProviderDefinition.Builder result = (isUnchanged ? storedOwn : nextOwn).toBuilder();
    next.getAccountsMap()
        .forEach(
            (name, account) -> {
              AccountDefinition before =
                  Objects.requireNonNullElse(Accounts.findAccount(stored, name), account);
              result.putAccounts(
                  name,
                  listKeys(stored, before).equals(listKeys(next, account)) ? before : account);
            });
    return result.build();
  }

  private static Map<String, Object> listKeys(
      ProviderDefinition provider, AccountDefinition account) {
    Map<String, Object> keys = new TreeMap<>(account.getSettingsMap());
    removeReplacedStates(provider, keys);
    addLimit(account.getLimit(), keys::put);
    return keys;
  }

  private static Object parseMapping(Object json) {
    return Json.decode("setting", json.toString().getBytes(UTF_8), Object.class);
  }

  /** The applied_states of release 0.3.0 stay listed until a success beside them replaces them. */
  private static void removeReplacedStates(ProviderDefinition provider, Map<String, Object> keys) {
    if (ReplyDeclarations.usesSuccess(provider) && keys.containsKey(ReplyDeclarations.SUCCESS)) {
      keys.remove(ReplyDeclarations.APPLIED_STATES);
    }
  }

  private static void addLimit(CallLimit limit, BiConsumer<String, Object> addEntry) {
    if (limit.hasRate() && !limit.getInheritsRate()) {
      addEntry.accept("rate_limit", Units.formatRate(limit.getRate()));
    }
    if (limit.getConcurrency() > 0 && !limit.getInheritsConcurrency()) {
      addEntry.accept("concurrency", limit.getConcurrency());
    }
  }

  private static void addTimeouts(Map<String, Object> entries, ProviderDefinition provider) {
    addDuration(
        entries,
        "call_timeout",
        provider.getCallTimeoutMs(),
        ProviderConfiguration.DEFAULT_CALL_TIMEOUT_MS);
    addDuration(
        entries,
        "doubt_timeout",
        provider.getDoubtTimeoutMs(),
        ProviderConfiguration.DEFAULT_DOUBT_TIMEOUT_MS);
    addDuration(entries, "refusal_timeout", provider.getRefusalTimeoutMs(), 0);
    addDuration(
        entries,
        "max_sender_pause",
        provider.getMaxSenderPauseMs(),
        ProviderConfiguration.DEFAULT_MAX_SENDER_PAUSE_MS);
    addDuration(
        entries,
        "poll_interval",
        provider.getPollIntervalMs(),
        ProviderConfiguration.DEFAULT_POLL_INTERVAL_MS);
  }

  private static void addDuration(
      Map<String, Object> entries, String key, long valueMs, long defaultMs) {
    if (valueMs != defaultMs) {
      entries.put(key, Units.formatDuration(valueMs));
    }
  }

  private static void addContractEntry(Map<String, Object> entries, String field, Object value) {
    if (field.endsWith("_ms")) {
      entries.put("contract." + field.replaceFirst("_ms$", ""), Units.formatDuration((Long) value));
    } else if (!CONNECTOR_PROMISES.contains(field)) {
      entries.put(
          "contract." + field, value instanceof List<?> list ? new ArrayList<>(list) : value);
    }
  }

  /** Returns the stored contract without the promises that its connector adds by itself. */
  private static Contract getConfiguredContract(
      ProviderDefinition provider, ConnectorRegistry registry) {
    Contract stored = provider.getContract();
    Contract configured = stored;
    for (FieldDescriptor field : stored.getAllFields().keySet()) {
      Contract candidate = configured.toBuilder().clearField(field).build();
      try {
        Map<FieldDescriptor, Object> declared =
            ContractMessages.toMessage(
                    registry
                        .getConnector(provider.getConnector())
                        .declareContract(ContractMessages.fromMessage(candidate)))
                .getAllFields();
        Map<FieldDescriptor, Object> omitted = new LinkedHashMap<>(stored.getAllFields());
        omitted.keySet().removeAll(candidate.getAllFields().keySet());
        if (declared.entrySet().containsAll(omitted.entrySet())) {
          configured = candidate;
        }
      } catch (RuntimeException e) {
        // The connector requires the field, or this node lacks the connector.
      }
    }
    return configured;
  }

  private static Map<String, Object> nestEntries(Map<String, Object> entries) {
    Map<String, Object> provider = new LinkedHashMap<>();
    Map<String, Map<String, Object>> sections = new LinkedHashMap<>();
    entries.forEach(
        (key, value) -> {
          String[] parts = key.split("\\.", 2);
          if (parts.length == 2 && SECTIONS.contains(parts[0])) {
            sections
                .computeIfAbsent(parts[0], section -> new LinkedHashMap<>())
                .put(parts[1], value);
          } else {
            provider.put(key, value);
          }
        });
    provider.putAll(sections);
    return provider;
  }

  private static String formatFile(Map<String, Object> providers) {
    var options = new DumperOptions();
    options.setSplitLines(false);
    return new Yaml(new QuotingRepresenter(options), options).dump(Map.of("providers", providers));
  }
}
