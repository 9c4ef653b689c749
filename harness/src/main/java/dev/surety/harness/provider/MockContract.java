package dev.surety.harness.provider;

import org.jspecify.annotations.Nullable;

/**
 * What a mock of the http connector's protocol promises. Null is a promise that it does not give.
 *
 * @param readyAfterMs if positive, a send is answered 202 and takes effect this much later
 */
public record MockContract(
    @Nullable Long keyRetentionMs,
    @Nullable Long lookupLagMs,
    boolean abort,
    @Nullable Long requestLifetimeMs,
    boolean enforcesDeadline,
    long readyAfterMs) {

  /** The mocks never forget an effect. */
  private static final Long LOOKUP_RETENTION_MS = 30 * 86_400_000L;

  static final MockContract PAYMENTS = new MockContract(600_000L, 0L, true, null, false, 0);
  static final MockContract SANDBOXES =
      new MockContract(60_000L, 1_000L, false, 5_000L, false, 500);
  static final MockContract REVIEWS = new MockContract(600_000L, null, false, null, false, 0);
  static final MockContract CHAT = new MockContract(null, 1_000L, false, 5_000L, true, 0);
  static final MockContract CHAT_NO_DEADLINE =
      new MockContract(null, 1_000L, false, 5_000L, false, 0);
  static final MockContract INSTANT =
      new MockContract(StandardMocks.INSTANT_KEY_RETENTION_MS, null, false, null, false, 0);

  /** Returns the settings of a provider with this contract. */
  String toYaml(String baseUrl, Behavior behavior, String success) {
    return "connector: http\nurl: "
        + baseUrl
        + "/effects\nsuccess: "
        + success
        + "\n"
        + toYaml(behavior);
  }

  /** Returns the settings that every connector has. The section {@code contract} comes last. */
  String toYaml(Behavior behavior) {
    var yaml = new StringBuilder();
    if (behavior.requestsPerSecond() > 0) {
      yaml.append("rate_limit: " + Math.round(behavior.requestsPerSecond()) + "/s\n");
    }
    yaml.append("call_timeout: " + MockContext.CALL_TIMEOUT_MS + "ms\ncontract:\n");
    appendDuration(yaml, "key_retention", keyRetentionMs);
    appendDuration(yaml, "lookup_lag", lookupLagMs);
    appendDuration(yaml, "lookup_retention", lookupLagMs == null ? null : LOOKUP_RETENTION_MS);
    appendDuration(yaml, "request_lifetime", requestLifetimeMs);
    yaml.append(abort ? "  abort: true\n" : "");
    yaml.append(enforcesDeadline ? "  enforces_deadline: true\n" : "");
    return yaml.toString();
  }

  private static void appendDuration(StringBuilder yaml, String name, @Nullable Long durationMs) {
    if (durationMs != null) {
      yaml.append("  " + name + ": " + durationMs + "ms\n");
    }
  }
}
