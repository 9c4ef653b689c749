package dev.surety.node.http.cluster;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.archive.proto.History;
import dev.surety.core.metadata.Groups;
import dev.surety.node.archive.ArchiveStatus;
import dev.surety.node.http.Json;
import dev.surety.protocol.ArchiveConfiguration;
import dev.surety.protocol.ArchiveRestore;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.GroupProgress;
import java.io.IOException;
import java.util.List;

/** Writes the archive's status. */
final class ArchiveJson {
  private ArchiveJson() {}

  static void writeStatus(JsonGenerator json, ArchiveStatus status) throws IOException {
    ClusterMetadata metadata = status.metadata();
    ArchiveSettings settings = metadata.getArchive();
    ArchiveConfiguration flags = metadata.getConfiguration().getArchive();
    json.writeStringField("state", getState(metadata));
    json.writeStringField("url", metadata.hasArchive() ? settings.getUrl() : null);
    Json.writeNumber(
        json, "retention_seconds", metadata.hasArchive(), settings.getRetentionMs() / 1000);
    Json.writeTime(json, "exact_from", settings.getExactFromMs());
    json.writeBooleanField("awaits_confirmation", flags.getAwaitsConfirmation());
    json.writeBooleanField("test_copy", flags.getTestCopy());
    json.writeBooleanField("disabling", settings.getDisabling());
    Json.writeObjects(
        json,
        "groups",
        metadata.hasArchive() ? Groups.listGroups(metadata) : List.<Integer>of(),
        (item, group) -> {
          GroupProgress progress = status.getProgress(group);
          item.writeStringField("group", Groups.getName(group));
          Json.writeNumber(item, "lag_ms", status.groups().containsKey(group), progress.getLagMs());
          Json.writeTime(item, "base_snapshot_at", progress.getBaseTimeMs());
        });
    Json.writeObjects(
        json,
        "errors",
        status.errors().entrySet(),
        (item, error) -> {
          item.writeStringField("node", error.getKey());
          item.writeStringField("message", error.getValue());
        });
    Json.writeObjects(
        json,
        "unmarked_archives",
        metadata.getUnmarkedArchivesList(),
        (item, unmarked) -> item.writeStringField("url", unmarked.getUrl()));
    if (metadata.hasArchiveRestore()) {
      ArchiveRestore restore = metadata.getArchiveRestore();
      json.writeObjectFieldStart("restore");
      writeCuts(json, History.parseFrom(restore.getHistory()), restore.getLossReason());
      Json.writeObjects(
          json,
          "paused_providers",
          restore.getPausedProvidersList(),
          (item, name) -> item.writeStringField("name", name));
      json.writeEndObject();
    }
  }

  static void writeCuts(JsonGenerator json, History history, String lossReason) throws IOException {
    json.writeStringField("loss_reason", lossReason.isEmpty() ? null : lossReason);
    Json.writeObjects(
        json,
        "groups",
        history.getGroupsList(),
        (item, group) -> {
          item.writeStringField("group", Groups.getName(group));
          Json.writeTime(item, "ends_at", history.getCutsOrThrow(group).getTimeMs());
        });
  }

  private static String getState(ClusterMetadata metadata) {
    if (!metadata.hasArchive()) {
      return "disabled";
    }
    return metadata.getArchive().getExactFromMs() == 0 ? "starting" : "active";
  }
}
