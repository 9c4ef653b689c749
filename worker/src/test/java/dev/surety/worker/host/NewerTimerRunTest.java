package dev.surety.worker.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.StateEntry;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.StateKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolled-back code gets a timer from before feature version 2, which it may have set itself. */
class NewerTimerRunTest {
  private static final String TIMER_TYPE = "surety.timer.fired";
  private static final StateKey<Long> COUNT = StateKey.of("count", Long.class);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deliversATimerThatTheCodeRecognizesByItsType(boolean isReplayed) {
    DeliveryResult result =
        runTimer(
            isReplayed,
            (event, context) -> {
              if (event.type().equals(TIMER_TYPE)) {
                context.set(COUNT, 0L);
              }
            });

    assertThat(result.getError()).isEmpty();
    assertThat(result.getStateChangesList())
        .extracting(StateEntry::getKey)
        .containsExactly("count");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failsATimerThatChangesTheStateLikeAnyEvent(boolean isReplayed) {
    DeliveryResult result = runTimer(isReplayed, (event, context) -> context.set(COUNT, 0L));

    assertThat(result.getError()).contains("before the upgrade");
    assertThat(result.getProcessedCount()).isZero();
  }

  @Test
  void rebuildContinuesAfterATimerThatChangesNoState() {
    DeliveryResult result =
        runTimer(true, (event, context) -> context.recordObligation(Obligation.of("p", "t", 0)));

    assertThat(result.getProcessedCount()).isEqualTo(1);
    assertThat(result.getOutputsList()).isEmpty();
  }

  private static DeliveryResult runTimer(boolean isReplayed, Processor processor) {
    Delivery.Builder delivery =
        Deliveries.createDelivery("s", 1, TIMER_TYPE).setRebuildUntilOffset(isReplayed ? 1 : 0);
    delivery
        .getEventsBuilder(0)
        .getNewerTimerBuilder()
        .setOriginUnknown(true)
        .setReplayed(isReplayed);
    delivery
        .getEventsBuilder(0)
        .getEventBuilder()
        .setData(ByteString.copyFromUtf8("{\"name\":\"end\",\"due_at\":\"2026-01-01T00:00:00Z\"}"));
    return Deliveries.createRunner(processor, new StateCache(1 << 20))
        .runDelivery(delivery.build());
  }
}
