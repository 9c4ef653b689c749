package dev.surety.harness.load;

/** One event on its way to an acknowledgement. Confined to one event loop. */
final class Append {
  final LoadRun run;
  final int index;
  final LoadEvent event;
  int failureCount;

  /** When it was last submitted to a node. */
  long submittedNanos;

  Append(LoadRun run, int index) {
    this.run = run;
    this.index = index;
    this.event = run.getEvent(index);
  }
}
