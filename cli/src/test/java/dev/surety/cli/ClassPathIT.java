package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The class path that the launcher gives a command, with the jars that manifests add to it. */
class ClassPathIT {
  private static final String CLASS_PATH_PREFIX = "java.class.path = ";

  @Test
  void nodeHasNeitherHarnessNorTestKit() throws Exception {
    assertThat(listModules("node")).contains("node").doesNotContain("harness", "testkit");
  }

  @Test
  void workerHasOnlyItsOwnModule() throws Exception {
    assertThat(listModules("worker")).containsExactly("worker");
  }

  @Test
  void otherCommandsHaveHarnessAndTestKit() throws Exception {
    assertThat(listModules("demo")).contains("harness", "testkit");
    assertThat(listModules("test-kit")).contains("harness", "testkit");
  }

  private static List<String> listModules(String command) throws Exception {
    try (var loader = new URLClassLoader(readClassPath(command), null)) {
      return Stream.of("node", "worker", "harness", "testkit")
          .filter(module -> loader.findResource("dev/surety/" + module + "/") != null)
          .toList();
    }
  }

  /** Also checks that {@code command} starts with that class path. */
  private static URL[] readClassPath(String command) throws Exception {
    Path launcher = Path.of(System.getProperty("surety.home"), "bin/surety");
    var builder = new ProcessBuilder(launcher.toString(), command, "--help");
    builder.environment().put("SURETY_JAVA_OPTS", "-XshowSettings:properties");
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    // The JVM prints one entry a line.
    List<URL> jars = new ArrayList<>();
    String entries =
        output.substring(output.indexOf(CLASS_PATH_PREFIX) + CLASS_PATH_PREFIX.length());
    for (String entry : entries.lines().takeWhile(line -> !line.contains(" = ")).toList()) {
      jars.add(new File(entry.strip()).toURI().toURL());
    }
    return jars.toArray(URL[]::new);
  }
}
