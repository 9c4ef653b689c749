package dev.surety.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.surety.sdk.connector.InvalidSettingException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TimedFileReaderTest {
  private static final Path FILE = Path.of("/secrets/token");

  private final CompletableFuture<String> hungRead = new CompletableFuture<>();

  @AfterEach
  void endHungReads() {
    hungRead.complete("late");
  }

  @Test
  void failsAHungReadAndStartsNoOtherOfItsFile() {
    var reader = new TimedFileReader(Duration.ofMillis(1));

    assertThatThrownBy(() -> reader.readFile("token", FILE, hungRead::join))
        .isInstanceOf(InvalidSettingException.class)
        .hasMessage("token: cannot read /secrets/token, because a file system does not respond");
    assertThatThrownBy(() -> reader.readFile("token", FILE, () -> "secret"))
        .isInstanceOf(InvalidSettingException.class);
  }

  @Test
  void boundsTheThreadsThatHang() {
    var reader = new TimedFileReader(Duration.ofMillis(1));
    for (int index = 0; index < TimedFileReader.MAX_OVERDUE_COUNT; index++) {
      Path file = FILE.resolve("account-" + index).resolve("token");
      assertThatThrownBy(() -> reader.readFile("token", file, hungRead::join))
          .isInstanceOf(InvalidSettingException.class);
    }

    assertThatThrownBy(() -> reader.readFile("token", FILE, () -> "secret"))
        .isInstanceOf(InvalidSettingException.class);
  }

  @Test
  void hungDirectoryDoesNotStopTheReadsOfAnother() {
    var reader = new TimedFileReader(Duration.ofMillis(1));
    for (int index = 0; index < TimedFileReader.MAX_OVERDUE_COUNT; index++) {
      Path file = Path.of("/hung/account-" + index);
      assertThatThrownBy(() -> reader.readFile("token", file, hungRead::join))
          .isInstanceOf(InvalidSettingException.class);
    }
    var healthyRead = new CompletableFuture<String>();
    Supplier<String> read =
        () -> {
          healthyRead.complete("started");
          return "secret";
        };

    // The read can exceed the timeout of 1 ms, so only its start is asserted.
    var unused = catchThrowable(() -> reader.readFile("token", FILE, read));

    assertThat(healthyRead).succeedsWithin(Duration.ofSeconds(20));
  }

  @Test
  void passesOnTheResultOrErrorOfARead() {
    var reader = new TimedFileReader(Duration.ofMinutes(1));
    var error = new InvalidSettingException("token: is missing");

    assertThatThrownBy(
            () ->
                reader.readFile(
                    "token",
                    FILE,
                    () -> {
                      throw error;
                    }))
        .isSameAs(error);
    assertThat(reader.readFile("token", FILE, () -> "secret")).isEqualTo("secret");
  }
}
