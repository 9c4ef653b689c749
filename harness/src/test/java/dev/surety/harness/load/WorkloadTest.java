package dev.surety.harness.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.harness.load.BalsaWorkload.Route;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int EVENT_COUNT = 40_000;
  private static final Map<String, String> PROVIDER_BY_TYPE =
      Map.of(
          "message.requested", "chat",
          "charge.requested", "payments",
          "review.requested", "reviews",
          "sandbox.requested", "sandboxes");

  @ParameterizedTest
  @EnumSource
  void balsaWorkloadHasItsDefinedDistributions(Route route) throws IOException {
    Workload workload = BalsaWorkload.create(7, "project", route);
    var counts = new HashMap<String, Double>();
    var sizes = new IntSummaryStatistics();
    for (int index = 0; index < EVENT_COUNT; index++) {
      LoadEvent event = workload.createEvent(index);
      sizes.accept(event.data().length());
      counts.merge(event.stream(), 1.0, Double::sum);
      JsonNode data = JSON.readTree(event.data());
      JsonNode effect = data.has("effects") ? data.path("effects").path(0) : data;
      if (effect.has("target")) {
        String provider = effect.path("provider").asText(PROVIDER_BY_TYPE.get(event.type()));
        counts.merge(provider, 1.0, Double::sum);
        counts.merge(effect.path("target").asText(), 1.0, Double::sum);
        counts.merge("ttl " + effect.path("ttl_ms").asLong(), 1.0, Double::sum);
      }
    }

    Map.of(
            "project-0",
            0.086,
            "project-1",
            0.043,
            "chat",
            0.25,
            "payments",
            0.1,
            "reviews",
            0.1,
            "sandboxes",
            0.05,
            "ttl 0",
            0.35,
            "ttl 3600000",
            0.1,
            "ttl 5000",
            0.05,
            "target-7",
            0.0625)
        .forEach(
            (name, share) ->
                assertThat(counts.get(name))
                    .as(name)
                    .isCloseTo(share * EVENT_COUNT, withinPercentage(8)));
    assertThat(sizes.getMin()).isEqualTo(256);
    assertThat(sizes.getMax()).isEqualTo(4096);
  }

  @Test
  void eventDependsOnlyOnSeedAndIndex() {
    StreamSet streams = StreamSet.createUniform("project", 1000);
    LoadEvent event = RelayWorkload.createSampled(1, streams, "instant", 1).createEvent(5);

    assertThat(RelayWorkload.createSampled(1, streams, "instant", 1).createEvent(5))
        .isEqualTo(event);
    assertThat(RelayWorkload.createSampled(2, streams, "instant", 1).createEvent(4))
        .isNotEqualTo(event);
    assertThat(event.data()).hasSize(256);
  }

  @Test
  void paddingCompressesNoFurtherThanItsAlphabet() throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new DeflaterOutputStream(compressed)) {
      for (int index = 0; index < 1000; index++) {
        output.write(
            EventData.createText(EventData.createRandom(1, index), 200).getBytes(US_ASCII));
      }
    }

    assertThat(compressed.size()).isGreaterThanOrEqualTo(1000 * 200 * 6 / 8);
  }
}
