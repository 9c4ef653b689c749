package dev.surety.core.metadata;

import dev.surety.core.restore.RestorePolicy;
import dev.surety.protocol.AdvanceArchive;
import dev.surety.protocol.ArchiveConfiguration;
import dev.surety.protocol.ArchiveRestore;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ClusterMetadataOrBuilder;
import dev.surety.protocol.ConfirmRestore;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Recovery;
import dev.surety.protocol.RestoreSource;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SetProviderPaused;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Enables and disables the archive, and creates a cluster from one. Pure functions. */
public final class ArchiveRules {
  /** An archive that was deleted can never be marked, so the oldest entries are dropped. */
  private static final int MAX_UNMARKED_COUNT = 8;

  private ArchiveRules() {}

  static void enableArchive(ClusterMetadata.Builder state, MetadataCommand command) {
    if (!Rule.ARCHIVE_SETTINGS.holdsAt(command.getFeatureVersion())) {
      throw MetadataRules.createConflict(
          "An archive needs feature version 3. Finish upgrading the nodes");
    }
    if (state.getConfiguration().getArchive().getTestCopy()) {
      throw MetadataRules.createConflict(
          "A test copy has the id of the cluster that it copies, so it cannot have an archive");
    }
    ArchiveSettings settings = command.getEnableArchive();
    if (!state.hasArchive()) {
      if (state.getConfiguration().getAwaitsDiskConfirmation()) {
        throw MetadataRules.createConflict(
            "The disks may be old images, whose archive would lack later effects. If they are"
                + " current, first run `surety providers resume NAME`. If they are images and the"
                + " cluster had an archive, start empty nodes with --restore-from");
      }
      state.setArchive(settings.toBuilder().clearHistoryNumber().clearExactFromMs());
      markStartsChecked(state);
    } else if (state.getArchive().getDisabling()) {
      throw MetadataRules.createConflict(
          "The archive is being disabled, which waits for its store. Run `surety archive disable`"
              + " to finish that first");
    } else if (state.getArchive().getUrl().equals(settings.getUrl())) {
      state.getArchiveBuilder().setRetentionMs(settings.getRetentionMs());
    } else {
      throw MetadataRules.createConflict(
          "The cluster archives to %s. Run `surety archive disable` first"
              .formatted(state.getArchive().getUrl()));
    }
  }

  /**
   * Keeps the barrier until the store has the mark. Otherwise effects could follow that neither the
   * store nor an earlier image of the disks would show.
   */
  static void requestDisable(ClusterMetadata.Builder state) {
    if (state.hasArchive() && state.getConfiguration().getArchive().getBarrier()) {
      state.getArchiveBuilder().setDisabling(true);
    } else {
      disableArchive(state);
    }
  }

  static void disableArchive(ClusterMetadata.Builder state) {
    if (!state.hasArchive()) {
      return;
    }
    ClusterConfiguration.Builder configuration = state.getConfigurationBuilder();
    if (configuration.getArchive().getBarrier() && hasUncheckedStart(state)) {
      RestoreRules.requireDiskConfirmation(state);
    }
    configuration.getArchiveBuilder().clearBarrier();
    if (state.getUnmarkedArchivesCount() == MAX_UNMARKED_COUNT) {
      state.removeUnmarkedArchives(0);
    }
    ArchiveSettings settings = state.getArchive();
    state.addUnmarkedArchives(settings.hasEnded() ? settings.getEnded() : settings).clearArchive();
  }

  static void advanceArchive(ClusterMetadata.Builder state, AdvanceArchive command) {
    if (command.getMarkedDisabled()) {
      if (state.getArchive().getDisabling()
          && state.getArchive().getRequestId().equals(command.getRequestId())) {
        disableArchive(state);
      }
      List<ArchiveSettings> remaining =
          state.getUnmarkedArchivesList().stream()
              .filter(each -> !each.getRequestId().equals(command.getRequestId()))
              .toList();
      state.clearUnmarkedArchives().addAllUnmarkedArchives(remaining);
      return;
    }
    ArchiveSettings settings = state.getArchive();
    if (!state.hasArchive() || !settings.getRequestId().equals(command.getRequestId())) {
      return;
    }
    if (command.hasCheckedStartCount()) {
      state
          .getArchiveBuilder()
          .setCheckedStartCount(
              Math.max(settings.getCheckedStartCount(), command.getCheckedStartCount()));
    } else if (command.hasStalled()) {
      state.getArchiveBuilder().setStalled(command.getStalled());
    } else if (command.hasPurge()) {
      PurgeRounds.applyStep(state.getArchiveBuilder(), command.getPurge());
    } else if (command.hasFinishedPurgeNumber()) {
      PurgeRounds.finishRounds(state.getArchiveBuilder(), command.getFinishedPurgeNumber());
    } else if (settings.getHistoryNumber() == 0) {
      state.getArchiveBuilder().setHistoryNumber(command.getHistoryNumber()).clearEnded();
    } else if (command.getStartBarrier()) {
      state.getConfigurationBuilder().getArchiveBuilder().setBarrier(true);
    } else if (settings.getExactFromMs() == 0) {
      state.getArchiveBuilder().setExactFromMs(command.getExactFromMs());
    }
  }

  /**
   * A recovery from disks uses log indexes again, so it needs a new history. The barrier stays on:
   * until the new history exists, a restore would take the old one for complete.
   */
  static void endHistory(ClusterMetadata.Builder state) {
    ClusterConfiguration configuration = state.getConfiguration();
    if (state.hasArchive()) {
      ArchiveSettings ended = state.getArchive();
      if (ended.getHistoryNumber() > 0) {
        state.getArchiveBuilder().setEnded(ended);
      }
      state
          .getArchiveBuilder()
          .setRequestId(
              "recovery-%s-%s"
                  .formatted(configuration.getRecoveryCount(), configuration.getRecoveryId()))
          .clearHistoryNumber()
          .clearPurges()
          .clearStalled()
          .clearDisabling()
          .clearExactFromMs();
      markStartsChecked(state);
    }
    if (configuration.getArchive().getAwaitsConfirmation()) {
      state.getConfigurationBuilder().getArchiveBuilder().clearAwaitsConfirmation();
    }
  }

  /** Whether the disks may be images that lack archived entries. */
  public static boolean hasUncheckedStart(ClusterMetadataOrBuilder state) {
    return state.getConfiguration().getUnprovedStartCount()
        > state.getArchive().getCheckedStartCount();
  }

  /** A new history has nothing from before the earlier starts. */
  private static void markStartsChecked(ClusterMetadata.Builder state) {
    state
        .getArchiveBuilder()
        .setCheckedStartCount(state.getConfiguration().getUnprovedStartCount());
  }

  static void checkResume(ClusterMetadata state, SetProviderPaused command) {
    if (!command.getPaused() && state.getConfiguration().getArchive().getAwaitsConfirmation()) {
      throw MetadataRules.createConflict(
          "The cluster was restored from an archive. First run `surety recovery confirm` with"
              + " --archive-complete or --history-lost");
    }
  }

  static void confirmRestore(ClusterMetadata.Builder state, ConfirmRestore command) {
    ClusterConfiguration configuration = state.getConfiguration();
    boolean isLost = RestorePolicy.getLossyCount(configuration) == configuration.getRecoveryCount();
    if (!state.hasArchiveRestore()) {
      throw MetadataRules.createConflict("The cluster was not restored from an archive");
    }
    if (isLost && !command.getHistoryLost()) {
      String reason = state.getArchiveRestore().getLossReason();
      throw MetadataRules.createConflict(
          "The last recovery has lost history%s. Confirm it with --history-lost"
              .formatted(reason.isEmpty() ? "" : ": " + reason));
    }
    if (!isLost && command.getHistoryLost()) {
      if (!configuration.getArchive().getAwaitsConfirmation()) {
        throw MetadataRules.createConflict(
            "The archive was already declared complete, and work has continued from it");
      }
      recordLoss(state);
    }
    state.getConfigurationBuilder().getArchiveBuilder().clearAwaitsConfirmation();
  }

  private static void recordLoss(ClusterMetadata.Builder state) {
    state
        .getConfigurationBuilder()
        .setLossyRecoveryCount(state.getConfiguration().getRecoveryCount());
    TokenRules.markUnconfirmed(state);
  }

  /** The result is the same on the new cluster's empty state, and on the archived one. */
  static ClusterMetadata adoptRestored(ClusterMetadata state, ClusterMetadata restored) {
    return restored.getConfiguration().getRecoveryCount()
            > state.getConfiguration().getRecoveryCount()
        ? restored
        : state;
  }

  /** An operator removes --restore-until afterwards, and changes the URL when the archive moves. */
  public static boolean isSameRestore(RestoreSource given, ClusterMetadata current) {
    RestoreSource recorded = current.getArchiveRestore().getSource();
    return given.equals(recorded)
        || given.equals(recorded.toBuilder().clearUntilMs().build())
        || (current.hasArchiveRestore()
            && given.equals(
                RestoreSource.newBuilder().setUrl(current.getArchive().getUrl()).build()));
  }

  /** An unconfirmed restore has paused them all, so its own list still applies. */
  private static List<String> listPausedProviders(ClusterMetadata archived) {
    return archived.getConfiguration().getArchive().getAwaitsConfirmation()
        ? archived.getArchiveRestore().getPausedProvidersList()
        : archived.getConfiguration().getProvidersList().stream()
            .filter(ProviderDefinition::getPaused)
            .map(ProviderDefinition::getName)
            .toList();
  }

  /**
   * Returns the first metadata of a cluster that continues an archive. To an old data directory it
   * is a forced recovery, which refuses it.
   *
   * @param archived the metadata at its cut, with the newest configuration of any group
   * @param creation has the new members and metadata voters, and may replace the replica count
   * @param recovery has the count, the id and the new members' disks
   * @param settings null for a test copy
   */
  public static ClusterMetadata createRestored(
      ClusterMetadata archived,
      CreateCluster creation,
      Recovery recovery,
      ArchiveRestore restore,
      @Nullable ArchiveSettings settings) {
    int replicaCount =
        creation.getReplicaCount() == 0 ? archived.getReplicaCount() : creation.getReplicaCount();
    ClusterMetadata.Builder state =
        archived.toBuilder()
            .setReplicaCount(replicaCount)
            .clearMembers()
            .addAllMembers(creation.getMembersList())
            .clearPartitions()
            .addAllPartitions(
                PlacementPolicy.placePartitions(
                    creation.getMembersList(),
                    archived.getPartitionsCount(),
                    ReplicaCounts.resolveCount(replicaCount)))
            .setMetadataGroup(
                Placement.newBuilder().addAllReplicaIds(creation.getMetadataVoterIdsList()))
            .clearPartitionsStarted()
            .clearRemovedMemberIds()
            .clearRestoredDiskIds()
            .clearSoleStartIds()
            .clearUnprovedStartIds()
            .clearUnmarkedArchives()
            .addRecoveries(recovery.toBuilder().setBaseVersion(archived.getVersion()))
            .setArchiveRestore(
                restore.toBuilder().addAllPausedProviders(listPausedProviders(archived)));
    MetadataRules.startRecovery(state, recovery.getRecoveryCount());
    state
        .clearArchive()
        .getConfigurationBuilder()
        .setRecoveryId(recovery.getId())
        .setLossyRecoveryCount(RestorePolicy.getLossyCount(archived.getConfiguration()))
        .setArchive(
            ArchiveConfiguration.newBuilder()
                .setAwaitsConfirmation(true)
                .setBarrier(settings != null)
                .setTestCopy(settings == null));
    // The archive of an earlier release has a lower version, which the new members then raise.
    if (Rule.CONFIRMED_DEPLOYS.holdsAt(MetadataRules.findCommonFeatureVersion(state))) {
      DeployConfirmation.requireConfirmation(state.getConfigurationBuilder());
    }
    if (settings != null) {
      state.setArchive(settings);
      markStartsChecked(state);
    }
    if (!restore.getLossReason().isEmpty()) {
      recordLoss(state);
    }
    return MetadataRules.assignVersions(ClusterMetadata.getDefaultInstance(), state);
  }
}
