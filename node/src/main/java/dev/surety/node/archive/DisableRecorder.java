package dev.surety.node.archive;

import dev.surety.archive.Archive;
import dev.surety.archive.proto.History;
import dev.surety.node.MetadataService;
import dev.surety.protocol.AdvanceArchive;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;

/**
 * Records in each disabled archive that the cluster continues without it, as soon as its store
 * answers. A restore and a start from older disks read that. Belongs to the archive's thread.
 */
final class DisableRecorder {
  private final MetadataService metadata;
  private final ExecutorService executor;
  private final Map<ArchiveSettings, BackgroundTask<Boolean>> tasks = new HashMap<>();

  DisableRecorder(MetadataService metadata, ExecutorService executor) {
    this.metadata = metadata;
    this.executor = executor;
  }

  void runPending() {
    List<ArchiveSettings> unmarked =
        metadata.getLeaderTerm() > 0 ? listUnmarked(metadata.getMetadata()) : List.of();
    tasks.keySet().retainAll(unmarked);
    for (ArchiveSettings settings : unmarked) {
      tasks
          .computeIfAbsent(
              settings,
              _ -> new BackgroundTask<>(executor, "mark " + settings.getUrl() + " as disabled"))
          .pollResult(() -> markDisabled(settings));
    }
  }

  /** After a recovery, a requested disable has to wait for the history that it can mark. */
  private static List<ArchiveSettings> listUnmarked(ClusterMetadata current) {
    ArchiveSettings settings = current.getArchive();
    if (!settings.getDisabling() || settings.getHistoryNumber() == 0) {
      return current.getUnmarkedArchivesList();
    }
    List<ArchiveSettings> unmarked = new ArrayList<>(current.getUnmarkedArchivesList());
    // Only the fields that do not change, because they identify the task.
    unmarked.add(
        ArchiveSettings.newBuilder()
            .setUrl(settings.getUrl())
            .setRequestId(settings.getRequestId())
            .setHistoryNumber(settings.getHistoryNumber())
            .build());
    return unmarked;
  }

  private boolean markDisabled(ArchiveSettings settings)
      throws IOException, InterruptedException, ExecutionException {
    // Without a number, no node has joined a history.
    if (settings.getHistoryNumber() > 0) {
      try (Archive archive = Archive.openArchive(settings.getUrl())) {
        History history = archive.readHistory(settings.getHistoryNumber());
        if (history.getRequestId().equals(settings.getRequestId())) {
          archive.markDisabled(history);
        }
      }
    }
    var step =
        AdvanceArchive.newBuilder().setRequestId(settings.getRequestId()).setMarkedDisabled(true);
    metadata.submitCommand(MetadataCommand.newBuilder().setAdvanceArchive(step).build()).get();
    return true;
  }
}
