package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherCollectorIT {
  @ParameterizedTest
  @CsvSource({
    "worker, SURETY_JAVA_OPTS, G1",
    "node, SURETY_JAVA_OPTS, Parallel",
    "streams, SURETY_JAVA_OPTS, G1",
    "worker, JAVA_TOOL_OPTIONS, G1",
    "node, JDK_JAVA_OPTIONS, Parallel",
    "streams, JAVA_TOOL_OPTIONS, G1"
  })
  void collectorInTheJavaOptionsReplacesTheDefault(
      String command, String variable, String collector) throws Exception {
    assertThat(runLauncher(command, variable, "-XX:+Use" + collector + "GC"))
        .contains("Using " + collector);
  }

  @ParameterizedTest
  @CsvSource({
    "node, SURETY_JAVA_OPTS, -XX:MaxRAM=1g -XX:MaxRAMPercentage=50, 512M",
    "node, JAVA_TOOL_OPTIONS, -Xmx3g, 3G",
    "worker, JAVA_TOOL_OPTIONS, -XX:MaxRAM=8g -XX:MaxRAMPercentage=25, 2G"
  })
  void heapInTheJavaOptionsReplacesTheDefault(
      String command, String variable, String options, String expectedSize) throws Exception {
    assertThat(runLauncher(command, variable, options))
        .contains("Heap Max Capacity: " + expectedSize);
  }

  private static String runLauncher(String command, String variable, String options)
      throws Exception {
    Path launcher = Path.of(System.getProperty("surety.home"), "bin/surety");
    var builder = new ProcessBuilder(launcher.toString(), command, "--help");
    builder.environment().put("SURETY_JAVA_OPTS", "-Xlog:gc,gc+init");
    builder.environment().merge(variable, options, (first, second) -> first + " " + second);
    Process process = builder.redirectErrorStream(true).start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
