package dev.surety.connectors;

import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.ProviderResponse;

/** What an HTTP status proves about a send by itself, whichever server on the path wrote it. */
public final class HttpStatuses {
  private HttpStatuses() {}

  /** Never proves an outcome: a proxy or a wrong setting can cause any of these statuses. */
  public static Evidence readFailure(int status, String message) {
    return switch (status) {
      // A proxy can answer after it has forwarded the whole request: 444 and 499 are nginx's, and
      // 460 is AWS's load balancer's. With 409, another request with the key may be running.
      case 408, 409, 444, 460, 499 -> Evidence.unknown(message);
      case 423, 425 -> Evidence.notApplied(message); // Locked and Too Early.
      // The route, framing and protocol are the same for every obligation.
      case 300, 305, 411, 414, 426 -> Evidence.misconfigured(message);
      default -> {
        // RFC 9110, section 15: an unregistered 4xx counts as 400.
        Evidence common = Evidence.fromStatus(status, message);
        yield status / 100 == 4 && common.kind() == Evidence.Kind.UNKNOWN
            ? Evidence.refused(message)
            : common;
      }
    };
  }

  /** Whether the provider has repeated its stored response to the request's idempotency key. */
  public static boolean isReplayed(ProviderResponse response) {
    return response.getHeader("Idempotent-Replayed").orElse("").equals("true");
  }
}
