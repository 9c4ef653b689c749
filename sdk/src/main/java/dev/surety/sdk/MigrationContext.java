package dev.surety.sdk;

/**
 * The stored state that {@link Processor#migrateState} converts. Read a value with a key of its old
 * type, or of the type {@code JsonNode}. A value that is neither set nor removed stays as it is.
 */
public interface MigrationContext extends ProcessorState {
  String stream();

  /** Returns the state version of the stored state. An idle stream can be several behind. */
  int storedStateVersion();
}
