package dev.surety.core.share;

import dev.surety.protocol.StreamUsage;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** What the heaviest streams can be ranked by. */
public enum UsageFigure {
  /** Appended events. */
  EVENTS,
  /** Their size. */
  BYTES,
  /** The time from each delivery to its result. */
  PROCESSING,
  /** Provider calls of every kind. */
  CALLS;

  public double getRate(StreamUsage usage) {
    return switch (this) {
      case EVENTS -> usage.getEventsPerSecond();
      case BYTES -> usage.getBytesPerSecond();
      case PROCESSING -> usage.getProcessingSecondsPerSecond();
      case CALLS -> usage.getCallsPerSecond();
    };
  }

  /** Returns the name of the figure's rate in the API and in metrics. */
  public String getRateName() {
    return switch (this) {
      case EVENTS -> "events_per_second";
      case BYTES -> "bytes_per_second";
      case PROCESSING -> "processing_seconds_per_second";
      case CALLS -> "calls_per_second";
    };
  }

  /** Returns up to {@code maxCount} of the streams that use this figure, the heaviest first. */
  public List<StreamUsage> selectHeaviest(Collection<StreamUsage> usages, int maxCount) {
    return usages.stream()
        .filter(usage -> getRate(usage) > 0)
        .sorted(
            Comparator.comparingDouble(this::getRate)
                .reversed()
                .thenComparing(StreamUsage::getStream))
        .limit(maxCount)
        .toList();
  }

  public static StreamUsage createUsage(String stream, ToDoubleFunction<UsageFigure> getRate) {
    return StreamUsage.newBuilder()
        .setStream(stream)
        .setEventsPerSecond(getRate.applyAsDouble(EVENTS))
        .setBytesPerSecond(getRate.applyAsDouble(BYTES))
        .setProcessingSecondsPerSecond(getRate.applyAsDouble(PROCESSING))
        .setCallsPerSecond(getRate.applyAsDouble(CALLS))
        .build();
  }
}
