package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ProcessSpec;
import java.util.ArrayList;
import java.util.List;

/** Runs the packaged command against a local cluster. */
final class LocalCommands {
  private LocalCommands() {}

  /** Returns the output of a command that must succeed. */
  static String runCommand(LocalCluster cluster, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(ProcessSpec.getHome().resolve("bin/surety").toString());
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("SURETY_NODES", cluster.getNodeUrl(0).toString());
    builder.environment().put("SURETY_TOKEN_FILE", cluster.getTokenFile().toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
