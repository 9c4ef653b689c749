package dev.surety.protocol;

import java.util.List;

/** Estimates the heap of parsed messages, whose smallest items take 20 times their encoding. */
public final class HeapSizes {
  /** The objects of one output, state entry or attribute. */
  public static final int ITEM_BYTES = 160;

  private HeapSizes() {}

  public static long estimateBytes(Delivery delivery) {
    return delivery.getSerializedSize()
        + (long) ITEM_BYTES * (delivery.getStateCount() + delivery.getEventsCount());
  }

  public static long estimateBytes(DeliveryResult result) {
    return result.getSerializedSize()
        + ITEM_BYTES * (result.getStateChangesCount() + countItems(result.getOutputsList()));
  }

  public static long estimateBytes(Command command) {
    Commit commit = command.getCommit();
    return command.getSerializedSize()
        + ITEM_BYTES * (commit.getStateChangesCount() + countItems(commit.getOutputsList()));
  }

  private static long countItems(List<EventOutput> outputs) {
    long count = 0;
    for (EventOutput output : outputs) {
      count += InputValidator.countOutputs(output);
      for (Event event : output.getEmittedEventsList()) {
        count += event.getAttributesCount();
      }
    }
    return count;
  }
}
