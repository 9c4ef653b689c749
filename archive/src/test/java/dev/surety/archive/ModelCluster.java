package dev.surety.archive;

import com.google.protobuf.ByteString;
import dev.surety.archive.proto.Batch;
import dev.surety.archive.proto.Entry;
import dev.surety.archive.proto.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The true logs of one history, and what its writers were told. A state is its list of entries. */
final class ModelCluster {

  final History history;
  final List<Upload> uploads = new ArrayList<>();
  private final ModelCluster parent;

  /** For each group, the time at which each last index of a batch was committed. */
  private final Map<Integer, NavigableMap<Long, Long>> commitTimesMs = new HashMap<>();

  ModelCluster(History history, ModelCluster parent) {
    this.history = history;
    this.parent = parent;
    for (int group : history.getGroupsList()) {
      commitTimesMs.put(group, new TreeMap<>(Map.of(getStartIndex(group) + 1, 0L)));
    }
  }

  long getStartIndex(int group) {
    return parent == null ? 0 : history.getCutsOrThrow(group).getIndex();
  }

  long getCommittedIndex(int group) {
    return commitTimesMs.get(group).lastKey();
  }

  void commitEntries(int group, long count, long nowMs) {
    commitTimesMs.get(group).putIfAbsent(getCommittedIndex(group) + count, nowMs);
  }

  long getCommitTimeMs(int group, long index) {
    return commitTimesMs.get(group).ceilingEntry(index).getValue();
  }

  /** Returns the highest index that an upload which started by {@code timeMs} has reported. */
  long getReportedIndex(int group, long timeMs) {
    return uploads.stream()
        .filter(upload -> upload.startTimeMs() <= timeMs)
        .mapToLong(upload -> upload.archivedIndexes().getOrDefault(group, 0L))
        .max()
        .orElse(0);
  }

  /** Every fifth index is internal to Raft. */
  Batch createBatch(int group, long firstIndex, long lastIndex) {
    Batch.Builder batch = Batch.newBuilder().setFirstIndex(firstIndex).setLastIndex(lastIndex);
    for (long index = firstIndex; index <= lastIndex; index++) {
      if (index % 5 != 0) {
        batch.addEntries(
            Entry.newBuilder()
                .setIndex(index)
                .setData(ByteString.copyFromUtf8(getEntryText(group, index))));
      }
    }
    return batch.build();
  }

  private String getEntryText(int group, long index) {
    return index <= getStartIndex(group)
        ? parent.getEntryText(group, index)
        : history.getNumber() + "/" + group + "/" + index + " ";
  }

  String getState(int group, long firstIndex, long lastIndex) {
    var state = new StringBuilder();
    for (Entry entry : createBatch(group, firstIndex, lastIndex).getEntriesList()) {
      state.append(entry.getData().toStringUtf8());
    }
    return state.toString();
  }

  /** Writes the state as files, which later snapshots with the same file size share. */
  Path writeSnapshot(int group, long index, int fileEntryCount, Path parentDirectory)
      throws IOException {
    Path directory = Files.createTempDirectory(parentDirectory, "snapshot");
    for (long first = 1; first <= index; first += fileEntryCount) {
      Files.writeString(
          directory.resolve("%06d".formatted(first)),
          getState(group, first, Math.min(index, first + fileEntryCount - 1)));
    }
    return directory;
  }
}
