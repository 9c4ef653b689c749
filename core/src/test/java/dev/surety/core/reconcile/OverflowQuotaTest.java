package dev.surety.core.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.reconcile.OverflowQuota.Owner;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class OverflowQuotaTest {
  private final OverflowQuota quota = new OverflowQuota(OverflowQuota.SLOT_COUNT);

  @Test
  void admitsAnAccountAfterFiftyOthersHaveReachedTheirLimits() {
    for (int count = 0; count < 50; count++) {
      String account = "blocked-" + count;
      acquireAllSlots(index -> new Owner(account, "target-" + index));
    }

    assertThat(quota.tryAcquireSlot(new Owner("healthy", "target-0"))).isTrue();
  }

  @Test
  void admitsATargetAfterFortyOthersOfItsAccountHaveReachedTheirLimits() {
    for (int count = 0; count < 40; count++) {
      var owner = new Owner("", "blocked-" + count);
      acquireAllSlots(index -> owner);
    }

    assertThat(quota.tryAcquireSlot(new Owner("", "healthy"))).isTrue();
  }

  @Test
  void limitsTheTotalAndReusesAReleasedSlot() {
    assertThat(acquireAllSlots(index -> new Owner("account-" + index, "t")))
        .isEqualTo(OverflowQuota.SLOT_COUNT);
    var owner = new Owner("account-0", "t");

    quota.releaseSlot(owner);

    assertThat(acquireAllSlots(index -> owner)).isEqualTo(1);
  }

  private int acquireAllSlots(IntFunction<Owner> createOwner) {
    int count = 0;
    while (quota.tryAcquireSlot(createOwner.apply(count))) {
      count++;
    }
    return count;
  }
}
