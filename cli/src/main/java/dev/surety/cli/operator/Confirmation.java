package dev.surety.cli.operator;

import java.io.Console;
import java.io.IOException;
import picocli.CommandLine.Option;

/** Asks before a command does what cannot be undone. */
final class Confirmation {
  @Option(names = "--yes", description = "Do not ask. Required without a terminal.")
  private boolean isConfirmed;

  /** Returns only if --yes was given, or the user has typed {@code expectedAnswer}. */
  @SuppressWarnings("SystemConsoleNull") // From JDK 25 it is null again without a terminal.
  void requireAnswer(Connection connection, String warning, String expectedAnswer)
      throws IOException {
    if (isConfirmed) {
      return;
    }
    Console console = System.console();
    if (console == null || !console.isTerminal()) {
      throw connection.createUsageError(warning + " Without a terminal, confirm with --yes");
    }
    String answer = console.readLine("%s%nType %s to continue: ", warning, expectedAnswer);
    if (!expectedAnswer.equals(answer)) {
      throw new IOException(
          "expected the answer \"%s\", so nothing was changed".formatted(expectedAnswer));
    }
  }
}
