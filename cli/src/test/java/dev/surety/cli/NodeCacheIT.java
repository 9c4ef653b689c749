package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher, with a JDK whose java prints its arguments and writes an empty cache. */
class NodeCacheIT {
  @TempDir Path home;

  @Test
  void cacheOfOtherJarsIsNeitherUsedNorKept() throws Exception {
    Files.createDirectories(home.resolve("bin"));
    for (String name : List.of("bin/surety", "bin/find-java.sh")) {
      Files.copy(Path.of(System.getProperty("surety.home"), name), home.resolve(name));
    }
    Path jar =
        Files.createFile(Files.createDirectory(home.resolve("lib")).resolve("surety-cli.jar"));
    Files.setLastModifiedTime(jar, FileTime.fromMillis(2_000_000));
    Files.writeString(home.resolve("release"), "JAVA_VERSION=\"25\"\n");
    Path java =
        Files.writeString(
            home.resolve("bin/java"),
            "#!/usr/bin/env bash\necho \"$@\"\n[[ $* != *NodeTrainingRun* ]] || touch \"${!#}\"\n");
    assertThat(java.toFile().setExecutable(true)).isTrue();
    assertThat(runNode("--prepare")).contains("NodeTrainingRun");
    assertThat(runNode("--prepare")).doesNotContain("NodeTrainingRun");
    assertThat(runNode("--help")).contains("AOTCache=");

    Files.setLastModifiedTime(jar, FileTime.fromMillis(1_000_000));

    assertThat(runNode("--help")).doesNotContain("AOTCache=");
    assertThat(runNode("--prepare")).contains("NodeTrainingRun");
    assertThat(runNode("--help")).contains("AOTCache=");
  }

  private String runNode(String argument) throws Exception {
    var builder =
        new ProcessBuilder("bash", home.resolve("bin/surety").toString(), "node", argument);
    builder.environment().put("JAVA_HOME", home.toString());
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
