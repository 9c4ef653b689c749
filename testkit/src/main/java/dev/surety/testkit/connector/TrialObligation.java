package dev.surety.testkit.connector;

import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Connector;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.Evidence;
import dev.surety.sdk.connector.Evidence.Kind;
import dev.surety.sdk.connector.Exchange;
import dev.surety.sdk.connector.ProviderRequest;
import dev.surety.sdk.connector.ProviderResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Function;

/** Makes one obligation's calls in the order that a check dictates, and tracks its handle. */
final class TrialObligation {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final int MAX_PAGE_COUNT = 1_000;

  private final ConformanceSubject subject;
  private final Connector connector;
  private final Contract contract;
  private final HttpClient client;
  private final String key = UUID.randomUUID().toString().replace("-", "");
  private final long recordedAtMs = System.currentTimeMillis();
  private final ConformanceSubject.Sample sample;
  private String handle = "";
  private long clockOffsetMs;

  TrialObligation(
      ConformanceSubject subject,
      Contract contract,
      HttpClient client,
      Function<String, ConformanceSubject.Sample> createSample) {
    this.subject = subject;
    this.connector = subject.getConnector();
    this.contract = contract;
    this.client = client;
    sample = createSample.apply(key);
  }

  static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
  }

  /** Shifts the time that later calls are built with. */
  void shiftClock(Duration offset) {
    clockOffsetMs += offset.toMillis();
  }

  int countEffects() {
    return subject.countEffects(key);
  }

  Exchange buildPrepare() {
    return connector.buildPrepare(createCall("", OptionalLong.empty()));
  }

  boolean canBuildSend() {
    return !contract.prepare() || !handle.isEmpty();
  }

  Exchange buildSend() {
    OptionalLong notAfterMs =
        contract
            .requestLifetime()
            .map(lifetime -> OptionalLong.of(getNowMs() + lifetime.toMillis()))
            .orElse(OptionalLong.empty());
    return connector.buildSend(createCall("", notAfterMs));
  }

  Exchange buildLookup() {
    return connector.buildLookup(createCall("", OptionalLong.empty()));
  }

  Exchange buildAbort() {
    return connector.buildAbort(createCall("", OptionalLong.empty()));
  }

  Exchange buildCleanup() {
    return connector.buildCleanup(createCall("", OptionalLong.empty()));
  }

  Evidence runPrepare() {
    return followPages(connector::buildPrepare);
  }

  Evidence runLookup() {
    return followPages(connector::buildLookup);
  }

  Evidence runAbort() {
    return followPages(connector::buildAbort);
  }

  Evidence runExchange(Exchange exchange) {
    Evidence evidence = exchange.responseReader().apply(sendRequest(exchange.request()));
    if (handle.isEmpty() && (evidence.kind() == Kind.PREPARED || evidence.kind() == Kind.PENDING)) {
      handle = evidence.handle();
    }
    return evidence;
  }

  /**
   * Polls while {@code first} is PENDING, as the reconciler does, and returns the last evidence.
   */
  Evidence pollUntilSettled(Evidence first, boolean withAbort) {
    long deadlineNs = System.nanoTime() + subject.getSettlementTime().plus(CALL_TIMEOUT).toNanos();
    if (first.kind() == Kind.INCONCLUSIVE && contract.lookupLag().isEmpty() && contract.abort()) {
      return runAbort();
    }
    if (!isUnsettled(first)) {
      return first;
    }
    if (!withAbort && contract.lookupLag().isEmpty() && contract.keyRetention().isEmpty()) {
      if (!contract.abort()) {
        throw new AssertionError(first.kind() + " requires lookup_lag, key_retention or abort");
      }
      sleep(subject.getSettlementTime());
      return pollUntilSettled(first, true);
    }
    Evidence evidence;
    do {
      sleep(POLL_INTERVAL);
      if (withAbort) {
        evidence = runAbort();
      } else {
        evidence = contract.lookupLag().isPresent() ? runLookup() : runExchange(buildSend());
      }
    } while ((isUnsettled(evidence) || evidence.kind() == Kind.ABSENT)
        && System.nanoTime() < deadlineNs);
    return evidence;
  }

  private static boolean isUnsettled(Evidence evidence) {
    return evidence.kind() == Kind.PENDING
        || evidence.kind() == Kind.INCONCLUSIVE
        || evidence.kind() == Kind.UNCONFIRMED;
  }

  /** Makes the request without showing its response to the connector. */
  ProviderResponse sendRequest(ProviderRequest request) {
    String baseUrl = subject.getUrl().toString();
    String path = request.getPath();
    URI url =
        URI.create(path.startsWith("/") ? baseUrl.replaceAll("/$", "") + path : baseUrl + path);
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(url)
            .timeout(CALL_TIMEOUT)
            .method(request.getMethod(), HttpRequest.BodyPublishers.ofString(request.getBody()));
    request.getHeaders().forEach(builder::header);
    try {
      HttpResponse<String> response =
          client.send(builder.build(), HttpResponse.BodyHandlers.ofString());
      return new ProviderResponse(
          response.statusCode(),
          name -> response.headers().firstValue(name).orElse(null),
          response.body());
    } catch (IOException e) {
      throw new UncheckedIOException(request.getMethod() + ' ' + url + " failed: " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
  }

  private Evidence followPages(Function<Call, Exchange> buildExchange) {
    String cursor = "";
    for (int pageIndex = 0; pageIndex < MAX_PAGE_COUNT; pageIndex++) {
      Evidence evidence =
          runExchange(buildExchange.apply(createCall(cursor, OptionalLong.empty())));
      if (evidence.kind() != Kind.MORE_PAGES) {
        return evidence;
      }
      cursor = evidence.handle();
    }
    throw new AssertionError("still MORE_PAGES after " + MAX_PAGE_COUNT + " pages");
  }

  private long getNowMs() {
    return System.currentTimeMillis() + clockOffsetMs;
  }

  private Call createCall(String pageCursor, OptionalLong notAfterMs) {
    Map<String, String> settings = new HashMap<>(subject.getSettings());
    settings.put("url", subject.getUrl().toString());
    return new Call(
        key,
        "conformance",
        sample.target(),
        sample.payloadJson(),
        "",
        recordedAtMs,
        getNowMs(),
        handle,
        pageCursor,
        notAfterMs,
        Optional.empty(),
        contract,
        settings,
        subject.getOperation());
  }
}
