package dev.surety.node;

/** Ends a node that cannot continue safely. Its disk is consistent, as after a power loss. */
public interface FailureHandler {
  /** May be called from any thread, more than once, and may return. */
  void failNode(String reason, Throwable cause);
}
