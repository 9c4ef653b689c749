package dev.surety.harness.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs short system commands. */
public final class Commands {
  private Commands() {}

  /** Returns the command's output. Throws {@link ClusterException} unless it exits with 0. */
  public static String run(String... command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      int status = process.onExit().join().exitValue();
      if (status != 0) {
        throw new ClusterException(
            "%s exited with status %d: %s".formatted(String.join(" ", command), status, output));
      }
      return output;
    } catch (IOException e) {
      throw new ClusterException("Cannot run " + command[0] + ": " + e.getMessage(), e);
    }
  }
}
