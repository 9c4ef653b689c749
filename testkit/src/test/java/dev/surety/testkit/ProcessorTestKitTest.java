package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.OverduePolicy;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import dev.surety.sdk.StateKey;
import dev.surety.sdk.connector.Contract;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Tests each feature of the SDK through the kit, and so through the production core. */
class ProcessorTestKitTest {
  private static final Instant START = ProcessorTestKit.DEFAULT_START_TIME;
  private static final StateKey<Long> COUNT = StateKey.of("count", Long.class);

  @ProcessorSpec(id = "test", start = StartPosition.EARLIEST, timerNames = "*")
  private record Version1(Processor body) implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) throws Exception {
      body.process(event, context);
    }
  }

  @ProcessorSpec(
      id = "test",
      start = StartPosition.EARLIEST,
      version = 2,
      stateVersion = 2,
      onStateVersionChange = StateChange.REBUILD,
      timerNames = "*")
  private record Version2(Processor body) implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) throws Exception {
      body.process(event, context);
    }
  }

  @ProcessorSpec(id = "late", start = StartPosition.LATEST)
  private static final class LateProcessor implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      context.set(COUNT, context.get(COUNT).orElse(0L) + 1);
    }
  }

  private Processor body = (event, context) -> context.recordObligation(createObligation(event));
  private final ProcessorTestKit kit =
      ProcessorTestKit.create(() -> new Version1((event, context) -> body.process(event, context)));
  private final FakeProvider provider = kit.addProvider("p");

  @Test
  void largeGenericStateSurvivesEviction() {
    var key = StateKey.of("times", new TypeReference<List<Instant>>() {});
    body =
        (event, context) -> {
          List<Instant> times = context.get(key).orElseGet(ArrayList::new);
          times.add(event.time());
          context.set(key, times);
        };

    for (int index = 0; index < 200; index++) {
      append("a");
      kit.advanceTime(Duration.ofSeconds(1));
      if (index % 70 == 0) {
        kit.evict();
      }
    }

    assertThat(kit.getState("s", "test", key).orElseThrow())
        .hasSize(200)
        .isSorted()
        .endsWith(START.plusSeconds(199));
  }

  @Test
  void timerFiresOnceAtItsTimeWithoutTraffic() {
    body =
        (event, context) -> {
          if (event.timer().isPresent()) {
            String text = event.timer().orElseThrow().dataAs(String.class);
            context.recordObligation(Obligation.of("p", "t", text));
          } else {
            context.setTimer("reminder", event.time().plus(Duration.ofDays(90)), event.data());
            context.setTimer("cancelled", event.time().plusSeconds(1));
            context.cancelTimer("cancelled");
          }
        };

    append("replaced");
    kit.advanceTime(Duration.ofDays(1));
    append("kept");
    kit.evict();
    kit.advanceTime(Duration.ofDays(365));

    assertThat(getPayloads()).containsExactly("kept");
    assertThat(provider.getEffects().getFirst().time()).isEqualTo(START.plus(Duration.ofDays(91)));
  }

  @Test
  void emittedEventIsProcessed() {
    body =
        (event, context) -> {
          if (event.type().equals("test")) {
            context.emitEvent("derived", "from " + event.id());
          } else {
            context.recordObligation(createObligation(event).withAccount("acme"));
          }
        };

    append("a");

    assertThat(getPayloads()).containsExactly("from event-1");
    assertThat(provider.getEffects()).extracting(Effect::account).containsExactly("acme");
  }

  @Test
  void reservedTypeCannotBeEmitted() {
    body = (event, context) -> context.emitEvent("surety.fake", "x");

    assertThatThrownBy(() -> append("a")).hasMessageContaining("reserved");
  }

  @Test
  void notBeforeDelaysTheEffect() {
    body =
        (event, context) ->
            context.recordObligation(createObligation(event).withNotBefore(START.plusSeconds(60)));

    append("a");
    kit.advanceTime(Duration.ofMinutes(5));

    assertThat(provider.getEffects())
        .extracting(Effect::time)
        .containsExactly(START.plusSeconds(60));
  }

  @Test
  void supersededAndCancelledObligationsNeverReachTheProvider() {
    body =
        (event, context) -> {
          if (event.dataAs(String.class).equals("cancel")) {
            context.recordObligation(createObligation(event).withSupersedeKey("status"));
            context.cancelObligation("status");
          } else {
            context.recordObligation(createObligation(event).withSupersedeKey("status"));
          }
        };
    provider.pause();

    List.of("first", "second", "cancel", "third").forEach(this::append);
    provider.resume();

    assertThat(getPayloads()).containsExactly("third");
    assertThat(kit.getOutcomes("s"))
        .extracting(outcome -> outcome instanceof Outcome.Expired expired ? expired.cause() : null)
        .containsExactly(Outcome.ExpiryCause.SUPERSEDED, Outcome.ExpiryCause.CANCELLED, null);
  }

  @Test
  void lostRequestsAndResponsesKeepOrderUnderEachContract() {
    FakeProvider keyless =
        kit.addProvider(
            "keyless",
            Contract.builder()
                .lookupLag(Duration.ofSeconds(1))
                .requestLifetime(Duration.ofSeconds(10))
                .build());
    body =
        (event, context) -> {
          context.recordObligation(createObligation(event));
          context.recordObligation(Obligation.of("keyless", "t", event.data()));
        };
    for (FakeProvider each : List.of(provider, keyless)) {
      each.enqueueReplies(Reply.applied().afterLostRequest(), Reply.applied().afterLostResponse());
    }

    List.of("a", "b", "c").forEach(this::append);
    kit.advanceTime(Duration.ofMinutes(5));

    for (FakeProvider each : List.of(provider, keyless)) {
      assertThat(each.getEffects())
          .extracting(effect -> effect.payloadAs(String.class))
          .containsExactly("a", "b", "c");
      assertThat(each.getCallCount()).isGreaterThan(3);
    }
  }

  @Test
  void overduePolicyDecidesBetweenLateAndUnknown() {
    FakeProvider keysOnly =
        kit.addProvider("keys", Contract.builder().keyRetention(Duration.ofHours(1)).build());
    keysOnly.enqueueReplies(Reply.applied().afterLostRequest(), Reply.applied().afterLostRequest());
    body =
        (event, context) ->
            context.recordObligation(
                Obligation.of("keys", event.id(), "x")
                    .withTtl(Duration.ofSeconds(1))
                    .withOverduePolicy(event.dataAs(OverduePolicy.class)));

    append("FINISH");
    append("WAIT");
    kit.advanceTime(Duration.ofDays(2));

    assertThat(kit.getOutcomes("s"))
        .satisfiesExactly(
            first -> assertThat(((Outcome.Fulfilled) first).late()).isTrue(),
            second -> assertThat(second).isInstanceOf(Outcome.Unknown.class));
  }

  @Test
  void rebuildRestoresStateWithoutEffects() {
    List.of("a", "b").forEach(this::append);
    List<Boolean> rebuilding = new ArrayList<>();

    kit.deploy(
        () ->
            new Version2(
                (event, context) -> {
                  rebuilding.add(context.isRebuilding());
                  context.set(COUNT, context.get(COUNT).orElse(0L) + 10);
                  context.recordObligation(createObligation(event));
                }));
    append("c");

    assertThat(rebuilding).containsExactly(true, true, false);
    assertThat(kit.getState("s", "test", COUNT)).contains(30L);
    assertThat(getPayloads()).containsExactly("a", "b", "c");
  }

  @Test
  void latestProcessorSeesOnlyLaterEvents() {
    append("a");
    kit.deploy(LateProcessor::new);
    append("b");

    assertThat(kit.getState("s", "late", COUNT)).contains(1L);
  }

  @Test
  void failedEventFailsTheTestByDefault() {
    body = (event, context) -> context.recordObligation(Obligation.of("missing", "t", Map.of()));

    assertThatThrownBy(() -> append("a"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("offset 0", "missing");
  }

  @Test
  void failedEventParksItsStreamUntilItIsSkipped() {
    kit.allowFailures();
    body =
        (event, context) -> {
          context.recordObligation(createObligation(event));
          if (event.dataAs(String.class).equals("bad")) {
            throw new IllegalStateException("cannot handle this");
          }
        };

    List.of("a", "bad", "b").forEach(this::append);
    kit.advanceTime(Duration.ofHours(1));
    ProcessorFailure failure = kit.getFailures().getFirst();
    assertThat(failure.parked()).isTrue();
    assertThat(failure.error()).contains("cannot handle this");
    assertThat(getPayloads()).containsExactly("a");
    kit.skipEvent(failure);

    assertThat(getPayloads()).containsExactly("a", "b");
    assertThat(kit.getFailures()).isEmpty();
  }

  @Test
  void missingFieldIsNamedOnTheFirstLineOfTheError() {
    record Line(long cents) {}
    record Invoice(List<Line> lines) {}
    kit.allowFailures();
    body = (event, context) -> event.dataAs(Invoice.class);

    kit.append("invoices", "invoice.finalized", Map.of("lines", List.of(Map.of())));

    assertThat(kit.getFailures().getFirst().error().lines().findFirst().orElseThrow())
        .contains("field \"lines.0.cents\"");
  }

  @Test
  void endlessEmissionFailsTheTest() {
    body = (event, context) -> context.emitEvent("again", 1);

    assertThatThrownBy(() -> append("a"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("emitted events: the limit is 100000");
  }

  @Test
  void endlessChainOfTimersFailsTheTest() {
    body = (event, context) -> context.setTimer("again", START);

    assertThatThrownBy(() -> append("a")).hasMessageContaining("endlessly");
  }

  @Test
  void failureDuringAdvanceTimeIsReportedAlthoughItsRetrySucceeds() {
    body = (event, context) -> context.setTimer("reminder", event.time().plusSeconds(60));
    append("a");
    var hasFailed = new AtomicBoolean();
    body =
        (event, context) -> {
          if (!hasFailed.getAndSet(true)) {
            throw new IllegalStateException("first try");
          }
        };

    assertThatThrownBy(() -> kit.advanceTime(Duration.ofHours(1)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("first try");
  }

  @Test
  void unansweredObligationIsUnknownAfterTheDoubtTimeout() {
    provider.enqueueReplies(Reply.neverAnswered());
    append("a");
    body = (event, context) -> {};

    kit.advanceTime(FakeProvider.DOUBT_TIMEOUT.minusMinutes(1));
    assertThat(kit.getOutcomes("s")).isEmpty();
    kit.advanceTime(Duration.ofHours(1));

    assertThat(kit.getOutcomes("s")).singleElement().isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void refusesAnInvalidReplyAfterPending() {
    Reply reply = Reply.invalid("no").afterPending(Duration.ofMinutes(5));
    assertThatThrownBy(() -> provider.enqueueReplies(reply)).hasMessageContaining("declined");
  }

  private void append(String text) {
    kit.append("s", "test", text);
  }

  private List<String> getPayloads() {
    return provider.getEffects().stream().map(effect -> effect.payloadAs(String.class)).toList();
  }

  private static Obligation createObligation(Event event) {
    return Obligation.of("p", "t", event.data());
  }

  @Test
  void resultOfOneMebibyteIsWhole() {
    String result = "x".repeat((1 << 20) - 2);
    provider.enqueueReplies(Reply.applied(result));

    append("a");

    var outcome = (Outcome.Fulfilled) kit.getOutcomes("s").getFirst();
    assertThat(outcome.resultAs(String.class).equals(result)).isTrue();
  }

  @Test
  void abridgedResultCannotBeReadAsAWholeOne() {
    provider.enqueueReplies(Reply.applied(Map.of("log", "x".repeat(1 << 20), "id", "charge-1")));

    append("a");

    var outcome = (Outcome.Fulfilled) kit.getOutcomes("s").getFirst();
    assertThatThrownBy(outcome::result).hasMessageContaining("abridgedResult()");
    assertThatThrownBy(() -> outcome.resultAs(Map.class)).hasMessageContaining("abridgedResult()");
    assertThat(outcome.abridgedResult().orElseThrow()).hasToString("{\"id\":\"charge-1\"}");
  }
}
