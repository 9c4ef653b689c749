package dev.surety.core;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * The settings that tests vary.
 *
 * @param rescanInterval the pause between two passes over the indexes, which repair lost marks
 * @param flushInterval how long changes wait in the write-back buffer, unless it fills first
 * @param dropMark asked for each notification from the state machine; true loses it
 */
public record PartitionSettings(
    Duration rescanInterval, Duration flushInterval, BooleanSupplier dropMark) {
  public static final PartitionSettings DEFAULT =
      new PartitionSettings(Duration.ofSeconds(30), () -> false);

  public PartitionSettings(Duration rescanInterval, BooleanSupplier dropMark) {
    this(rescanInterval, Duration.ofSeconds(5), dropMark);
  }
}
