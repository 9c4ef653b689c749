package dev.surety.cli;

import dev.surety.testkit.TestKitServer;
import java.io.IOException;
import java.io.PrintStream;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code surety test-kit}. */
@Command(
    name = "test-kit",
    description = "Serve the test kit of an SDK in another language, on standard input and output.")
final class TestKitCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException {
    PrintStream output = System.out;
    System.setOut(System.err); // A log entry must not become a response.
    new TestKitServer(System.in, output).serveRequests();
    return 0;
  }
}
