package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.client.ClientBuilder;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import dev.surety.node.TestCertificate;
import dev.surety.node.server.ApiServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Files that change while a node or a client runs. */
class ReplacedFilesTest extends NodeTestBase {
  @TempDir Path directory;

  @Test
  void nodeServesARenewedCertificate() throws Exception {
    ApiOptions.Tls tls = createCertificate("old");
    ApiOptions.Tls renewed = createCertificate("renewed");
    try (ApiServer server = startServer(tls);
        SuretyClient client = createClient(server, renewed.authorityFile())) {
      assertThat(canRead(client)).isFalse();

      copyFile(renewed.certificateFile(), tls.certificateFile());
      copyFile(renewed.keyFile(), tls.keyFile());

      TestNode.waitUntil("the node has the new certificate", () -> canRead(client));
    }
  }

  @Test
  void clientFollowsItsTokenFileAndKeepsTheLastToken() throws Exception {
    Path file = Files.writeString(directory.resolve("token"), "revoked\n");
    try (SuretyClient client =
        createBuilder("http://127.0.0.1:" + api.port()).tokenFile(file).build()) {
      assertThatThrownBy(() -> client.getAdmin().listProviders())
          .hasMessageContaining("revoked or expired");

      Files.writeString(file, TestNode.TOKEN + "\n");
      TestNode.waitUntil("the client has the new token", () -> canRead(client));

      Files.delete(file);
      Thread.sleep(1_100);
      assertThat(canRead(client)).isTrue();
    }
  }

  @Test
  void clientReadsANamedPipeOnlyOnce() throws Exception {
    Path pipe = directory.resolve("token");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Thread.ofPlatform()
        .daemon()
        .start(new FutureTask<>(() -> Files.writeString(pipe, TestNode.TOKEN)));
    try (SuretyClient client =
        createBuilder("http://127.0.0.1:" + api.port()).tokenFile(pipe).build()) {
      Thread.sleep(1_100);

      assertThat(CompletableFuture.supplyAsync(() -> canRead(client)))
          .succeedsWithin(Duration.ofSeconds(60))
          .isEqualTo(true);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A client reads the authority's file only when it is built",
      withExceptions = AssertionError.class)
  void clientTrustsAReplacedAuthority() throws Exception {
    Path authorityFile = createCertificate("old").authorityFile();
    ApiOptions.Tls renewed = createCertificate("renewed");
    try (ApiServer server = startServer(renewed);
        SuretyClient client = createClient(server, authorityFile)) {
      copyFile(renewed.authorityFile(), authorityFile);
      Thread.sleep(1_100);

      assertThat(canRead(client)).isTrue();
    }
  }

  private ApiOptions.Tls createCertificate(String name) throws Exception {
    return TestCertificate.createFiles(Files.createDirectory(directory.resolve(name)));
  }

  private ApiServer startServer(ApiOptions.Tls tls) throws IOException {
    return node.startServer(tls, ApiOptions.Capacity.DEFAULT, (_, route) -> route.get());
  }

  private static SuretyClient createClient(ApiServer server, Path authorityFile) {
    return createBuilder("https://localhost:" + server.getPort())
        .token(TestNode.TOKEN)
        .certificateAuthority(authorityFile)
        .build();
  }

  private static ClientBuilder createBuilder(String url) {
    return SuretyClient.builder(url)
        .discoverLeaders(false)
        .requestTimeout(Duration.ofSeconds(60))
        .retryTimeout(Duration.ZERO);
  }

  private static boolean canRead(SuretyClient client) {
    try {
      return client.getAdmin().listProviders().has("providers");
    } catch (SuretyException e) {
      return false;
    }
  }

  private static void copyFile(Path source, Path target) throws IOException {
    Files.write(target, Files.readAllBytes(source));
  }
}
