package dev.surety.harness.load;

import dev.surety.harness.check.Findings;
import dev.surety.harness.check.SendLog;
import dev.surety.harness.check.Violation;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.WallClock;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * One schedule of events and what the client saw of each, in 16 bytes an event. Thread-safe.
 *
 * <p>Event i has the id {@code NAME-i} and is due at {@code start + i / rate}, whatever happened to
 * the events before it. Times are those of {@link WallClock}.
 */
public final class LoadRun {
  /** The time of something that has not happened. It is later than every real time. */
  public static final long NEVER = Long.MAX_VALUE;

  private final String name;
  private final Workload workload;
  private final long startMicros;
  private final double intervalMicros;
  private final AtomicLongArray acknowledgedMicros;
  private final AtomicLongArray offsets;
  private final LongAdder acknowledgedCount = new LongAdder();
  private final LongAdder refusedCount = new LongAdder();
  private final Map<String, LongAdder> refusalCounts = new ConcurrentHashMap<>();
  private final Map<Integer, String> rejections = new ConcurrentHashMap<>();
  private volatile int sentCount;
  private volatile int eventCount;

  LoadRun(String name, Workload workload, double eventsPerSecond, int eventCount) {
    this.name = name;
    this.workload = workload;
    this.eventCount = eventCount;
    intervalMicros = 1e6 / eventsPerSecond;
    acknowledgedMicros = new AtomicLongArray(eventCount);
    offsets = new AtomicLongArray(eventCount);
    startMicros = WallClock.getEpochMicros();
  }

  public String getName() {
    return name;
  }

  public String getEventId(int index) {
    return name + "-" + index;
  }

  public LoadEvent getEvent(int index) {
    return workload.createEvent(index);
  }

  public long getScheduledMicros(int index) {
    return startMicros + (long) (index * intervalMicros);
  }

  /** Returns how many events have a scheduled time of at most {@code timeMicros}. */
  public int countDue(long timeMicros) {
    if (timeMicros < startMicros) {
      return 0;
    }
    return (int) Math.min(eventCount, (timeMicros - startMicros + 0.5) / intervalMicros + 1);
  }

  /** Returns the number of events that were handed to the senders: indexes 0 to this, exclusive. */
  public int getSentCount() {
    return sentCount;
  }

  /** Returns the length of the schedule, which only {@link #stop} changes. */
  public int getEventCount() {
    return eventCount;
  }

  public int getAcknowledgedCount() {
    return acknowledgedCount.intValue();
  }

  public boolean isAcknowledged(int index) {
    return acknowledgedMicros.get(index) != 0;
  }

  /** Returns the time of the acknowledgement, or {@link #NEVER}. */
  public long getAcknowledgedMicros(int index) {
    return isAcknowledged(index) ? acknowledgedMicros.get(index) : NEVER;
  }

  /** Returns the offset that was acknowledged, or -1. */
  public long getOffset(int index) {
    return isAcknowledged(index) ? offsets.get(index) : -1;
  }

  /** Returns the number of requests that ended without an acknowledgement and were repeated. */
  public long getRefusedCount() {
    return refusedCount.sum();
  }

  /** Returns {@link #getRefusedCount} by cause, such as {@code status 503} or {@code timeout}. */
  public Map<String, Long> getRefusalCounts() {
    var counts = new TreeMap<String, Long>();
    refusalCounts.forEach((cause, count) -> counts.put(cause, count.sum()));
    return counts;
  }

  /** Returns the events that got a final error, such as 400 or 409, with the reply. */
  public Map<Integer, String> getRejections() {
    return Map.copyOf(rejections);
  }

  /** Gives the checker every event that was sent. Call it once, after the run has ended. */
  public void writeTo(SendLog sendLog) {
    for (int index = 0; index < sentCount; index++) {
      LoadEvent event = getEvent(index);
      long offset = getOffset(index);
      sendLog.record(
          event.toSentEvent(
              getEventId(index), getScheduledMicros(index), getAcknowledgedMicros(index), offset));
    }
  }

  /** Every generated event is valid, so a healthy cluster has to acknowledge it. */
  public void reportFailedAppends(Findings findings) {
    reportRejections(findings);
    if (!isComplete()) {
      findings.report(
          Violation.Kind.NO_RECOVERY,
          "%d of %d appends were never acknowledged; refusals: %s"
              .formatted(sentCount - getAcknowledgedCount(), sentCount, getRefusalCounts()));
    }
  }

  /** For a run whose cluster was destroyed, which excuses the unacknowledged events. */
  public void reportRejections(Findings findings) {
    rejections.forEach(
        (index, reply) ->
            findings.report(Violation.Kind.UNEXPECTED_REPLY, getEventId(index) + ": " + reply));
  }

  /** Ends the schedule. Events that were already sent are still repeated until acknowledged. */
  public synchronized void stop() {
    eventCount = sentCount;
  }

  /** Returns true once the schedule has ended and every event has its final reply. */
  public boolean isComplete() {
    return getAcknowledgedCount() + rejections.size() >= eventCount;
  }

  /** Returns false if the run is not complete after the timeout. */
  public boolean waitForCompletion(Duration timeout) {
    return Waits.waitUntil(timeout, this::isComplete);
  }

  boolean hasUnsentEvents() {
    return sentCount < eventCount;
  }

  /** Marks at most {@code maxCount} due events as sent, and returns how many. */
  synchronized int takeDueEvents(int maxCount) {
    int count = Math.clamp(countDue(WallClock.getEpochMicros()) - sentCount, 0, maxCount);
    sentCount += count;
    return count;
  }

  void recordAcknowledgement(int index, long offset) {
    offsets.setRelease(index, offset);
    acknowledgedMicros.setRelease(index, WallClock.getEpochMicros());
    acknowledgedCount.increment();
  }

  void recordRefusal(String cause) {
    refusedCount.increment();
    refusalCounts.computeIfAbsent(cause, _ -> new LongAdder()).increment();
  }

  void recordRejection(int index, String reply) {
    rejections.put(index, reply);
  }
}
