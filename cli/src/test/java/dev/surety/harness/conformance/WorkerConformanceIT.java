package dev.surety.harness.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.cluster.ProcessSpec;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code surety worker-conformance} from the distribution. */
@Timeout(900)
class WorkerConformanceIT {
  @TempDir Path directory;

  @Test
  void passesTheJavaWorker() throws Exception {
    String output = runSuite(0, DistortedWorker.getJavaWorker());

    for (Check check : Check.values()) {
      assertThat(output).contains("pass " + check + "\n");
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void stopsAtACommandThatExits() throws Exception {
    String output = runSuite(1, "sh", "-c", "echo no such module; exit 7");

    assertThat(output)
        .contains(
            "FAIL hello",
            "docs/reference/worker-protocol.md#connection",
            "COMMAND exited with status 7",
            "no such module",
            "no further check has run")
        .doesNotContain("handshake\n");
  }

  private String runSuite(int expectedStatus, String... command) throws Exception {
    ProcessSpec spec =
        new ProcessSpec("worker-conformance")
            .setOption("--data", directory)
            .setOption("--timeout", 180)
            .addArguments(List.of("--"))
            .addArguments(List.of(command));
    Process process = new ProcessBuilder(spec.buildCommand()).redirectErrorStream(true).start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isEqualTo(expectedStatus);
      return output;
    } finally {
      process.destroy();
    }
  }
}
