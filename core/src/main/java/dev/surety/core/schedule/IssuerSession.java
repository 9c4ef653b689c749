package dev.surety.core.schedule;

import java.util.LinkedHashSet;
import java.util.Set;

/** The issuer's end of one node's session. */
final class IssuerSession {
  final String nodeId;
  final long id;
  final Set<Holder> holders = new LinkedHashSet<>();

  /** The holders that the next reply has a grant for. */
  final Set<Holder> deliveries = new LinkedHashSet<>();

  long nextSequence;
  long roundTripNs;

  /** Without a further request, the node's tokens have expired by this time. */
  long expiryNs;

  IssuerSession(String nodeId, long id) {
    this.nodeId = nodeId;
    this.id = id;
  }
}
