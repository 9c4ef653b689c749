import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.node.storage.*;
import dev.surety.protocol.OffsetValue;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * usage: StoreStress DIRECTORY SECONDS, under random_faults.c. Writes numbered change sets to all
 * three column families, and checks that each reopened database and each snapshot has a prefix.
 */
public class StoreStress {
  static final AtomicLong openCount = new AtomicLong(), snapshotCount = new AtomicLong(), failureCount = new AtomicLong();
  static final byte[] TAGS = {'R', 'I', 'o'};

  static Key createKey(byte tag, long number) {
    return new Key(ByteBuffer.allocate(9).put(tag).putLong(number).array());
  }

  /** Some runs of change sets leave a family without changes. */
  static boolean isWritten(byte tag, long number) {
    return tag == 'I' || new SplittableRandom(number / 12 * 256 + tag).nextInt(3) > 0;
  }

  static long verifyPrefix(RocksStore store, String subject) throws Exception {
    byte[] stored = store.get(new byte[] {'A'});
    long index = stored == null ? 0 : OffsetValue.parseFrom(stored).getOffset();
    for (byte tag : TAGS) {
      for (long number = 1; number <= index + 200; number++) {
        boolean exists = store.get(createKey(tag, number).getBytes()) != null;
        if (exists != (number <= index && isWritten(tag, number))) {
          System.out.printf("DIVERGED %s at index %d: %c%d exists=%b%n", subject, index, tag, number, exists);
          Runtime.getRuntime().halt(1);
        }
      }
    }
    return index;
  }

  static void runStore(RocksResources resources, Path directory) throws Exception {
    Path state = directory.resolve("state"), snapshot = directory.resolve("snapshot");
    var random = ThreadLocalRandom.current();
    var failure = new AtomicReference<Throwable>();
    Files.createDirectories(directory);
    long snapshotIndex = 0, index;
    try (var store = new RocksStore(state, resources, failure::set)) {
      index = verifyPrefix(store, state.toString());
      openCount.incrementAndGet();
      var buffer = new BufferedStore(store, 1);
      CompletableFuture<Void> saved = null;
      for (int count = random.nextInt(150); count > 0 && failure.get() == null; count--) {
        index++;
        for (byte tag : TAGS) {
          byte[] value = new byte[random.nextInt(60_000)];
          if (isWritten(tag, index)) buffer.putEncoded(createKey(tag, index), value);
        }
        buffer.put(new Key(new byte[] {'A'}), OffsetValue.newBuilder().setOffset(index).build());
        buffer.flush();
        if (saved == null && random.nextInt(40) == 0) saved = store.saveSnapshot(snapshot, snapshotIndex = index, 2);
        for (int waitedMs = 0; !store.hasCapacity(1 << 20) && failure.get() == null; waitedMs++) {
          if (waitedMs == 300) count = 0;
          if (count == 0) break;
          Thread.sleep(1);
        }
      }
      if (saved == null || !saved.handle((_, error) -> error == null).completeOnTimeout(false, 2000, TimeUnit.MILLISECONDS).join()) snapshotIndex = 0;
    }
    if (failure.get() != null) failureCount.incrementAndGet();
    if (index > 600) {
      StorageFiles.deleteDirectory(state);
    } else if (snapshotIndex > 0) {
      SnapshotFiles.installSnapshot(snapshot, state);
      try (var store = new RocksStore(state, resources, _ -> {})) {
        long actual = verifyPrefix(store, snapshot.toString());
        snapshotCount.incrementAndGet();
        if (actual != snapshotIndex) {
          System.out.printf("DIVERGED %s: expected index %d, actual %d%n", snapshot, snapshotIndex, actual);
          Runtime.getRuntime().halt(1);
        }
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    for (int number = 0; number < 24; number++) {
      Path directory = Path.of(arguments[0], "store-" + number);
      var resources = new RocksResources(16 << 20, new DiskLimits(16 << 20), () -> false);
      org.rocksdb.Env.getDefault().setBackgroundThreads(64, org.rocksdb.Priority.HIGH);
      Thread.ofPlatform().daemon().start(() -> {
        while (true) {
          try {
            runStore(resources, directory);
          } catch (Exception e) {
            System.out.println("ERROR " + e);
          }
        }
      });
    }
    Thread.sleep(1000L * Integer.parseInt(arguments[1]));
    System.out.printf("opens %s, snapshots %s, stopped stores %s%n", openCount, snapshotCount, failureCount);
    Runtime.getRuntime().halt(0);
  }
}
