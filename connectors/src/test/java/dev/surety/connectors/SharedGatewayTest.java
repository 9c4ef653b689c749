package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.RefusalScope;
import dev.surety.protocol.ResourceBudget;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How streams share an origin's connections, the memory of replies and their parser. */
class SharedGatewayTest {
  private static final String PROVIDER =
      "connector: http, success: {statuses: [200]}, contract: {key_retention: 1h, lookup_lag: 0s,"
          + " lookup_retention: 1d}, url: '$URL/effects', call_timeout: 5m";

  /** One origin may use half of these descriptors. */
  private static final int DESCRIPTOR_COUNT = 128;

  private final ProviderBudgets budgets = ProviderBudgets.of(Long.MAX_VALUE, DESCRIPTOR_COUNT);
  @AutoClose private GatewayFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture =
        new GatewayFixture(ConnectorRegistry.load(List.of()), KillTimer.NONE, List.of(), budgets);
    fixture.configure(PROVIDER);
  }

  @Test
  void streamWithSlowCallsLeavesConnectionsToOthersAndGetsAllItsReplies() throws Exception {
    int callCount = 100;
    int shareCount = 57;
    var arrivals = new Semaphore(0);
    var replies = new Semaphore(0);
    for (int index = 0; index < shareCount; index++) {
      fixture.server.addAction(
          socket -> {
            arrivals.release();
            replies.acquire();
            socket
                .getOutputStream()
                .write("HTTP/1.1 200 X\r\nContent-Length: 0\r\n\r\n".getBytes(US_ASCII));
          });
    }
    fixture.stream = "slow";
    List<CompletableFuture<Evidence>> slowCalls =
        Stream.generate(() -> fixture.startCall(CALL_KIND_SEND)).limit(callCount).toList();
    assertThat(arrivals.tryAcquire(shareCount, 60, TimeUnit.SECONDS)).isTrue();

    fixture.stream = "quiet";
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "{}"))).isEqualTo("APPLIED");
    assertThat(fixture.server.requests).hasSize(shareCount + 1);

    for (int index = shareCount; index < callCount; index++) {
      fixture.server.addResponse(200, "{}");
    }
    replies.release(shareCount);
    assertThat(slowCalls).allMatch(call -> getKindName(call.join()).equals("APPLIED"));
  }

  @Test
  void answersOtherCallsWhileALargeReplyWaitsForTheParser() throws Exception {
    var busyThreads = new Semaphore(0);
    int threadCount = Runtime.getRuntime().availableProcessors();
    for (int index = 0; index < threadCount; index++) {
      budgets.replyParser.submitTask("other", 1, busyThreads::acquireUninterruptibly);
    }
    var written = new Semaphore(0);
    String body = "\"" + "x".repeat(40_000) + "\"";
    fixture.server.addAction(
        socket -> {
          socket
              .getOutputStream()
              .write(
                  ("HTTP/1.1 200 X\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                      .getBytes(US_ASCII));
          written.release();
        });
    CompletableFuture<Evidence> large = fixture.startCall(CALL_KIND_SEND);
    assertThat(written.tryAcquire(60, TimeUnit.SECONDS)).isTrue();

    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "{}"))).isEqualTo("APPLIED");
    assertThat(large).isNotDone();
    busyThreads.release(threadCount);
    assertThat(large.join().getResultJson().toStringUtf8()).isEqualTo(body);
  }

  @Test
  void streamUsesAllReplyMemoryAloneAndLeavesSomeOnceAnotherAsks() {
    var memory = new ReplyMemory(new ResourceBudget(900));
    var heavy = new BudgetReservation("reply");
    var quiet = new BudgetReservation("reply");
    assertThat(countReservations(memory, heavy, 0)).isEqualTo(90);
    assertThat(memory.tryReserve(quiet, "quiet", 50, 0)).isFalse();

    memory.release(heavy, "heavy", 900);
    assertThat(countReservations(memory, heavy, 0)).isEqualTo(80);
    assertThat(memory.tryReserve(quiet, "quiet", 50, 0)).isTrue();

    memory.release(quiet, "quiet", 50);
    assertThat(countReservations(memory, heavy, TimeUnit.SECONDS.toNanos(10))).isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({
    "'', REFUSAL_SCOPE_TARGET, true",
    "', throttle_scope: target', REFUSAL_SCOPE_TARGET, false",
    "', throttle_scope: account', REFUSAL_SCOPE_ACCOUNT, false",
    "', throttle_scope: provider', REFUSAL_SCOPE_PROVIDER, false"
  })
  void throttledReplyHasTheDeclaredScope(String setting, RefusalScope scope, boolean isUnknown) {
    fixture.configure(PROVIDER + setting);

    for (var kind : List.of(CALL_KIND_SEND, CALL_KIND_LOOKUP)) {
      Evidence evidence = fixture.runCall(kind, 429, "");
      assertThat(evidence.getScope()).isEqualTo(scope);
      assertThat(evidence.getScopeUnknown()).isEqualTo(isUnknown);
    }
  }

  @Test
  void refusesAnUnknownThrottleScope() {
    assertThatThrownBy(() -> fixture.configure(PROVIDER + ", throttle_scope: stream"))
        .hasMessageContaining("throttle_scope")
        .hasMessageContaining("expected provider, account or target, actual stream");
  }

  private static int countReservations(ReplyMemory memory, BudgetReservation owner, long nowNs) {
    int count = 0;
    while (memory.tryReserve(owner, "heavy", 10, nowNs)) {
      count++;
    }
    return count;
  }
}
