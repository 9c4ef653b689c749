package dev.surety.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.MockProviders;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Feeds a {@link PlatformLedger} with the clients' events and the providers' log. */
public final class PlatformCheck {
  /** Marks the name of a stream as one of the platform example. */
  public static final String STREAM_INFIX = "-platform/";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Set<String> DERIVED_TYPES =
      Set.of(
          "surety.timer.fired",
          "usage.metered",
          "usage.reported",
          "sandbox.deleted",
          "sandbox.failed",
          "sandbox.unknown",
          "review.unknown",
          "review.posted",
          "review.failed");

  private final Function<String, JsonNode> api;
  private final MockProviders mocks;
  private final PlatformLedger ledger = new PlatformLedger();
  private long logPosition;

  /** {@code api} returns the JSON reply to a GET of a stream's path. */
  public PlatformCheck(Function<String, JsonNode> api, MockProviders mocks) {
    this.api = api;
    this.mocks = mocks;
  }

  static boolean isPlatformStream(String stream) {
    return stream.contains(STREAM_INFIX);
  }

  /** Returns whether the example has caused this event, so that no client has sent it. */
  static boolean isDerivedEvent(String stream, JsonNode event) {
    return isPlatformStream(stream)
        && event.path("source").asText().startsWith("surety.")
        && DERIVED_TYPES.contains(event.path("type").asText());
  }

  /**
   * Waits until the providers have the expected result. {@link Checker} cannot tell when that is,
   * because a timer or another stream can continue a stream that has no open obligation.
   */
  public void waitForResult(SendLog sendLog, Duration timeout) throws IOException {
    Set<String> streams = new TreeSet<>();
    sendLog.forEach(
        event -> {
          if (isPlatformStream(event.stream())) {
            streams.add(event.stream());
          }
        });
    streams.forEach(this::readEvents);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!streams.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      logPosition = mocks.readLog(logPosition, ledger::addEntry);
      if (ledger.listDifferences().isEmpty()) {
        return;
      }
      Waits.sleep(POLL_INTERVAL);
    }
  }

  /** Call this after {@link Checker}, when no request can still take effect. */
  public void checkResult(Findings findings) throws IOException {
    if (ledger.getOrganizations().isEmpty()) {
      return;
    }
    for (String organization : ledger.getOrganizations()) {
      String path =
          ClusterClient.getStreamPath(organization) + "/processors/platform-invoice/state";
      try {
        JsonNode state = api.apply(path).path("state");
        if (state.path("unbilled_cents").asLong(-1) != 0) {
          findings.report(
              Kind.WRONG_STATE, organization + ": expected no unbilled usage: " + state);
        }
      } catch (ClusterException e) {
        findings.report(Kind.UNREADABLE_STREAM, String.valueOf(e.getMessage()));
        break;
      }
    }
    logPosition = mocks.readLog(logPosition, ledger::addEntry);
    ledger.listDifferences().forEach(detail -> findings.report(Kind.WRONG_RESULT, detail));
    ledger.addCounts(findings);
  }

  /** {@link Checker} verifies that these events are the ones that the clients have sent. */
  private void readEvents(String stream) {
    String path = ClusterClient.getStreamPath(stream) + "/events?from=";
    for (long offset = 0; ; ) {
      JsonNode page = api.apply(path + offset + "&limit=2000");
      for (JsonNode record : page.path("records")) {
        offset++;
        if (!isDerivedEvent(stream, record.path("event"))) {
          ledger.addEvent(record.at("/event/type").asText(), record.at("/event/data"));
        }
      }
      if (page.path("records").isEmpty() || offset >= page.path("end_offset").asLong()) {
        return;
      }
    }
  }
}
