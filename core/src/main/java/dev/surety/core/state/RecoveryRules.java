package dev.surety.core.state;

import dev.surety.protocol.OpenObligation;

/** Applies a recovery to each stored obligation when it is read, so that no entry rewrites all. */
@FunctionalInterface
public interface RecoveryRules {
  /** Returns the open obligation {@code stored} as of the last recovery. Changes no state. */
  OpenObligation accountForRecovery(
      PartitionState state, StreamKeys keys, long offset, OpenObligation stored);
}
