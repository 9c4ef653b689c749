package dev.surety.connectors.rest;

import dev.surety.connectors.HeaderTemplates;
import dev.surety.connectors.ParseCache;
import dev.surety.connectors.PayloadSchema;
import dev.surety.connectors.StructuredSettings;
import dev.surety.connectors.UnknownOperationException;
import dev.surety.connectors.http.HttpReplies;
import dev.surety.connectors.http.SuccessRule;
import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.InvalidSettingException;
import dev.surety.sdk.connector.Setting;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Calls any HTTP API by the operations of its configuration, as in docs/reference/rest.md. */
public final class RestConnector
    implements Connector, PayloadSchema, StructuredSettings, HeaderTemplates {
  static final Setting PAYLOAD_POINTER = Setting.optional("payload_pointer");

  private static final Setting OPERATIONS = Setting.required("operations");
  private static final Setting HEADERS = Setting.optional("headers");

  /** An obligation that names no operation gets this one. */
  private static final String DEFAULT_OPERATION = "default";

  private final ParseCache<Map<String, Operation>> operations =
      new ParseCache<>(RestConnector::parseOperations);
  private final ParseCache<Map<String, Template>> headers =
      new ParseCache<>(RestConnector::parseHeaders);

  @Override
  public String getName() {
    return ReplyDeclarations.REST_CONNECTOR;
  }

  @Override
  public List<Setting> getSettings() {
    return List.of(
        OPERATIONS,
        HEADERS,
        Setting.optional(Template.TOKEN).asSecret(),
        PAYLOAD_POINTER,
        HttpReplies.THROTTLE_SCOPE,
        HttpReplies.NEVER_QUEUES);
  }

  @Override
  public Set<String> listStructuredSettings() {
    return Set.of(OPERATIONS.name(), HEADERS.name());
  }

  @Override
  public void validateSetting(Setting setting, String value) {
    if (setting.equals(OPERATIONS)) {
      operations.parseText(value);
    } else if (setting.equals(HEADERS)) {
      headers.parseText(value);
    } else if (setting.equals(PAYLOAD_POINTER)) {
      SuccessRule.parsePointer(value);
    } else if (setting.equals(HttpReplies.THROTTLE_SCOPE)) {
      HttpReplies.validateThrottleScope(value);
    } else if (setting.equals(HttpReplies.NEVER_QUEUES)) {
      HttpReplies.validateFlag(value);
    }
  }

  @Override
  public void validateContract(Map<String, String> settings, Contract contract) {
    if (settings.containsKey(OPERATIONS.name())) {
      getOperations(settings).values().forEach(operation -> operation.validateContract(contract));
    }
  }

  @Override
  public Set<String> listOperations(Map<String, String> settings) {
    return getOperations(settings).keySet();
  }

  @Override
  public Contract declareContract(Contract configured) {
    return configured;
  }

  @Override
  public Exchange buildSend(Call call) {
    return getOperation(call).buildSend(new CallValues(call), getHeaders(call));
  }

  @Override
  public Exchange buildLookup(Call call) {
    Operation operation = getOperation(call);
    return operation
        .lookup()
        .orElseThrow(() -> new InvalidSettingException("lookup: the operation has none"))
        .buildExchange(new CallValues(call), getHeaders(call), operation.isIdempotent());
  }

  @Override
  public Exchange buildAbort(Call call) {
    Operation operation = getOperation(call);
    return operation
        .abort()
        .orElseThrow(() -> new InvalidSettingException("abort: the operation has none"))
        .buildExchange(new CallValues(call), getHeaders(call), operation.isIdempotent());
  }

  @Override
  public void rejectUnknownFields(Call call) {
    getOperation(call).rejectUnusedFields(new CallValues(call), getHeaders(call), 1);
  }

  @Override
  public void rejectUnknownNestedFields(Call call) {
    getOperation(call)
        .rejectUnusedFields(new CallValues(call), getHeaders(call), Integer.MAX_VALUE);
  }

  @Override
  public boolean hasObligationPlaceholder(Call call, String name) {
    Template template =
        getOperation(call).request().headers().getOrDefault(name, getHeaders(call).get(name));
    return template != null && !template.placeholders().stream().allMatch(Template.TOKEN::equals);
  }

  /** Returns a warning with its remedy if one unanswered request can hold a lane for hours. */
  public static Optional<String> findLongHoldWarning(ProviderDefinition provider) {
    if (!provider.getConnector().equals(ReplyDeclarations.REST_CONNECTOR)
        || provider.getContract().hasRequestLifetimeMs()) {
      return Optional.empty();
    }
    boolean reportsState =
        Stream.concat(
                Stream.of(provider.getSettingsMap()),
                Accounts.listAccounts(provider).values().stream()
                    .map(AccountDefinition::getSettingsMap))
            .map(settings -> settings.get(OPERATIONS.name()))
            .filter(Objects::nonNull)
            .distinct()
            .anyMatch(RestConnector::hasStateOperation);
    return reportsState
        ? Optional.of(
            ("Provider '%s' has an idempotent operation or a lookup without {key}, and no"
                    + " request_lifetime, so an unanswered request can hold its lane for half of"
                    + " key_retention. Add request_lifetime to its contract with `surety providers"
                    + " apply`, which also shortens the current holds.")
                .formatted(provider.getName()))
        : Optional.empty();
  }

  private static boolean hasStateOperation(String json) {
    try {
      return parseOperations(json).values().stream().anyMatch(Operation::reportsState);
    } catch (InvalidSettingException e) {
      return false; // No call is made, and each obligation's evidence has the error.
    }
  }

  private Operation getOperation(Call call) {
    Map<String, Operation> all = getOperations(call.settings());
    Operation operation =
        all.get(call.operation().isEmpty() ? DEFAULT_OPERATION : call.operation());
    if (operation == null) {
      throw new UnknownOperationException(call.operation(), all.keySet());
    }
    return operation;
  }

  private Map<String, Operation> getOperations(Map<String, String> settings) {
    return operations.parseText(settings.getOrDefault(OPERATIONS.name(), "{}"));
  }

  private Map<String, Template> getHeaders(Call call) {
    return headers.parseText(call.settings().getOrDefault(HEADERS.name(), "{}"));
  }

  private static Map<String, Operation> parseOperations(String json) {
    Section section = Section.parseSetting(json);
    if (section.listKeys().isEmpty() || section.listKeys().contains("")) {
      throw section.createError("expected at least one operation, each with a name");
    }
    return section.listKeys().stream()
        .collect(
            Collectors.toUnmodifiableMap(
                name -> name, name -> Operation.parse(name, section.getChild(name))));
  }

  private static Map<String, Template> parseHeaders(String json) {
    Section section = Section.parseSetting(json);
    Map<String, Template> headers = RequestTemplate.parseHeaders(section);
    if (headers.values().stream()
        .anyMatch(value -> value.placeholders().contains(Template.NOT_AFTER))) {
      throw section.createError("{not_after_ms} is only for an operation's own request");
    }
    return headers;
  }
}
