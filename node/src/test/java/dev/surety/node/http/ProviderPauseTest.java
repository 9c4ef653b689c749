package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.server.ApiServer;
import dev.surety.protocol.PartitionResponse;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A pause is acknowledged only after every partition has applied it. */
class ProviderPauseTest extends NodeTestBase {
  @Test
  void aChangeOfAnAccountWaitsToo() throws Exception {
    String path = "/v1/providers/applied/accounts/a";
    var staleResponseCount = new AtomicInteger(9);
    try (ApiServer server = startServer(() -> staleResponseCount.getAndDecrement() > 0)) {
      new ApiCaller(server.getPort(), TestNode.TOKEN)
          .send("PUT", path, BodyPublishers.ofString("concurrency: 1"))
          .json();

      assertThat(staleResponseCount).hasNegativeValue();
    } finally {
      api.send("DELETE", path, BodyPublishers.noBody()).json();
    }
  }

  @Test
  void waitsForLaggingPartitions() throws Exception {
    var staleResponseCount = new AtomicInteger(9);
    try (ApiServer server = startServer(() -> staleResponseCount.getAndDecrement() > 0)) {
      new ApiCaller(server.getPort(), TestNode.TOKEN)
          .post("/v1/providers/applied/pause", "")
          .json();

      assertThat(staleResponseCount).hasNegativeValue();
    } finally {
      api.post("/v1/providers/applied/resume", "").json();
    }
  }

  @Test
  void reportsPartitionsThatDoNotApplyThePause() throws Exception {
    try (ApiServer server = startServer(() -> true)) {
      var response =
          new ApiCaller(server.getPort(), TestNode.TOKEN).post("/v1/providers/applied/pause", "");

      assertThat(response.status()).isEqualTo(503);
      assertThat(response.body()).contains("partitions [0, 1, 2, 3] have not applied it yet");
    } finally {
      api.post("/v1/providers/applied/resume", "").json();
    }
  }

  /** While {@code isStale} holds, partitions report the configuration version of this call. */
  private ApiServer startServer(BooleanSupplier isStale) throws IOException {
    long version = node.getContext().metadata().getMetadata().getConfiguration().getVersion();
    return node.startServer(
        ApiOptions.Capacity.DEFAULT,
        (_, route) ->
            route
                .get()
                .thenApply(
                    response ->
                        isStale.getAsBoolean() ? replaceVersion(response, version) : response));
  }

  private static PartitionResponse replaceVersion(PartitionResponse response, long version) {
    return response.toBuilder()
        .setStatistics(response.getStatistics().toBuilder().setConfigurationVersion(version))
        .build();
  }
}
