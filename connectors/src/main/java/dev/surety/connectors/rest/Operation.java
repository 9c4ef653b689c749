package dev.surety.connectors.rest;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.connectors.rest.ReplyRule.Meaning;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.InvalidObligationException;
import dev.surety.sdk.connector.InvalidSettingException;
import dev.surety.sdk.connector.ProviderRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One entry of {@code operations}.
 *
 * @param isIdempotent the user declares that a repeated request has no second effect without a key
 */
record Operation(
    String name,
    RequestTemplate request,
    RequestBody body,
    KeyPlacement key,
    boolean isIdempotent,
    ReplyTable replies,
    Optional<Inquiry> lookup,
    Optional<Inquiry> abort) {
  private static final List<Meaning> MEANINGS =
      List.of(Meaning.SUCCESS, Meaning.PENDING, Meaning.DECLINED, Meaning.INVALID);

  private static final int MAX_LISTED_FIELD_COUNT = 16;

  static Operation parse(String name, Section section) {
    List<String> keys = new ArrayList<>(RequestTemplate.KEYS);
    keys.addAll(
        List.of(
            "body", "body_field", "idempotency_key", "idempotent", "result", "lookup", "abort"));
    MEANINGS.forEach(meaning -> keys.add(meaning.getKey()));
    section.rejectUnknownKeys(keys);
    RequestTemplate request = RequestTemplate.parse(section, "");
    KeyPlacement key = KeyPlacement.parse(section.getChild("idempotency_key"));
    return new Operation(
        name,
        request,
        RequestBody.parse(section, request.method(), key.field()),
        key,
        section.getChild("idempotent").parseFlag(),
        ReplyTable.parse(section, MEANINGS, true),
        Optional.of(section.getChild("lookup"))
            .filter(Section::isPresent)
            .map(Inquiry::parseLookup),
        Optional.of(section.getChild("abort")).filter(Section::isPresent).map(Inquiry::parseAbort));
  }

  /** Throws InvalidSettingException unless this implements exactly the promises of the contract. */
  void validateContract(Contract contract) {
    boolean sendsKey = key.isPresent() || request.usesPlaceholder(Template.KEY);
    boolean hasKeys = contract.keyRetention().isPresent();
    require(
        !hasKeys || sendsKey || isIdempotent,
        "key_retention requires idempotency_key, {key} in the path or a header, or `idempotent: true`"
            + " if a repeated request has no second effect by itself");
    require(
        !isIdempotent || contract.requestLifetime().isPresent(),
        "`idempotent: true` requires request_lifetime in the contract, such as `request_lifetime: 2m`."
            + " An unanswered request holds its lane for that time, so that it cannot overwrite the next effect");
    require(
        contract.lookupLag().isPresent() == lookup.isPresent(),
        lookup.isPresent()
            ? "lookup requires lookup_lag in the contract"
            : "the contract has lookup_lag, which requires a lookup");
    require(
        contract.abort() == abort.isPresent(),
        abort.isPresent()
            ? "abort requires `abort: true` in the contract"
            : "the contract has abort, which requires an abort");
    for (Inquiry inquiry : listInquiries()) {
      require(
          inquiry
              .request()
              .streamPlaceholders()
              .anyMatch(each -> !each.equals(Template.TOKEN) && !each.equals("account")),
          "a lookup or an abort has to name the effect, with {key} or another placeholder");
      require(
          sendsKey || !inquiry.request().usesPlaceholder(Template.KEY),
          "a lookup or an abort has {key}, but the request does not send it. Add idempotency_key");
    }
    require(
        !contract.enforcesDeadline()
            || (request.usesPlaceholder(Template.NOT_AFTER)
                && lookup.map(each -> each.providerTime().isPresent()).orElse(true)),
        "enforces_deadline requires {not_after_ms} in the path or a header, and now_ms in a lookup");
    require(
        contract.requestLifetime().isPresent() || !request.usesPlaceholder(Template.NOT_AFTER),
        "{not_after_ms} requires request_lifetime in the contract");
    require(
        !replies.hasMeaning(Meaning.PENDING)
            || lookup.map(each -> each.replies().hasMeaning(Meaning.PENDING)).orElse(false),
        "pending requires a lookup that declares pending too");
    require(
        (hasKeys && sendsKey) || replies.rules().stream().noneMatch(ReplyRule::isFinalForKey),
        "final_for_key requires key_retention and an idempotency key");
  }

  /** Whether a success can show only a state, and so hold its lane for request_lifetime. */
  boolean reportsState() {
    return isIdempotent
        || lookup.map(each -> !each.request().usesPlaceholder(Template.KEY)).orElse(false);
  }

  Exchange buildSend(CallValues values, Map<String, Template> commonHeaders) {
    // A send must not start a doubt for which no lookup can be built.
    listInquiries().forEach(inquiry -> inquiry.buildExchange(values, commonHeaders, isIdempotent));
    ProviderRequest message = request.createRequest(values);
    body.setBody(message, values);
    request.setHeaders(message, commonHeaders, values);
    Call call = values.call;
    key.addKey(message, call.idempotencyKey());
    return new Exchange(
        message,
        response -> {
          Evidence evidence = replies.readResponse(call, response);
          return isIdempotent ? evidence.withQualifier(Evidence.Qualifier.REPORTS_STATE) : evidence;
        });
  }

  /** Throws InvalidObligationException if no request has a value down to {@code maxDepth}. */
  void rejectUnusedFields(CallValues values, Map<String, Template> commonHeaders, int maxDepth) {
    if (body.isWholePayload()) {
      return;
    }
    List<List<String>> usedPaths =
        Stream.concat(
                Stream.of(
                        request.streamPlaceholders(),
                        listInquiries().stream()
                            .flatMap(inquiry -> inquiry.request().streamPlaceholders()),
                        commonHeaders.values().stream()
                            .flatMap(value -> value.placeholders().stream()))
                    .flatMap(placeholders -> placeholders)
                    .filter(placeholder -> placeholder.startsWith(Template.PAYLOAD_PREFIX))
                    .map(CallValues::splitPath),
                Stream.of(body.field()).filter(field -> !field.isEmpty()).map(List::of))
            .map(path -> path.subList(0, Math.min(path.size(), maxDepth)))
            .toList();
    JsonNode payload = values.getPayload();
    List<String> unusedNames =
        payload.isObject() || maxDepth > 1
            ? streamUnusedFields(payload, usedPaths).limit(MAX_LISTED_FIELD_COUNT).toList()
            : List.of();
    if (!unusedNames.isEmpty()
        || (usedPaths.isEmpty() && !payload.isObject() && !payload.isNull())) {
      throw new InvalidObligationException(
          "payload: operation \"%s\" cannot send %s, expected only the fields %s"
              .formatted(
                  name,
                  unusedNames.isEmpty() ? "a body" : "the fields " + unusedNames,
                  usedPaths.stream()
                      .map(path -> String.join(".", path))
                      .distinct()
                      .sorted()
                      .toList()));
    }
  }

  /** Returns the paths of the values in {@code node} that none of {@code usedPaths} covers. */
  private static Stream<String> streamUnusedFields(JsonNode node, List<List<String>> usedPaths) {
    if (usedPaths.contains(List.<String>of())) {
      return Stream.empty();
    }
    Stream<Map.Entry<String, JsonNode>> children =
        node.isArray()
            ? IntStream.range(0, node.size())
                .mapToObj(index -> Map.entry(Integer.toString(index), node.get(index)))
            : node.propertyStream();
    return children
        .filter(child -> !child.getValue().isNull())
        .flatMap(
            child -> {
              List<List<String>> restPaths =
                  usedPaths.stream()
                      .filter(path -> path.getFirst().equals(child.getKey()))
                      .map(path -> path.subList(1, path.size()))
                      .toList();
              return restPaths.isEmpty()
                  ? Stream.of(child.getKey())
                  : streamUnusedFields(child.getValue(), restPaths)
                      .map(rest -> child.getKey() + '.' + rest);
            });
  }

  private List<Inquiry> listInquiries() {
    return Stream.concat(lookup.stream(), abort.stream()).toList();
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new InvalidSettingException("operations." + name + ": " + problem);
    }
  }
}
