package dev.surety.harness.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.SentEvent;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.AppendHistory;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.LoadEvent;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Appends to, reads and tails a few streams during the faults. Each writer and reader keeps to one
 * node, so that a deposed or isolated leader is asked too. Two writers send each event id.
 */
final class ReadProbes implements AutoCloseable {
  private static final int STREAM_COUNT = 6;
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(12);
  private static final Duration TAIL_TIMEOUT = Duration.ofMinutes(1);

  private final ClusterClient client;
  private final AppendHistory appends;
  private final Findings findings;
  private final List<TailReader> tails = new ArrayList<>();
  private final List<Thread> probeThreads = new ArrayList<>();
  private volatile boolean probing = true;
  private volatile boolean tailing = true;

  /** Starts the probes. */
  ReadProbes(ClusterClient client, String streamPrefix, AppendHistory appends, Findings findings) {
    this.client = client;
    this.appends = appends;
    this.findings = findings;
    for (int index = 0; index < STREAM_COUNT; index++) {
      // The name also tests percent-encoding.
      var history = new ReadHistory(streamPrefix + "/probe é " + index, findings);
      var sendCount = new AtomicLong();
      for (URI nodeUrl : client.getNodeUrls()) {
        var nodeClient = new ClusterClient(List.of(nodeUrl), client.getToken());
        startProbe(() -> appendProbe(nodeClient, history, sendCount.getAndIncrement() / 2));
        startProbe(() -> readEnd(nodeUrl, history));
      }
      var tail = new TailReader(client, history);
      int firstNodeIndex = index;
      tails.add(tail);
      Thread.ofPlatform().daemon().start(() -> tail.followTail(firstNodeIndex, () -> tailing));
    }
  }

  /** Also appends the events of {@code probe}, and reads its stream from each node in turn. */
  void startOutcomeProbe(OutcomeProbe probe) {
    var sendCount = new AtomicInteger();
    startProbe(
        () -> {
          int index = sendCount.getAndIncrement();
          appendEvent(client, probe.createEvent(index), "probe-" + index);
        });
    var readCount = new AtomicInteger();
    List<URI> nodeUrls = client.getNodeUrls();
    startProbe(
        () -> {
          try {
            probe.readOutcomes(client, nodeUrls.get(readCount.getAndIncrement() % nodeUrls.size()));
          } catch (IOException e) {
            reportClientError(e);
          }
        });
  }

  /** Stops the probes, compares all that they saw with the streams, and waits for the tails. */
  void finishProbes() {
    probing = false;
    joinProbes();
    if (findings.toVerdict().getCount("linearizable_read_count") == 0) {
      findings.report(Kind.EMPTY_RUN, "no read was answered during the faults");
    }
    for (TailReader tail : tails) {
      ReadHistory history = tail.getHistory();
      long endOffset = readWholeStream(history);
      if (!Waits.waitUntil(TAIL_TIMEOUT, () -> tail.getNextOffset() >= endOffset)) {
        findings.report(
            Kind.STALE_READ,
            "stream %s: the live tail stopped at offset %d of %d"
                .formatted(history.getStream(), tail.getNextOffset(), endOffset));
      }
      findings.addCount("tailed_record_count", tail.getNextOffset());
    }
  }

  /** Ends the retries, and returns once no probe has a request in flight. */
  @Override
  public void close() {
    probing = false;
    tailing = false;
    probeThreads.forEach(Thread::interrupt);
    joinProbes();
  }

  private void joinProbes() {
    while (probeThreads.stream().anyMatch(Thread::isAlive)) {
      Waits.sleep(Duration.ofMillis(10));
    }
  }

  private void startProbe(Runnable step) {
    Runnable loop =
        () -> {
          while (probing) {
            step.run();
            LockSupport.parkNanos(INTERVAL.toNanos());
          }
        };
    probeThreads.add(Thread.ofPlatform().daemon().start(loop));
  }

  private void appendProbe(ClusterClient nodeClient, ReadHistory history, long number) {
    String stream = history.getStream();
    String id = "probe-" + number;
    var event = new LoadEvent(stream, EventData.RELAY_TYPE, "{\"number\":" + number + "}");
    long offset = appendEvent(nodeClient, event, id);
    if (offset != SentEvent.UNACKNOWLEDGED) {
      history.recordAcknowledgement(offset);
    }
  }

  /** Returns the acknowledged offset, or {@link SentEvent#UNACKNOWLEDGED}. */
  private long appendEvent(ClusterClient nodeClient, LoadEvent event, String id) {
    long sentAtMicros = WallClock.getEpochMicros();
    long offset = SentEvent.UNACKNOWLEDGED;
    try {
      offset = AppendHistory.appendEvent(nodeClient, event, id);
    } catch (ClusterException e) {
      reportClientError(e);
    }
    appends.addAppend(event, id, sentAtMicros, WallClock.getEpochMicros(), offset);
    return offset;
  }

  private void readEnd(URI nodeUrl, ReadHistory history) {
    long knownEndOffset = history.getKnownEndOffset();
    long fromOffset = Math.max(0, knownEndOffset - 5);
    try {
      JsonNode page =
          client.getJson(nodeUrl, getPath(history) + "?from=" + fromOffset, READ_TIMEOUT);
      history.checkPage("read on " + nodeUrl, fromOffset, knownEndOffset, page);
      findings.addCount("linearizable_read_count", 1);
    } catch (IOException e) {
      findings.addCount("refused_read_count", 1);
      reportClientError(e);
    }
  }

  /** Every probe is valid, so no fault explains a 4xx status other than 429. */
  private void reportClientError(Exception error) {
    String message = String.valueOf(error.getMessage());
    if (message.matches("(?s).*status 4(?!29).*")) {
      findings.report(Kind.UNEXPECTED_REPLY, message);
    }
  }

  private long readWholeStream(ReadHistory history) {
    long offset = 0;
    while (true) {
      long knownEndOffset = history.getKnownEndOffset();
      JsonNode page = client.getJson(getPath(history) + "?from=" + offset);
      offset = history.checkPage("final read", offset, knownEndOffset, page);
      if (page.path("records").isEmpty()) {
        return offset;
      }
    }
  }

  private static String getPath(ReadHistory history) {
    return ClusterClient.getStreamPath(history.getStream()) + "/events";
  }
}
