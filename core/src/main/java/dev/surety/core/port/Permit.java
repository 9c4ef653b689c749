package dev.surety.core.port;

import dev.surety.protocol.Evidence;

/** The right to make one call. Its holder ends it with exactly one of cancel and complete. */
public interface Permit {
  /** The call starts now. A log commit may have passed since the grant. */
  void start();

  /** No call was or will be made. */
  void cancel();

  /** The started call ended with {@code evidence}. */
  void complete(Evidence evidence);
}
