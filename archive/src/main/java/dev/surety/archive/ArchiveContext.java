package dev.surety.archive;

import dev.surety.archive.proto.ArchiveObject;
import dev.surety.archive.proto.ArchiveObject.ContentCase;
import dev.surety.archive.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Typed access to the store, and the inputs that a simulation replaces.
 *
 * @param parallelism the most concurrent requests of one operation. With 1, no thread is started
 */
record ArchiveContext(
    ObjectStore store, InstantSource clock, Supplier<String> idGenerator, int parallelism) {
  interface IoFunction<T, R> {
    R apply(T input) throws IOException;
  }

  interface IoAction {
    void runAction() throws IOException;
  }

  interface IoSupplier<T> {
    T getResult() throws IOException;
  }

  @Nullable ArchiveObject findObject(String key) throws IOException {
    byte[] bytes = store.getObject(key);
    return bytes == null ? null : ObjectFormat.decodeObject(key, bytes);
  }

  ArchiveObject readObject(String key, ContentCase expectedContent) throws IOException {
    ArchiveObject object = findObject(key);
    if (object == null) {
      throw ArchiveException.createDamaged("object " + key + " is missing");
    }
    if (object.getContentCase() != expectedContent) {
      throw ArchiveException.createDamaged(
          "object %s: expected %s, actual %s"
              .formatted(key, expectedContent, object.getContentCase()));
    }
    return object;
  }

  /** Returns a builder with a new writer id. */
  ArchiveObject.Builder createObjectBuilder() {
    return ArchiveObject.newBuilder().setWriterId(idGenerator.get());
  }

  /** Creates {@code key} unless it exists, and returns the object that it has then. */
  ArchiveObject createObject(String key, ArchiveObject object) throws IOException {
    if (store.putIfAbsent(key, ObjectFormat.encodeObject(key, object))) {
      return object;
    }
    ArchiveObject existing = findObject(key);
    if (existing == null) {
      throw new IOException("object " + key + " exists for a PUT, but not for a GET");
    }
    return existing;
  }

  /** Returns whether {@code key} has {@code object} now, also through an earlier request. */
  boolean tryCreateObject(String key, ArchiveObject object) throws IOException {
    return createObject(key, object).getWriterId().equals(object.getWriterId());
  }

  /** Returns the number of {@code keys}. */
  int deleteObjects(List<String> keys) throws IOException {
    return mapConcurrently(
            keys,
            key -> {
              store.deleteObject(key);
              return key;
            })
        .size();
  }

  /** Returns the result of {@code supplier} once both have ended, unless one of them fails. */
  <T> T runBeside(IoAction action, IoSupplier<T> supplier) throws IOException {
    List<T> results = new ArrayList<>();
    mapConcurrently(
        List.<IoAction>of(action, () -> results.add(supplier.getResult())),
        step -> {
          step.runAction();
          return step;
        });
    return results.getFirst();
  }

  /** Returns the results in the order of {@code inputs}. */
  <T, R> List<R> mapConcurrently(Collection<T> inputs, IoFunction<T, R> function)
      throws IOException {
    if (parallelism == 1 || inputs.size() == 1) {
      List<R> results = new ArrayList<>();
      for (T input : inputs) {
        results.add(function.apply(input));
      }
      return results;
    }
    try {
      return inputs.stream()
          .gather(Gatherers.mapConcurrent(parallelism, input -> applyUnchecked(function, input)))
          .toList();
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  private static <T, R> R applyUnchecked(IoFunction<T, R> function, T input) {
    try {
      return function.apply(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
