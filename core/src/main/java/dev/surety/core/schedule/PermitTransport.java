package dev.surety.core.schedule;

import dev.surety.protocol.PermitSyncReply;
import dev.surety.protocol.PermitSyncRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link PermitNode} finds and reaches the issuer. Each callback runs exactly once, after the
 * call has returned, and never concurrently with another use of the node.
 */
public interface PermitTransport {
  /** Returns the elected issuer as far as this node knows, or null. */
  @Nullable String getLeaderId();

  /** Reports true if a quorum has confirmed, after this call, that this node leads. */
  void confirmLeadership(Consumer<Boolean> onResult);

  /**
   * Delivers {@code request} to {@link PermitNode#handleRequest} of {@code nodeId}, which may be
   * this node. After an error or a timeout, {@code onReply} receives the default instance.
   */
  void sendRequest(String nodeId, PermitSyncRequest request, Consumer<PermitSyncReply> onReply);
}
