package dev.surety.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.check.CheckOptions.OffsetRange;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.Waits;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Reads one stream through the API, page by page, until it has settled, and checks each record. */
final class StreamCheck {
  private static final int PAGE_SIZE = 2_000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /**
   * What the checks of all streams share.
   *
   * @param api returns the JSON reply to a GET of a path
   */
  record Context(
      Function<String, JsonNode> api,
      SentEvents sentEvents,
      EffectCheck effects,
      Findings findings,
      CheckOptions options,
      long settleDeadlineNanos) {}

  private final Context context;
  private final String stream;
  private final String path;
  private final OffsetRange skippedRange;
  private final OutcomeCheck outcomes;
  private final Map<String, ProcessorCheck> processors = new HashMap<>();
  private final Set<List<String>> derivedEventIds = new HashSet<>();
  private long nextOffset;
  private long latestSendMicros;

  StreamCheck(Context context, int streamIndex, String stream) {
    this.context = context;
    this.stream = stream;
    this.path = ClusterClient.getStreamPath(stream);
    this.skippedRange =
        context.options().skippedRanges().getOrDefault(stream, new OffsetRange(0, 0));
    this.outcomes =
        new OutcomeCheck(
            stream,
            context.findings(),
            (obligation, predecessor) -> {
              if (obligation.inExpiryScope) {
                ExpiryCheck.countObligation(obligation, context.options(), context.findings());
              }
              // No mock sees an event between streams. PlatformCheck verifies their sum.
              if (!obligation.provider.equals(dev.surety.protocol.SentEvents.PROVIDER_NAME)) {
                context.effects().addObligation(streamIndex, obligation, predecessor);
              } else if (obligation.outcome != Outcome.FULFILLED) {
                report(
                    Kind.UNJUSTIFIED_FAILURE, obligation.offset, "a sent event is not fulfilled");
              }
            });
  }

  void checkStream() {
    while (true) {
      boolean lastTry = System.nanoTime() - context.settleDeadlineNanos() >= 0;
      readToEnd();
      if (lastTry) {
        reportUnfinishedProcessors();
        break;
      }
      if (isSettled()) {
        break;
      }
      Waits.sleep(POLL_INTERVAL);
    }
    outcomes.finishStream(context.options().backlogProviders());
    context.findings().addCount("stream_count", 1);
  }

  private boolean isSettled() {
    return !outcomes.hasOpenObligation(context.options().backlogProviders())
        && processors.values().stream().noneMatch(ProcessorCheck::hasPendingObligation)
        && processors.entrySet().stream()
            .allMatch(entry -> entry.getValue().isExpectedState(getState(entry.getKey())));
  }

  private void reportUnfinishedProcessors() {
    processors.forEach(
        (id, processor) -> {
          processor.reportMissingBefore(Long.MAX_VALUE);
          JsonNode state = getState(id);
          if (!processor.isExpectedState(state)) {
            processor.reportState(state);
          }
        });
  }

  private JsonNode getState(String processorId) {
    return context.api().apply(path + "/processors/" + processorId + "/state").path("state");
  }

  private void readToEnd() {
    while (true) {
      if (nextOffset == skippedRange.start() && nextOffset < skippedRange.end()) {
        getProcessor(ProcessorModel.RELAY).skipEvents(skippedRange.end() - nextOffset);
        nextOffset = skippedRange.end();
      }
      long limit =
          nextOffset < skippedRange.start()
              ? Math.min(PAGE_SIZE, skippedRange.start() - nextOffset)
              : PAGE_SIZE;
      JsonNode page = context.api().apply(path + "/events?from=" + nextOffset + "&limit=" + limit);
      page.path("records").forEach(this::checkRecord);
      if (page.path("records").isEmpty() || nextOffset >= page.path("end_offset").asLong()) {
        return;
      }
    }
  }

  private void checkRecord(JsonNode record) {
    long offset = record.path("offset").asLong();
    if (offset != nextOffset) {
      report(Kind.OFFSET_GAP, offset, "expected offset " + nextOffset);
    }
    nextOffset = Math.max(nextOffset, offset) + 1;
    JsonNode event = record.path("event");
    if (PlatformCheck.isDerivedEvent(stream, event)) {
      if (!derivedEventIds.add(List.of(event.path("source").asText(), event.path("id").asText()))) {
        report(Kind.DUPLICATE_EVENT, offset, event.toString());
      }
      return;
    }
    String type = event.path("type").asText();
    switch (type) {
      case "surety.obligation.recorded" -> checkObligation(offset, record);
      case "surety.obligation.settled" -> outcomes.checkSettlement(offset, record);
      case "surety.processor.parked" -> report(Kind.PROCESSOR_PARKED, offset, event.toString());
      default -> {
        long sentAtMicros =
            context.sentEvents().checkEvent(stream, offset, event, latestSendMicros);
        latestSendMicros = Math.max(latestSendMicros, sentAtMicros);
        for (ProcessorModel model : ProcessorModel.listModels(type)) {
          getProcessor(model)
              .addEvent(offset, record, sentAtMicros, context.options().clockTolerance());
        }
      }
    }
  }

  private void checkObligation(long offset, JsonNode record) {
    JsonNode data = record.at("/event/data");
    RecordedObligation obligation = new RecordedObligation(stream, offset, data);
    long recordedAtMs = RecordedObligation.parseTimeMs(record.path("committed_at"));
    obligation.eventTimeMs = recordedAtMs;
    obligation.inExpiryScope =
        context.options().expiryScope().contains(stream, obligation.provider, recordedAtMs);
    outcomes.addObligation(data.path("obligation_id").asText(), obligation);
    String processorId = data.path("processor").asText();
    if (PlatformCheck.isPlatformStream(stream) && processorId.startsWith("platform-")) {
      return; // PlatformCheck verifies the payloads.
    }
    ProcessorCheck processor = processors.get(processorId);
    if (processor == null) {
      report(Kind.UNEXPECTED_OBLIGATION, offset, "its processor has had no event: " + data);
    } else {
      processor.checkObligation(obligation, data);
    }
  }

  private ProcessorCheck getProcessor(ProcessorModel model) {
    return processors.computeIfAbsent(
        model.id(), _ -> new ProcessorCheck(stream, model, context.findings()));
  }

  private void report(Kind kind, long offset, String detail) {
    context.findings().report(kind, "stream %s, offset %d: %s".formatted(stream, offset, detail));
  }
}
