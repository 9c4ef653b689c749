package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherCollectorIT {
  @ParameterizedTest
  @CsvSource({"worker, G1", "node, Parallel", "streams, G1"})
  void collectorInTheJavaOptionsReplacesTheDefault(String command, String collector)
      throws Exception {
    Path launcher = Path.of(System.getProperty("surety.home"), "bin/surety");
    var builder = new ProcessBuilder(launcher.toString(), command, "--help");
    builder.environment().put("SURETY_JAVA_OPTS", "-Xlog:gc -XX:+Use" + collector + "GC");
    Process process = builder.redirectErrorStream(true).start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).contains("Using " + collector);
  }
}
