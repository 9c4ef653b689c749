package dev.surety.core.memory;

/** The division of a node's heap. The pools add up to less than all of it. */
public enum MemoryPool {
  /** Connections that have shown no token yet, and unusually many headers. */
  CONNECTIONS(10),
  /** Requests, from their first byte until their answer. */
  REQUESTS(8),
  /** Pages, from their read until a socket has taken them. */
  RESPONSES(9),
  /** Events on their way to workers, and results on their way to the log. */
  PROCESSING(8),
  /** Calls to providers, and their replies. */
  CALLS(16),
  /** The write buffers of replicas, and the lanes that leaders cache. */
  REPLICAS(9);

  private static final int DENOMINATOR = 64;

  private final int numerator;

  MemoryPool(int numerator) {
    this.numerator = numerator;
  }

  public long getBytes(long heapBytes) {
    return heapBytes / DENOMINATOR * numerator;
  }
}
