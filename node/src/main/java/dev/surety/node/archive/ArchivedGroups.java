package dev.surety.node.archive;

import com.google.protobuf.CodedInputStream;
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
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The metadata and each group's configuration at the cuts of {@code plan}.
 *
 * @param datedPlan {@code plan}, whose cuts have every entry that committed before their times
 */
public record ArchivedGroups(
    History plan,
    ClusterMetadata metadata,
    Map<Integer, ClusterConfiguration> configurations,
    History datedPlan) {
  /** Reads and checks every entry after the bases. Blocks, and writes nothing to the archive. */
  public static ArchivedGroups readGroups(History plan, RestoreReader reader) throws IOException {
    ClusterMetadata.Builder metadata = readMetadataBase(reader).toBuilder();
    Map<Integer, ClusterConfiguration> configurations = new TreeMap<>();
    Map<Integer, Long> endTimesMs = new TreeMap<>();
    for (int group : plan.getGroupsList()) {
      if (group != Groups.METADATA) { // The reply to a change of the metadata waits for its upload.
        endTimesMs.put(group, reader.getBase(group).getTimeMs());
      }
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
          CodedInputStream input = entry.getData().newCodedInput();
          input.enableAliasing(true);
          CommandBatch batch = CommandBatch.parseFrom(input);
          endTimesMs.put(group, batch.getTimeMs() - batch.getTimeUncertaintyMs());
          for (Command command : batch.getCommandsList()) {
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
    // A cut has the time of its upload, which can be far later than that of its last entry.
    History.Builder dated = plan.toBuilder();
    endTimesMs.forEach((group, timeMs) -> limitEndTime(dated, group, timeMs));
    return new ArchivedGroups(plan, metadata.build(), configurations, dated.build());
  }

  static void limitEndTime(History.Builder dated, int group, long maxTimeMs) {
    Cut cut = dated.getCutsOrThrow(group);
    dated.putCuts(group, cut.toBuilder().setTimeMs(Math.min(cut.getTimeMs(), maxTimeMs)).build());
  }

  /** An old cluster that still runs moves the cuts until it is fenced. */
  boolean hasCutsOf(History history) {
    return plan.getParentNumber() == history.getParentNumber()
        && plan.getCutsMap().equals(history.getCutsMap());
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
}
