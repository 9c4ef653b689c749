package dev.surety.harness.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.SendLog;
import dev.surety.harness.check.SentEvent;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.WallClock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.stream.Gatherers;

/**
 * The producers' recent appends, which a restore may lose and which they then repeat. An append
 * reaches the send log once no restore may lose it, so the checker reports any other loss.
 */
public final class AppendHistory {
  /** Bounds the memory. No fault keeps the archive this far behind. */
  private static final Duration MAX_AGE = Duration.ofMinutes(10);

  private static final Duration REPEAT_MARGIN = Duration.ofMinutes(1);
  private static final int CONCURRENT_STREAM_COUNT = 64;

  /** An event and its last attempt. Without an acknowledgement, that has the time of its end. */
  private record Entry(LoadEvent event, SentEvent attempt) {
    Entry withResult(long endedAtMicros, long offset) {
      return new Entry(
          event, event.toSentEvent(attempt.id(), attempt.sentAtMicros(), endedAtMicros, offset));
    }

    Entry withoutAcknowledgement() {
      return withResult(attempt.acknowledgedAtMicros(), SentEvent.UNACKNOWLEDGED);
    }
  }

  private record EventKey(String stream, String id) {}

  private final SendLog sendLog;
  private final Findings findings;
  private final ArrayDeque<Entry> recentAppends = new ArrayDeque<>();

  /** The acknowledgement time of each append that the last restore has lost. */
  private final Map<EventKey, Long> lostEvents = new ConcurrentHashMap<>();

  private final Set<EventKey> restoredEvents = ConcurrentHashMap.newKeySet();
  private Map<String, List<Entry>> appendsToRepeat = Map.of();

  public AppendHistory(SendLog sendLog, Findings findings) {
    this.sendLog = sendLog;
    this.findings = findings;
  }

  /** Sends one append with retries, and returns the acknowledged offset. */
  public static long appendEvent(ClusterClient client, LoadEvent event, String id) {
    String path = ClusterClient.getStreamPath(event.stream()) + "/events";
    JsonNode reply = client.sendJson("POST", path, event.formatJson(id).getBytes(UTF_8));
    return reply.path("offsets").path(0).asLong();
  }

  /** Adds every event of {@code runs}, whose generator must be closed. */
  public void addRuns(List<LoadRun> runs) {
    long nowMicros = WallClock.getEpochMicros();
    for (LoadRun run : runs) {
      for (int index = 0; index < run.getSentCount(); index++) {
        addAppend(
            run.getEvent(index),
            run.getEventId(index),
            run.getScheduledMicros(index),
            Math.min(nowMicros, run.getAcknowledgedMicros(index)),
            run.getOffset(index));
      }
    }
  }

  /** Thread-safe. {@code offset} may be {@link SentEvent#UNACKNOWLEDGED}. */
  public void addAppend(
      LoadEvent event, String id, long sentAtMicros, long endedAtMicros, long offset) {
    addEntry(new Entry(event, event.toSentEvent(id, sentAtMicros, endedAtMicros, offset)));
  }

  private synchronized void addEntry(Entry append) {
    recentAppends.add(append);
    long minMicros = WallClock.getEpochMicros() - MAX_AGE.toNanos() / 1_000;
    while (!recentAppends.isEmpty()
        && recentAppends.element().attempt().acknowledgedAtMicros() < minMicros) {
      sendLog.record(recentAppends.remove().attempt());
    }
  }

  /** Call this once no restore follows. */
  public void flushAppends() {
    takeAppends().forEach(append -> sendLog.record(append.attempt()));
  }

  /**
   * Finds the appends that a restored cluster lacks. Call it before that gets any append.
   *
   * @param api returns the JSON reply to a GET of a stream's path
   * @param endTime the archive's earliest end of a partition. An append that ended over a minute
   *     earlier is not repeated, and must not be lost
   * @param imageStartMicros later acknowledgements are from old disk images, and promise nothing
   */
  public void findLostEvents(
      Function<String, JsonNode> api, Instant endTime, long imageStartMicros) {
    long fromMicros = endTime.minus(REPEAT_MARGIN).toEpochMilli() * 1_000;
    List<Entry> appends = takeAppends();
    appendsToRepeat =
        appends.stream()
            .filter(append -> append.attempt().acknowledgedAtMicros() >= fromMicros)
            .map(
                append ->
                    append.attempt().acknowledgedAtMicros() >= imageStartMicros
                        ? append.withoutAcknowledgement()
                        : append)
            .collect(groupingBy(append -> append.event().stream()));
    appends.stream()
        .filter(append -> append.attempt().acknowledgedAtMicros() < fromMicros)
        .forEach(append -> sendLog.record(append.attempt()));
    lostEvents.clear();
    restoredEvents.clear();
    forEachConcurrently(appendsToRepeat.values(), it -> compareStream(api, it));
    findings.addCount("lost_recent_event_count", lostEvents.size());
  }

  /** Reports {@code entry} if it shows that the last restore lost the cause of a request. */
  public void checkProviderEntry(ProviderLogEntry entry) {
    if (lostEvents.containsKey(new EventKey(entry.effect().stream(), entry.effect().eventId()))) {
      findings.report(Kind.LOST_EVENT_HAD_EFFECT, "a restore lost the event of " + entry);
    }
  }

  public int getLostEventCount() {
    return lostEvents.size();
  }

  /** Returns when the oldest lost append was acknowledged. */
  public Optional<Long> findOldestLossMicros() {
    return lostEvents.values().stream().min(Long::compare);
  }

  public String describeLoss() {
    return "the restore lost %d acknowledged appends%s"
        .formatted(
            lostEvents.size(),
            findOldestLossMicros()
                .map(micros -> ", the oldest from " + Instant.ofEpochMilli(micros / 1_000))
                .orElse(""));
  }

  /** Repeats what {@link #findLostEvents} has selected, whether it is lost or not. */
  public void repeatAppends(ClusterClient client) {
    repeatAppends((event, id) -> appendEvent(client, event, id));
  }

  /** {@code appender} takes an event and its id, and returns the acknowledged offset. */
  public void repeatAppends(ToLongBiFunction<LoadEvent, String> appender) {
    forEachConcurrently(
        appendsToRepeat.values(), appends -> appends.forEach(it -> repeatAppend(appender, it)));
    appendsToRepeat = Map.of();
  }

  private synchronized List<Entry> takeAppends() {
    List<Entry> appends = List.copyOf(recentAppends);
    recentAppends.clear();
    return appends;
  }

  private void compareStream(Function<String, JsonNode> api, List<Entry> appends) {
    String stream = appends.getFirst().event().stream();
    Set<String> storedIds = new HashSet<>();
    appends.stream()
        .map(Entry::attempt)
        .filter(SentEvent::isAcknowledged)
        .mapToLong(SentEvent::offset)
        .min()
        .ifPresent(offset -> readIds(api, stream, offset, storedIds));
    for (Entry append : appends) {
      SentEvent attempt = append.attempt();
      var key = new EventKey(stream, attempt.id());
      if (storedIds.contains(attempt.id())) {
        restoredEvents.add(key);
        sendLog.record(attempt);
      } else {
        if (attempt.isAcknowledged()) {
          lostEvents.put(key, attempt.acknowledgedAtMicros());
        }
        sendLog.record(append.withoutAcknowledgement().attempt());
      }
    }
  }

  private static void readIds(
      Function<String, JsonNode> api, String stream, long fromOffset, Set<String> ids) {
    String path = ClusterClient.getStreamPath(stream) + "/events?from=";
    for (long offset = fromOffset; ; ) {
      JsonNode page = api.apply(path + offset + "&limit=1000");
      page.path("records").forEach(record -> ids.add(record.at("/event/id").asText()));
      offset += page.path("records").size();
      if (page.path("records").isEmpty() || offset >= page.path("end_offset").asLong()) {
        return;
      }
    }
  }

  /** What one restore has kept is in the archive, so no later restore may lose it. */
  private void repeatAppend(ToLongBiFunction<LoadEvent, String> appender, Entry append) {
    String id = append.attempt().id();
    long offset = appender.applyAsLong(append.event(), id);
    Entry repeated = append.withResult(WallClock.getEpochMicros(), offset);
    if (restoredEvents.contains(new EventKey(append.event().stream(), id))) {
      sendLog.record(repeated.attempt());
    } else {
      addEntry(repeated);
    }
    findings.addCount("repeated_after_restore_count", 1);
  }

  private static <T> void forEachConcurrently(Collection<T> items, Consumer<T> action) {
    items.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_STREAM_COUNT,
                item -> {
                  action.accept(item);
                  return item;
                }))
        .forEach(_ -> {});
  }
}
