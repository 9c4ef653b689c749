package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.restore.RestorePolicy;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordRecovery;
import dev.surety.protocol.RecordRestore;
import dev.surety.protocol.SetProviderPaused;
import dev.surety.protocol.SurvivorDisk;
import dev.surety.protocol.TokenRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands as the metadata leader completes and applies them. */
class RecoveryProposalsTest {
  private final ClusterMetadata backup = createCluster(1, 1);
  private long lastId;

  @Test
  void twoRestoresOfOneBackupDivergeFromEachOtherOnly() {
    ClusterMetadata first = restore(backup, createRestore(1));
    ClusterMetadata second = restore(backup, createRestore(2));

    assertThat(RecoveryHistory.haveDiverged(first, second)).isTrue();
    assertThat(RecoveryHistory.haveDiverged(restore(first, createRestore(3)), second)).isTrue();
    assertThat(RecoveryHistory.haveDiverged(backup, second)).isFalse();
    assertThat(restore(first, createRestore(1))).isEqualTo(first);
  }

  @Test
  void laterOfTwoDivergedHistoriesPrevailsUnlessItsVotersHaveTheOther() {
    ClusterMetadata first = restore(backup, createRestore(1));
    ClusterMetadata second = restore(backup, createRestore(2));

    assertThat(RecoveryHistory.isSuperseded(first, second, "a"::equals)).isTrue();
    assertThat(RecoveryHistory.isSuperseded(first, second, id -> true)).isFalse();
    assertThat(RecoveryHistory.isSuperseded(second, first, id -> false)).isFalse();
  }

  @Test
  void restoreExceedsACountThatADirectoryHasHad() {
    ClusterMetadata restored = restore(backup, createRestore(1).setUsedRecoveryCount(2));

    assertThat(restored.getConfiguration().getRecoveryCount()).isEqualTo(3);
    assertThat(RestoreRules.countForcedRecoveries(restored)).isZero();
  }

  @Test
  void restoreRaisesTheFeatureVersionOnlyIfEveryMemberRunsANewerRelease() {
    assertThat(getVersion(restore(backup, createRestore(1).putFeatureVersions("a", 2)))).isOne();
    assertThat(
            getVersion(
                restore(backup, createRestore(1).putAllFeatureVersions(Map.of("a", 2, "b", 2)))))
        .isEqualTo(2);
  }

  @Test
  void memberWithoutReplicasKeepsARestoreAtItsVersionOnlyIfItRuns() {
    ClusterMetadata state =
        backup.toBuilder().addMembers(Member.newBuilder().setId("c").setFeatureVersion(1)).build();
    Map<String, Integer> versions = Map.of("a", 2, "b", 2);
    RecordRestore.Builder command = createRestore(1).putAllFeatureVersions(versions);

    assertThat(getVersion(restore(state, command.clone()))).isEqualTo(2);
    assertThat(getVersion(restore(state, command.putFeatureVersions("c", 1)))).isOne();
  }

  @Test
  void newClusterStartsWithTheVersionThatAllItsMembersHave() {
    assertThat(getVersion(createCluster(2, 2))).isEqualTo(2);
    assertThat(getVersion(createCluster(2, 1))).isOne();
  }

  @Test
  void providerThatTheBackupLacksStartsPausedUntilTheRestoreIsOver() {
    ClusterMetadata restored = restore(backup, createRestore(1));
    ClusterMetadata resumed =
        applyCommand(
            restored,
            MetadataCommand.newBuilder()
                .setSetProviderPaused(SetProviderPaused.newBuilder().setProvider("old")));

    assertThat(isAddedPaused(backup, false)).isFalse();
    assertThat(isAddedPaused(restored, false)).isTrue();
    assertThat(isAddedPaused(resumed, true)).isTrue();
    assertThat(isAddedPaused(resumed, false)).isFalse();
  }

  @Test
  void laterPauseOfEveryProviderDoesNotPauseANewOne() {
    ClusterMetadata restored = restore(createCluster(2, 2), createRestore(1));
    ClusterMetadata pausedAgain = setPaused(setPaused(restored, false), true);

    assertThat(isAddedPaused(pausedAgain, false)).isFalse();
    assertThat(isAddedPaused(setPaused(restored, true), false)).isTrue();
    assertThat(isAddedPaused(restore(pausedAgain, createRestore(2)), false)).isTrue();
  }

  @Test
  void forcedRecoveryPrefersAReplacedLogToAnEmptyReplicaAndHasAtMostThreeVoters() {
    var placement = Placement.newBuilder().addAllReplicaIds(List.of("a", "b", "c"));
    RecordRecovery.Builder recovery = RecordRecovery.newBuilder().setRecoveryCount(1);
    for (String id : List.of("a", "b", "c", "d")) {
      SurvivorDisk.Builder disk = SurvivorDisk.newBuilder().setDiskId(1);
      recovery
          .addSurvivorIds(id)
          .putSurvivorDisks(id, (id.equals("d") ? disk.addStoredPartitions(0) : disk).build());
    }

    ClusterMetadata recovered =
        applyCommand(
            backup.toBuilder().addPartitions(placement).build(),
            MetadataCommand.newBuilder().setRecordRecovery(recovery));

    assertThat(recovered.getPartitions(0).getReplicaIdsList()).containsExactly("a", "b", "d");
    assertThat(getVersion(recovered)).isEqualTo(FeatureVersions.SECOND);
  }

  private ClusterMetadata setPaused(ClusterMetadata state, boolean paused) {
    return applyCommand(
        state,
        MetadataCommand.newBuilder()
            .setSetProviderPaused(
                SetProviderPaused.newBuilder().setProvider("old").setPaused(paused)));
  }

  private boolean isAddedPaused(ClusterMetadata state, boolean followsRecovery) {
    var file =
        ApplyConfigurationFile.newBuilder()
            .setFollowsRecovery(followsRecovery)
            .addAllProviders(List.of(createProvider("old"), createProvider("new")));
    return applyCommand(state, MetadataCommand.newBuilder().setApplyConfigurationFile(file))
        .getConfiguration()
        .getProviders(1)
        .getPaused();
  }

  @Test
  void eachRestoreRequiresOneConfirmationOfAToken() {
    ClusterMetadata restored = restore(addToken(createCluster(2, 2)), createRestore(1));
    assertThat(restored.getTokens(0).getUnconfirmed()).isTrue();

    ClusterMetadata confirmed =
        applyCommand(restored, MetadataCommand.newBuilder().setConfirmTokenId("t"));

    assertThat(restore(confirmed, createRestore(1)).getTokens(0).getUnconfirmed()).isFalse();
    assertThat(restore(confirmed, createRestore(2)).getTokens(0).getUnconfirmed()).isTrue();
  }

  @Test
  void restoreMarksTokensOnlyIfEveryNodeCanConfirmThem() {
    ClusterMetadata backup = addToken(createCluster(1, 1));
    RecordRestore.Builder command = createRestore(1).putFeatureVersions("a", 2);

    assertThat(restore(backup, command).getTokens(0).getUnconfirmed()).isFalse();
    assertThat(restore(backup, command.putFeatureVersions("b", 2)).getTokens(0).getUnconfirmed())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void forcedRecoveryRaisesTheVersionToThatOfItsSurvivors(int survivorVersion) {
    ClusterMetadata before = createCluster(2, 2);
    var command =
        RecordRecovery.newBuilder()
            .setRecoveryCount(1)
            .addSurvivorIds("a")
            .putSurvivorDisks("a", SurvivorDisk.newBuilder().setDiskId(1).build())
            .putFeatureVersions("a", survivorVersion)
            .setNewestMetadata(before);

    ClusterMetadata recovered =
        applyCommand(before, MetadataCommand.newBuilder().setRecordRecovery(command));

    assertThat(getVersion(recovered)).isEqualTo(survivorVersion);
    assertThat(recovered.getConfiguration().hasLossyRecoveryCount())
        .isEqualTo(survivorVersion == 3);
    assertThat(RestorePolicy.getLossyCount(recovered.getConfiguration())).isOne();
  }

  private ClusterMetadata createCluster(int firstVersion, int secondVersion) {
    var cluster =
        CreateCluster.newBuilder()
            .addMembers(Member.newBuilder().setId("a").setFeatureVersion(firstVersion))
            .addMembers(Member.newBuilder().setId("b").setFeatureVersion(secondVersion))
            .addAllMetadataVoterIds(List.of("a", "b"))
            .addProviders(createProvider("old"));
    return applyCommand(
        ClusterMetadata.getDefaultInstance(),
        MetadataCommand.newBuilder().setCreateCluster(cluster));
  }

  private ClusterMetadata addToken(ClusterMetadata state) {
    return applyCommand(
        state, MetadataCommand.newBuilder().setCreateToken(TokenRecord.newBuilder().setId("t")));
  }

  private ClusterMetadata restore(ClusterMetadata state, RecordRestore.Builder command) {
    return applyCommand(state, MetadataCommand.newBuilder().setRecordRestore(command));
  }

  private ClusterMetadata applyCommand(ClusterMetadata state, MetadataCommand.Builder command) {
    RecoveryProposals.completeCommand(command, state, state, () -> ++lastId, lastId + 1);
    command.setFeatureVersion(MetadataRules.selectFeatureVersion(state, command.build()));
    return MetadataRules.applyCommand(state, command.build()).getMetadata();
  }

  private static RecordRestore.Builder createRestore(long diskId) {
    return RecordRestore.newBuilder().putDiskIds("a", diskId);
  }

  private static ProviderDefinition createProvider(String name) {
    return ProviderDefinition.newBuilder().setName(name).build();
  }

  private static int getVersion(ClusterMetadata state) {
    return FeatureVersions.getCommitted(state.getConfiguration());
  }
}
