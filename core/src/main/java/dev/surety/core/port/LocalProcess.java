package dev.surety.core.port;

import dev.surety.protocol.Sender;
import java.util.function.Predicate;

/**
 * The node's process as a sender of requests. The first three components are those of {@link
 * Sender}.
 *
 * @param hasExited whether there is proof that the process of a sender with another boot id has
 *     exited. That this process has the same node id is no proof: the other one may be suspended.
 */
public record LocalProcess(
    long bootId, long pidNamespaceId, long pid, Predicate<Sender> hasExited) {
  /** Creates a process that no other can look up by its pid. */
  public LocalProcess(long bootId, Predicate<Sender> hasExited) {
    this(bootId, 0, 0, hasExited);
  }

  public Sender createSender(String nodeId, long term) {
    return Sender.newBuilder()
        .setNodeId(nodeId)
        .setBootId(bootId)
        .setTerm(term)
        .setPidNamespaceId(pidNamespaceId)
        .setPid(pid)
        .build();
  }
}
