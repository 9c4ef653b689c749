package dev.surety.archive;

import dev.surety.archive.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** One task's view of a store whose requests are slow, fail, or take effect after they failed. */
final class SimulatedStore implements ObjectStore {
  private final MemoryStore backend;
  private final Scheduler scheduler;
  private final Random random;
  private final int pausePercent;

  SimulatedStore(MemoryStore backend, Scheduler scheduler, Random random, int pausePercent) {
    this.backend = backend;
    this.scheduler = scheduler;
    this.random = random;
    this.pausePercent = pausePercent;
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    delayRequest(4 * pausePercent);
    int fault = random.nextInt(100);
    if (fault == 0) {
      scheduler.startTask(
          () -> {
            scheduler.sleep(random.nextInt(1000));
            backend.putIfAbsent(key, content);
          });
      throw new IOException("injected timeout");
    }
    boolean isCreated = backend.putIfAbsent(key, content);
    if (fault == 1) {
      throw new IOException("injected loss of the response");
    }
    // The client's own retry finds the object.
    return isCreated && fault > 4;
  }

  @Override
  public byte[] getObject(String key) throws IOException {
    delayRequest(pausePercent);
    return backend.getObject(key);
  }

  @Override
  public List<String> listNames(String prefix) throws IOException {
    List<String> names = new ArrayList<>(backend.listNames(prefix));
    delayRequest(pausePercent);
    if (random.nextBoolean()) {
      names.retainAll(backend.listNames(prefix));
    } else {
      names = new ArrayList<>(backend.listNames(prefix));
    }
    Collections.shuffle(names, random);
    return names;
  }

  @Override
  public void deleteObject(String key) throws IOException {
    delayRequest(0);
    backend.deleteObject(key);
  }

  private void delayRequest(int percent) throws IOException {
    scheduler.sleep(random.nextInt(100) < percent ? random.nextInt(1500) : random.nextInt(3));
    if (random.nextInt(500) == 0) {
      throw new IOException("injected failure");
    }
  }
}
