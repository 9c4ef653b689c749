package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Event;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.Span;
import dev.surety.protocol.SpanAttributes;
import dev.surety.protocol.SpanSink;
import dev.surety.protocol.TimerChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An event emits another, whose obligation's outcome sets a timer, which records an obligation. */
class TraceTest extends OperatorTestBase implements SpanSink {
  private static final String TRACEPARENT = "00-" + "1".repeat(32) + "-00000000000000ff-01";
  private static final String LAST_PATH =
      "append/process main/process main/obligation payments/process main/timer main/process main/obligation payments/send payments";

  private final List<Span> spans = new ArrayList<>();
  private double sampleRatio = 1;

  TraceTest() {
    deployVersion(2, "a", "echo", OUTCOME_TYPE);
    code =
        (event, output) -> {
          switch (event.getType()) {
            case "a" -> output.addEmittedEvents(Event.newBuilder().setType("echo"));
            case "echo" -> output.addObligations(createObligation("first"));
            case OUTCOME_TYPE -> {
              if (event.getData().toStringUtf8().contains("\"first\"")) {
                output.addTimerChanges(
                    TimerChange.newBuilder().setName("t").setDueAtMs(fixture.getWallMs() + 5000));
              }
            }
            default -> output.addObligations(createObligation("second"));
          }
        };
  }

  @Override
  public void exportSpan(Span span) {
    spans.add(span);
  }

  @Override
  public double getSampleRatio() {
    return sampleRatio;
  }

  @Test
  void withoutTracingEveryCallHasTheProducersContext() {
    runChain(createTracedEvent(TRACEPARENT));

    assertThat(fixture.calls)
        .hasSize(2)
        .allSatisfy(
            call -> {
              assertThat(call.obligation().getTraceparent()).isEqualTo(TRACEPARENT);
              assertThat(call.obligation().getTracestate()).isEqualTo("a=1");
            });
  }

  @Test
  void spansFormOneTreeBelowTheProducerAcrossLeaders() {
    fixture.spans = this;
    runChain(createTracedEvent(TRACEPARENT));

    assertThat(spans).allMatch(span -> span.context().traceId().equals("1".repeat(32)));
    assertThat(spans.stream().map(span -> formatPath(span, 0xff))).hasSize(11).contains(LAST_PATH);
    assertThat(
            spans.stream()
                .filter(span -> span.kind() == Span.Kind.CLIENT)
                .map(span -> span.context().formatHeader()))
        .containsExactlyElementsOf(
            fixture.calls.stream().map(call -> call.obligation().getTraceparent()).toList());
  }

  @Test
  void eventWithoutAContextStartsOneTraceEvenIfItIsRepeated() {
    fixture.spans = this;
    runChain(createEvent("a1", "a"));
    assertThat(fixture.append(STREAM, createEvent("a1", "a")).getAppend().getOffsetsList())
        .containsExactly(0L);

    assertThat(spans.stream().map(span -> span.context().traceId()).distinct()).hasSize(1);
    assertThat(spans.stream().map(span -> formatPath(span, 0))).hasSize(11).contains(LAST_PATH);
  }

  @Test
  void sentEventContinuesTheTraceInItsTargetStream() {
    fixture.spans = this;
    code =
        (event, output) -> {
          if (event.getType().equals("a")) {
            output.addObligations(
                createObligation("other")
                    .setProvider(SentEvents.PROVIDER_NAME)
                    .setOperation("echo"));
          }
        };
    runChain(createEvent("a1", "a"));

    assertThat(
            spans.stream()
                .filter(span -> span.attributes().get(SpanAttributes.STREAM).equals("other"))
                .map(span -> formatPath(span, 0)))
        .containsExactly("append/process main/obligation surety.streams/process main");
  }

  @Test
  void unsampledEventsHaveNoSpan() {
    fixture.spans = this;
    sampleRatio = 0;
    String unsampled = TRACEPARENT.replace("-01", "-00");
    runChain(createTracedEvent(unsampled));
    runChain(createEvent("a2", "a"));

    assertThat(spans).isEmpty();
    assertThat(fixture.calls)
        .extracting(call -> call.obligation().getTraceparent())
        .containsExactly(unsampled, unsampled, "", "");
  }

  @Test
  void eachFailedDeliveryHasASpanOfItsOwn() {
    fixture.spans = this;
    fixture.restart();
    failsEvent = event -> true;
    appendEvents("a1");
    answerDelivery();
    fixture.advanceTime(Duration.ofMillis(300));
    answerDelivery();

    assertThat(
            spans.stream()
                .filter(span -> span.error().equals("failed"))
                .map(Span::context)
                .distinct())
        .hasSize(2);
  }

  private void runChain(Event event) {
    fixture.restart();
    fixture.append(STREAM, event);
    runWorker();
    fixture.restart();
    fixture.advanceTime(Duration.ofSeconds(5));
    runWorker();
  }

  /** Requires exactly one span for each ancestor below {@code rootParentId}. */
  private String formatPath(Span span, long rootParentId) {
    if (span.parentId() == rootParentId) {
      return span.name();
    }
    List<Span> parents =
        spans.stream().filter(each -> each.context().spanId() == span.parentId()).toList();
    assertThat(parents).as("parents of %s", span).hasSize(1);
    return formatPath(parents.getFirst(), rootParentId) + "/" + span.name();
  }

  private static Event createTracedEvent(String traceparent) {
    return createEvent("a1", "a").toBuilder()
        .putAttributes("traceparent", traceparent)
        .putAttributes("tracestate", "a=1")
        .build();
  }
}
