package dev.surety.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class HelpTest {
  @ParameterizedTest
  @MethodSource("listCommandNames")
  void everyCommandPrintsItsUsage(String name) {
    String[] arguments = (name + " --help").substring("surety ".length()).split(" ");
    var output = new StringWriter();

    int exitCode =
        Main.createCommandLine(arguments).setOut(new PrintWriter(output)).execute(arguments);

    assertThat(exitCode).isZero();
    assertThat(output.toString()).contains("Usage: " + name);
  }

  static Stream<String> listCommandNames() {
    return listNames(Main.createCommandLine(new String[0]));
  }

  private static Stream<String> listNames(CommandLine command) {
    return Stream.concat(
        Stream.of(command.getCommandSpec().qualifiedName()),
        command.getSubcommands().values().stream().flatMap(HelpTest::listNames));
  }
}
