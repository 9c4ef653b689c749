package dev.surety.node.partition;

import com.google.protobuf.ByteString;
import dev.surety.core.partition.DeferredEntries;
import dev.surety.node.storage.SpoolFile;
import dev.surety.protocol.FlushedChanges;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's change sets that a replica has not reached, for example because it is copying a
 * snapshot. The first ones are on the heap and offered to the partition, and the others wait in a
 * file. If one is lost, the partition applies its entries. Belongs to the partition's thread.
 */
final class ChangeQueue {
  /** A replica that has not reached a change set after this long has stopped or was removed. */
  static final long EXPIRY_NS = Duration.ofMinutes(5).toNanos();

  static final int MAX_ITEM_COUNT = 4096;

  private static final class Item {
    final long arrivalNs;

    /** Lacks its changes while they are in the file, or if they are lost. */
    FlushedChanges changes;

    @Nullable CompletableFuture<SpoolFile.Extent> extent;
    boolean isLoading;
    boolean isOffered;

    Item(FlushedChanges changes, long arrivalNs) {
      this.changes = changes;
      this.arrivalNs = arrivalNs;
    }
  }

  private final Executor partitionThread;
  private final Supplier<SpoolFile> createFile;
  private final Consumer<FlushedChanges> offerChanges;
  private final Deque<Item> items = new ArrayDeque<>();
  private @Nullable SpoolFile file;

  /**
   * @param partitionThread calls {@link #offerNextChanges} after each task
   */
  ChangeQueue(
      Executor partitionThread,
      Supplier<SpoolFile> createFile,
      Consumer<FlushedChanges> offerChanges) {
    this.partitionThread = partitionThread;
    this.createFile = createFile;
    this.offerChanges = offerChanges;
  }

  /** The result completes, on any thread, once the queue can take the next changes. */
  CompletableFuture<?> addChanges(FlushedChanges changes, long nowNs) {
    // Such items have overtaken these changes, or are from the log before a forced recovery.
    while (!items.isEmpty()
        && items.getLast().changes.getAppliedIndex() > changes.getAppliedIndex()) {
      items.removeLast();
    }
    if (items.size() == MAX_ITEM_COUNT) {
      return CompletableFuture.completedFuture(null);
    }
    var item = new Item(changes, nowNs);
    items.addLast(item);
    if (items.size() <= DeferredEntries.MAX_WAITING_CHANGES_COUNT
        || changes.getChanges().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (file == null) {
      file = createFile.get();
    }
    item.changes = changes.toBuilder().clearChanges().build();
    item.extent = file.appendBytes(changes.getChanges());
    return item.extent;
  }

  /** Drops the changes up to {@code appliedIndex}, and offers those that take their position. */
  void offerNextChanges(long appliedIndex, long nowNs) {
    if (!items.isEmpty() && nowNs - items.getFirst().arrivalNs > EXPIRY_NS) {
      items.clear();
    }
    while (!items.isEmpty() && items.getFirst().changes.getAppliedIndex() <= appliedIndex) {
      Item passed = items.removeFirst();
      // A new leader's first message has no changes, and tells the partition to expect the next.
      if (!passed.isOffered && passed.changes.getAppliedIndex() == appliedIndex) {
        offerChanges.accept(passed.changes);
      }
    }
    if (!items.isEmpty()) {
      offerFirstItems();
    }
    if (file != null
        && items.size() <= DeferredEntries.MAX_WAITING_CHANGES_COUNT
        && items.stream().allMatch(item -> item.extent == null)) {
      file.close();
      file = null;
    }
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  /** For a partition that has replaced its store, and with it the changes that it was offered. */
  void repeatOffers() {
    items.forEach(item -> item.isOffered = false);
  }

  private void offerFirstItems() {
    int remainingCount = DeferredEntries.MAX_WAITING_CHANGES_COUNT;
    for (Item item : items) {
      if (remainingCount-- == 0 || item.isLoading) {
        return;
      }
      if (item.extent != null) {
        loadChanges(item, item.extent);
        return;
      }
      if (!item.isOffered) {
        item.isOffered = true;
        offerChanges.accept(item.changes);
      }
    }
  }

  private void loadChanges(Item item, CompletableFuture<SpoolFile.Extent> extent) {
    item.isLoading = true;
    var _ =
        extent
            .thenCompose(SpoolFile.Extent::readBytes)
            .exceptionally(_ -> ByteString.EMPTY)
            .thenAcceptAsync(
                bytes -> {
                  item.changes = item.changes.toBuilder().setChanges(bytes).build();
                  item.extent = null;
                  item.isLoading = false;
                },
                partitionThread);
  }
}
