package dev.surety.harness.load;

import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns events for the relay processor into events for the workspace processor. */
public final class WorkspaceWorkload {
  /** How long a handler blocks in production, if it does. */
  private static final int BLOCK_MS = 50;

  private static final String EVENT_TYPE = "workspace.changed";
  private static final int MIN_STATE_BYTES = 256;
  private static final int MAX_STATE_BYTES = 8 << 10;
  private static final int LARGE_STATE_BYTES = 64 << 10;

  /** One entry of a state's files, with its comma. */
  private static final int FILE_ENTRY_BYTES = 85;

  private WorkspaceWorkload() {}

  /** A fifth of the events block. */
  public static Workload createProduction(long seed, Workload source) {
    return index ->
        convertEvent(
            source.createEvent(index),
            EventData.createRandom(seed, index).nextInt(5) == 0 ? BLOCK_MS : 0,
            "");
  }

  /** Every event blocks for {@code blockMs}. */
  public static Workload createBlocking(Workload source, int blockMs) {
    return index -> convertEvent(source.createEvent(index), blockMs, "");
  }

  /**
   * Every event blocks: until its worker is killed, if that started before {@code holdBeforeMs}.
   */
  public static Workload createHeld(Workload source, long holdBeforeMs) {
    return index ->
        convertEvent(
            source.createEvent(index), BLOCK_MS, "\"hold_before_ms\":" + holdBeforeMs + ",");
  }

  /** Every event of {@code source}, which is for the workspace, changes each of its files. */
  public static Workload createRewrites(Workload source) {
    return index -> {
      LoadEvent event = source.createEvent(index);
      return new LoadEvent(
          event.stream(), event.type(), "{\"rewrite\":true," + event.data().substring(1));
    };
  }

  /** Every event sets a state of 256 bytes to 8 KiB (log-uniform), or of 64 KiB for 1%. */
  public static Workload createStates(long seed, Workload source) {
    return index ->
        convertEvent(
            source.createEvent(index), 0, formatFiles(EventData.createRandom(seed, index)));
  }

  private static String formatFiles(RandomGenerator random) {
    double stateBytes =
        random.nextInt(100) == 0
            ? LARGE_STATE_BYTES
            : Math.exp(random.nextDouble(Math.log(MIN_STATE_BYTES), Math.log(MAX_STATE_BYTES)));
    return Stream.generate(() -> formatFileEntry(random))
        .limit(Math.round(stateBytes / FILE_ENTRY_BYTES))
        .collect(Collectors.joining(",", "\"files\":[", "],"));
  }

  private static String formatFileEntry(RandomGenerator random) {
    return "{\"digest\":\"%s\",\"path\":\"%s\",\"size_bytes\":%s}"
        .formatted(
            EventData.createText(random, 22),
            EventData.createText(random, 19),
            random.nextInt(100_000, 1_000_000));
  }

  /** Each of {@code fields} ends with a comma. */
  private static LoadEvent convertEvent(LoadEvent event, int blockMs, String fields) {
    String data = "{\"block_ms\":" + blockMs + "," + fields + event.data().substring(1);
    return new LoadEvent(event.stream(), EVENT_TYPE, data);
  }
}
