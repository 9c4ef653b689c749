package dev.surety.core.memory;

import dev.surety.protocol.ResourceBudget;

/**
 * The share of a node's heap that each kind of queue may hold. The shares add up to more than the
 * heap, because a request is counted at each stage and the sizes of calls are upper estimates.
 */
public enum HeapShare {
  /** The body of one append, of which a node holds several copies. */
  ONE_APPEND(1),
  HTTP_REQUESTS(3),
  /** Applies to pages, and again to what sockets have not taken of all other output. */
  HTTP_RESPONSES(6),
  /** The objects of the headers beyond a request's usual number. */
  HTTP_HEADERS(2),
  /** The buffers of the connections that have shown no token yet. */
  ANONYMOUS_CONNECTIONS(16),
  /** Requests on their way to a leader, and the ones that other nodes forwarded here. */
  ROUTED_REQUESTS(6),
  /** Pages that are being read, which are then counted as responses. */
  READS(4),
  /** Deliveries that a worker's socket has not taken yet. */
  DELIVERIES(2),
  /** Large states that are being read for a delivery. */
  STATE_LOADS(4),
  /** Results and evidence, from their arrival until their log entry is applied. */
  COMMANDS(3),
  /** The parsed outputs of one message of a worker. */
  ONE_WORKER_MESSAGE(8),
  PROVIDER_CALLS(16),
  /** The lanes that leaders track beyond each provider's fixed part. */
  EXTRA_LANES(8),
  MEDIUM_REPLIES(4),
  LARGE_REPLIES(8),
  /** The unsent requests to one peer. */
  PEER_SEND_BUFFER(4),
  /** The open write buffers of all replicas. Their other buffers and caches follow this size. */
  WRITE_BUFFERS(3);

  private static final int DENOMINATOR = 64;

  private final int numerator;

  HeapShare(int numerator) {
    this.numerator = numerator;
  }

  public long getBytes(long heapBytes) {
    return heapBytes / DENOMINATOR * numerator;
  }

  public ResourceBudget createBudget(long heapBytes) {
    return new ResourceBudget(getBytes(heapBytes));
  }
}
