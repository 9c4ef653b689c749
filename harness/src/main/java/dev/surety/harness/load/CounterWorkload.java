package dev.surety.harness.load;

import java.util.stream.Collectors;

/** Turns events for the workspace processor into events for the counter processors. */
public final class CounterWorkload {
  public static final String EVENT_TYPE = "counters.changed";
  public static final int PROCESSOR_COUNT = 16;

  /** With its count of events, a processor has 150 state keys. */
  private static final int COUNTER_COUNT = 149;

  private static final int MAX_COUNTER_VALUE = 99;

  private CounterWorkload() {}

  public static Workload convertEvents(Workload source) {
    return index -> {
      LoadEvent event = source.createEvent(index);
      return new LoadEvent(event.stream(), EVENT_TYPE, event.data());
    };
  }

  /** Every event of {@code source}, which is for the relay, sets every counter. */
  public static Workload createStates(long seed, Workload source) {
    return index -> {
      LoadEvent event = source.createEvent(index);
      String fields =
          EventData.createRandom(seed, index)
              .ints(COUNTER_COUNT, 0, MAX_COUNTER_VALUE + 1)
              .mapToObj(Integer::toString)
              .collect(Collectors.joining(",", "{\"block_ms\":0,\"counters\":[", "],"));
      return new LoadEvent(event.stream(), EVENT_TYPE, fields + event.data().substring(1));
    };
  }
}
