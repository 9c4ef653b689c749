package dev.surety.archive;

import dev.surety.archive.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A store without faults, whose lists are in descending order. */
class MemoryStore implements ObjectStore {
  final NavigableMap<String, byte[]> objects;

  MemoryStore() {
    this(new ConcurrentSkipListMap<>());
  }

  MemoryStore(NavigableMap<String, byte[]> objects) {
    this.objects = objects;
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    return objects.putIfAbsent(key, content) == null;
  }

  @Override
  public byte[] getObject(String key) throws IOException {
    return objects.get(key);
  }

  @Override
  public List<String> listNames(String prefix) {
    return objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
        .map(key -> key.substring(prefix.length()))
        .map(name -> name.contains("/") ? name.substring(0, name.indexOf('/') + 1) : name)
        .distinct()
        .toList()
        .reversed();
  }

  @Override
  public void deleteObject(String key) {
    objects.remove(key);
  }
}
