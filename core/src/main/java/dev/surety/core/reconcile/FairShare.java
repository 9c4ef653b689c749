package dev.surety.core.reconcile;

import dev.surety.core.schedule.IndexedHeap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What each owner holds of one resource, and which owner holds the most. Not thread-safe. */
final class FairShare<K, V> {
  /** One holding of an owner. */
  static final class Item<K, V> {
    private final Owner<K, V> owner;
    private final V value;
    private long cost;

    // The owner's items form a ring, in the order of their arrival.
    private Item<K, V> previous = this;
    private Item<K, V> next = this;

    private Item(Owner<K, V> owner, V value) {
      this.owner = owner;
      this.value = value;
    }

    V getValue() {
      return value;
    }

    /** Returns the cost of all items of this item's owner. */
    long getOwnerCost() {
      return owner.cost;
    }
  }

  private static final class Owner<K, V> extends IndexedHeap.Element {
    final K key;
    @Nullable Item<K, V> oldest;
    long cost;

    Owner(K key) {
      this.key = key;
    }
  }

  private final Map<K, Owner<K, V>> owners = new HashMap<>();
  private final IndexedHeap<Owner<K, V>> heaviestFirst =
      new IndexedHeap<>(Comparator.comparingLong(owner -> -owner.cost));
  private long totalCost;

  long getTotalCost() {
    return totalCost;
  }

  long getCost(K key) {
    Owner<K, V> owner = owners.get(key);
    return owner == null ? 0 : owner.cost;
  }

  Item<K, V> add(K key, V value, long cost) {
    Owner<K, V> owner = owners.computeIfAbsent(key, Owner::new);
    var item = new Item<>(owner, value);
    Item<K, V> oldest = owner.oldest;
    if (oldest == null) {
      owner.oldest = item;
    } else {
      item.next = oldest;
      item.previous = oldest.previous;
      oldest.previous.next = item;
      oldest.previous = item;
    }
    addCost(item, cost);
    return item;
  }

  private void addCost(Item<K, V> item, long cost) {
    heaviestFirst.remove(item.owner);
    item.cost += cost;
    item.owner.cost += cost;
    totalCost += cost;
    if (item.owner.oldest != null) {
      heaviestFirst.add(item.owner);
    }
  }

  @SuppressWarnings("ReferenceEquality") // The ring links items by identity.
  void remove(Item<K, V> item) {
    Owner<K, V> owner = item.owner;
    if (item.next == item) {
      owner.oldest = null;
      owners.remove(owner.key);
    } else if (owner.oldest == item) {
      owner.oldest = item.next;
    }
    item.previous.next = item.next;
    item.next.previous = item.previous;
    addCost(item, -item.cost);
  }

  /** Returns the newest item of the owner that holds the most, or null if there is none. */
  @Nullable Item<K, V> findHeaviest() {
    return heaviestFirst.isEmpty()
        ? null
        : Objects.requireNonNull(heaviestFirst.getFirst().oldest).previous;
  }

  /** Makes {@code item}, which {@link #findHeaviest} has returned, its owner's oldest. */
  void skipVictim(Item<K, V> item) {
    item.owner.oldest = item;
  }
}
