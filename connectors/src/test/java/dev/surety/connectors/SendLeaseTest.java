package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Evidence;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendLeaseTest implements KillTimer {
  private static final String HTTP =
      "connector: http, success: {statuses: [200, 201, 204]}, url: '$URL', ";
  private static final String LOOKUP_CONTRACT =
      "contract: {lookup_lag: 1s, lookup_retention: 30d, request_lifetime: 1m}";

  private final List<Long> deadlinesNs = new CopyOnWriteArrayList<>();
  private volatile boolean suspended;
  private volatile long pauseNs;
  @AutoClose private GatewayFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new GatewayFixture(ConnectorRegistry.load(List.of()), this);
    fixture.leaseNs = SECONDS.toNanos(5);
    fixture.configure(HTTP + LOOKUP_CONTRACT);
  }

  @ParameterizedTest
  @CsvSource({
    "'lookup_lag: 1s, lookup_retention: 30d, request_lifetime: 1m', 605000",
    "'key_retention: 24h', 21602500",
    "'key_retention: 20m, request_lifetime: 1m', 302500"
  })
  void setsADeadlineUntilTheResponse(String contract, long expectedDeadlineMs) {
    fixture.configure(HTTP + "contract: {" + contract + "}");
    fixture.runCall(CALL_KIND_SEND, 200, "{}");

    assertThat(deadlinesNs)
        .containsExactly(MILLISECONDS.toNanos(expectedDeadlineMs), Long.MAX_VALUE);
  }

  @Test
  void setsNoDeadlineForARequestThatIsHarmlessWhenLate() {
    fixture.runCall(CALL_KIND_LOOKUP, 200, "{}");
    fixture.configure(HTTP + LOOKUP_CONTRACT.replace("}", ", enforces_deadline: true}"));
    fixture.runCall(CALL_KIND_SEND, 200, "{}");

    assertThat(fixture.server.requests).hasSize(2);
    assertThat(deadlinesNs).isEmpty();
  }

  @Test
  void letsAWrittenRequestReachALongerCallTimeout() {
    fixture.configure(HTTP + LOOKUP_CONTRACT + ", max_sender_pause: 1s, call_timeout: 30s");
    fixture.server.addAction(socket -> socket.close());
    fixture.runCall(CALL_KIND_SEND);

    assertThat(deadlinesNs)
        .containsExactly(SECONDS.toNanos(6), SECONDS.toNanos(35), Long.MAX_VALUE);
  }

  @Test
  void countsTheCallTimeoutFromTheWrite() {
    fixture.configure(HTTP + LOOKUP_CONTRACT + ", max_sender_pause: 1s, call_timeout: 30s");
    pauseNs = SECONDS.toNanos(3);
    fixture.afterStart = () -> fixture.monotonicNs = pauseNs;
    fixture.server.addAction(socket -> socket.close());
    fixture.runCall(CALL_KIND_SEND);

    assertThat(deadlinesNs)
        .containsExactly(SECONDS.toNanos(6), SECONDS.toNanos(38), Long.MAX_VALUE);
  }

  @Test
  void abortsAnUnfinishedWriteBeforeItsDeadline() throws IOException {
    try (var unreadSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      fixture.configure(
          HTTP.replace("$URL", "http://127.0.0.1:" + unreadSocket.getLocalPort())
              + "call_timeout: 30s, contract: {key_retention: 2s}");
      fixture.leaseNs = MILLISECONDS.toNanos(500);
      fixture.setPayload('"' + "x".repeat(16 << 20) + '"');
      Evidence evidence = fixture.runCall(CALL_KIND_SEND);

      assertThat(getKindName(evidence)).isEqualTo("UNKNOWN");
      assertThat(evidence.getMessage()).contains("not written before its deadline");
      assertThat(deadlinesNs).startsWith(MILLISECONDS.toNanos(750)).endsWith(Long.MAX_VALUE);
    }
  }

  @Test
  void checksTheLeaseAgainOnceTheTimerIsSet() {
    pauseNs = SECONDS.toNanos(5);

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("NOT_SENT");
    assertThat(deadlinesNs).endsWith(Long.MAX_VALUE);
  }

  @Test
  void sendsNothingUnderALeaseFromBeforeASuspension() {
    suspended = true;

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("NOT_SENT");
    assertThat(deadlinesNs).isEmpty();
  }

  @Test
  void keepsTheTimerAtTheEarliestDeadline() {
    var deadlines = new KillDeadlines(this, fixture);
    List.of(20L, 10L, 10L, 30L)
        .forEach(each -> deadlines.replaceDeadline(KillDeadlines.NONE, each));
    List.of(10L, 20L, 10L, 30L)
        .forEach(each -> deadlines.replaceDeadline(each, KillDeadlines.NONE));

    assertThat(deadlinesNs).containsExactly(20L, 10L, 30L, Long.MAX_VALUE);
  }

  @Test
  void movesADistantTimerOnceForManyRepliesAndNeverLeavesItLate() {
    var deadlines = new KillDeadlines(this, fixture);
    long firstNs = SECONDS.toNanos(60);
    long stepNs = MILLISECONDS.toNanos(1);
    for (int index = 0; index < 150; index++) {
      deadlines.replaceDeadline(KillDeadlines.NONE, firstNs + index * stepNs);
    }
    for (int index = 0; index < 149; index++) {
      deadlines.replaceDeadline(firstNs + index * stepNs, KillDeadlines.NONE);
    }
    deadlines.replaceDeadline(firstNs + 149 * stepNs, firstNs + 100 * stepNs);
    deadlines.replaceDeadline(firstNs + 100 * stepNs, KillDeadlines.NONE);

    assertThat(deadlinesNs)
        .containsExactly(firstNs, firstNs + 101 * stepNs, firstNs + 100 * stepNs, Long.MAX_VALUE);
  }

  @Override
  public void setDeadline(long deadlineNs) {
    deadlinesNs.add(deadlineNs);
    fixture.monotonicNs = pauseNs;
  }

  @Override
  public boolean wasSuspendedSince(long timeNs) {
    return suspended;
  }
}
