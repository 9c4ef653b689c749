package dev.surety.core.share;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A binary min-heap that removes any element in O(log n), because each stores its own index. */
public final class IndexedHeap<T extends IndexedHeap.Element> {
  /** A member of at most one heap. Its sort key must not change while it is a member. */
  public static class Element {
    int heapIndex = -1;
  }

  private final Comparator<? super T> order;
  private final List<T> elements = new ArrayList<>(0);

  public IndexedHeap(Comparator<? super T> order) {
    this.order = order;
  }

  public int size() {
    return elements.size();
  }

  public boolean isEmpty() {
    return elements.isEmpty();
  }

  public T getFirst() {
    return elements.getFirst();
  }

  public void add(T element) {
    elements.add(element);
    siftUp(element, elements.size() - 1);
  }

  /** Does nothing if {@code element} is in no heap. */
  public void remove(T element) {
    int index = element.heapIndex;
    if (index < 0) {
      return;
    }
    element.heapIndex = -1;
    T last = elements.removeLast();
    if (index < elements.size()) {
      siftUp(last, siftDown(last, index));
    }
  }

  private void siftUp(T element, int startIndex) {
    int index = startIndex;
    while (index > 0 && order.compare(element, elements.get((index - 1) / 2)) < 0) {
      setElement(index, elements.get((index - 1) / 2));
      index = (index - 1) / 2;
    }
    setElement(index, element);
  }

  /** Moves children that precede {@code element} up, and returns the index that they vacate. */
  private int siftDown(T element, int startIndex) {
    int index = startIndex;
    for (int child = 2 * index + 1; child < elements.size(); child = 2 * index + 1) {
      if (child + 1 < elements.size()
          && order.compare(elements.get(child + 1), elements.get(child)) < 0) {
        child++;
      }
      if (order.compare(elements.get(child), element) >= 0) {
        break;
      }
      setElement(index, elements.get(child));
      index = child;
    }
    return index;
  }

  private void setElement(int index, T element) {
    elements.set(index, element);
    element.heapIndex = index;
  }
}
