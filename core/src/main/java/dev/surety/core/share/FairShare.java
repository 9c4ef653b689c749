package dev.surety.core.share;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each owner holds of one resource. The owners take turns in proportion to cost, and when the
 * resource is full, the one that holds the most gives way to one that holds less. So one owner can
 * use all of it, and no number of owners can exclude another. Not thread-safe.
 */
public final class FairShare<K, V> {
  /** One holding of an owner. */
  public static final class Item<K, V> {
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

    public V getValue() {
      return value;
    }

    public long getCost() {
      return cost;
    }

    /** Returns the cost of all items of this item's owner. */
    public long getOwnerCost() {
      return owner.cost;
    }
  }

  private static final class Owner<K, V> extends IndexedHeap.Element {
    final K key;
    @Nullable Item<K, V> oldest;
    long cost;

    /** The cost that it may still take in its turn. */
    long credit;

    Owner(K key) {
      this.key = key;
    }
  }

  private final SequencedMap<K, Owner<K, V>> owners = new LinkedHashMap<>();
  private final IndexedHeap<Owner<K, V>> heaviestFirst =
      new IndexedHeap<>(Comparator.comparingLong(owner -> -owner.cost));
  private long totalCost;

  public boolean isEmpty() {
    return owners.isEmpty();
  }

  public int getOwnerCount() {
    return owners.size();
  }

  /** Returns the oldest item's value of each owner, in the order of their turns. */
  public Stream<V> listOldestValues() {
    return owners.values().stream().map(owner -> Objects.requireNonNull(owner.oldest).value);
  }

  public long getTotalCost() {
    return totalCost;
  }

  public long getCost(K key) {
    Owner<K, V> owner = owners.get(key);
    return owner == null ? 0 : owner.cost;
  }

  public Item<K, V> add(K key, V value, long cost) {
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

  public void addCost(Item<K, V> item, long cost) {
    heaviestFirst.remove(item.owner);
    item.cost += cost;
    item.owner.cost += cost;
    totalCost += cost;
    if (item.owner.oldest != null) {
      heaviestFirst.add(item.owner);
    }
  }

  /** Call it once for an item that {@link #poll} has not returned. */
  @SuppressWarnings("ReferenceEquality") // The ring links items by identity.
  public void remove(Item<K, V> item) {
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
  public @Nullable Item<K, V> findHeaviest() {
    return heaviestFirst.isEmpty()
        ? null
        : Objects.requireNonNull(heaviestFirst.getFirst().oldest).previous;
  }

  /** Returns the item that gives way to {@code cost} more for {@code key}, or null if none does. */
  public @Nullable Item<K, V> findVictim(K key, long cost) {
    Item<K, V> heaviest = findHeaviest();
    return heaviest != null && heaviest.owner.cost > getCost(key) + cost ? heaviest : null;
  }

  /** Makes {@code item}, which {@link #findHeaviest} has returned, its owner's oldest. */
  public void skipVictim(Item<K, V> item) {
    item.owner.oldest = item;
  }

  /**
   * Removes the oldest item of the owner whose turn it is (deficit round robin), or returns null.
   *
   * @param quantum the cost that each turn adds to an owner's credit
   */
  public @Nullable V poll(long quantum) {
    while (!owners.isEmpty()) {
      Owner<K, V> owner = owners.firstEntry().getValue();
      Item<K, V> item = Objects.requireNonNull(owner.oldest);
      if (owner.credit + quantum >= item.cost) {
        owner.credit -= item.cost;
        remove(item);
        return item.value;
      }
      owner.credit += quantum;
      owners.putLast(owner.key, owner);
    }
    return null;
  }
}
