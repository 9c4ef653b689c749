package dev.surety.archive;

import com.google.protobuf.ByteString;
import dev.surety.archive.proto.ArchiveObject.ContentCase;
import dev.surety.archive.proto.History;
import java.io.IOException;
import java.util.List;

/**
 * The erasures of every history and group, which a restore to any time repeats. Each list is named
 * by the number of its last erasure, and is never deleted. Methods block, and are thread-safe.
 */
public final class ErasureLists {
  private final ArchiveContext context;

  ErasureLists(ArchiveContext context) {
    this.context = context;
  }

  /** Returns the last number in the lists, or 0. Every restore includes the erasures up to it. */
  public long readLastNumber(History history, int group) throws IOException {
    List<Long> numbers = listNumbers(history.getNumber(), group);
    requireUnfenced(history);
    return numbers.isEmpty() ? 0 : numbers.getLast();
  }

  /** Once this returns, every restore includes {@code content}. */
  public void addList(History history, int group, long lastNumber, ByteString content)
      throws IOException {
    context.createObject(
        getKey(history.getNumber(), group, lastNumber),
        context.createObjectBuilder().setErasures(content).build());
    requireUnfenced(history);
  }

  /** Returns the lists by ascending last number. They can overlap. */
  public List<ByteString> readLists(long historyNumber, int group) throws IOException {
    return context.mapConcurrently(
        listNumbers(historyNumber, group),
        number ->
            context
                .readObject(getKey(historyNumber, group, number), ContentCase.ERASURES)
                .getErasures());
  }

  /** Describes the loss of the list with the erasure {@code number}. */
  public static ArchiveException createMissingError(long historyNumber, int group, long number) {
    return ArchiveException.createRefused(
        ("the archive is damaged: %s lacks erasure %d. To restore anyway, delete that prefix, and"
                + " repeat the erasures afterwards")
            .formatted(Keys.getErasuresPrefix(historyNumber, group), number));
  }

  /** A restore reads the lists after its fence, which begins with the retention. */
  private void requireUnfenced(History history) throws IOException {
    if (new StoredHistory(context, history).readRetention().isTerminated()) {
      throw ArchiveException.createFenced(Keys.getRetentionPrefix(history.getNumber()));
    }
  }

  private List<Long> listNumbers(long historyNumber, int group) throws IOException {
    return context.store().listNames(Keys.getErasuresPrefix(historyNumber, group)).stream()
        .filter(name -> name.matches("[0-9]{1,18}"))
        .map(Long::parseLong)
        .sorted()
        .toList();
  }

  private static String getKey(long historyNumber, int group, long lastNumber) {
    return Keys.getErasuresPrefix(historyNumber, group) + Keys.formatNumber(lastNumber);
  }
}
