package dev.surety.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.ProcessorDefinition;
import dev.surety.worker.fields.FieldOption;
import dev.surety.worker.host.LoadedProcessor;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerOptionsTest {
  @Test
  void givesEachProcessorItsFieldOptions() {
    List<LoadedProcessor> processors =
        applyFieldOptions(
            "--removed-fields=a:b:key:x", "--removed-fields=a:b:key:y", "--stable-identity=a:x:*:");

    assertThat(processors.get(0).fieldOptions())
        .containsExactly(new FieldOption("--stable-identity", "a", "x:*", ""));
    assertThat(processors.get(1).fieldOptions()).map(FieldOption::path).containsExactly("x", "y");
  }

  @ParameterizedTest
  @ValueSource(strings = {"c:key:x", "a:x", "a::x", "a:key:", "a:key:x..y"})
  void refusesAMalformedFieldOption(String value) {
    assertThatThrownBy(() -> applyFieldOptions("--removed-fields", value))
        .hasMessageStartingWith("--removed-fields: ");
  }

  private static List<LoadedProcessor> applyFieldOptions(String... options) {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("--nodes=http://n:1", "--token-file=t", "--processors=p"));
    return WorkerOptions.parse(arguments)
        .applyFieldOptions(
            Stream.of("a", "a:b")
                .map(id -> ProcessorDefinition.newBuilder().setId(id).build())
                .map(definition -> new LoadedProcessor(definition, (event, context) -> {}))
                .toList());
  }

  @Test
  void parsesUrlsAndUnits() {
    WorkerOptions options =
        parseOptions("--nodes=http://a:1/,https://b --idle-timeout 90s --memory-budget 2GiB");

    assertThat(options.nodeUrls())
        .containsExactly(URI.create("http://a:1"), URI.create("https://b"));
    assertThat(options.idleTimeout()).isEqualTo(Duration.ofSeconds(90));
    assertThat(options.memoryBudgetBytes()).isEqualTo(2L << 30);
    assertThat(options.eventTimeout()).isEqualTo(Duration.ofSeconds(30));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --idle-timeout 1s                      | --nodes: is required
          --nodes localhost:7400                 | --nodes: expected http://HOST:PORT
          --nodes                                | --nodes: requires a value
          --nodes http://a --nodes http://b      | --nodes: is given twice
          --nodes http://a --idle-timeout 5      | --idle-timeout: expected a positive integer
          --nodes http://a --event-timeout 0s    | --event-timeout: expected a positive integer
          --nodes http://a --memory-budget 1TB   | [B, GiB, KiB, MiB]
          --nodes http://a --ca-file ca.pem      | expected only https URLs
          --nodes http://a --threads 4           | unknown option "--threads"
          """)
  void namesTheInvalidOption(String arguments, String expectedError) {
    assertThatThrownBy(() -> parseOptions(arguments)).hasMessageContaining(expectedError);
  }

  private static WorkerOptions parseOptions(String arguments) {
    return WorkerOptions.parse(
        List.of(("--token-file token --processors a.jar " + arguments).split(" ", -1)));
  }
}
