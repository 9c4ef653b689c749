package dev.surety.core.schedule;

import dev.surety.protocol.Member;
import dev.surety.protocol.PermitSyncReply;
import dev.surety.protocol.PermitSyncRequest;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link PermitNode} finds and reaches the issuer. Each callback runs exactly once, after the
 * call has returned, and never concurrently with another use of the node.
 */
public interface PermitTransport {
  /** Returns the elected issuer as far as this node knows, or null. */
  @Nullable String getLeaderId();

  /** Returns the term in which this node leads, or 0. */
  long getLeaderTerm();

  /** Returns the members, with every change that committed before the last confirmation started. */
  List<Member> getMembers();

  /**
   * Sets {@code permit_lease_ms} of every member, if this node leads in {@code term}. Reports true
   * once that is committed and in {@link #getMembers}, and false if the result is unknown. Even
   * then, a write never commits after a later write or a later term's confirmation.
   */
  void recordLease(long term, int leaseMs, Consumer<Boolean> onResult);

  /** Reports true if a quorum has confirmed, after this call, that this node leads. */
  void confirmLeadership(Consumer<Boolean> onResult);

  /**
   * Delivers {@code request} to {@link PermitNode#handleRequest} of {@code nodeId}, which may be
   * this node. After an error or a timeout, {@code onReply} receives the default instance.
   */
  void sendRequest(String nodeId, PermitSyncRequest request, Consumer<PermitSyncReply> onReply);
}
