package dev.surety.harness.chaos;

import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** What a run did and when, in the time format of the processes' logs. Thread-safe. */
final class Timeline {
  private final PrintWriter output;
  private final List<String> lines = new ArrayList<>();

  Timeline(PrintWriter output) {
    this.output = output;
  }

  synchronized void record(String message) {
    lines.add(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
    output.println(lines.getLast());
  }

  synchronized List<String> listLines() {
    return List.copyOf(lines);
  }
}
