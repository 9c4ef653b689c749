package dev.surety.archive;

import dev.surety.archive.proto.LogObject;
import java.util.Map;
import java.util.TreeMap;

/**
 * A completed upload.
 *
 * @param startNanos {@link System#nanoTime} before its first request. No fence had completed then
 * @param startTimeMs the same as a Unix time
 * @param archivedIndexes for each group that this run knows to be restorable, the index that every
 *     later restore to the archive's end reaches. It never decreases
 * @param uploadedIndexes for each group with a batch in this upload, the batch's last index
 */
public record Upload(
    long startNanos,
    long startTimeMs,
    Map<Integer, Long> archivedIndexes,
    Map<Integer, Long> uploadedIndexes,
    long byteCount) {
  static Upload describeObject(long startNanos, LogObject object) {
    Map<Integer, Long> archivedIndexes = new TreeMap<>();
    Map<Integer, Long> uploadedIndexes = new TreeMap<>();
    for (var summary : object.getSummariesMap().entrySet()) {
      if (summary.getValue().hasArchived()) {
        archivedIndexes.put(summary.getKey(), summary.getValue().getArchived().getIndex());
      }
    }
    object
        .getBatchesMap()
        .forEach((group, batch) -> uploadedIndexes.put(group, batch.getLastIndex()));
    return new Upload(
        startNanos,
        object.getStartTimeMs(),
        archivedIndexes,
        uploadedIndexes,
        object.getSerializedSize());
  }
}
