package dev.surety.archive.store;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** The contract against a real server. */
class S3StoreTest extends ObjectStoreContract {
  private static S3Server server;

  private final String prefix = "test%20prefix/" + UUID.randomUUID();

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    server = S3Server.startServer(directory);
  }

  @AfterAll
  static void stopServer() {
    if (server != null) {
      server.close();
    }
  }

  @Override
  ObjectStore openStore() {
    return server.openStore("archive/" + prefix, S3Server.CREDENTIALS);
  }

  @Test
  void reportsWrongCredentials() {
    var credentials =
        StaticCredentialsProvider.create(AwsBasicCredentials.create("test-key", "wrong"));
    try (ObjectStore denied = server.openStore("archive/" + prefix, credentials)) {
      assertThatIOException().isThrownBy(() -> denied.getObject("a")).withMessageContaining("403");
    }
  }
}
