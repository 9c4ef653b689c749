package dev.surety.harness.load;

/** Sends the events of a run, and records each one's reply in it. */
public interface EventSender {
  /** Sends {@code count} events of the run. Any thread may call this. */
  void sendEvents(LoadRun run, int firstIndex, int count);
}
