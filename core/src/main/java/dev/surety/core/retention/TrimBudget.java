package dev.surety.core.retention;

/** Bounds what one command reads and deletes, and so the time for which it delays appends. */
final class TrimBudget {
  private static final int MAX_ITEM_COUNT = 512;
  private static final int MAX_BYTES = 256 << 10;

  private int itemCount;
  private long byteCount;

  static TrimBudget createExhausted() {
    var budget = new TrimBudget();
    budget.addCost(MAX_ITEM_COUNT, 0);
    return budget;
  }

  void addCost(int addedItemCount, long addedBytes) {
    itemCount += addedItemCount;
    byteCount += addedBytes;
  }

  long getByteCount() {
    return byteCount;
  }

  boolean isExhausted() {
    return itemCount >= MAX_ITEM_COUNT || byteCount >= MAX_BYTES;
  }
}
