package dev.surety.node.http.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.auth.TokenFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TokenReloaderTest {
  @TempDir Path directory;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void checksTokensWhileAReadOfTheFileHangs() throws Exception {
    Path file = Files.writeString(directory.resolve("token"), "first");
    TokenFile tokenFile = TokenFile.open(file);
    Files.delete(file);
    // Opening a named pipe blocks until it has a writer.
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    BlockingQueue<List<String>> checks = new LinkedBlockingQueue<>();
    var reloader =
        new TokenReloader(tokenFile, Runnable::run, () -> checks.add(tokenFile.getTokens()));

    reloader.startReload();
    reloader.startReload();
    assertThat(checks.take()).containsExactly("first");

    Files.writeString(file, "second");
    assertThat(checks.take()).containsExactly("second");
  }
}
