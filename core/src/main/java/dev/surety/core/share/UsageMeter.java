package dev.surety.core.share;

import dev.surety.protocol.GetStatisticsRequest;
import dev.surety.protocol.PartitionStatistics;
import dev.surety.protocol.StreamUsage;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Measures what a partition's heaviest streams have used in the last 30 to 60 s of a term. */
@SuppressWarnings("EnumOrdinal") // An index into counts that are never stored.
public final class UsageMeter {
  /** The largest number of streams that a ranking can have. */
  public static final int MAX_RANKED_COUNT = 50;

  private static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(30);
  private static final double SECOND_NS = 1e9;
  private static final int FIGURE_COUNT = UsageFigure.values().length;

  private final LongSupplier clockNs;
  private final long originNs;
  private UsageCounts previous = new UsageCounts(FIGURE_COUNT);
  private UsageCounts current = new UsageCounts(FIGURE_COUNT);
  private long periodIndex;

  public UsageMeter(LongSupplier clockNs) {
    this.clockNs = clockNs;
    originNs = clockNs.getAsLong();
  }

  public void recordAppend(String stream, int eventCount, long byteCount) {
    advancePeriod();
    current.addAmount(stream, UsageFigure.EVENTS.ordinal(), eventCount);
    current.addAmount(stream, UsageFigure.BYTES.ordinal(), byteCount);
  }

  /** Counts a delivery that was sent at {@code sentNs}, and has ended now. */
  public void recordDelivery(String stream, long sentNs) {
    long durationNs = originNs + advancePeriod() - sentNs;
    current.addAmount(stream, UsageFigure.PROCESSING.ordinal(), durationNs);
  }

  public void recordCall(String stream) {
    advancePeriod();
    current.addAmount(stream, UsageFigure.CALLS.ordinal(), 1);
  }

  public void addStatistics(GetStatisticsRequest request, PartitionStatistics.Builder statistics) {
    if (request.getTopStreamCount() <= 0) {
      return;
    }
    long ageNs = advancePeriod();
    double seconds = Math.max(1, (ageNs - Math.max(0, periodIndex - 1) * PERIOD_NS) / SECOND_NS);
    List<StreamUsage> usages =
        Stream.concat(previous.getStreams().stream(), current.getStreams().stream())
            .filter(stream -> stream.startsWith(request.getTopStreamPrefix()))
            .distinct()
            .map(stream -> createUsage(stream, seconds, figure -> getAmount(stream, figure)))
            .toList();
    Arrays.stream(UsageFigure.values())
        .flatMap(figure -> figure.selectHeaviest(usages, request.getTopStreamCount()).stream())
        .distinct()
        .forEach(statistics::addTopStreams);
    statistics.setTotalUsage(createUsage("", seconds, this::getTotal));
  }

  private long getAmount(String stream, UsageFigure figure) {
    return previous.getAmount(stream, figure.ordinal())
        + current.getAmount(stream, figure.ordinal());
  }

  private long getTotal(UsageFigure figure) {
    return previous.getTotal(figure.ordinal()) + current.getTotal(figure.ordinal());
  }

  private static StreamUsage createUsage(
      String stream, double seconds, ToLongFunction<UsageFigure> getAmount) {
    return UsageFigure.createUsage(
        stream,
        figure ->
            getAmount.applyAsLong(figure)
                / (figure == UsageFigure.PROCESSING ? seconds * SECOND_NS : seconds));
  }

  /** Returns the time since construction. */
  private long advancePeriod() {
    long ageNs = clockNs.getAsLong() - originNs;
    long index = ageNs / PERIOD_NS;
    if (index > periodIndex) {
      previous = index == periodIndex + 1 ? current : new UsageCounts(FIGURE_COUNT);
      current = new UsageCounts(FIGURE_COUNT);
      periodIndex = index;
    }
    return ageNs;
  }
}
