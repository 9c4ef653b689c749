package dev.surety.harness.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.load.EventData;
import dev.surety.harness.load.LoadEvent;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Follows a stream whose obligations expire at once. A client may act on an outcome other than
 * {@code fulfilled}, so every restore has to keep the last one that was read.
 */
final class OutcomeProbe {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(12);

  private final String stream;
  private final ProviderSet providers;
  private final Findings findings;
  private long nextOffset;
  private volatile @Nullable JsonNode lastOutcome;

  OutcomeProbe(String streamPrefix, ProviderSet providers, Findings findings) {
    this.stream = streamPrefix + ChaosWorkload.RELAY_SUFFIX + "-outcomes";
    this.providers = providers;
    this.findings = findings;
  }

  LoadEvent createEvent(int index) {
    ObjectNode data = JsonNodeFactory.instance.objectNode();
    String provider = providers.listNames().getFirst();
    ObjectNode effect =
        providers.createEffect(EventData.createRandom(0, index), provider, stream, index % 2);
    data.putArray("effects").add(effect.put("ttl_ms", 1));
    return new LoadEvent(stream, EventData.RELAY_TYPE, data.toString());
  }

  /** Reads the next page. One thread at a time may call this. */
  void readOutcomes(ClusterClient client, URI nodeUrl) throws IOException {
    for (JsonNode record :
        client.getJson(nodeUrl, getPath(nextOffset), READ_TIMEOUT).path("records")) {
      nextOffset++;
      if (record.at("/event/type").asText().equals("surety.obligation.settled")
          && !record.at("/event/data/outcome").asText().equals("fulfilled")) {
        lastOutcome = record;
      }
    }
  }

  /** {@code api} returns a restored cluster's JSON reply to a GET of a path. */
  void checkRestore(Function<String, JsonNode> api) {
    JsonNode expected = lastOutcome;
    if (expected == null) {
      return;
    }
    findings.addCount("restored_outcome_count", 1);
    JsonNode actual = api.apply(getPath(expected.path("offset").asLong())).at("/records/0");
    if (!actual.equals(expected)) {
      findings.report(
          Kind.LOST_OUTCOME,
          "stream %s: a client read %s, but a restore has %s".formatted(stream, expected, actual));
    }
  }

  private String getPath(long fromOffset) {
    return ClusterClient.getStreamPath(stream) + "/events?from=" + fromOffset;
  }
}
