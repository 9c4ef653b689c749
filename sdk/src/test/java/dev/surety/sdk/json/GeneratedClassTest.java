package dev.surety.sdk.json;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.sdk.json.ClassGenerator.GeneratedClass;
import dev.surety.sdk.json.GeneratedValueProcess.Row;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One JVM writes values of generated classes as state and as data, and a JVM with another date
 * reads them. {@code -Djson.firstSeed} and {@code -Djson.seedCount} select other classes.
 */
class GeneratedClassTest {
  private static final int CLASS_COUNT = 300;
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  // These zones are 26 hours apart, so they never have the same date.
  private static final String WRITER_ZONE = "GMT+14";
  private static final String READER_ZONE = "GMT-12";

  @TempDir Path directory;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("json.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("json.seedCount", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsEachValueEqualOrRefusesItsNull(long seed) throws Exception {
    Map<String, GeneratedClass> classes =
        ClassGenerator.generateClasses(seed, CLASS_COUNT).stream()
            .collect(toMap(GeneratedClass::name, each -> each));
    compileClasses(List.copyOf(classes.values()));

    List<String> written = runProcess(WRITER_ZONE, "write", List.copyOf(classes.keySet()));
    List<String> read =
        runProcess(READER_ZONE, "read", List.of(directory.resolve("write").toString()));

    assertThat(read.getFirst()).as("the reader's date").isNotEqualTo(written.getFirst());
    assertThat(read).hasSameSizeAs(written).hasSizeGreaterThan(CLASS_COUNT);
    for (int index = 1; index < written.size(); index++) {
      Row expected = Row.parseLine(written.get(index));
      GeneratedClass type = classes.get(expected.className());
      String description = "seed %d, %s%n%s".formatted(seed, expected, type.source());
      assertThat(Row.parseLine(read.get(index)).text()).as(description).isEqualTo(expected.text());
      if (expected.json().isEmpty()) {
        assertThat(type.mayBeRefused()).as(description).isTrue();
        assertThat(expected.text())
            .as(description)
            .contains("a null is read back", "@JsonInclude(ALWAYS)");
      }
    }
  }

  private void compileClasses(List<GeneratedClass> classes) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("-proc:none", "-classpath", CLASS_PATH));
    for (GeneratedClass each : classes) {
      arguments.add(
          Files.writeString(directory.resolve(each.name() + ".java"), each.source()).toString());
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .as("the compiler's exit code")
        .isZero();
  }

  /** Returns the lines of the process's output file, which has the name of {@code action}. */
  private List<String> runProcess(String zone, String action, List<String> arguments)
      throws IOException, InterruptedException {
    Path output = directory.resolve(action);
    Path log = directory.resolve(action + ".log");
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Duser.timezone=" + zone,
                "-classpath",
                CLASS_PATH + File.pathSeparator + directory,
                GeneratedValueProcess.class.getName(),
                action,
                output.toString()));
    command.addAll(arguments);
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).as("the process has ended").isTrue();
      assertThat(process.exitValue()).as(Files.readString(log)).isZero();
      return Files.readAllLines(output);
    } finally {
      process.destroyForcibly();
    }
  }
}
