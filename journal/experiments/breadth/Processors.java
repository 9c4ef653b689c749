import dev.surety.sdk.*;
import java.time.Instant;

/** The processors of Features. A worker gets either HistoryV1 or HistoryV2. */
public final class Processors {
  static final StateKey<Long> COUNT = StateKey.of("count", Long.class);
  static final StateKey<Long> HASH = StateKey.of("hash", Long.class);

  /** Counts events and hashes their ids in order, so that a lost, repeated or reordered one shows. */
  static void hashEvent(Event event, ProcessorContext context, long multiplier) {
    context.set(COUNT, context.get(COUNT).orElse(0L) + 1);
    context.set(HASH, context.get(HASH).orElse(0L) * multiplier + event.id().hashCode());
  }

  static String createValue(int index, int version, int size) {
    var random = new java.util.SplittableRandom(index * 1_000_003L + version);
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return java.util.Base64.getEncoder().encodeToString(bytes).substring(0, size);
  }

  abstract static class Hasher implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) { hashEvent(event, context, 31); }
  }

  @ProcessorSpec(id = "p0", start = StartPosition.LATEST, eventTypes = {"to1", "to10"}) public static class P0 extends Hasher {}
  @ProcessorSpec(id = "p1", start = StartPosition.LATEST, eventTypes = "to10") public static class P1 extends Hasher {}
  @ProcessorSpec(id = "p2", start = StartPosition.LATEST, eventTypes = "to10") public static class P2 extends Hasher {}
  @ProcessorSpec(id = "p3", start = StartPosition.LATEST, eventTypes = "to10") public static class P3 extends Hasher {}
  @ProcessorSpec(id = "p4", start = StartPosition.LATEST, eventTypes = "to10") public static class P4 extends Hasher {}
  @ProcessorSpec(id = "p5", start = StartPosition.LATEST, eventTypes = "to10") public static class P5 extends Hasher {}
  @ProcessorSpec(id = "p6", start = StartPosition.LATEST, eventTypes = "to10") public static class P6 extends Hasher {}
  @ProcessorSpec(id = "p7", start = StartPosition.LATEST, eventTypes = "to10") public static class P7 extends Hasher {}
  @ProcessorSpec(id = "p8", start = StartPosition.LATEST, eventTypes = "to10") public static class P8 extends Hasher {}
  @ProcessorSpec(id = "p9", start = StartPosition.LATEST, eventTypes = "to10") public static class P9 extends Hasher {}

  @ProcessorSpec(id = "history", start = StartPosition.LATEST, eventTypes = "entry")
  public static class HistoryV1 extends Hasher {}

  @ProcessorSpec(id = "history", start = StartPosition.LATEST, eventTypes = "entry", version = 2, stateVersion = 2)
  public static class HistoryV2 implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) { hashEvent(event, context, 37); }
  }

  public record Write(int first, int count, int version, int size) {}

  @ProcessorSpec(id = "store", start = StartPosition.LATEST, eventTypes = "write")
  public static class Store implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      Write write = event.dataAs(Write.class);
      for (int index = write.first(); index < write.first() + write.count(); index++) {
        context.set(StateKey.of("k" + index, String.class), createValue(index, write.version(), write.size()));
      }
    }
  }

  public record Schedule(int first, int count, long dueMs) {}

  @ProcessorSpec(id = "timers", start = StartPosition.LATEST, eventTypes = "schedule")
  public static class Timers implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      Timer timer = event.timer().orElse(null);
      if (timer != null) {
        if (event.time().isBefore(timer.dueAt())) throw new IllegalStateException("timer fired before " + timer.dueAt());
        context.set(COUNT, context.get(COUNT).orElse(0L) + 1);
        context.set(HASH, context.get(HASH).orElse(0L) + Long.parseLong(timer.name()));
        return;
      }
      Schedule schedule = event.dataAs(Schedule.class);
      for (int index = schedule.first(); index < schedule.first() + schedule.count(); index++) {
        context.setTimer(Integer.toString(index), Instant.ofEpochMilli(schedule.dueMs()));
      }
    }
  }
}
