package dev.surety.node;

/** A registration is committed in the metadata, but not yet in every partition. */
public final class BarrierTimeoutException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BarrierTimeoutException() {
    super("Some partitions have not committed the registration yet");
  }
}
