package dev.surety.node.archive;

import dev.surety.archive.Archive;
import dev.surety.archive.proto.History;
import dev.surety.core.metadata.Groups;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.protocol.ArchiveRestore;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FeatureVersions;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;

/**
 * The cluster as a history's cuts describe it.
 *
 * @param metadata has the newest configuration of any group, and the erasures to repeat
 * @param lossReason why a restore to these cuts loses history, or empty
 * @param nextRecoveryCount for the restore
 * @param datedHistory the plan, with the end times on which the operator decides
 */
public record ArchivedCluster(
    ClusterMetadata metadata, String lossReason, int nextRecoveryCount, History datedHistory) {
  private static final String DISABLED_REASON = "the archive was disabled";
  private static final Comparator<ClusterConfiguration> AGE_ORDER =
      Comparator.comparingLong(ClusterConfiguration::getVersion);

  /** Blocks, and writes nothing to the archive. {@code groups} has the cuts of {@code plan}. */
  public static ArchivedCluster readCluster(Archive archive, History plan, ArchivedGroups groups)
      throws IOException {
    ClusterMetadata.Builder metadata = groups.metadata().toBuilder();
    Map<Integer, ClusterConfiguration> configurations = groups.configurations();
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
    ClusterConfiguration.Builder configuration =
        newest.toBuilder()
            .clearRestoredErasures()
            .putAllRestoredErasures(ArchivedErasures.readMissing(archive, plan, newestNumber));
    String lossReason = findLossReason(archive, plan, recordedNumber, configurations);
    return new ArchivedCluster(
        metadata.setConfiguration(configuration).build(),
        lossReason.isEmpty() ? findInheritedLoss(archive, archived, newest) : lossReason,
        Math.toIntExact(Math.max(usedCount, newest.getRecoveryCount()) + 1),
        inheritEndTimes(archive, plan, groups.datedPlan(), archived));
  }

  /**
   * An unconfirmed restore archives entries too. Their times would hide that the archive was
   * disabled before that restore, and which appends it lacks, so its end times still apply.
   */
  private static History inheritEndTimes(
      Archive archive, History plan, History datedPlan, ClusterMetadata archived)
      throws IOException {
    History.Builder dated = plan.toBuilder();
    limitEndTimes(dated, datedPlan);
    History history = plan;
    while (history.getParentNumber() > archived.getArchive().getHistoryNumber()) {
      history = archive.readHistory(history.getParentNumber());
      limitEndTimes(dated, history);
      limitEndTimes(dated, History.parseFrom(history.getAttributes()));
    }
    if (archived.getConfiguration().getArchive().getAwaitsConfirmation()) {
      limitEndTimes(dated, History.parseFrom(archived.getArchiveRestore().getHistory()));
    }
    return dated.build();
  }

  private static void limitEndTimes(History.Builder dated, History earlier) {
    earlier
        .getCutsMap()
        .forEach((group, limit) -> ArchivedGroups.limitEndTime(dated, group, limit.getTimeMs()));
  }

  /**
   * Returns the loss of an earlier restore that no operator has confirmed, or an empty string.
   * Producers have not learned of that loss, and would repeat appends whose effects have happened.
   */
  private static String findInheritedLoss(
      Archive archive, ClusterMetadata archived, ClusterConfiguration newest) throws IOException {
    if (archived.getConfiguration().getArchive().getAwaitsConfirmation()) {
      ArchiveRestore restore = archived.getArchiveRestore();
      if (!restore.getLossReason().isEmpty()) {
        return restore.getLossReason();
      }
      if (archive.isDisabled(History.parseFrom(restore.getHistory()).getParentNumber())) {
        return DISABLED_REASON;
      }
    }
    // The partitions can have archived a restore that the metadata's cut lacks.
    return newest.getArchive().getAwaitsConfirmation()
            && RestorePolicy.getLossyCount(newest) == newest.getRecoveryCount()
        ? "an earlier restore lost history, and was never confirmed"
        : "";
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
        return DISABLED_REASON;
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
