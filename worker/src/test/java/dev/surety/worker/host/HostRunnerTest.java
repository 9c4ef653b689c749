package dev.surety.worker.host;

import static dev.surety.worker.host.Deliveries.createDelivery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.Limits;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostRunnerTest {
  private static final StateKey<Long> COUNT = StateKey.of("count", Long.class);
  private static final StateKey<String> TEXT = StateKey.of("text", String.class);
  private static final String MEGABYTE = "x".repeat(Limits.MAX_DATA_BYTES - 2);

  private final List<ProcessorContext> contexts = new ArrayList<>();
  private final StateCache cache = new StateCache(100 << 20);
  private final HostRunner runner = Deliveries.createRunner(this::process, cache);

  private void process(Event event, ProcessorContext context) {
    contexts.add(context);
    context.set(COUNT, context.get(COUNT).orElse(0L) + 1);
    context.recordObligation(Obligation.of("p", "t", event.offset()));
    switch (event.type()) {
      case "throw" -> throw new IllegalStateException("expected failure");
      case "overflow" -> recurse(0);
      case "long-target" -> context.recordObligation(Obligation.of("p", "t".repeat(1025), 1));
      case "large-value" -> context.set(TEXT, MEGABYTE + "x");
      case "unserializable" -> context.recordObligation(Obligation.of("p", "t", new Object()));
      case "large-state" -> context.set(TEXT, "x".repeat(5000));
      case "remove" -> context.remove(TEXT);
      case "7-megabytes", "17-megabytes" -> {
        for (int index = 0; index < (event.type().startsWith("7") ? 7 : 17); index++) {
          context.set(TEXT.forId(context.get(COUNT).orElseThrow() + "-" + index), MEGABYTE);
        }
      }
      default -> {}
    }
  }

  @ParameterizedTest
  @CsvSource({
    "throw, expected failure",
    "overflow, StackOverflowError",
    "long-target, target: the limit is 1024 bytes",
    "large-value, state value: the limit is 1048576 bytes",
    "unserializable, payload: cannot be converted to JSON",
    "17-megabytes, output of one event: the limit is 16777216 bytes"
  })
  void keepsOnlyTheOutputBeforeAFailedEvent(String type, String expectedError) {
    DeliveryResult result = runDelivery(createDelivery("s", 1, "ok", "ok", type, "ok"));

    assertThat(result.getError()).contains(expectedError).hasSizeLessThanOrEqualTo(4096);
    assertThat(result.getProcessedCount()).isEqualTo(2);
    assertThat(result.getOutputsList())
        .extracting(EventOutput::getSourceOffset)
        .containsExactly(0L, 1L);
    assertThat(getChanges(result)).containsExactly("count=2");
  }

  @Test
  void stopsAtTheOutputLimitAndFailsAtTheStateLimit() {
    String[] types = {"7-megabytes", "7-megabytes", "7-megabytes"};
    for (long epoch = 1; epoch <= 2; epoch++) {
      DeliveryResult result =
          runDelivery(
              createDelivery("s", epoch, types)
                  .setBaseEpoch(epoch - 1)
                  .setStateIncluded(epoch == 1));
      assertThat(result.getProcessedCount()).isEqualTo(2);
      assertThat(result.getSerializedSize()).isLessThan(Limits.MAX_BATCH_BYTES);
      assertThat(result.getError().contains("state: the limit is")).isEqualTo(epoch == 2);
    }
  }

  @Test
  void reportsWhichOutputsReadNoState() {
    HostRunner reader =
        Deliveries.createRunner(
            (event, context) -> {
              switch (event.type()) {
                case "get" -> assertThat(context.get(COUNT)).isEmpty();
                case "list" -> assertThat(context.getStateKeyNames()).isEmpty();
                default -> context.set(COUNT, 1L);
              }
              context.recordObligation(Obligation.of("p", "t", 0));
            },
            cache);

    assertThat(
            reader
                .runDelivery(createDelivery("s", 1, "get", "list", "set").build())
                .getOutputsList())
        .extracting(EventOutput::getIgnoresState)
        .containsExactly(false, false, true);
  }

  @Test
  void usesCachedStateOnlyAtItsEpoch() {
    runDelivery(createDelivery("s", 1, "large-state", "throw"));

    assertThat(getChanges(runWithoutState(2, 1, "throw"))).isEmpty();
    assertThat(getChanges(runWithoutState(3, 1, "ok"))).containsExactly("count=2");
    // The node did not commit epoch 3.
    DeliveryResult stale = runWithoutState(4, 1, "ok");
    assertThat(stale.getStateNeeded()).isTrue();
    assertThat(stale.getProcessedCount()).isZero();
  }

  @Test
  void cachesSmallStateOnlyIfTheNodeOmitsIt() {
    runDelivery(createDelivery("s", 1, "ok"));
    assertThat(cache.getHostCount()).isZero();

    assertThat(runWithoutState(2, 1, "ok").getStateNeeded()).isTrue();
    runDelivery(createDelivery("s", 3, "ok").setBaseEpoch(1));

    assertThat(getChanges(runWithoutState(4, 3, "ok"))).containsExactly("count=2");
  }

  @Test
  void reportsNetChangesWithRemovals() {
    assertThat(getChanges(runDelivery(createDelivery("s", 1, "large-state", "remove"))))
        .containsExactly("count=2", "text=");
  }

  @Test
  void evictsIdleHosts() {
    runDelivery(createDelivery("old", 1, "large-state"));
    cache.evictIdleHosts(900, 1000);
    runDelivery(createDelivery("s", 2, "large-state"));
    cache.evictIdleHosts(1000, 1000);

    assertThat(cache.getHostCount()).isEqualTo(1);
    assertThat(runWithoutState(3, 2, "ok").getProcessedCount()).isEqualTo(1);
  }

  @Test
  void evictsHostsOverTheBudget() {
    var smallCache = new StateCache(20_000);
    HostRunner smallRunner = Deliveries.createRunner(this::process, smallCache);

    for (int index = 0; index < 100; index++) {
      smallRunner.runDelivery(createDelivery("s" + index, index, "large-state").build());
    }

    assertThat(smallCache.getHostCount()).isEqualTo(3);
  }

  @Test
  void discardsOutputOfRebuiltEvents() {
    DeliveryResult result =
        runDelivery(createDelivery("s", 1, "ok", "ok").setRebuildUntilOffset(1));

    assertThat(result.getOutputsList())
        .extracting(EventOutput::getSourceOffset)
        .containsExactly(1L);
    assertThat(getChanges(result)).containsExactly("count=2");
  }

  @Test
  void failsAStoredEventWithAnAmbiguousAmount() {
    record Charge(long cents) {}
    Delivery.Builder delivery = createDelivery("s", 1, "charge");
    delivery
        .getEventsBuilder(0)
        .getEventBuilder()
        .setData(ByteString.copyFromUtf8("{\"cents\":500,\"cents\":900}"));

    DeliveryResult result =
        Deliveries.createRunner(
                (event, context) ->
                    context.recordObligation(Obligation.of("p", "t", event.dataAs(Charge.class))),
                cache)
            .runDelivery(delivery.build());

    assertThat(result.getError()).contains("event data, field \"cents\"");
    assertThat(result.getOutputsList()).isEmpty();
  }

  @Test
  void refusesContextAfterItsEvent() {
    runDelivery(createDelivery("s", 1, "ok"));

    assertThatThrownBy(() -> contexts.getFirst().recordObligation(Obligation.of("p", "t", 1)))
        .hasMessageContaining("used after the event at offset 0");
  }

  private DeliveryResult runDelivery(Delivery.Builder delivery) {
    return runner.runDelivery(delivery.build());
  }

  private DeliveryResult runWithoutState(long epoch, long baseEpoch, String type) {
    return runDelivery(
        createDelivery("s", epoch, type).setBaseEpoch(baseEpoch).setStateIncluded(false));
  }

  private static List<String> getChanges(DeliveryResult result) {
    return result.getStateChangesList().stream()
        .map(change -> change.getKey() + "=" + change.getValueJson().toStringUtf8())
        .toList();
  }

  private static long recurse(long depth) {
    return depth == Long.MAX_VALUE ? 0 : 1 + recurse(depth + 1);
  }
}
