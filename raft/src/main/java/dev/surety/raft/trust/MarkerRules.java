package dev.surety.raft.trust;

import dev.surety.raft.proto.DiskMarker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides at a start whether a data directory is current, a copy or unknown. A pure function. */
public final class MarkerRules {
  /**
   * What a witness of the running kernel holds.
   *
   * @param logEnd the write-ahead log's position after its last acknowledged write
   * @param diskId of the directory that the last run used, or 0 if that run did not record it
   */
  public record WitnessReading(long witnessId, long logEnd, long diskId) {
    public WitnessReading(long witnessId, long logEnd) {
      this(witnessId, logEnd, 0);
    }
  }

  private static final int MAX_ID_COUNT = 64;

  private MarkerRules() {}

  /**
   * Returns the marker of the new run. It keeps its witness id only if the log is complete, and its
   * disk id unless the directory is a copy.
   *
   * @param isCopy the files or an operator show that the directory is a copy
   * @param logEnd the write-ahead log's position after its last valid write
   */
  public static DiskMarker decideMarker(
      DiskMarker stored,
      boolean isCopy,
      @Nullable WitnessReading witness,
      long logEnd,
      LongSupplier drawId) {
    DiskMarker.Builder marker = stored.toBuilder();
    boolean isOtherDirectory = isCopy || (witness != null && isOfOtherCopy(witness, stored));
    boolean isSuspect = isOtherDirectory || (witness != null && logEnd < witness.logEnd());
    if (isSuspect || stored.getDiskId() == 0) {
      marker
          .setDiskId(drawId.getAsLong())
          .setIsCopy(isSuspect)
          .setHasShortLog(isSuspect && !isOtherDirectory);
      if (stored.getDiskId() != 0) {
        marker
            .clearEarlierDiskIds()
            .addAllEarlierDiskIds(appendId(stored.getEarlierDiskIdsList(), stored.getDiskId()));
      }
    }
    if (isSuspect || witness == null || witness.witnessId() != stored.getWitnessId()) {
      marker.setWitnessId(drawId.getAsLong());
    }
    return marker
        .clearStartIds()
        .addAllStartIds(appendId(stored.getStartIdsList(), drawId.getAsLong()))
        .build();
  }

  /** Returns whether the directory of {@code marker} has, or once had, {@code diskId}. */
  public static boolean hasHadDiskId(DiskMarker marker, long diskId) {
    return marker.getDiskId() == diskId || marker.getEarlierDiskIdsList().contains(diskId);
  }

  /** The positions of two histories cannot be compared, so a longer log proves nothing then. */
  private static boolean isOfOtherCopy(WitnessReading witness, DiskMarker stored) {
    return witness.diskId() != 0 && !hasHadDiskId(stored, witness.diskId());
  }

  /** Drops the oldest ids beyond {@link #MAX_ID_COUNT}. */
  private static List<Long> appendId(List<Long> ids, long id) {
    List<Long> result = new ArrayList<>(ids);
    result.add(id);
    return result.subList(Math.max(0, result.size() - MAX_ID_COUNT), result.size());
  }
}
