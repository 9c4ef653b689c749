package dev.surety.core.schedule;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Runs the properties of {@link SchedulingPropertyTest} on a range of seeds, outside CI. */
public final class SchedulingSeedSearch {
  private SchedulingSeedSearch() {}

  /** The arguments are the first seed and the number of seeds. */
  public static void main(String[] arguments) {
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    var test = new SchedulingPropertyTest();
    int failureCount =
        searchSeeds("liveness", test::noLaneIsStrandedByAnyMixOfFaults, firstSeed, seedCount)
            + searchSeeds(
                "limits", test::limitsHoldThroughFailoversAndMessageLoss, firstSeed, seedCount);
    System.exit(failureCount == 0 ? 0 : 1);
  }

  private static int searchSeeds(String name, LongConsumer property, long firstSeed, long count) {
    var failureCount = new AtomicInteger();
    var finishedCount = new AtomicInteger();
    LongStream.range(firstSeed, firstSeed + count)
        .parallel()
        .forEach(
            seed -> {
              try {
                property.accept(seed);
              } catch (AssertionError | RuntimeException e) {
                failureCount.incrementAndGet();
                System.out.printf("%s: seed %d failed: %s%n", name, seed, e);
              }
              int finished = finishedCount.incrementAndGet();
              if (finished % 1000 == 0 || finished == count) {
                System.out.printf("%s: %d seeds, %d failed%n", name, finished, failureCount.get());
              }
            });
    return failureCount.get();
  }
}
