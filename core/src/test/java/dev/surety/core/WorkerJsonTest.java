package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerChange;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A worker's result is committed only if the API and a provider can read it. */
class WorkerJsonTest {
  private static final ByteString MALFORMED = ByteString.copyFromUtf8("{\"body\":}");

  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);

  static Stream<DeliveryResult.Builder> listInvalidResults() {
    Event event = createEvent("", "emitted");
    return Stream.of(
        createResult(
            createOutput().addObligations(createObligation("t").setPayloadJson(MALFORMED))),
        createResult(
            createOutput().addObligations(createObligation("t").setWhenOverdueInDoubtValue(99))),
        createResult(createOutput().addEmittedEvents(event.toBuilder().setData(MALFORMED))),
        createResult(
            createOutput()
                .addEmittedEvents(event.toBuilder().setData(ByteString.copyFromUtf8("1,2")))),
        createResult(createOutput().addEmittedEvents(event.toBuilder().putAttributes("id", "x"))),
        createResult(
            createOutput()
                .addTimerChanges(TimerChange.newBuilder().setName("t").setDataJson(MALFORMED))),
        createResult(createOutput())
            .addStateChanges(StateEntry.newBuilder().setKey("k").setValueJson(MALFORMED)));
  }

  @ParameterizedTest
  @MethodSource("listInvalidResults")
  void failsTheEventOfAnInvalidResult(DeliveryResult.Builder result) {
    fixture.workerResponds = false;
    fixture.append("s", createEvent("a", "t"));

    fixture.partition.handleDeliveryResult(
        fixture, result.setEpoch(fixture.deliveries.getLast().getEpoch()).build());
    fixture.runUntilIdle();

    var checkpoint = fixture.partition.getState().findCheckpoint(new StreamKeys("s"), "main");
    assertThat(checkpoint.getCursor()).isZero();
    assertThat(checkpoint.getFailure().getError()).contains("expected");
  }

  @Test
  void rendersMalformedJsonOfAnEarlierReleaseAsAString() {
    StreamRecord record =
        StreamRecord.newBuilder()
            .setObligationRecorded(
                ObligationRecorded.newBuilder()
                    .setRequest(createObligation("t").setPayloadJson(MALFORMED)))
            .build();

    assertThat(RecordEvents.toEvent("s", 1, record).getData().toStringUtf8())
        .contains("\"payload\":\"{\\\"body\\\":}\"");
  }

  private static EventOutput.Builder createOutput() {
    return EventOutput.newBuilder();
  }

  private static DeliveryResult.Builder createResult(EventOutput.Builder output) {
    return DeliveryResult.newBuilder().setProcessedCount(1).addOutputs(output);
  }
}
