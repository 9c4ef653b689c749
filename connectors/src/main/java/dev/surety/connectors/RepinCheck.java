package dev.surety.connectors;

import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.ProviderRequest;
import dev.surety.sdk.connector.Setting;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides whether other settings can continue an obligation. A repin confirms only the account. A
 * provider may not recognize a request that has changed, and a lookup for it may miss the first.
 */
final class RepinCheck {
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
    ProviderRequest pinned =
        buildRequest(connector, replaceSettings(connector, call, pinnedSettings));
    if (!pinned.getMethod().equals(request.getMethod())
        || !pinned.getPath().equals(request.getPath())) {
      return "they change the method or the path of its request";
    }
    if (!pinned.getBody().equals(request.getBody())) {
      return "they change the body of its request";
    }
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    headers.putAll(request.getHeaders());
    String notAfterMs = Long.toString(call.notAfterMs().orElse(Long.MIN_VALUE));
    return pinned.getHeaders().entrySet().stream()
        .filter(
            header ->
                header.getValue().contains(call.idempotencyKey())
                    || header.getValue().contains(notAfterMs))
        .filter(header -> !header.getValue().equals(headers.get(header.getKey())))
        .map(header -> "they change the header " + header.getKey() + " of its request")
        .findFirst()
        .orElse("");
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
