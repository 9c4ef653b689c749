package dev.surety.core;

import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.StateChange;
import dev.surety.protocol.StateEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The rebuild of a rerun also applies the new code to the state of the events that it refuses. The
 * processor charges each order once, and adds a pending fee to its next charge. Version 1 wrongly
 * ignores the orders of type "coupon".
 */
class RerunStateTest extends OperatorTestBase {
  private static final String FEE_KEY = "pending-fee";

  private int version = 1;

  /** The code leaves a fee pending at the orders with a lower number. */
  private int firstOrderWithFee = 1;

  RerunStateTest() {
    deployVersion(version, "order", "coupon", "fee");
    // Version 1 charges the fee with order1. For version 2, order1 is a duplicate of coupon1.
    appendEvents("coupon1", "fee1", "order1", "coupon2");
    runWorker();
    deployVersion(++version, "order", "coupon", "fee");
  }

  @Test
  void chargesAFeeOnceWithoutARerun() {
    appendEvents("order3");
    runWorker();

    assertThat(listChargedItems()).containsExactly("fee", "1", "3");
  }

  @Test
  void chargesAFeeOnceAfterARerun() {
    runAction(BULK_ACTION_RERUN);
    runWorker();
    appendEvents("order3");
    runWorker();

    assertThat(listChargedItems()).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void refusesTheEventsAfterOneThatKeepsItsCharge(int pageLimit) {
    assertThat(sendPages(createBulkRequest(BULK_ACTION_RERUN).setLimit(pageLimit)))
        .containsExactly("later_output", "later_output", "fulfilled", "earlier_output");
    assertThat(listActions("rerun")).isEmpty();
  }

  @Test
  void refusesTheEventsAfterAChargeOfATypeThatTheNewCodeDrops() {
    deployVersion(++version, "coupon", "fee");

    assertThat(runAction(BULK_ACTION_RERUN))
        .containsExactly("later_output", "later_output", "earlier_output");
  }

  @Test
  void recordsTheOverride() {
    overrides = List.of("earlier_output");

    assertThat(runAction(BULK_ACTION_RERUN))
        .containsExactly("later_output", "later_output", "fulfilled", "");
    assertThat(listActions("rerun").getFirst().getOverridesList()).isEqualTo(overrides);
  }

  @Test
  void chargesAFeeOnceAfterARebuildByCodeThatAddsItToAnEarlierCharge() {
    rebuildAndAppendOrder();

    assertThat(listChargedItems()).containsExactly("fee", "1", "3");
  }

  @Test
  @ExpectedToFail(
      value = "The rebuild restores a pending fee that the old code has charged",
      withExceptions = AssertionError.class)
  void chargesAFeeOnceAfterARebuildByCodeThatAddsItToALaterCharge() {
    firstOrderWithFee = 3;
    rebuildAndAppendOrder();

    assertThat(listChargedItems()).doesNotHaveDuplicates();
  }

  private void rebuildAndAppendOrder() {
    fixture.configure(
        next ->
            next.setProcessors(
                0,
                next.getProcessors(0).toBuilder()
                    .setVersion(++version)
                    .setStateVersion(next.getProcessors(0).getStateVersion() + 1)
                    .setOnStateVersionChange(StateChange.STATE_CHANGE_REBUILD)));
    appendEvents("order3");
    runWorker();
  }

  /** Unlike the inherited worker, this one computes its output from the delivered state. */
  @Override
  void answerDelivery() {
    Delivery delivery = fixture.deliveries.removeFirst();
    if (!delivery.getStateIncluded()) {
      throw new IllegalStateException("the delivery lacks its state: " + delivery);
    }
    Map<String, Boolean> state = new HashMap<>();
    for (StateEntry entry : delivery.getStateList()) {
      state.put(entry.getKey(), Boolean.parseBoolean(entry.getValueJson().toStringUtf8()));
    }
    DeliveryResult.Builder result =
        DeliveryResult.newBuilder()
            .setEpoch(delivery.getEpoch())
            .setProcessedCount(delivery.getEventsCount());
    for (DeliveredEvent event : delivery.getEventsList()) {
      EventOutput output = processEvent(event, state);
      if (event.getRerun() || event.getOffset() >= delivery.getRebuildUntilOffset()) {
        result.addOutputs(output);
      }
    }
    state.forEach(
        (key, value) ->
            result
                .addStateChangesBuilder()
                .setKey(key)
                .setValueJson(ByteString.copyFromUtf8(value.toString())));
    fixture.partition.handleDeliveryResult(fixture, result.build());
    fixture.runUntilIdle();
  }

  private EventOutput processEvent(DeliveredEvent event, Map<String, Boolean> state) {
    EventOutput.Builder output = EventOutput.newBuilder().setSourceOffset(event.getOffset());
    String type = event.getEvent().getType();
    String order = event.getEvent().getId().substring(type.length());
    if (type.equals("fee")) {
      state.put(FEE_KEY, true);
    } else if (!(type.equals("coupon") && version == 1) && !state.containsKey(order)) {
      boolean takesFee = Integer.parseInt(order) >= firstOrderWithFee;
      String target = takesFee && state.getOrDefault(FEE_KEY, false) ? "fee+" + order : order;
      output.addObligations(PartitionFixture.createObligation(target));
      state.put(order, true);
      if (takesFee) {
        state.put(FEE_KEY, false);
      }
    }
    return output.build();
  }

  private List<String> listChargedItems() {
    return listCalledTargets().stream().flatMap(target -> Stream.of(target.split("\\+"))).toList();
  }
}
