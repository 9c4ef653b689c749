package dev.surety.connectors.rest;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.connectors.HttpStatuses;
import dev.surety.connectors.http.HttpReplies;
import dev.surety.connectors.rest.ReplyRule.Meaning;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.ProviderResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Reads the responses to one kind of request. A response proves only what a rule declares.
 *
 * <p>A rule with a pointer overrides one without, and a response that still matches two meanings
 * proves neither. If no rule matches, 401 and 407 pause the account, 403, 404 and 414 are refused,
 * and the other misconfigured statuses pause the target.
 *
 * @param result where a success has the outcome's result. Empty for the whole body
 */
record ReplyTable(List<ReplyRule> rules, Optional<JsonPointer> result, boolean answersSend) {
  static ReplyTable parse(Section section, List<Meaning> meanings, boolean answersSend) {
    section.requireChild(
        Meaning.SUCCESS.getKey(),
        "Declare which reply proves the effect, such as {statuses: [200]} or {pointer: /ok, values: [true]}");
    List<ReplyRule> rules = new ArrayList<>();
    for (Meaning meaning : meanings) {
      for (Section element : section.getChild(meaning.getKey()).listElements()) {
        ReplyRule rule = ReplyRule.parse(meaning, element, answersSend);
        for (ReplyRule other : rules) {
          if (other.meaning() != meaning
              && other.pointer().isEmpty()
              && rule.pointer().isEmpty()
              && !Collections.disjoint(other.statuses(), rule.statuses())) {
            throw element.createError(
                "has a status of " + other.meaning().getKey() + ". Add a pointer");
          }
        }
        rules.add(rule);
      }
    }
    return new ReplyTable(
        List.copyOf(rules), section.getChild("result").parsePointer(), answersSend);
  }

  boolean hasMeaning(Meaning meaning) {
    return rules.stream().anyMatch(rule -> rule.meaning() == meaning);
  }

  Evidence readResponse(Call call, ProviderResponse response) {
    Evidence evidence = HttpReplies.applyNeverQueues(call, applyRules(call, response));
    // Without resends, each target would lose an obligation to a page that answers every request.
    boolean mayConcernTarget =
        !response.getJson().isMissingNode()
            || call.contract().repeatable()
            || call.contract().keyRetention().isPresent();
    return evidence.kind() == Evidence.Kind.UNCONFIRMED && mayConcernTarget
        ? evidence.withScope(Evidence.Scope.UNKNOWN)
        : evidence;
  }

  private Evidence applyRules(Call call, ProviderResponse response) {
    if (HttpReplies.isCutOff(response)) {
      return HttpReplies.createCutOff(response);
    }
    List<ReplyRule> matches = listMatches(call, response);
    if (matches.isEmpty()) {
      return readUndeclared(call, response);
    }
    ReplyRule rule = matches.getFirst();
    if (matches.stream().anyMatch(other -> other.meaning() != rule.meaning())) {
      return createUnproven("The reply matches the contradicting rules", matches, response);
    }
    List<ReplyRule> undecidable =
        rules.stream()
            .filter(other -> other.meaning() != rule.meaning() && other.isUndecidable(response))
            .filter(other -> !isImpliedBy(rule, other))
            .toList();
    if (!undecidable.isEmpty() && !(answersSend && HttpReplies.isPlainText(response))) {
      return createUnproven(
          "The body is not strict JSON, or is too large, for the rules", undecidable, response);
    }
    return switch (rule.meaning()) {
      case SUCCESS -> readSuccess(response);
      case PENDING -> Evidence.pending("");
      case ABSENT -> HttpReplies.readAbsence(response);
      case ABORTED -> Evidence.aborted();
      case DECLINED, INVALID -> readRejection(rule, response);
    };
  }

  /** A rule that matches the body overrides one that has only statuses. */
  private List<ReplyRule> listMatches(Call call, ProviderResponse response) {
    List<ReplyRule> matches =
        rules.stream().filter(rule -> rule.matches(response, call.idempotencyKey())).toList();
    List<ReplyRule> specific = matches.stream().filter(rule -> rule.pointer().isPresent()).toList();
    return specific.isEmpty() ? matches : specific;
  }

  /** Whether {@code rule} claims only that there is no effect, which {@code other} does too. */
  private boolean isImpliedBy(ReplyRule rule, ReplyRule other) {
    boolean barsNothing =
        rule.meaning() == Meaning.ABSENT
            || (answersSend && rule.meaning().isRejection() && !rule.isFinalForKey());
    return barsNothing && (other.meaning().isRejection() || other.meaning() == Meaning.ABORTED);
  }

  private Evidence createUnproven(
      String problem, List<ReplyRule> causes, ProviderResponse response) {
    String message =
        "%s %s: %s"
            .formatted(
                problem,
                causes.stream().map(rule -> rule.meaning().getKey()).distinct().toList(),
                HttpReplies.describeResponse(response));
    return answersSend && response.getStatus() / 100 == 2
        ? Evidence.unconfirmed(message)
        : Evidence.unknown(message);
  }

  /** A body without the declared part must not pass for that part. */
  private Evidence readSuccess(ProviderResponse response) {
    if (result.isEmpty() || result.get().matches()) {
      return Evidence.applied(HttpReplies.readResult(response));
    }
    JsonNode part = response.getJson().at(result.get());
    return part.isMissingNode()
        ? Evidence.applied(HttpReplies.readResult(response))
            .withQualifier(Evidence.Qualifier.INCOMPLETE_RESULT)
        : Evidence.applied(part);
  }

  private Evidence readRejection(ReplyRule rule, ProviderResponse response) {
    String message =
        readText(rule.message(), response).orElseGet(() -> HttpReplies.describeResponse(response));
    Evidence evidence =
        rule.meaning() == Meaning.INVALID
            ? Evidence.invalid(message)
            : answersSend && !rule.isFinalForKey()
                ? Evidence.declinedRequest(message)
                : Evidence.declined(message);
    return evidence.withCode(readText(rule.code(), response).orElse(""));
  }

  private static Optional<String> readText(
      Optional<JsonPointer> pointer, ProviderResponse response) {
    return pointer
        .map(path -> response.getJson().at(path))
        .filter(value -> value.isValueNode() && !value.isNull())
        .map(JsonNode::asText);
  }

  private Evidence readUndeclared(Call call, ProviderResponse response) {
    int status = response.getStatus();
    String message = HttpReplies.describeResponse(response);
    if (status / 100 == 2) {
      return answersSend
          ? HttpReplies.createUnconfirmed(response)
          : Evidence.unknown("The reply matches no rule: " + message);
    }
    if (answersSend && call.contract().notAppliedStatuses().contains(status)) {
      return Evidence.notApplied(message);
    }
    Evidence evidence =
        answersSend
            ? HttpStatuses.readFailure(status, message)
            : Evidence.fromStatus(status, message);
    if (evidence.kind() != Evidence.Kind.MISCONFIGURED || status == 401 || status == 407) {
      return HttpReplies.addThrottleScope(call, evidence);
    }
    // The path belongs to one operation and often names one resource, so the account goes on.
    boolean mayConcernResource = status == 403 || status == 404 || status == 414;
    return (mayConcernResource ? Evidence.refused(message) : evidence)
        .withScope(Evidence.Scope.TARGET);
  }
}
