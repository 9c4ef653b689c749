package dev.surety.connectors;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.core.record.AbridgedResults;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.Limits;
import dev.surety.protocol.RefusalScope;
import dev.surety.sdk.Json;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Evidence.Kind;
import dev.surety.sdk.connector.Evidence.Qualifier;
import dev.surety.sdk.connector.Evidence.Scope;
import dev.surety.sdk.connector.ProviderResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Builds replicated evidence that is bounded in size and holds no secret. */
final class EvidenceMessages {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8).build();
  private static final int MAX_HANDLE_LENGTH = 4096;
  private static final long MAX_RETRY_AFTER_MS = Duration.ofDays(1).toMillis();

  /** Of a longer message, only this much is searched for secrets. */
  private static final int MAX_REDACTED_LENGTH = 128 << 10;

  /** Longer than any encoding of a secret, and so than the part that a cut can leave of one. */
  private static final int CUT_MARGIN_LENGTH = 64 << 10;

  private EvidenceMessages() {}

  static Evidence.Builder createEvidence(EvidenceKind kind, String message, Redactor redactor) {
    String redacted =
        redactor.redactPrefix(
            InputValidator.truncateMessage(message, MAX_REDACTED_LENGTH),
            Limits.MAX_MESSAGE_LENGTH);
    if (message.length() > MAX_REDACTED_LENGTH) {
      redacted = redacted.substring(0, Math.max(0, redacted.length() - CUT_MARGIN_LENGTH));
    }
    return Evidence.newBuilder()
        .setKind(kind)
        .setMessage(InputValidator.truncateMessage(redacted, Limits.MAX_MESSAGE_LENGTH));
  }

  static Evidence toMessage(
      dev.surety.sdk.connector.Evidence evidence,
      ProviderResponse response,
      ReplyBody body,
      Contract contract,
      Redactor redactor,
      long nowMs) {
    String handle = evidence.handle();
    if (handle.length() > MAX_HANDLE_LENGTH || !redactor.redactText(handle).equals(handle)) {
      throw new IllegalArgumentException(
          "handle: contains a secret or exceeds " + MAX_HANDLE_LENGTH + " characters");
    }
    Evidence.Builder message =
        createEvidence(toMessage(evidence.kind()), evidence.message(), redactor)
            .setHandle(handle)
            .setCode(encodeCode(evidence.code(), redactor))
            .setMisconfigured(evidence.kind() == Kind.APPLIED_BUT_MISCONFIGURED)
            .setAttemptOnly(evidence.kind() == Kind.DECLINED_REQUEST)
            .setAnswered(evidence.kind() == Kind.UNKNOWN)
            .setReportsState(evidence.qualifiers().contains(Qualifier.REPORTS_STATE))
            .setInconclusive(evidence.kind() == Kind.INCONCLUSIVE)
            .setReplayed(evidence.kind() == Kind.REFUSED && HttpStatuses.isReplayed(response))
            .setAcknowledged(evidence.kind() == Kind.UNKNOWN && response.getStatus() / 100 == 2)
            .setScopeUnknown(evidence.kind() == Kind.THROTTLED && evidence.scope() == Scope.UNKNOWN)
            .setScope(toMessage(evidence.scope()));
    if (evidence.kind() == Kind.UNCONFIRMED) {
      message.setAcknowledged(true);
      if (contract.lookupLag().isPresent() || contract.abort()) {
        message.setKind(EvidenceKind.EVIDENCE_KIND_PENDING);
      } else {
        message.setMisconfigured(true).setScopeUnknown(evidence.scope() == Scope.UNKNOWN);
      }
    }
    if (message.getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED) {
      setResult(message, evidence, response, body, redactor);
    }
    if (evidence.providerTimeMs().isPresent()) {
      message.setProviderTimeMs(evidence.providerTimeMs().getAsLong());
    }
    Optional<Duration> delay =
        evidence.retryAfter().isPresent()
            ? evidence.retryAfter()
            : parseRetryAfter(response, nowMs);
    if (delay.isPresent()) {
      message.setRetryAfterMs(Math.clamp(delay.get().toMillis(), 0, MAX_RETRY_AFTER_MS));
    }
    return message.build();
  }

  private static String encodeCode(String code, Redactor redactor) {
    return code.isEmpty()
        ? ""
        : InputValidator.truncateMessage(
            createEvidence(EvidenceKind.EVIDENCE_KIND_UNKNOWN, code, redactor).getMessage(),
            Limits.MAX_CODE_LENGTH);
  }

  /** Reads seconds or an HTTP date. A date counts from the provider's own Date header. */
  private static Optional<Duration> parseRetryAfter(ProviderResponse response, long nowMs) {
    Optional<String> header = response.getHeader("Retry-After");
    if (header.isEmpty()) {
      return Optional.empty();
    }
    if (header.get().matches("\\d{1,12}(\\.\\d+)?")) {
      return Optional.of(Duration.ofMillis(Math.round(Double.parseDouble(header.get()) * 1000)));
    }
    long providerNowMs = HttpDates.parseHeaderMs(response, "Date").orElse(nowMs);
    return HttpDates.parseHeaderMs(response, "Retry-After")
        .map(timeMs -> Duration.ofMillis(timeMs - providerNowMs));
  }

  private static void setResult(
      Evidence.Builder message,
      dev.surety.sdk.connector.Evidence evidence,
      ProviderResponse response,
      ReplyBody body,
      Redactor redactor) {
    JsonNode result = evidence.result();
    if (result.isMissingNode()) {
      message.setResultAbridged(body.pruned() || JsonTexts.hasUnreadableJson(response));
      return;
    }
    ByteString json = encodeResult(result, redactor, body.getMaxResultBytes(response, result));
    boolean abridged =
        json.isEmpty()
            || evidence.qualifiers().contains(Qualifier.INCOMPLETE_RESULT)
            || hasReplacedBytes(body, json.toStringUtf8());
    message
        .setResultAbridged(abridged)
        .setResultJson(abridged ? abridgeResult(result, body, redactor) : json);
  }

  private static boolean hasReplacedBytes(ReplyBody body, String text) {
    return body.hasInvalidBytes() && text.indexOf('\uFFFD') >= 0;
  }

  private static ByteString abridgeResult(JsonNode result, ReplyBody body, Redactor redactor) {
    try (JsonParser parser = result.traverse()) {
      byte[] json = AbridgedResults.abridgeResult(parser).toByteArray();
      var fields = (ObjectNode) Json.decodeTree("result", json);
      fields.properties().removeIf(field -> hasReplacedBytes(body, field.toString()));
      return fields.isEmpty()
          ? ByteString.EMPTY
          : encodeResult(fields, redactor, Limits.MAX_SHORT_RESULT_BYTES);
    } catch (IOException | IllegalArgumentException e) {
      return ByteString.EMPTY; // The effect happened, whatever its result looks like.
    }
  }

  /** Returns a lower bound of the length of {@code node}, which stops growing past the limit. */
  private static long computeMinLength(JsonNode node, int depth) {
    long length = node.isTextual() ? node.textValue().length() : 1;
    for (JsonNode child : node) {
      if (length > Limits.MAX_RESULT_BYTES || depth > Limits.MAX_JSON_DEPTH) {
        break;
      }
      length += 1 + computeMinLength(child, depth + 1);
    }
    return length;
  }

  /** Returns compact JSON, or nothing if {@code result} exceeds a limit. */
  private static ByteString encodeResult(JsonNode result, Redactor redactor, int maxBytes) {
    if (computeMinLength(result, 1) > maxBytes) {
      return ByteString.EMPTY;
    }
    try {
      byte[] json = MAPPER.writeValueAsBytes(redactJson(result, redactor, 1));
      return json.length > maxBytes ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(json);
    } catch (JsonProcessingException | IllegalArgumentException e) {
      return ByteString.EMPTY; // The effect happened, whatever its result looks like.
    }
  }

  /** Copies only the containers that have a secret, since a tree can be large. */
  @SuppressWarnings("ReferenceEquality")
  private static JsonNode redactJson(JsonNode node, Redactor redactor, int depth) {
    if (node.isPojo() || (node.isContainerNode() && depth > Limits.MAX_JSON_DEPTH)) {
      throw new IllegalArgumentException("result: not plain JSON within the depth limit");
    }
    if (node.isContainerNode()) {
      ObjectNode fields = MAPPER.createObjectNode();
      ArrayNode elements = MAPPER.createArrayNode();
      boolean isChanged = false;
      for (Map.Entry<String, JsonNode> field : node.properties()) {
        String name = redactor.redactText(field.getKey());
        JsonNode value = redactJson(field.getValue(), redactor, depth + 1);
        isChanged |= value != field.getValue() || !name.equals(field.getKey());
        fields.set(name, value);
      }
      for (int index = 0; node.isArray() && index < node.size(); index++) {
        elements.add(redactJson(node.get(index), redactor, depth + 1));
        isChanged |= elements.get(index) != node.get(index);
      }
      return !isChanged ? node : node.isObject() ? fields : elements;
    }
    String text = node.asText();
    String redacted = redactor.redactText(text);
    return redacted.equals(text) ? node : TextNode.valueOf(redacted);
  }

  private static EvidenceKind toMessage(Kind kind) {
    return switch (kind) {
      case UNKNOWN, UNCONFIRMED -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
      case UNTRACEABLE -> EvidenceKind.EVIDENCE_KIND_UNTRACEABLE;
      case APPLIED, APPLIED_BUT_MISCONFIGURED -> EvidenceKind.EVIDENCE_KIND_APPLIED;
      case DECLINED, DECLINED_REQUEST -> EvidenceKind.EVIDENCE_KIND_DECLINED;
      case DECLINED_PENDING_ABORT -> EvidenceKind.EVIDENCE_KIND_DECLINED_PENDING_ABORT;
      case ABORTED -> EvidenceKind.EVIDENCE_KIND_ABORTED;
      case INVALID -> EvidenceKind.EVIDENCE_KIND_INVALID;
      case REFUSED -> EvidenceKind.EVIDENCE_KIND_REFUSED;
      case THROTTLED -> EvidenceKind.EVIDENCE_KIND_THROTTLED;
      case MISCONFIGURED -> EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
      case NOT_APPLIED -> EvidenceKind.EVIDENCE_KIND_NOT_APPLIED;
      case PENDING, INCONCLUSIVE -> EvidenceKind.EVIDENCE_KIND_PENDING;
      case ABSENT -> EvidenceKind.EVIDENCE_KIND_ABSENT;
      case PREPARED -> EvidenceKind.EVIDENCE_KIND_PREPARED;
      case MORE_PAGES -> EvidenceKind.EVIDENCE_KIND_MORE_PAGES;
    };
  }

  private static RefusalScope toMessage(Scope scope) {
    return switch (scope) {
      case ACCOUNT -> RefusalScope.REFUSAL_SCOPE_ACCOUNT;
      case CALL -> RefusalScope.REFUSAL_SCOPE_CALL;
      case TARGET, UNKNOWN -> RefusalScope.REFUSAL_SCOPE_TARGET;
      case PROVIDER -> RefusalScope.REFUSAL_SCOPE_PROVIDER;
    };
  }
}
