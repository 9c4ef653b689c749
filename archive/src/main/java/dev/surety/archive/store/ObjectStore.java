package dev.surety.archive.store;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Immutable objects under keys whose segments are separated by slashes. Methods block and are
 * thread-safe. After an {@link IOException}, a write may have taken effect, or may do so later.
 */
public interface ObjectStore extends AutoCloseable {
  /**
   * Creates the object atomically and durably, unless {@code key} exists.
   *
   * @return false if {@code key} exists, possibly through an internal retry of this call
   */
  boolean putIfAbsent(String key, byte[] content) throws IOException;

  /** Returns the content of {@code key}, or null if it does not exist. */
  byte @Nullable [] getObject(String key) throws IOException;

  /**
   * Returns the names directly under {@code prefix}, which ends with a slash, in any order. The
   * name of a longer prefix ends with a slash, and that prefix may be empty. The result includes
   * every object that exists throughout the call.
   */
  List<String> listNames(String prefix) throws IOException;

  /** Deletes {@code key} if it exists. */
  void deleteObject(String key) throws IOException;

  /** Deletes what unfinished writes have left outside any key. One that still runs may fail. */
  default void deletePartialWrites() throws IOException {}

  @Override
  default void close() {}
}
