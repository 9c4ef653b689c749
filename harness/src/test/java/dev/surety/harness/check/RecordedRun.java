package dev.surety.harness.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.digest.Digests;
import dev.surety.harness.provider.Effect;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import dev.surety.harness.provider.Stall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A correct run on one stream and one lane, for tests to damage. Event i is at offset 3i, its
 * obligation at 3i+1 and its outcome at 3i+2. Events 0 and 1 are fulfilled, 2 is declined, and 3
 * has a TTL and expires. Log entries 2i and 2i+1 are the send of event i and its result.
 */
final class RecordedRun implements Checker.Providers {
  static final String STREAM = "project";
  static final long TTL_MS = 5_000;

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern PAGE_QUERY = Pattern.compile("from=(\\d+)&limit=(\\d+)");
  private static final long START_MS = 1_800_000_000_000L;

  final List<SentEvent> sent = new ArrayList<>();
  final List<ObjectNode> records = new ArrayList<>();
  final List<ProviderLogEntry> log = new ArrayList<>();
  final List<Stall> stalls = new ArrayList<>();
  final ObjectNode state = JSON.createObjectNode().put("event_count", 4).put("padding", "s3");
  CheckOptions options =
      CheckOptions.DEFAULT.withSettleTimeout(Duration.ZERO).withExpiryScope((_, _, _) -> false);
  Function<String, JsonNode> api = this::serveRequest;

  RecordedRun() {
    addEvent(0, "\"outcome\":\"fulfilled\"");
    addEvent(1, "\"outcome\":\"fulfilled\"");
    addEvent(2, "\"outcome\":\"failed\",\"reason\":\"declined\"");
    addEvent(3, "\"outcome\":\"expired\",\"cause\":\"deadline\"");
    for (int index = 0; index < 3; index++) {
      log.add(createEntry(Call.SEND, Result.RECEIVED, index));
      log.add(createEntry(Call.NONE, index < 2 ? Result.APPLIED : Result.DECLINED, index));
    }
  }

  static long getTimeMs(int eventIndex) {
    return START_MS + 10_000L * eventIndex;
  }

  static String formatTime(long timeMs) {
    return Instant.ofEpochMilli(timeMs).toString();
  }

  static ProviderLogEntry createEntry(Call call, Result result, int eventIndex) {
    long payloadHash = Digests.hashJson(formatPayload(eventIndex).getBytes(UTF_8));
    long contentHash = Effect.hashContent(STREAM, "customer", payloadHash);
    return createEntry(
        call, result, new Effect("key-" + eventIndex, STREAM, "", 0, 7, contentHash));
  }

  static ProviderLogEntry createEntry(Call call, Result result, Effect effect) {
    return new ProviderLogEntry(START_MS * 1_000, "payments", call, result, effect);
  }

  /** Logs lookups that are evenly spaced over {@code durationMs} from {@code startMs}. */
  void addLookups(int count, long startMs, long durationMs) {
    for (int index = 0; index < count; index++) {
      long timeMicros = 1000 * startMs + 1000 * durationMs * index / count;
      log.add(
          new ProviderLogEntry(
              timeMicros, "payments", Call.LOOKUP, Result.RECEIVED, Effect.ofKey("key-0")));
    }
  }

  ObjectNode getData(int offset) {
    return (ObjectNode) records.get(offset).at("/event/data");
  }

  /** Appends a copy of the record at {@code offset}. */
  void repeatRecord(int offset) {
    records.add(records.get(offset).deepCopy().put("offset", records.size()));
  }

  void truncateStream(int recordCount) {
    records.subList(recordCount, records.size()).clear();
  }

  /** Replaces what the client saw of an event. */
  void setSent(int index, long sentAtMs, long offset) {
    SentEvent old = sent.get(index);
    sent.set(
        index,
        new SentEvent(
            STREAM,
            old.id(),
            old.type(),
            old.dataHash(),
            sentAtMs * 1_000,
            sentAtMs * 1_000 + 900,
            offset));
  }

  Verdict check(Path directory) throws IOException {
    try (SendLog sendLog = new SendLog(directory.resolve("sent.log"))) {
      sent.forEach(sendLog::record);
      return Checker.check(api, sendLog, this, options, new Findings());
    }
  }

  @Override
  public Map<String, Double> getLimits() {
    return Map.of("payments", 200.0);
  }

  @Override
  public List<Stall> listStalls() {
    return stalls;
  }

  @Override
  public void readLog(Consumer<ProviderLogEntry> consumer) {
    log.forEach(consumer);
  }

  /** Serves pages of at most five records. */
  JsonNode serveRequest(String path) {
    Matcher query = PAGE_QUERY.matcher(path);
    if (!query.find()) {
      return JSON.createObjectNode().set("state", state);
    }
    ObjectNode page = JSON.createObjectNode();
    page.put("end_offset", records.getLast().path("offset").asLong() + 1);
    records.stream()
        .filter(record -> record.path("offset").asLong() >= Long.parseLong(query.group(1)))
        .limit(Math.min(5, Long.parseLong(query.group(2))))
        .forEach(page.putArray("records")::add);
    return page;
  }

  private void addEvent(int index, String outcome) {
    long timeMs = getTimeMs(index);
    String data =
        """
        {"state":"s%d","effects":[{"provider":"payments","target":"customer","payload":1.5,"ttl_ms":%s}]}
        """
            .formatted(index, index == 3 ? TTL_MS : null);
    long dataHash = Digests.hashJson(data.getBytes(UTF_8));
    sent.add(new SentEvent(STREAM, "event-" + index, "effect.requested", dataHash, 0, 0, 0));
    setSent(index, timeMs, records.size());
    addRecord(timeMs, "event-" + index, "effect.requested", data);
    addRecord(
        timeMs,
        "recorded-" + index,
        "surety.obligation.recorded",
        """
        {"obligation_id":"o%d","idempotency_key":"key-%d","source_offset":%d,"processor":"relay",
         "provider":"payments","target":"customer","payload":%s,"expires_at":%s}
        """
            .formatted(
                index,
                index,
                3 * index,
                formatPayload(index),
                index == 3 ? '"' + formatTime(timeMs + TTL_MS) + '"' : null));
    addRecord(
        timeMs + TTL_MS,
        "settled-" + index,
        "surety.obligation.settled",
        "{\"obligation_id\":\"o" + index + "\"," + outcome + "}");
  }

  private static String formatPayload(int index) {
    return "{\"event_id\":\"event-%d\",\"event_count\":%d,\"payload\":1.5}"
        .formatted(index, index + 1);
  }

  void addRecord(long timeMs, String id, String type, String data) {
    ObjectNode record = JSON.createObjectNode();
    record.put("offset", records.size()).put("committed_at", formatTime(timeMs));
    try {
      record.putObject("event").put("id", id).put("type", type).set("data", JSON.readTree(data));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    records.add(record);
  }
}
