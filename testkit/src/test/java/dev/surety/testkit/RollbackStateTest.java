package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.StateKey;
import dev.surety.testkit.Releases.Release;
import dev.surety.testkit.Releases.SecondBuildOfVersion1;
import dev.surety.testkit.Releases.ThirdBuildOfVersion1;
import dev.surety.testkit.Releases.Version1;
import dev.surety.testkit.Releases.Version2;
import dev.surety.testkit.Releases.Version3;
import dev.surety.testkit.Releases.Version4;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Code changes a state to which another build has added a field, in any order of deploys. */
class RollbackStateTest {
  record OldAccount(long total) {}

  record NewAccount(long total, Object feeCharged) {}

  /** The builds that add the field, revert that, and restore it. */
  record Deploys(
      Function<Processor, Release> add,
      Function<Processor, Release> revert,
      Function<Processor, Release> restore) {}

  private static final StateKey<OldAccount> OLD = StateKey.of("account", OldAccount.class);
  private static final StateKey<NewAccount> NEW = StateKey.of("account", NewAccount.class);
  private static final Processor COUNTER_WITH_FEE =
      (event, context) -> {
        NewAccount account = context.get(NEW).orElse(new NewAccount(0, null));
        if (account.feeCharged() == null) {
          context.recordObligation(Obligation.of("payments", "fee", 0));
        }
        context.set(NEW, new NewAccount(account.total() + 1, true));
      };

  private final ProcessorTestKit kit =
      ProcessorTestKit.create(ProcessorTestKit.DEFAULT_START_TIME, List.of());
  private final FakeProvider payments = kit.addProvider("payments");

  static List<Deploys> listDeploys() {
    return List.of(
        new Deploys(Version2::new, Version3::new, Version4::new),
        new Deploys(Version2::new, Version1::new, Version2::new),
        new Deploys(Version1::new, SecondBuildOfVersion1::new, ThirdBuildOfVersion1::new));
  }

  @ParameterizedTest
  @MethodSource("listDeploys")
  void revertWithoutADeclarationWaitsAndChargesOneFee(Deploys deploys) {
    kit.allowFailures();
    runEvent(deploys.add.apply(COUNTER_WITH_FEE));
    runEvent(deploys.revert.apply(createCounter(OLD)));
    kit.advanceTime(Duration.ofMinutes(1));
    assertThat(kit.getFailures()).singleElement().matches(ProcessorFailure::parked);
    assertThat(kit.getFailures().getFirst().error()).contains("field \"feeCharged\"");

    runEvent(deploys.restore.apply(COUNTER_WITH_FEE));

    assertThat(payments.getEffects()).hasSize(1);
    assertThat(getValue(NEW)).isEqualTo(new NewAccount(3, true));
  }

  @ParameterizedTest
  @MethodSource("listDeploys")
  void revertWithAStableIdentityContinuesAndChargesOneFee(Deploys deploys) {
    runEvent(deploys.add.apply(COUNTER_WITH_FEE));
    runEvent(deploys.revert.apply(createCounter(OLD.withStableIdentity())));
    runEvent(deploys.restore.apply(COUNTER_WITH_FEE));

    assertThat(payments.getEffects()).hasSize(1);
    assertThat(getValue(NEW)).isEqualTo(new NewAccount(3, true));
  }

  @ParameterizedTest
  @MethodSource("listDeploys")
  void declaredRemovalDropsTheField(Deploys deploys) {
    runEvent(deploys.add.apply(COUNTER_WITH_FEE));
    runEvent(deploys.revert.apply(createCounter(OLD.withRemovedFields("feeCharged"))));

    assertThat(getValue(NEW)).isEqualTo(new NewAccount(2, null));
  }

  @Test
  void nextInvoiceIsNotPaidAfterARollback() {
    record OldInvoice(int number) {}
    record NewInvoice(int number, Boolean paid) {}
    StateKey<OldInvoice> oldKey = StateKey.of("invoice", OldInvoice.class);
    StateKey<NewInvoice> newKey = StateKey.of("invoice", NewInvoice.class);
    Function<StateKey<OldInvoice>, Processor> openNextInvoice =
        key ->
            (event, context) ->
                context.set(key, new OldInvoice(context.get(key).orElseThrow().number() + 1));
    kit.allowFailures();
    runEvent(new Version2((event, context) -> context.set(newKey, new NewInvoice(7, true))));

    runEvent(new Version1(openNextInvoice.apply(oldKey)));
    assertThat(getValue(newKey)).isEqualTo(new NewInvoice(7, true));
    assertThat(kit.getFailures().getFirst().error()).contains("field \"paid\"");

    kit.deploy(() -> new Version3(openNextInvoice.apply(oldKey.withStableIdentity("[number]"))));
    kit.advanceTime(Duration.ofMinutes(1)); // The retry waits for the backoff of the first failure.
    assertThat(getValue(newKey)).isEqualTo(new NewInvoice(8, null));
  }

  @Test
  void keepsTheJavaClassesOfAFieldOfASpilledEntryThroughSeveralUpdates() {
    List<Object> fee = List.of(true, 5, 5L, 1.5, "é\uD83D\uDE00", "x".repeat(20_000));
    runEvent(new Version2((event, context) -> context.set(NEW, new NewAccount(1, fee))));

    runEvent(new Version1(createCounter(OLD.withStableIdentity())));
    kit.append("s", "usage", 0);

    assertThat(getValue(NEW)).isEqualTo(new NewAccount(3, fee));
  }

  private static Processor createCounter(StateKey<OldAccount> key) {
    return (event, context) ->
        context.set(key, new OldAccount(context.get(key).orElseThrow().total() + 1));
  }

  private void runEvent(Release release) {
    kit.deploy(() -> release);
    kit.append("s", "usage", 0);
  }

  private <T> T getValue(StateKey<T> key) {
    return kit.getState("s", Releases.ID, key).orElseThrow();
  }
}
