package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherPlatformIT {
  @ParameterizedTest
  @CsvSource({"linux-gnu, true", "linux-musl, true", "darwin24, false"})
  void passesLinuxOptionsOnlyOnLinux(String osType, boolean expected) throws Exception {
    Path launcher = Path.of(System.getProperty("surety.home"), "bin/surety");
    var builder = new ProcessBuilder(launcher.toString(), "node", "--help");
    builder.environment().put("OSTYPE", osType);
    builder.environment().put("SURETY_JAVA_OPTS", "-XX:+PrintVMOptions");
    Process process = builder.redirectErrorStream(true).start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output.contains("'+UseTransparentHugePages'")).as(output).isEqualTo(expected);
  }
}
