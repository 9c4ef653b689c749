package dev.surety.connectors.rest;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.connectors.http.HttpReplies;
import dev.surety.connectors.http.SuccessRule;
import dev.surety.sdk.connector.ProviderResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Declares what the responses of one form prove.
 *
 * <p>A rule can list any 2xx, 303, and any 4xx except 401, 407, 408, 429 and 499. The value "{key}"
 * stands for the idempotency key.
 *
 * @param statuses empty for every 2xx, and for a rejection also every 4xx that can be declared
 * @param condition on the value at {@code pointer} and the idempotency key
 * @param isFinalForKey the provider gives this decline to every request with the key
 */
record ReplyRule(
    Meaning meaning,
    Set<Integer> statuses,
    Optional<JsonPointer> pointer,
    BiPredicate<JsonNode, String> condition,
    Optional<JsonPointer> code,
    Optional<JsonPointer> message,
    boolean isFinalForKey) {
  /** Each is a key of the configuration. */
  enum Meaning {
    SUCCESS,
    PENDING,
    DECLINED,
    INVALID,
    ABSENT,
    ABORTED;

    String getKey() {
      return name().toLowerCase(Locale.ROOT);
    }

    boolean isRejection() {
      return this == DECLINED || this == INVALID;
    }
  }

  private static final List<String> CONDITION_KEYS = List.of("values", "exists", "empty");

  /** These are about the credentials, the connection or the rate, and never about the effect. */
  private static final Set<Integer> RESERVED_STATUSES = Set.of(401, 407, 408, 429, 499);

  static ReplyRule parse(Meaning meaning, Section rule, boolean answersSend) {
    List<String> keys = new ArrayList<>(List.of("statuses", "pointer"));
    keys.addAll(CONDITION_KEYS);
    if (meaning.isRejection()) {
      keys.addAll(List.of("code", "message"));
    }
    if (meaning == Meaning.DECLINED && answersSend) {
      keys.add("final_for_key");
    }
    rule.rejectUnknownKeys(keys);
    Set<Integer> statuses = parseStatuses(rule.getChild("statuses"));
    Optional<JsonPointer> pointer = rule.getChild("pointer").parsePointer();
    long conditionCount = CONDITION_KEYS.stream().filter(rule.value()::has).count();
    if (conditionCount != (pointer.isPresent() ? 1 : 0)
        || (statuses.isEmpty() && pointer.isEmpty())) {
      throw rule.createError(
          "expected statuses, a pointer with one of " + CONDITION_KEYS + ", or both");
    }
    return new ReplyRule(
        meaning,
        statuses,
        pointer,
        parseCondition(rule),
        rule.getChild("code").parsePointer(),
        rule.getChild("message").parsePointer(),
        rule.getChild("final_for_key").parseFlag());
  }

  /** Whether the rule may apply to {@code response}, although its body does not show that. */
  boolean isUndecidable(ProviderResponse response) {
    return coversStatus(response.getStatus())
        && pointer.filter(path -> HttpReplies.mayHideValue(response, path)).isPresent();
  }

  private boolean coversStatus(int status) {
    return statuses.isEmpty()
        ? status / 100 == 2 || (meaning.isRejection() && canDeclareClientError(status))
        : statuses.contains(status);
  }

  boolean matches(ProviderResponse response, String idempotencyKey) {
    return coversStatus(response.getStatus())
        && pointer
            .map(path -> condition.test(response.getJson().at(path), idempotencyKey))
            .orElse(true);
  }

  private static boolean canDeclareClientError(int status) {
    return status / 100 == 4 && !RESERVED_STATUSES.contains(status);
  }

  private static Set<Integer> parseStatuses(Section list) {
    Set<Integer> statuses = new HashSet<>();
    for (Section element : list.listElements()) {
      int status =
          element.value().isIntegralNumber() && element.value().canConvertToInt()
              ? element.value().intValue()
              : 0;
      if (status / 100 != 2 && status != 303 && !canDeclareClientError(status)) {
        throw element.createError(
            "expected a 2xx, 303, or a 4xx other than %s, actual %s"
                .formatted(RESERVED_STATUSES.stream().sorted().toList(), element.value()));
      }
      statuses.add(status);
    }
    return Set.copyOf(statuses);
  }

  private static BiPredicate<JsonNode, String> parseCondition(Section rule) {
    for (Section flag : Stream.of("exists", "empty").map(rule::getChild).toList()) {
      if (flag.isPresent() && !flag.parseFlag()) {
        throw flag.createError("expected true, because an error page lacks every field too");
      }
    }
    if (rule.value().has("exists")) {
      return (actual, key) -> !actual.isMissingNode() && !actual.isNull();
    }
    if (rule.value().has("empty")) {
      return (actual, key) -> actual.isContainerNode() && actual.isEmpty();
    }
    List<JsonNode> values = new ArrayList<>();
    for (Section element : rule.getChild("values").listElements()) {
      if (!element.value().isValueNode()) {
        throw element.createError("expected a string, a number, a boolean or null");
      }
      values.add(element.value());
    }
    boolean matchesKey = values.removeIf(value -> value.asText().equals('{' + Template.KEY + '}'));
    return (actual, key) ->
        (matchesKey && key.equals(actual.textValue())) || SuccessRule.containsValue(values, actual);
  }
}
