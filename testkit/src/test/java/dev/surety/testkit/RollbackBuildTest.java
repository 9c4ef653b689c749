package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.StateKey;
import dev.surety.testkit.Releases.SecondBuildOfVersion1;
import dev.surety.testkit.Releases.Version1;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Deploys and rollbacks between two builds that declare the same version. */
class RollbackBuildTest {
  record OldAccount(long total) {}

  record NewAccount(long total, Boolean feeCharged) {}

  private static final StateKey<OldAccount> OLD = StateKey.of("account", OldAccount.class);
  private static final StateKey<NewAccount> NEW = StateKey.of("account", NewAccount.class);
  private static final Duration DELAY = Duration.ofMinutes(1);

  private static final Processor COUNTER =
      (event, context) ->
          context.set(OLD, new OldAccount(context.get(OLD).map(OldAccount::total).orElse(0L) + 1));
  private static final Processor COUNTER_WITH_FEE =
      (event, context) -> {
        NewAccount account = context.get(NEW).orElse(new NewAccount(0, null));
        if (account.feeCharged() == null) {
          context.recordObligation(Obligation.of("payments", "fee", 0));
        }
        context.set(NEW, new NewAccount(account.total() + 1, true));
      };
  private static final Processor CHARGE =
      (event, context) -> context.recordObligation(Obligation.of("payments", "charge", 0));
  private static final Processor RECEIPT_BY_TIMER =
      (event, context) -> {
        if (event.timer().isPresent()) {
          context.recordObligation(Obligation.of("payments", "receipt", 0));
        } else {
          context.setTimer("receipt", event.time().plus(DELAY));
        }
      };

  private final ProcessorTestKit kit =
      ProcessorTestKit.create(ProcessorTestKit.DEFAULT_START_TIME, List.of());
  private final FakeProvider payments = kit.addProvider("payments");

  @Test
  void rollbackKeepsTheStateFieldsOfTheNewerBuild() {
    for (int count = 0; count < 2; count++) {
      kit.deploy(() -> new Version1(COUNTER));
      kit.append("s", "invoice", 0);
      kit.deploy(() -> new SecondBuildOfVersion1(COUNTER_WITH_FEE));
      kit.append("s", "invoice", 0);
    }

    assertThat(listTargets()).containsExactly("fee");
  }

  @Test
  void newBuildRemovesAStateField() {
    kit.deploy(() -> new Version1(COUNTER_WITH_FEE));
    kit.append("s", "invoice", 0);

    kit.deploy(() -> new SecondBuildOfVersion1(COUNTER));
    kit.append("s", "invoice", 0);

    assertThat(kit.getState("s", Releases.ID, NEW)).contains(new NewAccount(2, null));
  }

  @Test
  void timerOfTheNewerBuildWaitsUntilThatReturns() {
    kit.allowFailures();
    rollBackWithPendingTimer(CHARGE);
    assertThat(kit.getFailures()).singleElement().matches(ProcessorFailure::parked);

    kit.deploy(() -> new SecondBuildOfVersion1(RECEIPT_BY_TIMER));

    assertThat(listTargets()).containsExactly("receipt");
    assertThat(kit.getFailures()).isEmpty();
  }

  @Test
  void olderBuildGetsATimerThatItSetsToo() {
    rollBackWithPendingTimer(RECEIPT_BY_TIMER);

    assertThat(listTargets()).containsExactly("receipt");
  }

  private void rollBackWithPendingTimer(Processor olderCode) {
    kit.deploy(() -> new Version1(olderCode));
    kit.deploy(() -> new SecondBuildOfVersion1(RECEIPT_BY_TIMER));
    kit.append("s", "invoice", 0);
    kit.deploy(() -> new Version1(olderCode));
    kit.advanceTime(DELAY.multipliedBy(2));
  }

  private List<String> listTargets() {
    return payments.getEffects().stream().map(Effect::target).toList();
  }
}
