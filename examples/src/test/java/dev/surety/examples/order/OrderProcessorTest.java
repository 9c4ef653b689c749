package dev.surety.examples.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.examples.order.OrderProcessor.Stage;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.testkit.Effect;
import dev.surety.testkit.FakeProvider;
import dev.surety.testkit.ProcessorTestKit;
import dev.surety.testkit.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OrderProcessorTest {
  private static final Order ORDER =
      new Order("o1", "cus_1", 4200, "usd", "pm_1", "ubuntu", "general");

  private final ProcessorTestKit kit = ProcessorTestKit.create(OrderProcessor::new);
  private final FakeProvider payments = kit.addProvider("payments");
  private final FakeProvider refunds = kit.addProvider("refunds");
  private final FakeProvider sandboxes = kit.addProvider("sandboxes");
  private final FakeProvider chat = kit.addProvider("chat");

  @Test
  void chargesThenProvisionsThenNotifies() {
    sandboxes.enqueueReplies(Reply.applied().afterPending(Duration.ofSeconds(30)));

    placeOrder();
    assertThat(payments.getEffects()).extracting(Effect::target).containsExactly("cus_1");
    assertThat(getMessages()).isEmpty();
    kit.evict();
    kit.advanceTime(Duration.ofMinutes(2));

    assertThat(sandboxes.getEffects()).hasSize(1);
    assertThat(getMessages()).containsExactly("general: Order o1 is ready");
    assertThat(refunds.getEffects()).isEmpty();
  }

  @Test
  void chargesOnceDespiteTimeoutAndRepeatedOrder() {
    payments.enqueueReplies(Reply.applied().afterLostResponse());

    placeOrder();
    kit.evict();
    kit.advanceTime(Duration.ofMinutes(1));
    placeOrder();

    assertThat(payments.getEffects()).hasSize(1);
    assertThat(getStage()).isEqualTo(Stage.COMPLETED);
  }

  @Test
  void declinedChargeProvisionsNothing() {
    payments.enqueueReplies(Reply.declined("insufficient funds"));

    placeOrder();

    assertThat(sandboxes.getCallCount()).isZero();
    assertThat(getMessages())
        .containsExactly("general: Order o1 was not charged: insufficient funds");
  }

  @Test
  void refundsWhenProvisioningIsDeclined() {
    payments.enqueueReplies(Reply.applied(Map.of("id", "pi_1")));
    sandboxes.enqueueReplies(Reply.declined("no capacity"));

    placeOrder();

    assertThat(refunds.getEffects())
        .extracting(effect -> effect.payloadAs(Object.class))
        .containsExactly(Map.of("payment_intent", "pi_1", "amount_cents", 4200));
    assertThat(getMessages()).containsExactly("general: Order o1 was refunded");
  }

  @Test
  void refundsWhenProvisioningExpires() {
    sandboxes.pause();

    placeOrder();
    kit.advanceTime(Duration.ofMinutes(14));
    assertThat(refunds.getEffects()).isEmpty();
    kit.advanceTime(Duration.ofMinutes(2));
    sandboxes.resume();

    assertThat(refunds.getEffects()).hasSize(1);
    assertThat(sandboxes.getEffects()).isEmpty();
    assertThat(getStage()).isEqualTo(Stage.CANCELLED);
  }

  @Test
  void unknownOutcomeGoesToOperationsWithoutRefund() {
    sandboxes.enqueueReplies(Reply.neverAnswered());

    placeOrder();
    kit.advanceTime(FakeProvider.DOUBT_TIMEOUT.plusHours(1));

    assertThat(refunds.getCallCount()).isZero();
    assertThat(getMessages())
        .singleElement()
        .asString()
        .startsWith(OrderProcessor.OPERATIONS_CHANNEL + ": Order o1 needs a decision")
        .endsWith("at sandboxes is unknown");
  }

  @Test
  void failedRefundGoesToOperations() {
    sandboxes.enqueueReplies(Reply.declined("no capacity"));
    refunds.enqueueReplies(Reply.invalid("no such payment"));

    placeOrder();

    assertThat(getStage()).isEqualTo(Stage.ESCALATED);
    assertThat(getMessages()).singleElement().asString().contains("no such payment");
  }

  @Test
  void incompleteOrderFailsBeforeAnyCharge() {
    Map<String, Object> order = Map.of("order_id", "o1", "amount_cents", 100);

    assertThatThrownBy(() -> kit.append("project", "order.placed", order))
        .hasMessageContaining("customer_id: is required");
    assertThat(payments.getCallCount()).isZero();
  }

  @Test
  void resubmittedSandboxIsNotTakenForTheRefund() {
    sandboxes.enqueueReplies(Reply.declined("no capacity"));
    refunds.pause();
    placeOrder();
    kit.deploy(ResubmittingProcessor::new);

    kit.append("project", "resubmit", 0);

    assertThat(getStage()).isEqualTo(Stage.ESCALATED);
    assertThat(getMessages()).singleElement().asString().contains("needs a decision");
  }

  /** Records the sandbox again, as an operator's resubmit does. */
  @ProcessorSpec(
      id = OrderProcessor.ID,
      start = StartPosition.LATEST,
      version = 2,
      eventTypes = {"resubmit", Outcome.EVENT_TYPE})
  private static final class ResubmittingProcessor implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      if (event.type().equals("resubmit")) {
        context.recordObligation(Obligation.of("sandboxes", "o1", 0).withTag("o1"));
      } else {
        new OrderProcessor().process(event, context);
      }
    }
  }

  private void placeOrder() {
    kit.append("project", "order.placed", ORDER);
  }

  private Stage getStage() {
    return kit.getState("project", "order", OrderProcessor.PROGRESS.forId("o1"))
        .orElseThrow()
        .stage();
  }

  private List<String> getMessages() {
    return chat.getEffects().stream()
        .map(effect -> effect.target() + ": " + effect.payload().get("text").asText())
        .toList();
  }
}
