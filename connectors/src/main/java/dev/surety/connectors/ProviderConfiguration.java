package dev.surety.connectors;

import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.core.effect.Resolvers;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.OverduePolicy;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderDefinitionOrBuilder;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.StalenessPolicy;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.InvalidSettingException;
import dev.surety.sdk.connector.Setting;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * Reads the configuration file of docs/reference/configuration.md. Each method throws {@link
 * ConfigurationException}. No secret is read here.
 */
public final class ProviderConfiguration {
  static final long DEFAULT_CALL_TIMEOUT_MS = 10_000;
  static final long DEFAULT_DOUBT_TIMEOUT_MS = Duration.ofDays(1).toMillis();
  static final long DEFAULT_MAX_SENDER_PAUSE_MS = Duration.ofMinutes(10).toMillis();
  static final long DEFAULT_POLL_INTERVAL_MS = 250;

  /** In levels of mappings and lists. */
  private static final int MAX_SUCCESS_DEPTH = 2;

  private static final int MAX_STRUCTURE_DEPTH = 7;

  private static final List<String> LIMIT_KEYS = List.of("rate_limit", "concurrency");
  private static final List<String> PROVIDER_KEYS =
      List.of(
          "connector",
          "contract",
          Resolvers.SECTION,
          "call_timeout",
          "doubt_timeout",
          "refusal_timeout",
          "max_sender_pause",
          "poll_interval",
          "rate_limit",
          "concurrency",
          "per_account",
          "per_target",
          "accounts",
          "staleness");
  private static final List<String> CONTRACT_KEYS =
      List.of(
          "key_retention",
          "lookup_lag",
          ReplyDeclarations.LOOKUP_RETENTION,
          "abort",
          "request_lifetime",
          "enforces_deadline",
          "caches_errors",
          "repeatable",
          "not_applied_statuses");

  private ProviderConfiguration() {}

  /** Returns the providers of {@code file} in its order, with defaults filled in and version 0. */
  public static ConfigurationFile read(Path file, ConnectorRegistry registry) {
    try (InputStream input = Files.newInputStream(file)) {
      return parseProviders(YamlMapping.parseDocument(new UnicodeReader(input)), registry);
    } catch (NoSuchFileException e) {
      throw new ConfigurationException(file + ": no such file");
    } catch (IOException e) {
      throw new ConfigurationException(file + ": cannot read the file: " + e);
    } catch (ConfigurationException e) {
      throw new ConfigurationException(file + ": " + e.getMessage());
    }
  }

  /** Decodes a file as {@link #read} does: UTF-8, or UTF-16 with a byte order mark. */
  public static String readText(InputStream input) throws IOException {
    var text = new StringWriter();
    new UnicodeReader(input).transferTo(text);
    return text.toString();
  }

  /** Like {@link #read}, for the text of a file. */
  public static List<ProviderDefinition> parse(String yaml, ConnectorRegistry registry) {
    return parse(yaml, registry, Long.MAX_VALUE);
  }

  /** Also refuses more accounts than a node with {@code maxHeapBytes} can apply. */
  public static List<ProviderDefinition> parse(
      String yaml, ConnectorRegistry registry, long maxHeapBytes) {
    return parseProviders(YamlMapping.parseDocument(new StringReader(yaml), maxHeapBytes), registry)
        .providers();
  }

  /** Parses the value of one entry of {@code provider}'s accounts. */
  public static AccountDefinition parseAccount(
      ProviderDefinition provider, String yaml, ConnectorRegistry registry) {
    Connector connector = registry.getConnector(provider.getConnector());
    YamlMapping section = YamlMapping.parseDocument(new StringReader(yaml));
    AccountDefinition account = parseAccount(provider, section, connector);
    validateContract(provider, account.getSettingsMap(), section, connector);
    return account;
  }

  private static AccountDefinition parseAccount(
      ProviderDefinitionOrBuilder provider, YamlMapping account, Connector connector) {
    List<Setting> settings = Endpoint.listSettings(connector);
    rejectAppliedStates(provider, account);
    account.rejectUnknownKeys(joinKeys(LIMIT_KEYS, settings));
    requireSettings(provider, account, settings);
    var definition =
        AccountDefinition.newBuilder().putAllSettings(parseSettings(account, connector));
    // An account that sets only one of the two limits keeps the other from per_account.
    parseLimit(
        account,
        limit ->
            definition.setLimit(
                provider.getAccountLimit().toBuilder()
                    .mergeFrom(limit)
                    .setInheritsRate(!limit.hasRate())
                    .setInheritsConcurrency(limit.getConcurrency() == 0)));
    return definition.build();
  }

  private static ConfigurationFile parseProviders(
      YamlMapping document, ConnectorRegistry registry) {
    document.rejectUnknownKeys(List.of("providers"));
    if (document.getKeys().isEmpty()) {
      throw document.createError("providers", "is required; write \"providers: {}\" for none");
    }
    YamlMapping providers = document.getMapping("providers");
    List<ProviderDefinition> definitions = new ArrayList<>();
    for (String name : providers.getKeys()) {
      validateName(providers, name);
      if (SentEvents.isProvider(name)) {
        throw providers.createError(
            name, "is the name of the built-in provider for sent events; choose another");
      }
      definitions.add(parseProvider(name, providers.getMapping(name), registry));
    }
    return new ConfigurationFile(
        List.copyOf(definitions), document.computeDigest("providers"), registry);
  }

  private static ProviderDefinition parseProvider(
      String name, YamlMapping provider, ConnectorRegistry registry) {
    Connector connector =
        provider
            .parseValue("connector", registry::getConnector)
            .orElseThrow(() -> provider.createError("connector", "is required"));
    List<Setting> settings = Endpoint.listSettings(connector);
    ProviderDefinition.Builder definition =
        ProviderDefinition.newBuilder().setName(name).setConnector(connector.getName());
    rejectAppliedStates(definition, provider);
    provider.rejectUnknownKeys(joinKeys(PROVIDER_KEYS, settings));
    YamlMapping contract = provider.getMapping("contract");
    Contract configured = parseContract(contract);
    definition
        .putAllSettings(parseSettings(provider, connector))
        .putAllSettings(ResolverSettings.parseSection(provider, connector))
        .setCallTimeoutMs(parseTimeoutMs(provider, "call_timeout", DEFAULT_CALL_TIMEOUT_MS))
        .setDoubtTimeoutMs(parseTimeoutMs(provider, "doubt_timeout", DEFAULT_DOUBT_TIMEOUT_MS))
        .setRefusalTimeoutMs(parseTimeoutMs(provider, "refusal_timeout", 0))
        .setMaxSenderPauseMs(
            parseTimeoutMs(provider, "max_sender_pause", DEFAULT_MAX_SENDER_PAUSE_MS))
        .setPollIntervalMs(parseTimeoutMs(provider, "poll_interval", DEFAULT_POLL_INTERVAL_MS))
        .setStaleness(parseStaleness(provider.getMapping("staleness")));
    parseLimit(provider, definition::setLimit);
    parseNestedLimit(provider.getMapping("per_account"), definition::setAccountLimit);
    parseNestedLimit(provider.getMapping("per_target"), definition::setTargetLimit);
    YamlMapping accounts = provider.getMapping("accounts");
    if (accounts.getKeys().isEmpty() || Resolvers.hasResolver(definition)) {
      requireSettings(definition, provider, settings);
    }
    for (String accountName : accounts.getKeys()) {
      validateName(accounts, accountName);
      definition.putAccounts(
          accountName, parseAccount(definition, accounts.getMapping(accountName), connector));
    }
    definition.setContract(
        provider.evaluateAt("contract", () -> declareContract(connector, configured)));
    validateContract(definition, definition.getSettingsMap(), provider, connector);
    definition
        .getAccountsMap()
        .forEach(
            (accountName, account) ->
                validateContract(
                    definition,
                    account.getSettingsMap(),
                    accounts.getMapping(accountName),
                    connector));
    contract
        .parseValue(
            ReplyDeclarations.LOOKUP_RETENTION, ProviderConfiguration::parsePositiveDurationMs)
        .ifPresent(definition.getContractBuilder()::setLookupRetentionMs);
    requireDeclarations(definition, provider, contract);
    return definition.build();
  }

  private static dev.surety.protocol.Contract declareContract(
      Connector connector, Contract configured) {
    Contract declared = connector.declareContract(configured);
    if (configured.repeatable() && !declared.repeatable()) {
      throw new ConfigurationException(
          "the connector " + connector.getName() + " cannot be repeatable");
    }
    return ContractMessages.toMessage(declared);
  }

  private static void validateContract(
      ProviderDefinitionOrBuilder provider,
      Map<String, String> settings,
      YamlMapping section,
      Connector connector) {
    if (connector instanceof StructuredSettings structured) {
      try {
        structured.validateContract(settings, ContractMessages.fromMessage(provider.getContract()));
      } catch (InvalidSettingException e) {
        throw section.createError(String.valueOf(e.getMessage()));
      }
    }
  }

  private static void requireDeclarations(
      ProviderDefinitionOrBuilder definition, YamlMapping provider, YamlMapping contract) {
    if (ReplyDeclarations.lacksSuccess(definition)) {
      throw provider.createError(
          ReplyDeclarations.SUCCESS, "is required. " + ReplyDeclarations.SUCCESS_REMEDY);
    }
    if (ReplyDeclarations.lacksLookupRetention(definition)) {
      throw contract.createError(
          ReplyDeclarations.LOOKUP_RETENTION,
          "is required with lookup_lag, or with abort and no key_retention. "
              + ReplyDeclarations.LOOKUP_RETENTION_REMEDY);
    }
  }

  private static void rejectAppliedStates(
      ProviderDefinitionOrBuilder provider, YamlMapping section) {
    if (ReplyDeclarations.usesSuccess(provider)
        && section.getKeys().contains(ReplyDeclarations.APPLIED_STATES)) {
      throw section.createError(
          ReplyDeclarations.APPLIED_STATES,
          "was replaced. List the states in `success: {pointer: /state, values: [sent, done]}`,"
              + " or for \"*\" the statuses in `success: {statuses: [200]}`");
    }
  }

  private static Map<String, String> parseSettings(YamlMapping section, Connector connector) {
    Map<String, String> values = new TreeMap<>();
    for (Setting setting : Endpoint.listSettings(connector)) {
      String key = setting.name();
      Function<String, String> parser = text -> Endpoint.validateSetting(connector, setting, text);
      boolean isStructured =
          connector instanceof StructuredSettings structured
              && structured.listStructuredSettings().contains(key);
      Optional<String> value =
          isStructured || key.equals(ReplyDeclarations.SUCCESS)
              ? section.parseValueOrMapping(
                  key, isStructured ? MAX_STRUCTURE_DEPTH : MAX_SUCCESS_DEPTH, parser)
              : section.parseValue(key, parser);
      value.ifPresent(text -> values.put(key, text));
    }
    return values;
  }

  private static void requireSettings(
      ProviderDefinitionOrBuilder provider, YamlMapping section, List<Setting> settings) {
    for (Setting setting : settings) {
      String key = setting.name();
      if (setting.required()
          && !provider.containsSettings(key)
          && !(Resolvers.hasResolver(provider)
              && key.equals(Resolvers.getSuppliedSetting(provider)))
          && !section.getKeys().contains(key)) {
        throw section.createError(key, "is required");
      }
    }
  }

  private static Contract parseContract(YamlMapping section) {
    section.rejectUnknownKeys(CONTRACT_KEYS);
    Contract.Builder contract =
        Contract.builder()
            .abort(parseFlag(section, "abort"))
            .enforcesDeadline(parseFlag(section, "enforces_deadline"))
            .repeatable(parseFlag(section, "repeatable"))
            .cachesErrors(parseFlag(section, "caches_errors"))
            .notAppliedStatuses(
                Set.copyOf(
                    section.parseList("not_applied_statuses", ProviderConfiguration::parseCount)));
    parseDuration(section, "key_retention", contract::keyRetention);
    parseDuration(section, "lookup_lag", contract::lookupLag);
    parseDuration(section, "request_lifetime", contract::requestLifetime);
    return contract.build();
  }

  private static StalenessPolicy parseStaleness(YamlMapping section) {
    section.rejectUnknownKeys(List.of("default_ttl", "when_overdue_in_doubt"));
    StalenessPolicy.Builder policy =
        StalenessPolicy.newBuilder()
            .setWhenOverdueInDoubt(
                section
                    .parseValue("when_overdue_in_doubt", ProviderConfiguration::parseOverduePolicy)
                    .orElse(OverduePolicy.OVERDUE_POLICY_FINISH));
    section
        .parseValue("default_ttl", ProviderConfiguration::parsePositiveDurationMs)
        .ifPresent(policy::setDefaultTtlMs);
    return policy.build();
  }

  private static void parseNestedLimit(YamlMapping section, Consumer<CallLimit> onLimit) {
    section.rejectUnknownKeys(LIMIT_KEYS);
    parseLimit(section, onLimit);
  }

  /** Calls {@code onLimit} only if {@code section} sets a limit. */
  private static void parseLimit(YamlMapping section, Consumer<CallLimit> onLimit) {
    CallLimit.Builder limit = CallLimit.newBuilder();
    section.parseValue("rate_limit", Units::parseRate).ifPresent(limit::setRate);
    section
        .parseValue("concurrency", ProviderConfiguration::parseCount)
        .ifPresent(limit::setConcurrency);
    if (limit.hasRate() || limit.getConcurrency() > 0) {
      onLimit.accept(limit.build());
    }
  }

  private static void parseDuration(YamlMapping section, String key, Consumer<Duration> onValue) {
    section.parseValue(key, Units::parseDurationMs).map(Duration::ofMillis).ifPresent(onValue);
  }

  private static long parseTimeoutMs(YamlMapping section, String key, long defaultMs) {
    return section
        .parseValue(key, ProviderConfiguration::parsePositiveDurationMs)
        .orElse(defaultMs);
  }

  private static long parsePositiveDurationMs(String text) {
    long valueMs = Units.parseDurationMs(text);
    if (valueMs == 0) {
      throw new ConfigurationException("expected a positive duration, actual \"" + text + '"');
    }
    return valueMs;
  }

  private static boolean parseFlag(YamlMapping section, String key) {
    String text = section.parseValue(key, value -> value).orElse("false");
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw section.createError(key, "expected true or false, actual \"" + text + '"');
    }
    return Boolean.parseBoolean(text);
  }

  private static int parseCount(String text) {
    if (!text.matches("[1-9][0-9]{0,8}")) {
      throw new ConfigurationException("expected a positive integer, actual \"" + text + '"');
    }
    return Integer.parseInt(text);
  }

  private static OverduePolicy parseOverduePolicy(String text) {
    return switch (text) {
      case "finish" -> OverduePolicy.OVERDUE_POLICY_FINISH;
      case "wait" -> OverduePolicy.OVERDUE_POLICY_WAIT;
      default ->
          throw new ConfigurationException("expected finish or wait, actual \"" + text + '"');
    };
  }

  private static void validateName(YamlMapping section, String name) {
    try {
      InputValidator.validateName("name", name);
    } catch (InvalidInputException e) {
      throw section.createError(name, String.valueOf(e.getMessage()));
    }
  }

  private static List<String> joinKeys(List<String> keys, List<Setting> settings) {
    return Stream.concat(keys.stream(), settings.stream().map(Setting::name)).toList();
  }
}
