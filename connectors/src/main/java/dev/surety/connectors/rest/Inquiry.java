package dev.surety.connectors.rest;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.connectors.rest.ReplyRule.Meaning;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.ProviderRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An operation's lookup or abort: a request without a body that asks what became of the send.
 *
 * @param providerTime where the reply has the provider's clock, in epoch milliseconds
 */
record Inquiry(RequestTemplate request, ReplyTable replies, Optional<JsonPointer> providerTime) {
  static Inquiry parseLookup(Section section) {
    return parse(
        section,
        "GET",
        Meaning.ABSENT,
        "Declare which reply says that the provider has no such effect");
  }

  static Inquiry parseAbort(Section section) {
    return parse(
        section,
        "POST",
        Meaning.ABORTED,
        "Declare which reply says that the key is barred for good");
  }

  private static Inquiry parse(Section section, String method, Meaning negative, String remedy) {
    List<Meaning> meanings =
        new ArrayList<>(
            List.of(Meaning.SUCCESS, Meaning.PENDING, Meaning.DECLINED, Meaning.ABORTED));
    List<String> keys = new ArrayList<>(RequestTemplate.KEYS);
    keys.add("result");
    if (negative == Meaning.ABSENT) {
      meanings.add(negative);
      keys.add("now_ms");
    }
    meanings.forEach(meaning -> keys.add(meaning.getKey()));
    section.rejectUnknownKeys(keys);
    section.requireChild(negative.getKey(), remedy);
    RequestTemplate request = RequestTemplate.parse(section, method);
    if (request.usesPlaceholder(Template.NOT_AFTER)) {
      throw section.createError("{not_after_ms} is only for the operation's own request");
    }
    return new Inquiry(
        request,
        ReplyTable.parse(section, meanings, false),
        section.getChild("now_ms").parsePointer());
  }

  /** {@code ignoresKey} states that the provider does not recognize a repeated key. */
  Exchange buildExchange(
      CallValues values, Map<String, Template> commonHeaders, boolean ignoresKey) {
    ProviderRequest message = request.createRequest(values).setHeader("Cache-Control", "no-cache");
    request.setHeaders(message, commonHeaders, values);
    var call = values.call;
    return new Exchange(
        message,
        response -> {
          Evidence evidence = replies.readResponse(call, response);
          // Any account gives a 404 for a key, and may have a resource of the same name.
          if (ignoresKey
              || !request.usesPlaceholder(Template.KEY)
              || response.getStatus() / 100 != 2) {
            evidence = evidence.withQualifier(Evidence.Qualifier.REPORTS_STATE);
          }
          return providerTime
              .map(pointer -> response.getJson().at(pointer))
              .filter(time -> time.isNumber() && time.canConvertToLong())
              .map(JsonNode::longValue)
              .map(evidence::withProviderTimeMs)
              .orElse(evidence);
        });
  }
}
