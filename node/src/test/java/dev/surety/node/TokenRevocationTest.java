package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.auth.Secrets;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.TokenRecord;
import dev.surety.protocol.TokenScope;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.function.ToIntFunction;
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

  @Test
  void aNodeThatMayHaveMissedARevocationDoesNotServeTheToken(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestCluster(directory);
        var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      cluster.startCluster("a", "b", "c");
      var token =
          TokenRecord.newBuilder()
              .setId("leaked")
              .setName("leaked")
              .addScopes(TokenScope.TOKEN_SCOPE_ADMIN)
              .setSecretSha256(Secrets.computeDigest("surety_leaked"));
      submitCommand(cluster, "c", MetadataCommand.newBuilder().setCreateToken(token));
      ToIntFunction<String> getStatus =
          path ->
              client
                  .sendAsync(
                      HttpRequest.newBuilder(
                              URI.create("http://127.0.0.1:" + cluster.apiPorts.get("c") + path))
                          .header("Authorization", "Bearer surety_leaked")
                          .build(),
                      BodyHandlers.discarding())
                  .join()
                  .statusCode();
      cluster.waitUntil("c serves the token", () -> getStatus.applyAsInt("/v1/tokens") == 200);
      cluster.stopNode("c");
      submitCommand(cluster, "a", MetadataCommand.newBuilder().setRevokeTokenId("leaked"));
      cluster.stopAll();

      cluster.startNode("c");
      assertThat(getStatus.applyAsInt("/v1/tokens")).isEqualTo(503);
      assertThat(getStatus.applyAsInt("/v1/cluster/leaders")).isEqualTo(200);

      cluster.startNodes("a", "b");
      cluster.waitUntil(
          "c refuses the token",
          () -> {
            int status = getStatus.applyAsInt("/v1/tokens");
            assertThat(status).isIn(401, 503);
            return status == 401;
          });
    }
  }

  private static void submitCommand(
      TestCluster cluster, String id, MetadataCommand.Builder command) {
    cluster.waitUntil(
        "the command is committed",
        () -> cluster.getNode(id).metadata().submitCommand(command.build()).join().hasMetadata());
  }
}
