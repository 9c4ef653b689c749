package dev.surety.raft.trust;

import dev.surety.raft.proto.DiskMarker;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides at a start whether a data directory is current, a copy or unknown. A pure function. */
public final class MarkerRules {
  /**
   * What a witness of the running kernel holds.
   *
   * @param logEnd the write-ahead log's position after its last acknowledged write
   */
  public record WitnessReading(long witnessId, long logEnd) {}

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
    boolean isSuspect = isCopy || (witness != null && logEnd < witness.logEnd());
    if (isSuspect || stored.getDiskId() == 0) {
      marker.setDiskId(drawId.getAsLong()).setIsCopy(isSuspect);
    }
    if (isSuspect || witness == null || witness.witnessId() != stored.getWitnessId()) {
      marker.setWitnessId(drawId.getAsLong());
    }
    return marker.build();
  }
}
