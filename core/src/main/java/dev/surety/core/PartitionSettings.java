package dev.surety.core;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * The settings that tests vary.
 *
 * @param rescanInterval the pause between two passes over the indexes, which repair lost marks
 * @param dropMark asked for each notification from the state machine; true loses it
 */
public record PartitionSettings(Duration rescanInterval, BooleanSupplier dropMark) {
  public static final PartitionSettings DEFAULT =
      new PartitionSettings(Duration.ofSeconds(30), () -> false);
}
