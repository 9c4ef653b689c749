package dev.surety.core.metadata;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ClusterMetadataOrBuilder;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.NewerFeatureException;
import dev.surety.protocol.Placement;
import dev.surety.protocol.RecordRecovery;
import dev.surety.protocol.RequestError;
import dev.surety.protocol.Rule;
import java.util.List;
import java.util.function.Function;

/** The metadata group's state machine, as a pure function. */
public final class MetadataRules {
  /** A forced recovery may have forgotten versions, so it starts a range that was never used. */
  private static final int RECOVERY_VERSION_SHIFT = 32;

  private MetadataRules() {}

  /**
   * Returns the state after {@code command}, or why it is refused and changes nothing.
   *
   * @throws NewerFeatureException if a newer release could compute another result
   */
  public static MetadataResponse applyCommand(ClusterMetadata state, MetadataCommand command) {
    FeatureVersions.requireSupported("A metadata command", command.getFeatureVersion());
    if (command.getCommandCase() == MetadataCommand.CommandCase.COMMAND_NOT_SET
        && !command.getUnknownFields().asMap().isEmpty()) {
      throw new NewerFeatureException("A metadata command is of a newer release");
    }
    try {
      ClusterMetadata next = changeState(state, command);
      requireSupported(next);
      return MetadataResponse.newBuilder().setMetadata(next).build();
    } catch (InvalidInputException refusal) {
      return createError(refusal.getCode(), String.valueOf(refusal.getMessage()));
    }
  }

  /** Throws {@link NewerFeatureException} if this release cannot take part in the cluster. */
  public static void requireSupported(ClusterMetadata metadata) {
    FeatureVersions.requireSupported(
        "The cluster", metadata.getConfiguration().getFeatureVersion());
  }

  /** Returns the newest feature version that every member, reachable or not, has announced. */
  public static int findCommonFeatureVersion(ClusterMetadataOrBuilder metadata) {
    return metadata.getMembersList().stream().mapToInt(Member::getFeatureVersion).min().orElse(0);
  }

  /** Returns the version with which {@code command} is proposed. A new cluster skips old ones. */
  public static int selectFeatureVersion(ClusterMetadata state, MetadataCommand command) {
    if (command.hasAdoptRestoredMetadata()) {
      return command.getAdoptRestoredMetadata().getConfiguration().getFeatureVersion();
    }
    if (state.getVersion() > 0 || !command.hasCreateCluster()) {
      return FeatureVersions.getCommitted(state.getConfiguration());
    }
    int commonVersion =
        findCommonFeatureVersion(
            ClusterMetadata.newBuilder()
                .addAllMembers(command.getCreateCluster().getMembersList()));
    return Math.clamp(commonVersion, FeatureVersions.INITIAL, FeatureVersions.LATEST);
  }

  public static MetadataResponse createError(ErrorCode code, String message) {
    return MetadataResponse.newBuilder()
        .setError(RequestError.newBuilder().setCode(code).setMessage(message))
        .build();
  }

  /** Returns the number of forced recoveries and restores before the state with {@code version}. */
  public static int getRecoveryCount(long version) {
    return (int) (version >>> RECOVERY_VERSION_SHIFT);
  }

  private static ClusterMetadata changeState(ClusterMetadata state, MetadataCommand command) {
    if (command.hasAdoptRestoredMetadata()) {
      return ArchiveRules.adoptRestored(state, command.getAdoptRestoredMetadata());
    }
    if (state.getVersion() == 0
        && !command.hasCreateCluster()
        && !command.hasRecordRecovery()
        && !command.hasRecordRestore()) {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_UNAVAILABLE, "The cluster is not created yet");
    }
    // A whole file is merged on maps. Every other command leaves the accounts in their tables.
    ClusterMetadata before =
        command.hasApplyConfigurationFile() ? MetadataTables.convertToMaps(state) : state;
    ClusterMetadata.Builder next = before.toBuilder();
    boolean recordsOrigins = Rule.CONFIGURATION_ORIGINS.holdsAt(command.getFeatureVersion());
    switch (command.getCommandCase()) {
      case CREATE_CLUSTER ->
          createCluster(next, command.getCreateCluster(), command.getFeatureVersion());
      case RECORD_PARTITIONS_STARTED -> next.setPartitionsStarted(true);
      case RECORD_RECOVERY -> recordRecovery(next, command.getRecordRecovery());
      case RECORD_RESTORE -> RestoreRules.recordRestore(next, command.getRecordRestore());
      case RECORD_UNPROVED_START ->
          RestoreRules.recordUnprovedStart(next, command.getRecordUnprovedStart());
      case RECORD_SOLE_START_ID ->
          RestoreRules.recordSoleStart(next, command.getRecordSoleStartId());
      case APPLY_CONFIGURATION_FILE -> {
        if (recordsOrigins && command.getApplyConfigurationFile().hasMerge()) {
          ProviderRules.applyMerge(next, command.getApplyConfigurationFile());
        } else {
          ProviderRules.applyFile(next, command.getApplyConfigurationFile());
        }
      }
      case SET_PROVIDER_PAUSED -> {
        ArchiveRules.checkResume(state, command.getSetProviderPaused());
        RestoreRules.recordResume(next, command);
        ProviderRules.setPaused(next, command.getSetProviderPaused());
      }
      case SET_PROVIDER_LIMITS -> ProviderRules.setLimits(next, command.getSetProviderLimits());
      case SET_PROVIDER_ACCOUNT -> ProviderRules.setAccount(next, command.getSetProviderAccount());
      case REGISTER_PROCESSORS ->
          ProcessorRules.registerProcessors(
              next, command.getRegisterProcessors(), command.getFeatureVersion());
      case PAUSE_PROCESSOR_ID ->
          ProcessorRules.setPaused(next, command.getPauseProcessorId(), true);
      case RESUME_PROCESSOR_ID ->
          ProcessorRules.setPaused(next, command.getResumeProcessorId(), false);
      case REMOVE_PROCESSOR_ID ->
          ProcessorRules.removeProcessor(next, command.getRemoveProcessorId());
      case SET_ROLLOUT ->
          RolloutRules.setRollout(next.getConfigurationBuilder(), command.getSetRollout());
      case PROMOTE_PROCESSOR_ID ->
          RolloutRules.promoteRollout(
              next.getConfigurationBuilder(), command.getPromoteProcessorId());
      case ABORT_PROCESSOR_ID ->
          RolloutRules.abortRollout(next.getConfigurationBuilder(), command.getAbortProcessorId());
      case CREATE_TOKEN -> TokenRules.createToken(next, command.getCreateToken());
      case ROTATE_TOKEN ->
          TokenRules.rotateToken(next, command.getRotateToken(), command.getFeatureVersion());
      case REVOKE_TOKEN_ID -> TokenRules.revokeToken(next, command.getRevokeTokenId());
      case CONFIRM_TOKEN_ID -> TokenRules.confirmToken(next, command.getConfirmTokenId());
      case ANNOUNCE_MEMBER -> MemberRules.announceMember(next, command.getAnnounceMember());
      case SET_MEMBER_STATE -> MemberRules.setState(next, command.getSetMemberState());
      case REMOVE_MEMBER_ID -> MemberRules.removeMember(next, command.getRemoveMemberId());
      case RAISE_FEATURE_VERSION ->
          MemberRules.raiseFeatureVersion(next, command.getRaiseFeatureVersion());
      case SET_REPLICA_COUNT -> MemberRules.setReplicaCount(next, command);
      case START_MOVE -> MemberRules.startMove(next, command.getStartMove());
      case FINISH_MOVE -> MemberRules.finishMove(next, command.getFinishMove());
      case ENABLE_ARCHIVE -> ArchiveRules.enableArchive(next, command);
      case DISABLE_ARCHIVE -> ArchiveRules.disableArchive(next);
      case REQUEST_ARCHIVE_DISABLE -> ArchiveRules.requestDisable(next);
      case ADVANCE_ARCHIVE -> ArchiveRules.advanceArchive(next, command.getAdvanceArchive());
      case CONFIRM_RESTORE -> ArchiveRules.confirmRestore(next, command.getConfirmRestore());
      case CONFIRM_DEPLOYS ->
          DeployConfirmation.confirmDeploys(
              next.getConfigurationBuilder(), command.getConfirmDeploys());
      case SET_RETENTION_RULE, REMOVE_RETENTION_PREFIX -> RetentionRules.changeRules(next, command);
      case ADOPT_RESTORED_METADATA, COMMAND_NOT_SET ->
          throw new InvalidInputException("The metadata command is empty");
    }
    RestoreRules.pauseFirstProviders(next);
    if (recordsOrigins) {
      OriginRules.recordOperatorChanges(before.getConfiguration(), next, command);
    }
    ClusterMetadata result =
        usesAccountTables(next) ? MetadataTables.convertToTables(next.build()) : next.build();
    if (command.getForbidsNewSecretUrls()
        && Rule.SECRET_URL_CHECK.holdsAt(command.getFeatureVersion())) {
      SecretUrlRules.rejectNewUrls(state.getConfiguration(), result.getConfiguration());
    }
    if (command.hasApplyConfigurationFile()
        && !command.getApplyConfigurationFile().hasMerge()
        && !command.getForbidsNewSecretUrls()
        && Rule.STATED_SECRET_URLS.holdsAt(command.getFeatureVersion())) {
      SecretUrlRules.rejectUnstatedUrls(
          state.getConfiguration(),
          command.getApplyConfigurationFile().getProvidersList(),
          result.getConfiguration());
    }
    // The conversion alone gives no provider a new version.
    ClusterMetadata old = usesAccountTables(result) ? MetadataTables.convertToTables(state) : state;
    return result.equals(old) ? state : assignVersions(old, result.toBuilder());
  }

  /** The command that raises the feature version converts the accounts. */
  public static boolean usesAccountTables(ClusterMetadataOrBuilder state) {
    return Rule.ACCOUNT_TABLES.holdsAt(state.getConfiguration().getFeatureVersion());
  }

  /** The configuration and each changed provider take the new version of the whole state. */
  static ClusterMetadata assignVersions(ClusterMetadata old, ClusterMetadata.Builder next) {
    long version = next.getVersion() + 1;
    ClusterConfiguration before = old.getConfiguration();
    if (!next.getConfiguration().equals(before)) {
      ClusterConfiguration.Builder configuration = next.getConfigurationBuilder();
      configuration.setVersion(version);
      for (int index = 0; index < configuration.getProvidersCount(); index++) {
        if (!before.getProvidersList().contains(configuration.getProviders(index))) {
          configuration.getProvidersBuilder(index).setVersion(version);
        }
      }
      if (!configuration.getProcessorsList().equals(before.getProcessorsList())) {
        next.setProcessorsVersion(version);
      }
    }
    return next.setVersion(version).build();
  }

  private static void createCluster(
      ClusterMetadata.Builder state, CreateCluster command, int featureVersion) {
    if (state.getVersion() > 0) {
      return;
    }
    if (Rule.REPLICA_COUNT.holdsAt(featureVersion)) {
      state.setReplicaCount(command.getReplicaCount());
    }
    state
        .addAllMembers(command.getMembersList())
        .addAllPartitions(
            PlacementPolicy.placePartitions(
                command.getMembersList(),
                command.getPartitionCount(),
                ReplicaCounts.getCount(state)))
        .setMetadataGroup(
            Placement.newBuilder().addAllReplicaIds(command.getMetadataVoterIdsList()))
        .addAllDeclaredProviders(command.getProvidersList())
        .getConfigurationBuilder()
        .setClusterId(command.getClusterId())
        .addAllProviders(command.getProvidersList());
    if (Rule.VERSION_AT_CREATION.holdsAt(featureVersion)) {
      state.getConfigurationBuilder().setFeatureVersion(featureVersion);
    }
  }

  private static void recordRecovery(ClusterMetadata.Builder state, RecordRecovery command) {
    if (state.getConfiguration().getRecoveryCount() >= command.getRecoveryCount()) {
      return;
    }
    if (command.getNewestMetadata().getVersion() > state.getVersion()) {
      state.clear().mergeFrom(command.getNewestMetadata());
    }
    startRecovery(state, command.getRecoveryCount());
    List<String> survivorIds = command.getSurvivorIdsList();
    state.setMetadataGroup(keepSurvivors(state.getMetadataGroup(), survivorIds));
    for (int index = 0; index < state.getPartitionsCount(); index++) {
      state.setPartitions(index, keepSurvivors(state.getPartitions(index), survivorIds));
    }
    for (String id : survivorIds) {
      if (findIndex(state.getMembersList(), Member::getId, id) < 0) {
        state.addMembers(
            Member.newBuilder()
                .setId(id)
                .setFeatureVersion(state.getConfiguration().getFeatureVersion()));
      }
    }
  }

  static void startRecovery(ClusterMetadata.Builder state, int recoveryCount) {
    state.setVersion((long) recoveryCount << RECOVERY_VERSION_SHIFT).clearHasUnconfirmedStart();
    ClusterConfiguration.Builder configuration = state.getConfigurationBuilder();
    configuration.setRecoveryCount(recoveryCount).clearAwaitsDiskConfirmation();
    if (Rule.WITHHELD_WORK.holdsAt(configuration.getFeatureVersion())) {
      configuration.setLossyRecoveryCount(recoveryCount);
    }
    if (Rule.CONFIRMED_DEPLOYS.holdsAt(configuration.getFeatureVersion())) {
      DeployConfirmation.requireConfirmation(configuration);
    }
    configuration.getProvidersBuilderList().forEach(provider -> provider.setPaused(true));
    // No disk may have the entries of the last moves.
    state.getPartitionsBuilderList().forEach(each -> each.clearVotersTerm().clearVotersIndex());
    state.getMetadataGroupBuilder().clearVotersTerm().clearVotersIndex();
    ArchiveRules.endHistory(state);
  }

  /** A group without a surviving replica starts again, empty. */
  private static Placement keepSurvivors(Placement placement, List<String> survivorIds) {
    List<String> ids = survivorIds.stream().filter(id -> Groups.includes(placement, id)).toList();
    return Placement.newBuilder()
        .addAllReplicaIds(ids.isEmpty() ? survivorIds.subList(0, 1) : ids)
        .setMoveCount(placement.getMoveCount() + 1)
        .build();
  }

  /** Returns the index of the first item with {@code key}, or -1. */
  static <T> int findIndex(List<T> items, Function<T, String> getKey, String key) {
    return items.stream().map(getKey).toList().indexOf(key);
  }

  /** Like {@link #findIndex}, but refuses the command if there is no such {@code noun}. */
  static <T> int requireIndex(List<T> items, Function<T, String> getKey, String key, String noun) {
    int index = findIndex(items, getKey, key);
    if (index < 0) {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_NOT_FOUND, "There is no " + noun + " '" + key + "'");
    }
    return index;
  }

  static InvalidInputException createConflict(String message) {
    return new InvalidInputException(ErrorCode.ERROR_CODE_CONFLICT, message);
  }
}
