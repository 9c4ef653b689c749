package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRules;
import dev.surety.core.port.TimeRange;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Sender;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every status without a body, through the gateway, the http connector and the evidence rules. */
class HttpStatusesTest {
  @ParameterizedTest
  @ValueSource(strings = {"CALL_KIND_SEND", "CALL_KIND_LOOKUP", "CALL_KIND_ABORT"})
  void onlyASuccessfulSendEndsADoubtOrAnObligation(CallKind kind) throws IOException {
    try (var fixture = new GatewayFixture(ConnectorRegistry.load(List.of()))) {
      String provider =
          "connector: http, success: {statuses: [200, 201, 204]}, url: '$URL', contract: {key_retention: 1h, lookup_lag: 0s, lookup_retention: 30d, abort: true}";
      for (int status = 100; status <= 599; status++) {
        fixture.configure(provider);
        Evidence reply =
            status < 200
                ? runInterimCall(fixture, kind, status)
                : fixture.runCall(kind, status, "");
        String kindName = getKindName(reply);
        if (kind == CALL_KIND_SEND && status >= 200) {
          assertThat(kindName).as("HTTP %d", status).isEqualTo(getExpectedSendKind(status));
        }
        if (kind == CALL_KIND_SEND && status / 100 == 2) {
          continue;
        }
        assertThat(kindName).as("HTTP %d", status).isNotIn("ABSENT", "PENDING");
        OpenObligation obligation = OpenObligation.getDefaultInstance();
        for (int attemptNumber = 1; attemptNumber <= 2; attemptNumber++) {
          obligation =
              Attempts.startAttempt(
                  obligation, fixture.provider, Sender.getDefaultInstance(), new TimeRange(0, 0));
          EvidenceRules.Transition transition =
              EvidenceRules.applyEvidence(
                  obligation,
                  fixture.provider.getContract(),
                  reply.toBuilder().setCallKind(kind).setAttemptNumber(attemptNumber).build());
          assertThat(transition.outcome()).as("HTTP %d", status).isNull();
          assertThat(EffectRules.isWithdrawn(transition.obligation()))
              .as("HTTP %d", status)
              .isFalse();
          if (attemptNumber == 2 || kind != CALL_KIND_SEND) {
            assertThat(transition.obligation().getHistory().getAttempts(0).getOpen())
                .as("HTTP %d", status)
                .isTrue();
          }
        }
      }
    }
  }

  /** The connection closes before a final response. */
  private static Evidence runInterimCall(GatewayFixture fixture, CallKind kind, int status) {
    fixture.server.addAction(
        socket -> {
          socket.getOutputStream().write(("HTTP/1.1 " + status + " X\r\n\r\n").getBytes(UTF_8));
          socket.close();
        });
    return fixture.runCall(kind);
  }

  private static String getExpectedSendKind(int status) {
    return switch (status) {
      case 200, 201, 204 -> "APPLIED";
      case 408, 409, 444, 460, 499 -> "UNKNOWN";
      case 300, 301, 305, 307, 308, 401, 403, 404, 405, 407, 411, 414, 421, 426 -> "MISCONFIGURED";
      case 423, 425 -> "NOT_APPLIED";
      case 429 -> "THROTTLED";
      default ->
          switch (status / 100) {
            case 2 -> "PENDING";
            case 4 -> "REFUSED";
            default -> "UNKNOWN";
          };
    };
  }
}
