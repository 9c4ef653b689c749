package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.ProviderRequest;
import dev.surety.sdk.connector.Setting;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Decides whether other settings can continue an obligation. A repin confirms only the account. A
 * provider may not recognize a request that has changed, and a lookup for it may miss the first.
 */
final class RepinCheck {
  private static final Pattern PERCENT_ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})++");

  private RepinCheck() {}

  /**
   * Returns what differs, or an empty string. Throws if a call cannot be built.
   *
   * @param call has the pinned contract and the current settings
   * @param pinnedSettings their secrets are not read, since they may no longer exist
   */
  static String findConflict(Connector connector, Call call, Map<String, String> pinnedSettings) {
    Contract contract = call.contract();
    ProviderRequest request = buildRequest(connector, call);
    boolean canInquire = !contract.prepare() || !call.handle().isEmpty();
    if (canInquire && contract.lookupLag().isPresent()) {
      connector.buildLookup(call);
    }
    if (canInquire && contract.abort()) {
      connector.buildAbort(call);
    }
    if (contract.repeatable()) {
      return "";
    }
    Call pinnedCall = replaceSettings(connector, call, pinnedSettings);
    ProviderRequest pinned = buildRequest(connector, pinnedCall);
    if (!pinned.getMethod().equals(request.getMethod())
        || !pinned.getPath().equals(request.getPath())) {
      return "they change the method or the path of its request";
    }
    if (!pinned.getBody().equals(request.getBody())) {
      return "they change the body of its request";
    }
    return findChangedHeader(connector, pinnedCall, pinned, request)
        .or(() -> findChangedHeader(connector, call, request, pinned))
        .map(name -> "they change the header " + name + " of its request")
        .orElse("");
  }

  /**
   * Returns a header of {@code first} with a value of the obligation that {@code second} lacks.
   *
   * @param call has the settings from which {@code first} was built
   */
  private static Optional<String> findChangedHeader(
      Connector connector, Call call, ProviderRequest first, ProviderRequest second) {
    Map<String, String> others = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    others.putAll(second.getHeaders());
    return first.getHeaders().entrySet().stream()
        .filter(header -> !header.getValue().equals(others.get(header.getKey())))
        .filter(
            header ->
                (connector instanceof HeaderTemplates templates
                        && templates.hasObligationPlaceholder(call, header.getKey()))
                    || hasObligationValue(connector, call, header.getValue()))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private static boolean hasObligationValue(Connector connector, Call call, String headerValue) {
    String text = headerValue;
    for (Setting setting : connector.getSettings()) {
      if (setting.secret() && call.settings().containsKey(setting.name())) {
        text = text.replace(call.getSetting(setting.name()), " ");
      }
    }
    String decoded =
        PERCENT_ESCAPES
            .matcher(text)
            .replaceAll(
                escapes -> Matcher.quoteReplacement(URLDecoder.decode(escapes.group(), UTF_8)));
    String notAfterMs = Long.toString(call.notAfterMs().orElse(Long.MIN_VALUE));
    return text.contains(call.idempotencyKey())
        || Stream.concat(
                Stream.of(notAfterMs, call.target(), call.stream()),
                streamValues(call.parsePayload()))
            .filter(value -> !value.isEmpty() && decoded.contains(value))
            .anyMatch(
                value ->
                    Pattern.compile("(?<!\\p{Alnum})" + Pattern.quote(value) + "(?!\\p{Alnum})")
                        .matcher(decoded)
                        .find());
  }

  private static Stream<String> streamValues(JsonNode node) {
    return node.isContainerNode()
        ? node.valueStream().flatMap(RepinCheck::streamValues)
        : Stream.of(node.asText());
  }

  private static ProviderRequest buildRequest(Connector connector, Call call) {
    return (call.contract().prepare() && call.handle().isEmpty()
            ? connector.buildPrepare(call)
            : connector.buildSend(call))
        .request();
  }

  /** Returns {@code call} with {@code settings}, except for its secrets and its reply rule. */
  private static Call replaceSettings(
      Connector connector, Call call, Map<String, String> settings) {
    Map<String, String> merged = new HashMap<>(settings);
    for (Setting setting : connector.getSettings()) {
      if (setting.secret() || setting.name().equals(ReplyDeclarations.SUCCESS)) {
        merged.compute(setting.name(), (name, value) -> call.settings().get(name));
      }
    }
    return new Call(
        call.idempotencyKey(),
        call.stream(),
        call.target(),
        call.payloadJson(),
        call.account(),
        call.recordedAtMs(),
        call.nowMs(),
        call.handle(),
        call.pageCursor(),
        call.notAfterMs(),
        call.sendAges(),
        call.contract(),
        merged,
        call.operation());
  }
}
