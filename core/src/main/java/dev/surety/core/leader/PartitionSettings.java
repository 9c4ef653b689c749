package dev.surety.core.leader;

import dev.surety.core.memory.PartitionMemory;
import dev.surety.protocol.FeatureVersions;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * The settings that tests vary.
 *
 * @param rescanInterval the pause between two passes over the indexes, which repair lost marks
 * @param flushInterval how long changes wait in the write-back buffer, unless it fills first
 * @param dropMark asked for each notification from the state machine; true loses it
 * @param memory shared by all partitions of the node
 * @param maxLaneCount the capacity of a leader's lane cache, if the node's budget allows it
 * @param minFeatureVersion below which a leader serves nothing; tests lower it to write old data
 */
public record PartitionSettings(
    Duration rescanInterval,
    Duration flushInterval,
    BooleanSupplier dropMark,
    PartitionMemory memory,
    BackfillPace backfillPace,
    int maxLaneCount,
    int minFeatureVersion) {
  /** After a deploy that affects idle streams, {@code pageSize} of them are woken at a time. */
  public record BackfillPace(int pageSize, Duration pageInterval) {
    public static final BackfillPace DEFAULT = new BackfillPace(100, Duration.ofMillis(50));
  }

  public static final int DEFAULT_MAX_LANE_COUNT = 65_536;

  public static final PartitionSettings DEFAULT =
      new PartitionSettings(Duration.ofSeconds(30), () -> false);

  public PartitionSettings(Duration rescanInterval, BooleanSupplier dropMark) {
    this(rescanInterval, Duration.ofSeconds(5), dropMark);
  }

  public PartitionSettings(
      Duration rescanInterval, Duration flushInterval, BooleanSupplier dropMark) {
    this(
        rescanInterval,
        flushInterval,
        dropMark,
        PartitionMemory.createUnlimited(),
        BackfillPace.DEFAULT,
        DEFAULT_MAX_LANE_COUNT,
        FeatureVersions.OLDEST_SERVED);
  }

  public PartitionSettings withMemory(PartitionMemory newMemory) {
    return new PartitionSettings(
        rescanInterval,
        flushInterval,
        dropMark,
        newMemory,
        backfillPace,
        maxLaneCount,
        minFeatureVersion);
  }

  public PartitionSettings withBackfillPace(BackfillPace pace) {
    return new PartitionSettings(
        rescanInterval, flushInterval, dropMark, memory, pace, maxLaneCount, minFeatureVersion);
  }

  public PartitionSettings withMaxLaneCount(int count) {
    return new PartitionSettings(
        rescanInterval, flushInterval, dropMark, memory, backfillPace, count, minFeatureVersion);
  }

  public PartitionSettings withMinFeatureVersion(int version) {
    return new PartitionSettings(
        rescanInterval, flushInterval, dropMark, memory, backfillPace, maxLaneCount, version);
  }
}
