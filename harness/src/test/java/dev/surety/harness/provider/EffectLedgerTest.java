package dev.surety.harness.provider;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.provider.EffectLedger.State;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EffectLedgerTest {
  private static final Effect EFFECT = Effect.ofKey("key");
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private final List<Result> log = new ArrayList<>();
  private long nowMs = 1_000_000;

  @Test
  void appliesARepeatedKeyTwiceWithoutKeyRetention() {
    EffectLedger ledger = createLedger(MockContract.CHAT);
    ledger.commit(EFFECT, NO_DEADLINE, false);
    ledger.commit(EFFECT, NO_DEADLINE, false);
    assertThat(log).containsExactly(Result.APPLIED, Result.APPLIED);
  }

  @Test
  void prunesAKeyAfterItsRetention() {
    EffectLedger ledger = createLedger(MockContract.PAYMENTS);
    ledger.commit(EFFECT, NO_DEADLINE, false);
    nowMs += MockContract.PAYMENTS.keyRetentionMs();
    assertThat(ledger.commit(EFFECT, NO_DEADLINE, false).state()).isEqualTo(State.APPLIED);
    assertThat(log).containsExactly(Result.APPLIED);
    nowMs++;
    assertThat(ledger.lookUp("key", 0).state()).isEqualTo(State.APPLIED);
    ledger.commit(EFFECT, NO_DEADLINE, false);
    assertThat(log).containsExactly(Result.APPLIED, Result.APPLIED);
  }

  @Test
  void showsEachStateOnlyAfterTheLag() {
    EffectLedger ledger = createLedger(MockContract.SANDBOXES);
    assertThat(ledger.commit(EFFECT, NO_DEADLINE, false).state()).isEqualTo(State.PENDING);
    nowMs += 500;
    ledger.finish(EFFECT, false);
    nowMs += 499;
    assertThat(ledger.lookUp("key", 1_000).state()).isEqualTo(State.ABSENT);
    nowMs += 500;
    assertThat(ledger.lookUp("key", 1_000).state()).isEqualTo(State.PENDING);
    nowMs++;
    assertThat(ledger.lookUp("key", 1_000).state()).isEqualTo(State.APPLIED);
  }

  @Test
  void refusesACommitAfterItsDeadline() {
    EffectLedger ledger = createLedger(MockContract.CHAT);
    assertThat(ledger.commit(EFFECT, nowMs - 1, false).state()).isEqualTo(State.ABSENT);
    assertThat(log).isEmpty();
    assertThat(ledger.commit(EFFECT, nowMs, false).state()).isEqualTo(State.APPLIED);
  }

  @Test
  void barsAnAbortedKeyForGood() {
    EffectLedger ledger = createLedger(MockContract.PAYMENTS);
    assertThat(ledger.abort("key").state()).isEqualTo(State.ABORTED);
    nowMs += 2 * MockContract.PAYMENTS.keyRetentionMs();
    assertThat(ledger.commit(EFFECT, NO_DEADLINE, false).state()).isEqualTo(State.ABORTED);
    assertThat(log).containsExactly(Result.ABORTED);
  }

  @Test
  void reportsAnEffectInsteadOfAbortingIt() {
    EffectLedger ledger = createLedger(MockContract.PAYMENTS);
    ledger.commit(EFFECT, NO_DEADLINE, false);
    assertThat(ledger.abort("key").state()).isEqualTo(State.APPLIED);
  }

  @Test
  void neverAppliesADeclinedKey() {
    EffectLedger ledger = createLedger(MockContract.CHAT);
    ledger.commit(EFFECT, NO_DEADLINE, true);
    assertThat(ledger.commit(EFFECT, NO_DEADLINE, false).state()).isEqualTo(State.DECLINED);
    assertThat(log).doesNotContain(Result.APPLIED);
  }

  private EffectLedger createLedger(MockContract contract) {
    return new EffectLedger(contract, () -> nowMs, (result, _) -> log.add(result));
  }
}
