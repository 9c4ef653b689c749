package dev.surety.raft.trust;

/** Another process has taken over this replica's node id, so its peers ignore this one. */
public final class SupersededRunException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  SupersededRunException(String nodeId, String peerId) {
    super(
        "another process has started with the node id %s, according to %s; run only one of them"
            .formatted(nodeId, peerId));
  }
}
