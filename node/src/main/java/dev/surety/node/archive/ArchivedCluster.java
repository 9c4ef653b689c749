package dev.surety.node.archive;

import dev.surety.archive.Archive;
import dev.surety.archive.RestoreReader;
import dev.surety.archive.proto.Cut;
import dev.surety.archive.proto.History;
import dev.surety.core.apply.ConfigurationApplier;
import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.node.cluster.MetadataReplica;
import dev.surety.node.storage.StorageFiles;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The cluster as a history's cuts describe it.
 *
 * @param metadata has the newest configuration of any group
 * @param lossReason why a restore to these cuts loses history, or empty
 * @param nextRecoveryCount for the restore
 * @param datedHistory the plan, with the end times on which the operator decides
 */
public record ArchivedCluster(
    ClusterMetadata metadata, String lossReason, int nextRecoveryCount, History datedHistory) {
  private static final Comparator<ClusterConfiguration> AGE_ORDER =
      Comparator.comparingLong(ClusterConfiguration::getVersion);

  /** Reads every entry after the bases. Blocks, and writes nothing to the archive. */
  public static ArchivedCluster readCluster(Archive archive, History plan) throws IOException {
    RestoreReader reader = archive.openReader(plan);
    ClusterMetadata.Builder metadata = readMetadataBase(reader).toBuilder();
    Map<Integer, ClusterConfiguration> configurations = new TreeMap<>();
    for (int group : plan.getGroupsList()) {
      configurations.put(
          group, ClusterConfiguration.parseFrom(reader.getBase(group).getAttributes()));
    }
    reader.readEntries(
        plan.getGroupsList(),
        (group, entry) -> {
          if (group == Groups.METADATA) {
            MetadataResponse response =
                MetadataRules.applyCommand(
                    metadata.build(), MetadataCommand.parseFrom(entry.getData()));
            if (response.hasMetadata()) {
              metadata.clear().mergeFrom(response.getMetadata());
            }
            return;
          }
          for (Command command : CommandBatch.parseFrom(entry.getData()).getCommandsList()) {
            if (command.hasConfigure()) {
              // The command has only the accounts that differ from the partition's.
              configurations.computeIfPresent(
                  group,
                  (_, old) ->
                      Objects.requireNonNullElse(
                          ConfigurationApplier.findNextConfiguration(old, command.getConfigure()),
                          old));
            }
          }
        });
    configurations.put(Groups.METADATA, metadata.getConfiguration());
    ClusterConfiguration newest = Collections.max(configurations.values(), AGE_ORDER);
    FeatureVersions.requireSupported("The archive", newest.getFeatureVersion());

    ClusterMetadata archived = metadata.build();
    long recordedNumber = metadata.getArchive().getHistoryNumber();
    long newestNumber =
        plan.getNumber() > 0
            ? plan.getNumber() - 1
            : Objects.requireNonNull(archive.findNewestHistory()).getNumber();
    // Each history that the archived metadata does not know may have used one more count.
    long usedCount = metadata.getConfiguration().getRecoveryCount() + newestNumber - recordedNumber;
    return new ArchivedCluster(
        metadata.setConfiguration(newest).build(),
        findLossReason(archive, plan, recordedNumber, configurations),
        Math.toIntExact(Math.max(usedCount, newest.getRecoveryCount()) + 1),
        inheritEndTimes(archive, plan, archived));
  }

  /**
   * An unconfirmed restore archives entries too. Their times would hide that the archive was
   * disabled before that restore, and which appends it lacks, so its end times still apply.
   */
  private static History inheritEndTimes(Archive archive, History plan, ClusterMetadata archived)
      throws IOException {
    History.Builder dated = plan.toBuilder();
    History history = plan;
    while (history.getParentNumber() > archived.getArchive().getHistoryNumber()) {
      history = archive.readHistory(history.getParentNumber());
      limitEndTimes(dated, history);
    }
    if (archived.getConfiguration().getArchive().getAwaitsConfirmation()) {
      limitEndTimes(dated, History.parseFrom(archived.getArchiveRestore().getHistory()));
    }
    return dated.build();
  }

  private static void limitEndTimes(History.Builder dated, History earlier) {
    earlier
        .getCutsMap()
        .forEach(
            (group, limit) -> {
              Cut cut = dated.getCutsOrThrow(group);
              long timeMs = Math.min(cut.getTimeMs(), limit.getTimeMs());
              dated.putCuts(group, cut.toBuilder().setTimeMs(timeMs).build());
            });
  }

  private static ClusterMetadata readMetadataBase(RestoreReader reader) throws IOException {
    Path directory = Files.createTempDirectory("surety-metadata");
    try {
      reader.downloadBase(Groups.METADATA, directory);
      return MetadataReplica.readSnapshot(directory);
    } finally {
      StorageFiles.deleteDirectory(directory);
    }
  }

  /** An earlier restore counts too, if it ended before its metadata was archived. */
  private static String findLossReason(
      Archive archive,
      History plan,
      long recordedNumber,
      Map<Integer, ClusterConfiguration> configurations)
      throws IOException {
    for (History history = plan; ; history = archive.readHistory(history.getParentNumber())) {
      if (history.hasUntilTimeMs()) {
        return "the restore ends at " + Instant.ofEpochMilli(history.getUntilTimeMs());
      }
      if (archive.isDisabled(history.getParentNumber())) {
        return "the archive was disabled";
      }
      if (history.getParentNumber() <= recordedNumber) {
        break;
      }
    }
    return configurations.entrySet().stream()
        .filter(entry -> !entry.getValue().getArchive().getBarrier())
        .map(entry -> Groups.getName(entry.getKey()))
        .map(name -> "the archive of " + name + " ends while effects did not wait for it")
        .findFirst()
        .orElse("");
  }
}
