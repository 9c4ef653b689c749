package com.example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.surety.testkit.*;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BillingProcessorTest {
  @Test
  void chargesOnceDespiteTimeoutAndEviction() {
    ProcessorTestKit kit = ProcessorTestKit.create(BillingProcessor::new);
    FakeProvider payments = kit.addProvider("payments");
    payments.enqueueReplies(Reply.applied().afterLostResponse());

    kit.append("project-1", "invoice.finalized", new BillingProcessor.Invoice("cus_1", 4200));
    kit.evict();
    kit.advanceTime(Duration.ofMinutes(1));

    assertEquals(1, payments.getEffects().size());
    assertEquals(Optional.of(4200L), kit.getState("project-1", "billing", BillingProcessor.TOTAL_CENTS));
  }
}
