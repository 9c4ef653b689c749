package dev.surety.testkit.connector;

import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.Evidence.Kind;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.ProviderResponse;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Shows a connector every HTTP status, with bodies that a proxy or a hosting platform can send. */
final class ForeignResponses {
  private static final Set<Kind> NO_OUTCOME =
      EnumSet.of(Kind.UNKNOWN, Kind.THROTTLED, Kind.MISCONFIGURED, Kind.NOT_APPLIED, Kind.REFUSED);
  private static final Set<Integer> AMBIGUOUS_CLIENT_ERRORS = Set.of(408, 409, 499);
  private static final List<String> BODIES =
      List.of(
          "",
          "{}",
          "<html>Error</html>",
          "{\"truncated",
          "{\"message\":\"Disabled\",\"error\":{\"message\":\"Disabled\"}}");

  private ForeignResponses() {}

  static void checkEveryStatus(Contract contract, TrialObligation obligation) {
    for (int status = 100; status <= 599; status++) {
      checkStatus("send", obligation.buildSend(), status, listSendKinds(contract, status));
      if (contract.prepare()) {
        checkStatus("prepare", obligation.buildPrepare(), status, listRefusalKinds(status));
      }
      if (contract.lookupLag().isPresent()) {
        checkStatus("lookup", obligation.buildLookup(), status, listRefusalKinds(status));
      }
      if (contract.abort()) {
        checkStatus("abort", obligation.buildAbort(), status, listRefusalKinds(status));
      }
      if (contract.cleanup() && status / 100 != 2) {
        checkStatus("cleanup", obligation.buildCleanup(), status, listRefusalKinds(status));
      }
    }
  }

  private static Set<Kind> listSendKinds(Contract contract, int status) {
    if (contract.notAppliedStatuses().contains(status)) {
      return NO_OUTCOME;
    }
    if (status == 302 || status == 303) {
      return Set.of(Kind.APPLIED, Kind.UNKNOWN);
    }
    if (status / 100 == 2) {
      Set<Kind> kinds = EnumSet.of(Kind.APPLIED, Kind.UNCONFIRMED, Kind.UNKNOWN);
      boolean canBeAsked = contract.lookupLag().isPresent() || contract.abort();
      if (canBeAsked) {
        kinds.add(Kind.INCONCLUSIVE);
      }
      // PENDING claims that there is no effect yet, which only a 202 says by itself.
      if (canBeAsked && status == 202) {
        kinds.add(Kind.PENDING);
      }
      return kinds;
    }
    return status < 200 || status >= 500 || AMBIGUOUS_CLIENT_ERRORS.contains(status)
        ? Set.of(Kind.UNKNOWN)
        : listRefusalKinds(status);
  }

  /** Only 422 is by its definition about the content. */
  private static Set<Kind> listRefusalKinds(int status) {
    Set<Kind> kinds = EnumSet.copyOf(NO_OUTCOME);
    if (status == 422) {
      kinds.add(Kind.INVALID);
    }
    return kinds;
  }

  private static void checkStatus(
      String callName, Exchange exchange, int status, Set<Kind> expected) {
    for (String body : BODIES) {
      Evidence evidence;
      try {
        evidence =
            exchange.responseReader().apply(new ProviderResponse(status, name -> null, body));
      } catch (RuntimeException e) {
        evidence = Evidence.unknown(e.toString()); // As in the runtime.
      }
      ConnectorConformance.expectKind(
          "%s answered by HTTP %d with body '%s'".formatted(callName, status, body),
          evidence,
          expected);
    }
  }
}
