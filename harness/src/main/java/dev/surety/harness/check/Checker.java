package dev.surety.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.MockProviders;
import dev.surety.harness.provider.MockStatus;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import dev.surety.harness.provider.Stall;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Judges a finished run by what outsiders saw: the clients' send log, the streams as the API serves
 * them, and the providers' log.
 *
 * <p>It reads the streams first and the providers' log last, so that the log has every effect of
 * every outcome. The heap holds stream names and unsettled obligations; the rest is in mapped
 * files.
 */
public final class Checker {
  private static final int MIN_READER_COUNT = 96;
  private static final int MAX_READER_COUNT = 384;

  /** Millions of streams are on other machines, where the round trips of a read limit a reader. */
  private static final int STREAMS_PER_READER = 2000;

  /** The providers' side of a run. */
  public interface Providers {
    /** Returns the configured limit of each provider that has one, in requests per second. */
    Map<String, Double> getLimits() throws IOException;

    /** Returns when the providers could not read requests, so that they logged them late. */
    List<Stall> listStalls() throws IOException;

    /** Reads the whole log, once no received request can still take effect. */
    void readLog(Consumer<ProviderLogEntry> consumer) throws IOException;
  }

  private Checker() {}

  /**
   * Waits until the streams of {@code sendLog} have settled, and checks them. The send log must
   * have every event of those streams, and the mocks must have served no other stream.
   */
  public static Verdict check(
      ClusterClient client, SendLog sendLog, MockProviders mocks, CheckOptions options)
      throws IOException {
    return check(client, sendLog, mocks, options, new Findings());
  }

  /** Adds to the findings of checks that ran during the load. */
  public static Verdict check(
      ClusterClient client,
      SendLog sendLog,
      MockProviders mocks,
      CheckOptions options,
      Findings findings)
      throws IOException {
    return check(client::getJson, sendLog, createProviders(mocks, _ -> {}), options, findings);
  }

  /** {@code listener} gets each entry of the log that the checker reads. */
  public static Providers createProviders(
      MockProviders mocks, Consumer<ProviderLogEntry> listener) {
    return new RemoteProviders(mocks, listener);
  }

  /** {@code api} returns the JSON reply to a GET of a stream's path. */
  public static Verdict check(
      Function<String, JsonNode> api,
      SendLog sendLog,
      Providers providers,
      CheckOptions options,
      Findings findings)
      throws IOException {
    findings.addCount("clock_tolerance_ms", options.clockTolerance().toMillis());
    try (SentEvents sentEvents = new SentEvents(sendLog, findings)) {
      List<String> streams = sentEvents.listStreams();
      try (EffectCheck effects = new EffectCheck(streams, sendLog.getDirectory(), findings)) {
        long deadlineNanos = System.nanoTime() + options.settleTimeout().toNanos();
        var context =
            new StreamCheck.Context(api, sentEvents, effects, findings, options, deadlineNanos);
        Set<String> readStreams = checkStreams(context, streams);
        int unreadStreamCount = streams.size() - readStreams.size();
        findings.addCount("unread_stream_count", unreadStreamCount);
        sentEvents.reportLostEvents(readStreams);
        checkProviderLog(providers, context, unreadStreamCount > 0);
        checkTotals(findings);
        ExpiryCheck.checkTotals(options, findings);
      }
    }
    return findings.toVerdict();
  }

  /** Returns the streams that were read. It stops at an unreadable one, whose retries take long. */
  private static Set<String> checkStreams(StreamCheck.Context context, List<String> streams) {
    int readerCount =
        Math.clamp(streams.size() / STREAMS_PER_READER, MIN_READER_COUNT, MAX_READER_COUNT);
    AtomicInteger nextIndex = new AtomicInteger();
    Set<String> readStreams = ConcurrentHashMap.newKeySet();
    Runnable reader =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < streams.size(); ) {
            try {
              new StreamCheck(context, index, streams.get(index)).checkStream();
              readStreams.add(streams.get(index));
            } catch (ClusterException e) {
              context.findings().report(Kind.UNREADABLE_STREAM, String.valueOf(e.getMessage()));
              nextIndex.set(streams.size());
            }
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(readerCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(reader, executor))
          .limit(readerCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return readStreams;
  }

  private static void checkProviderLog(
      Providers providers, StreamCheck.Context context, boolean hasUnreadStreams)
      throws IOException {
    EffectCheck effects = context.effects();
    Findings findings = context.findings();
    var writeTimes = new WriteTimes(providers.listStalls());
    findings.addCount("provider_stall_ms", writeTimes.getStalledMicros() / 1000);
    Map<String, RateCheck> rates = new HashMap<>();
    providers
        .getLimits()
        .forEach(
            (name, limit) -> rates.put(name, new RateCheck(name, limit, writeTimes, findings)));
    providers.readLog(
        entry -> {
          if (entry.belongsTo(context.options().streamPrefix())) {
            if (hasUnreadStreams) {
              effects.addUnreadObligation(entry);
            }
            effects.checkEntry(entry);
          }
          if (entry.isRequest()) {
            findings.addCount("request_count", 1);
            findings.addCount("throttled_count", entry.result() == Result.THROTTLED ? 1 : 0);
            RateCheck rate = rates.get(entry.provider());
            if (rate != null) {
              rate.checkRequest(entry);
            }
          }
        });
    rates.values().forEach(RateCheck::reportPeak);
    effects.checkOutcomes();
  }

  private static void checkTotals(Findings findings) {
    Verdict verdict = findings.toVerdict();
    if (verdict.getCount("acknowledged_event_count") == 0) {
      findings.report(Kind.EMPTY_RUN, "no event was acknowledged");
    }
  }

  private record RemoteProviders(MockProviders mocks, Consumer<ProviderLogEntry> listener)
      implements Providers {
    @Override
    public Map<String, Double> getLimits() throws IOException {
      Map<String, Double> limits = new HashMap<>();
      for (MockStatus status : mocks.getStatuses()) {
        if (status.configuredRequestsPerSecond() > 0) {
          limits.put(status.name(), status.configuredRequestsPerSecond());
        }
      }
      return limits;
    }

    @Override
    public List<Stall> listStalls() throws IOException {
      return mocks.listStalls();
    }

    @Override
    public void readLog(Consumer<ProviderLogEntry> consumer) throws IOException {
      // A provider with a backlog is never idle, so the wait ends after the longest commit delay.
      long deadlineNanos = System.nanoTime() + MockProviders.MAX_EFFECT_DELAY.toNanos();
      while (System.nanoTime() - deadlineNanos < 0
          && mocks.getStatuses().stream().anyMatch(status -> status.pendingCommitCount() > 0)) {
        Waits.sleep(Duration.ofMillis(100));
      }
      mocks.readLog(0, listener.andThen(consumer));
    }
  }
}
