package dev.surety.archive;

import dev.surety.archive.proto.ArchiveObject;
import dev.surety.archive.proto.Terminal;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Objects that are numbered from 1. Each is created conditionally, after its predecessor and never
 * after a terminal object. A thousand share a prefix, so that finding the last needs two short
 * lists.
 */
record ObjectSequence(ArchiveContext context, String prefix) {
  private static final int BLOCK_SIZE = 1000;
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,15}/?");

  /**
   * @param lastSequence of the last object that is not terminal. It may have been deleted, or be 0
   */
  record End(long lastSequence, boolean isTerminated) {}

  String getKey(long sequence) {
    return getBlockPrefix(sequence / BLOCK_SIZE) + Keys.padNumber(sequence % BLOCK_SIZE, 3);
  }

  private String getBlockPrefix(long block) {
    return prefix + Keys.formatNumber(block) + "/";
  }

  /**
   * Finds the end by listing, so that a missing object in the middle is not taken for it.
   *
   * @param firstSequence objects before this one may have been deleted, and are ignored
   */
  End findEnd(long firstSequence) throws IOException {
    return findEnd(firstSequence, _ -> {});
  }

  /** Also passes the last object to {@code onLastObject}, if the search has read it. */
  End findEnd(long firstSequence, Consumer<ArchiveObject> onLastObject) throws IOException {
    long sequence = findHighestListed();
    if (sequence < firstSequence) {
      return new End(firstSequence - 1, false);
    }
    try {
      ArchiveObject object = context.findObject(getKey(sequence));
      if (object != null && object.hasTerminal()) {
        return new End(sequence - 1, true);
      }
      if (object != null) {
        onLastObject.accept(object);
      }
    } catch (ArchiveException e) {
      e.rethrowUnlessDamaged(); // Whoever needs the object's content reports it.
    }
    return new End(sequence, false);
  }

  /**
   * Writes the terminal object, unless it exists. The caller checks that the retention has not
   * passed {@code firstSequence} meanwhile, which would have freed the key of an older object.
   *
   * @param stopRequestKey where to ask a writer that wins the race to stop, or null. Otherwise a
   *     writer that is closer to the store than the caller would stay ahead forever
   */
  void terminate(long firstSequence, @Nullable String stopRequestKey) throws IOException {
    terminate(firstSequence, stopRequestKey, Terminal.getDefaultInstance());
  }

  void terminate(long firstSequence, @Nullable String stopRequestKey, Terminal content)
      throws IOException {
    ArchiveObject terminal = context.createObjectBuilder().setTerminal(content).build();
    End end = findEnd(firstSequence);
    if (end.isTerminated()) {
      return;
    }
    long sequence = end.lastSequence() + 1;
    while (!context.createObject(getKey(sequence), terminal).hasTerminal()) {
      sequence++;
      if (stopRequestKey != null && sequence == end.lastSequence() + 2) {
        context.createObject(stopRequestKey, terminal);
      }
    }
  }

  long findHighestListed() throws IOException {
    for (long block : listNumbers(prefix).reversed()) {
      List<Long> sequences = listBlock(block);
      if (!sequences.isEmpty()) {
        return sequences.getLast();
      }
    }
    return 0;
  }

  /** Deletes the objects before {@code sequence}, and returns their number. */
  long deleteBefore(long sequence) throws IOException {
    long deletedCount = 0;
    for (long block : listNumbers(prefix)) {
      if (block * BLOCK_SIZE < sequence) {
        List<String> keys =
            listBlock(block).stream()
                .filter(listed -> listed < sequence)
                .map(this::getKey)
                .toList();
        deletedCount += context.deleteObjects(keys);
      }
    }
    return deletedCount;
  }

  private List<Long> listBlock(long block) throws IOException {
    return listNumbers(getBlockPrefix(block)).stream()
        .map(offset -> block * BLOCK_SIZE + offset)
        .toList();
  }

  private List<Long> listNumbers(String listedPrefix) throws IOException {
    return context.store().listNames(listedPrefix).stream()
        .filter(NUMBER.asMatchPredicate())
        .map(name -> Long.parseLong(name.replace("/", "")))
        .sorted()
        .toList();
  }
}
