package dev.surety.harness.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.SendLog;
import dev.surety.harness.check.SentEvent;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.digest.Digests;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.LoadEvent;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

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
  private final SendLog sendLog;
  private final Findings findings;
  private final List<TailReader> tails = new ArrayList<>();
  private final List<Thread> probeThreads = new ArrayList<>();
  private volatile boolean probing = true;
  private volatile boolean tailing = true;

  /** Starts the probes. */
  ReadProbes(ClusterClient client, String streamPrefix, SendLog sendLog, Findings findings) {
    this.client = client;
    this.sendLog = sendLog;
    this.findings = findings;
    for (int index = 0; index < STREAM_COUNT; index++) {
      // The name also tests percent-encoding.
      var history = new ReadHistory(streamPrefix + "/probe é " + index, findings);
      var sendCount = new AtomicLong();
      for (URI nodeUrl : client.getNodeUrls()) {
        var nodeClient = new ClusterClient(List.of(nodeUrl), client.getToken());
        startProbe(() -> appendEvent(nodeClient, history, sendCount.getAndIncrement() / 2));
        startProbe(() -> readEnd(nodeUrl, history));
      }
      var tail = new TailReader(client, history);
      int firstNodeIndex = index;
      tails.add(tail);
      Thread.ofPlatform().daemon().start(() -> tail.followTail(firstNodeIndex, () -> tailing));
    }
  }

  /** Stops the probes, compares all that they saw with the streams, and waits for the tails. */
  void finishProbes() throws InterruptedException {
    probing = false;
    for (Thread thread : probeThreads) {
      thread.join();
    }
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

  @Override
  public void close() {
    probing = false;
    tailing = false;
  }

  private void startProbe(Runnable step) {
    Runnable loop =
        () -> {
          while (probing) {
            step.run();
            Waits.sleep(INTERVAL);
          }
        };
    probeThreads.add(Thread.ofPlatform().daemon().start(loop));
  }

  private void appendEvent(ClusterClient nodeClient, ReadHistory history, long number) {
    String stream = history.getStream();
    String id = "probe-" + number;
    var event = new LoadEvent(stream, EventData.RELAY_TYPE, "{\"number\":" + number + "}");
    long sentAtMicros = WallClock.getEpochMicros();
    long offset = SentEvent.UNACKNOWLEDGED;
    try {
      JsonNode reply =
          nodeClient.sendJson("POST", getPath(history), event.formatJson(id).getBytes(UTF_8));
      offset = reply.path("offsets").path(0).asLong();
      history.recordAcknowledgement(offset);
    } catch (ClusterException e) {
      reportClientError(e);
    }
    long dataHash = Digests.hashJson(event.data().getBytes(UTF_8));
    sendLog.record(
        new SentEvent(
            stream, id, event.type(), dataHash, sentAtMicros, WallClock.getEpochMicros(), offset));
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
