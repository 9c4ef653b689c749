package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class TokenRevocationTest {
  @Test
  void aNodeWithoutAQuorumDoesNotClaimThatATokenIsUnknown(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestCluster(directory);
        var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      cluster.startCluster("a", "b", "c");
      cluster.stopNode("b");
      cluster.stopNode("c");
      URI uri = URI.create("http://127.0.0.1:" + cluster.apiPorts.get("a") + "/v1/tokens/newer");
      HttpRequest revocation =
          HttpRequest.newBuilder(uri).header("Authorization", "Bearer test-token").DELETE().build();

      assertThat(client.send(revocation, BodyHandlers.ofString()).statusCode()).isEqualTo(503);
    }
  }
}
