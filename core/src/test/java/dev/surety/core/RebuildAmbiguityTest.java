package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.StateChange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Shows why the user must declare that a rebuild leaves no completed work pending: a rebuild that
 * repeats a fee and one that recovers a lost fee can be identical for the runtime.
 */
class RebuildAmbiguityTest {
  private static final int FEE_AMOUNT = 10;
  private static final int FIRST_CHARGE_AMOUNT = 110;

  /** With a price of 110, the replayed output equals the stored one. With 100, it differs. */
  @ParameterizedTest
  @ValueSource(ints = {100, 110})
  void repeatedFeeAndRecoveredFeeHaveEqualOutputsAndStores(int newPrice) {
    var repeated = new Execution(/* oldCodeChargesFee= */ true, newPrice);
    var recovered = new Execution(/* oldCodeChargesFee= */ false, newPrice);

    assertThat(repeated.chargedFeeAmount).isEqualTo(2 * FEE_AMOUNT);
    assertThat(recovered.chargedFeeAmount).isEqualTo(FEE_AMOUNT);
    assertThat(recovered.listCalledTargets())
        .containsExactly("charge-" + FIRST_CHARGE_AMOUNT, "charge-" + (newPrice + FEE_AMOUNT));
    assertThat(recovered.replayedTargets).containsExactly("charge-" + newPrice);
    assertThat(repeated.replayedTargets).isEqualTo(recovered.replayedTargets);
    assertThat(repeated.results).isEqualTo(recovered.results);
    assertThat(repeated.fixture.dumpStore()).isEqualTo(recovered.fixture.dumpStore());
  }

  /** Version 1 clears the pending fee at order1. Version 2 leaves it to order2. */
  private static final class Execution extends OperatorTestBase {
    final List<DeliveryResult> results = new ArrayList<>();

    /** Of the outputs that a worker discards during a rebuild. */
    final List<String> replayedTargets = new ArrayList<>();

    int chargedFeeAmount;
    private int price;
    private boolean chargesFee;
    private boolean isRebuilt;

    Execution(boolean oldCodeChargesFee, int newPrice) {
      chargesFee = oldCodeChargesFee;
      price = FIRST_CHARGE_AMOUNT - (chargesFee ? FEE_AMOUNT : 0);
      deployVersion(1, "fee", "order");
      appendEvents("fee1", "order1");
      runWorker();

      chargesFee = true;
      price = newPrice;
      isRebuilt = true;
      fixture.configure(
          next ->
              next.setProcessors(
                  0,
                  next.getProcessors(0).toBuilder()
                      .setVersion(2)
                      .setStateVersion(next.getProcessors(0).getStateVersion() + 1)
                      .setOnStateVersionChange(StateChange.STATE_CHANGE_REBUILD)));
      appendEvents("order2");
      runWorker();
    }

    @Override
    void answerDelivery() {
      Delivery delivery = fixture.deliveries.removeFirst();
      assertThat(delivery.getStateIncluded()).isTrue();
      int pendingFee =
          delivery.getStateCount() == 0
              ? 0
              : Integer.parseInt(delivery.getState(0).getValueJson().toStringUtf8());
      DeliveryResult.Builder result =
          DeliveryResult.newBuilder()
              .setEpoch(delivery.getEpoch())
              .setProcessedCount(delivery.getEventsCount());
      for (DeliveredEvent event : delivery.getEventsList()) {
        if (event.getEvent().getType().equals("fee")) {
          pendingFee += FEE_AMOUNT;
          continue;
        }
        int clearedFee = isRebuilt && event.getEvent().getId().equals("order1") ? 0 : pendingFee;
        pendingFee -= clearedFee;
        int includedFee = chargesFee ? clearedFee : 0;
        String target = "charge-" + (price + includedFee);
        if (event.getOffset() < delivery.getRebuildUntilOffset()) {
          replayedTargets.add(target);
        } else {
          chargedFeeAmount += includedFee;
          result.addOutputs(
              EventOutput.newBuilder()
                  .setSourceOffset(event.getOffset())
                  .addObligations(PartitionFixture.createObligation(target)));
        }
      }
      result
          .addStateChangesBuilder()
          .setKey("pending-fee")
          .setValueJson(ByteString.copyFromUtf8(Integer.toString(pendingFee)));
      results.add(result.build());
      fixture.partition.handleDeliveryResult(fixture, results.getLast());
      fixture.runUntilIdle();
    }
  }
}
