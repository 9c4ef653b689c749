package dev.surety.core.state;

import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Cause;
import dev.surety.protocol.FindingEntry;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OutcomeChunk;
import dev.surety.protocol.OutcomeChunkOrBuilder;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The order in which a partition's obligations settled, or got a finding. Outcomes are stored in
 * chunks of a fixed count, so that none has a key of its own and the keys do not depend on when a
 * replica flushes.
 */
public final class OutcomeLog {
  public static final int CHUNK_SIZE = 256;

  private final BufferedStore store;
  private final LongSupplier firstChunkNumber;
  private OutcomeChunk.Builder lastChunk = OutcomeChunk.newBuilder();
  private boolean dirty;

  OutcomeLog(BufferedStore store, LongSupplier firstChunkNumber) {
    this.firstChunkNumber = firstChunkNumber;
    this.store = store;
  }

  public long getOutcomeCount() {
    return lastChunk.getNumber() * CHUNK_SIZE + lastChunk.getStreamsCount();
  }

  /** Returns how many of the entries report a finding. */
  public long getFindingCount() {
    return lastChunk.getTotalFindingCount();
  }

  /** The chunks before this one are trimmed. */
  public long getFirstChunkNumber() {
    return firstChunkNumber.getAsLong();
  }

  public void deleteChunk(long number) {
    store.delete(createKey(number));
  }

  public OutcomeChunkOrBuilder getChunk(long number) {
    return number == lastChunk.getNumber()
        ? lastChunk
        : Objects.requireNonNull(store.get(createKey(number), OutcomeChunk.parser()));
  }

  /** Returns a position before which every outcome is trimmed or older than {@code timeMs}. */
  public long findStartPosition(long timeMs) {
    long low = getFirstChunkNumber();
    long high = lastChunk.getNumber();
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (getChunk(middle).getMaxTimeMs() < timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * CHUNK_SIZE;
  }

  /** Returns a lower bound for the times of the stored outcomes that follow {@code chunk}. */
  public long getMinTimeAfterMs(OutcomeChunkOrBuilder chunk) {
    return chunk.getMaxTimeMs() - lastChunk.getMaxTimeRegressionMs();
  }

  void appendOutcome(String stream, ObligationSettled settled, long timeMs) {
    if (lastChunk.getStreamsCount() == 0) {
      lastChunk.setBaseTimeMs(timeMs);
    }
    long maxTimeMs = Math.max(lastChunk.getMaxTimeMs(), timeMs);
    lastChunk
        .setMaxTimeMs(maxTimeMs)
        .setMaxTimeRegressionMs(Math.max(lastChunk.getMaxTimeRegressionMs(), maxTimeMs - timeMs))
        .addStreams(stream)
        .addObligationOffsets(settled.getObligationOffset())
        .addTimeDeltasMs(timeMs - lastChunk.getBaseTimeMs())
        .addProviderIndexes(internName(settled.getProvider()))
        .addProcessorIndexes(internName(settled.getProcessorId()))
        .addCauses(settled.getOutcome().getCause());
    dirty = true;
    if (lastChunk.getStreamsCount() == CHUNK_SIZE) {
      store.insert(createKey(lastChunk.getNumber()), lastChunk.build());
      lastChunk =
          OutcomeChunk.newBuilder()
              .setNumber(lastChunk.getNumber() + 1)
              .setMaxTimeMs(maxTimeMs)
              .setTotalFindingCount(getFindingCount())
              .setMaxTimeRegressionMs(lastChunk.getMaxTimeRegressionMs());
    }
  }

  /** {@code finding} has the finding as its outcome. */
  public void appendFinding(
      String stream, ObligationSettled finding, List<Cause> earlierCauses, long timeMs) {
    lastChunk
        .addFindings(
            FindingEntry.newBuilder()
                .setIndex(lastChunk.getStreamsCount())
                .addAllEarlierCauses(earlierCauses))
        .setTotalFindingCount(getFindingCount() + 1);
    appendOutcome(stream, finding, timeMs);
  }

  /** Empties the names in one chunk that match {@code isErased}. Outcomes keep their positions. */
  public void clearStreams(long number, Predicate<String> isErased) {
    boolean isLast = number == lastChunk.getNumber();
    OutcomeChunk.Builder chunk = isLast ? lastChunk : ((OutcomeChunk) getChunk(number)).toBuilder();
    boolean isChanged = false;
    for (int index = 0; index < chunk.getStreamsCount(); index++) {
      if (isErased.test(chunk.getStreams(index))) {
        chunk.setStreams(index, "");
        isChanged = true;
      }
    }
    if (isChanged && isLast) {
      dirty = true;
    } else if (isChanged) {
      store.put(createKey(number), chunk.build());
    }
  }

  void writeLastChunk() {
    if (dirty) {
      store.put(Table.OUTCOMES.createKey(), lastChunk.build());
      dirty = false;
    }
  }

  void loadLastChunk() {
    OutcomeChunk stored = store.get(Table.OUTCOMES.createKey(), OutcomeChunk.parser());
    lastChunk = stored == null ? OutcomeChunk.newBuilder() : stored.toBuilder();
    dirty = false;
  }

  private int internName(String name) {
    for (int index = 0; index < lastChunk.getNamesCount(); index++) {
      if (lastChunk.getNames(index).equals(name)) {
        return index;
      }
    }
    return lastChunk.addNames(name).getNamesCount() - 1;
  }

  private static Key createKey(long number) {
    return Table.OUTCOMES.createKey(number, new byte[0]);
  }
}
