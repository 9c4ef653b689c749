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

  long lastRequestNs;

  /** On the node's clock: it claims no slot of this session that is free again by this time. */
  long releasedUntilNs = Timing.DISTANT_PAST;

  IssuerSession(String nodeId, long id) {
    this.nodeId = nodeId;
    this.id = id;
  }

  /** Whether the node may claim a slot that is free again at {@code freeNs} on its clock. */
  boolean mayClaim(long freeNs, long nowNs) {
    return freeNs > releasedUntilNs && nowNs < lastRequestNs + Timing.CLAIM_RETENTION_NS;
  }
}
