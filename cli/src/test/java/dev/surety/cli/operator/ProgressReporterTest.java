package dev.surety.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressReporterTest {
  private static final long START_MILLIS = 5000;

  @Test
  void printsOnATerminalOnceASecondFromItsCreation() {
    assertThat(captureErrors(true, 5000, 5999, 6000, 6999, 9000, 9001).lines())
        .containsExactly("at 6000", "at 9000");
  }

  @Test
  void printsNothingWithoutATerminal() {
    assertThat(captureErrors(false, 5000, 6000, 60_000)).isEmpty();
  }

  private static String captureErrors(boolean terminal, long... reportTimesMillis) {
    var errors = new StringWriter();
    var output =
        new Output(
            new StandardOutput(OutputStream.nullOutputStream(), () -> false),
            new PrintWriter(errors),
            false,
            false);
    var nowMillis = new AtomicLong(START_MILLIS);
    var reporter =
        new ProgressReporter(
            output, () -> TimeUnit.MILLISECONDS.toNanos(nowMillis.get()), () -> terminal);
    for (long timeMillis : reportTimesMillis) {
      nowMillis.set(timeMillis);
      reporter.reportProgress("at " + timeMillis);
    }
    return errors.toString();
  }
}
