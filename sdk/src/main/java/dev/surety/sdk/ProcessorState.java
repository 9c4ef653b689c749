package dev.surety.sdk;

import java.util.Optional;
import java.util.SortedSet;

/** One processor's state in one stream. It is valid only during one call, and not thread-safe. */
public interface ProcessorState {
  /**
   * Returns a fresh copy of the value. A change to the copy takes effect only with {@link #set}.
   */
  <T> Optional<T> get(StateKey<T> key);

  /**
   * Throws IllegalArgumentException if {@link #get} would not return an equal value. {@link
   * StateKey} describes what happens to stored fields that {@code T} lacks.
   */
  <T> void set(StateKey<T> key, T value);

  void remove(StateKey<?> key);

  /** Returns a snapshot of the names of all state keys that have a value. */
  SortedSet<String> getStateKeyNames();
}
