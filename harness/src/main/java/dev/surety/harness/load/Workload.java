package dev.surety.harness.load;

/** A sequence of events. Any thread may ask for any index, and always gets the same event. */
@FunctionalInterface
public interface Workload {
  LoadEvent createEvent(int index);
}
