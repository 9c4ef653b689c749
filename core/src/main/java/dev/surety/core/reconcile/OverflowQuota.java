package dev.surety.core.reconcile;

import java.util.HashMap;
import java.util.Map;

/**
 * Divides the last slots of a provider's lane table, so that an account or a target whose lanes do
 * not drain cannot exclude the others. An account may hold an eighth as many slots as are free, and
 * a target an eighth of what its account may still take. So each leaves slots for the next.
 */
final class OverflowQuota {
  static final int SLOT_COUNT = 50_000;

  private static final int SHARE_DIVISOR = 8;

  record Owner(String account, String target) {}

  private final Map<String, Integer> countsByAccount = new HashMap<>();
  private final Map<Owner, Integer> countsByOwner = new HashMap<>();
  private final int slotCount;
  private int usedCount;

  OverflowQuota(int slotCount) {
    this.slotCount = slotCount;
  }

  int getUsedCount() {
    return usedCount;
  }

  boolean tryAcquireSlot(Owner owner) {
    int accountLimit = Math.ceilDiv(slotCount - usedCount, SHARE_DIVISOR);
    int accountFreeCount = accountLimit - countsByAccount.getOrDefault(owner.account(), 0);
    if (countsByOwner.getOrDefault(owner, 0) >= Math.ceilDiv(accountFreeCount, SHARE_DIVISOR)) {
      return false;
    }
    addCount(owner, 1);
    return true;
  }

  void releaseSlot(Owner owner) {
    addCount(owner, -1);
    countsByAccount.remove(owner.account(), 0);
    countsByOwner.remove(owner, 0);
  }

  private void addCount(Owner owner, int delta) {
    usedCount += delta;
    countsByAccount.merge(owner.account(), delta, Integer::sum);
    countsByOwner.merge(owner, delta, Integer::sum);
  }
}
