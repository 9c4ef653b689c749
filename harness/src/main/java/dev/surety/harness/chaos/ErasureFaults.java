package dev.surety.harness.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.FileSearch;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.EventData;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Creates streams with effects, and erases them while their producer repeats its append. The
 * checker cannot read these streams, so this class checks their effects, and searches the files.
 */
final class ErasureFaults {
  private static final int EVENT_COUNT = 3;
  private static final int MAX_TRY_COUNT = 8;
  private static final Duration TRY_INTERVAL = Duration.ofMillis(500);
  private static final int GONE = 410;

  /** One stream, whose events each request one effect. */
  private static final class ErasedStream {
    final String name;
    final byte[] events;

    /** When its erasure was acknowledged. */
    volatile long erasedAtMicros = Long.MAX_VALUE;

    ErasedStream(String name, byte[] events) {
      this.name = name;
      this.events = events;
    }

    boolean isErased() {
      return erasedAtMicros < Long.MAX_VALUE;
    }

    String getPath() {
      return ClusterClient.getStreamPath(name);
    }
  }

  private final LocalCluster cluster;
  private final @Nullable String archiveUrl;
  private final ChaosRun.Options options;
  private final Timeline timeline;
  private final Findings findings;

  /** Is in each stream's name, event ids and state. */
  private final String marker;

  private final List<ErasedStream> streams = new CopyOnWriteArrayList<>();

  /** By stream, the archive_expires_at that was reported once the faults had ended. */
  private final Map<String, Instant> archiveExpiries = new HashMap<>();

  private boolean hasRecovered;

  ErasureFaults(
      LocalCluster cluster,
      @Nullable String archiveUrl,
      ChaosRun.Options options,
      Timeline timeline,
      Findings findings) {
    this.cluster = cluster;
    this.archiveUrl = archiveUrl;
    this.options = options;
    this.timeline = timeline;
    this.findings = findings;
    marker = FileSearch.createMarker(new Random(options.seed()));
  }

  FaultInjector createInjector(Clients clients) {
    clients.addRestoreCheck(this::checkRestore);
    return (fault, random, _) -> {
      streams.add(createStream(random));
      for (int count = 0; count < MAX_TRY_COUNT; count++) {
        ClusterClient client = clients.getActiveClient();
        List<ErasedStream> remaining = streams.stream().filter(each -> !each.isErased()).toList();
        if (client != null) {
          appendEvents(client, streams.getLast());
          if (!remaining.isEmpty()) {
            tryErasure(client, remaining.get(random.nextInt(remaining.size())));
          }
        }
        Waits.sleep(TRY_INTERVAL);
      }
      timeline.record(
          "%s: %d of %d streams are erased"
              .formatted(
                  fault, streams.stream().filter(ErasedStream::isErased).count(), streams.size()));
      FaultInjector.sleepBetween(1_000, 6_000, random);
    };
  }

  /** Erases the remaining streams. Requires a cluster that has recovered. */
  void finishErasures() {
    ClusterClient client = cluster.getClient();
    findings.addCount(
        "erased_under_faults_count", streams.stream().filter(ErasedStream::isErased).count());
    for (ErasedStream stream : streams) {
      if (!waitUntil(() -> stream.isErased() || tryErasure(client, stream))) {
        throw new ClusterException("stream " + stream.name + " cannot be erased");
      }
      JsonNode expiry = readStatus(stream).path("archive_expires_at");
      if (expiry.isTextual()) {
        archiveExpiries.put(stream.name, Instant.parse(expiry.asText()));
      }
    }
    hasRecovered = true;
  }

  void checkErasures() throws IOException {
    if (streams.isEmpty() || !hasRecovered) {
      return;
    }
    checkRestore(cluster.getClient());
    for (ErasedStream stream : streams) {
      if (!waitUntil(() -> isFinished(stream))) {
        findings.report(Kind.ERASED_DATA, "an erasure is unfinished: " + readStatus(stream));
        return;
      }
    }
    List<Path> roots = new ArrayList<>();
    for (int index = 0; index < cluster.getNodes().size(); index++) {
      roots.add(cluster.getDataDirectory(index));
    }
    if (archiveUrl != null && !archiveUrl.contains("://")) {
      roots.add(Path.of(archiveUrl));
    }
    roots.stream()
        .flatMap(root -> FileSearch.findFiles(root, marker).stream())
        .forEach(file -> findings.report(Kind.ERASED_DATA, file + " has the marker " + marker));
    checkEffects();
    findings.addCount("erased_stream_count", streams.size());
  }

  /** Also requires the archive to lose the stream by the time that its status gave. */
  private boolean isFinished(ErasedStream stream) {
    Instant requestTime = Instant.now();
    JsonNode status = readStatus(stream);
    boolean isRetained = !status.path("archive_expires_at").isNull();
    if (isRetained && requestTime.isAfter(archiveExpiries.getOrDefault(stream.name, Instant.MAX))) {
      findings.report(
          Kind.ERASED_DATA,
          "the archive has a stream after %s: %s"
              .formatted(archiveExpiries.remove(stream.name), status));
    }
    return !isRetained && status.path("state").asText().equals("complete");
  }

  /** An acknowledged erasure survives every restore. */
  private void checkRestore(ClusterClient client) {
    for (ErasedStream stream : streams.stream().filter(ErasedStream::isErased).toList()) {
      var status = new int[1];
      waitUntil(
          () -> {
            status[0] = appendEvents(client, stream);
            return status[0] > 0 && status[0] != 429 && status[0] < 500;
          });
      if (status[0] != GONE) {
        findings.report(
            Kind.ERASED_DATA,
            "an append to the erased stream %s got status %d".formatted(stream.name, status[0]));
      }
    }
  }

  private void checkEffects() throws IOException {
    Map<String, ErasedStream> streamsByName =
        streams.stream().collect(Collectors.toMap(stream -> stream.name, stream -> stream));
    Set<List<String>> effects = new HashSet<>();
    cluster
        .getMocks()
        .getProviders()
        .readLog(
            0,
            entry -> {
              ErasedStream stream = streamsByName.get(entry.effect().stream());
              if (stream == null || !entry.isEffect()) {
                return;
              }
              if (!effects.add(List.of(stream.name, entry.effect().eventId()))) {
                findings.report(Kind.DUPLICATE_EFFECT, "of an erased stream: " + entry);
              } else if (entry.timeMicros() > stream.erasedAtMicros) {
                findings.report(Kind.FORBIDDEN_EFFECT, "after its stream's erasure: " + entry);
              }
            });
    findings.addCount("erased_effect_count", effects.size());
  }

  /** The append comes first, because a restore may have lost the stream's events. */
  private static boolean tryErasure(ClusterClient client, ErasedStream stream) {
    appendEvents(client, stream);
    if (client.sendOnce("DELETE", stream.getPath(), new byte[0]) == 200) {
      stream.erasedAtMicros = WallClock.getEpochMicros();
    }
    return stream.isErased();
  }

  private static int appendEvents(ClusterClient client, ErasedStream stream) {
    return client.sendOnce("POST", stream.getPath() + "/events", stream.events);
  }

  private ErasedStream createStream(Random random) {
    String name = marker + "-" + streams.size();
    List<String> providers = options.providers().listNames();
    String provider = providers.get(random.nextInt(providers.size()));
    ArrayNode events = JsonNodeFactory.instance.arrayNode();
    for (int index = 0; index < EVENT_COUNT; index++) {
      ObjectNode event =
          events.addObject().put("id", marker + index).put("type", EventData.RELAY_TYPE);
      event
          .putObject("data")
          .put("state", marker.repeat(random.nextInt(1, 1000)))
          .putArray("effects")
          .add(options.providers().createEffect(random, provider, name, index));
    }
    return new ErasedStream(name, events.toString().getBytes(UTF_8));
  }

  private JsonNode readStatus(ErasedStream stream) {
    return cluster.getClient().getJson(stream.getPath() + "/erasure");
  }

  private boolean waitUntil(BooleanSupplier condition) {
    return Waits.waitUntil(options.checkOptions().settleTimeout(), condition);
  }
}
