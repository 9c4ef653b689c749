package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordRecovery;
import dev.surety.protocol.RegisterProcessors;
import dev.surety.protocol.RotateToken;
import dev.surety.protocol.SetMemberState;
import dev.surety.protocol.SetProviderLimits;
import dev.surety.protocol.SetProviderPaused;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.TokenRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataRulesTest {
  private static final ProcessorDefinition BILLING =
      ProcessorDefinition.newBuilder()
          .setId("billing")
          .setVersion(2)
          .setStateVersion(1)
          .setStartPosition(StartPosition.START_POSITION_LATEST)
          .build();

  private final MetadataFixture group = new MetadataFixture(3, 0, 6);

  @Test
  void createsTheClusterOnlyOnce() {
    ClusterMetadata created = group.state;
    group.applyCommand(
        command -> command.setCreateCluster(CreateCluster.newBuilder().setClusterId("other")));
    assertThat(group.state).isEqualTo(created);
    assertThat(created.getConfiguration().getVersion()).isPositive();
  }

  @Test
  void replacesAProcessorOnlyWithAHigherVersion() {
    register(BILLING);
    long registeredVersion = group.state.getProcessorsVersion();
    register(BILLING.toBuilder().setVersion(1).addEventTypes("old").build());
    assertThat(group.state.getConfiguration().getProcessorsList()).containsExactly(BILLING);
    assertThat(group.state.getProcessorsVersion()).isEqualTo(registeredVersion);

    ProcessorDefinition newer = BILLING.toBuilder().setVersion(3).addEventTypes("new").build();
    register(newer);
    assertThat(group.state.getConfiguration().getProcessorsList()).containsExactly(newer);
    assertThat(group.state.getProcessorsVersion())
        .isGreaterThan(registeredVersion)
        .isEqualTo(group.state.getConfiguration().getVersion());
  }

  @Test
  void refusesAConflictingProcessor() {
    register(BILLING);
    assertThat(getRefusal(BILLING.toBuilder().addEventTypes("a"))).contains("raise its version");
    assertThat(getRefusal(BILLING.toBuilder().setVersion(3).setStateVersion(0)))
        .contains("cannot decrease");
    assertThat(
            getRefusal(
                BILLING.toBuilder()
                    .setVersion(3)
                    .setStartPosition(StartPosition.START_POSITION_EARLIEST)))
        .contains("cannot change");
    assertThat(getRefusal(BILLING.toBuilder().setId("new").clearStartPosition()))
        .contains("must declare");
  }

  @Test
  void keepsAnOperatorsChangesThroughARestartWithTheSameFile() {
    applyFile("n0", createProvider("chat", 10, 1000));
    pauseAndLimit("chat", 3);
    ProviderDefinition changed = getProvider(0);

    applyFile("n0", createProvider("chat", 10, 1000));
    applyFile("n1", createProvider("chat", 10, 1000));

    assertThat(getProvider(0)).isEqualTo(changed);
  }

  @Test
  void overridesAnOperatorsLimitOnlyIfTheFileChangesIt() {
    applyFile("n0", createProvider("chat", 10, 1000), createProvider("mail", 1, 1));
    pauseAndLimit("chat", 3);
    long chatVersion = getProvider(0).getVersion();
    long mailVersion = getProvider(1).getVersion();

    applyFile("n0", createProvider("chat", 10, 2000), createProvider("mail", 1, 1));
    assertThat(getProvider(0).getCallTimeoutMs()).isEqualTo(2000);
    assertThat(getProvider(0).getLimit().getConcurrency()).isEqualTo(3);
    assertThat(getProvider(0).getVersion()).isGreaterThan(chatVersion);
    assertThat(getProvider(1).getVersion()).isEqualTo(mailVersion);

    applyFile("n0", createProvider("chat", 20, 2000), createProvider("mail", 1, 1));
    assertThat(getProvider(0).getLimit().getConcurrency()).isEqualTo(20);
    assertThat(getProvider(0).getPaused()).isTrue();
  }

  @Test
  void ignoresTheOldFileOfANodeThatRestartsOrJoins() {
    applyFile("n0", createProvider("chat", 10, 1000));
    applyFile("n1", createProvider("chat", 10, 1000));
    applyFile("n0", createProvider("chat", 10, 2000));

    applyFile("n1", createProvider("chat", 10, 1000));
    applyFile("n3", createProvider("chat", 10, 1000));

    assertThat(getProvider(0).getCallTimeoutMs()).isEqualTo(2000);
  }

  @Test
  void removesAnOmittedProviderUnlessItIsRetained() {
    applyFile("n0", createProvider("chat", 1, 1), createProvider("mail", 1, 1));
    group.applyCommand(
        command ->
            command.setApplyConfigurationFile(
                ApplyConfigurationFile.newBuilder().addRetainedProviders("mail")));
    assertThat(group.state.getConfiguration().getProvidersList())
        .extracting(ProviderDefinition::getRemoved)
        .containsExactly(true, false);

    applyFile("n0", createProvider("chat", 1, 1));
    assertThat(group.state.getConfiguration().getProvidersList())
        .extracting(ProviderDefinition::getRemoved)
        .containsExactly(false, true);
  }

  @Test
  void refusesToPauseAnUnknownProvider() {
    assertThat(
            group
                .getRefusal(
                    command ->
                        command.setSetProviderPaused(
                            SetProviderPaused.newBuilder().setProvider("x")))
                .getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_NOT_FOUND);
  }

  @Test
  void rotatesAndRevokesATokenWithoutChangingTheConfiguration() {
    long configurationVersion = group.state.getConfiguration().getVersion();
    ByteString first = ByteString.copyFromUtf8("first");
    ByteString second = ByteString.copyFromUtf8("second");
    TokenRecord token = TokenRecord.newBuilder().setId("ci").setSecretSha256(first).build();
    group.applyCommand(command -> command.setCreateToken(token));
    group.applyCommand(
        command ->
            command.setRotateToken(RotateToken.newBuilder().setId("ci").setSecretSha256(second)));

    assertThat(group.state.getTokens(0).getSecretSha256()).isEqualTo(second);
    assertThat(group.state.getTokens(0).getPreviousSecretSha256()).isEqualTo(first);
    assertThat(group.getRefusal(command -> command.setCreateToken(token)).getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_CONFLICT);

    group.applyCommand(command -> command.setRevokeTokenId("ci"));
    assertThat(group.state.getTokensList()).isEmpty();
    assertThat(group.state.getConfiguration().getVersion()).isEqualTo(configurationVersion);
  }

  @Test
  void refusesToDrainOrRemoveANodeThatIsNeeded() {
    SetMemberState drain =
        SetMemberState.newBuilder().setId("n0").setState(MemberState.MEMBER_STATE_DRAINING).build();
    assertThat(group.getRefusal(command -> command.setSetMemberState(drain)).getMessage())
        .contains("add a node first");
    assertThat(group.getRefusal(command -> command.setRemoveMemberId("n0")).getMessage())
        .contains("still holds 7 replicas");
  }

  @Test
  void refusesTheIdOfARemovedNode() {
    group.applyCommand(
        command -> command.setAnnounceMember(MetadataFixture.createMember("n3", "")));
    group.applyCommand(command -> command.setRemoveMemberId("n3"));
    assertThat(
            group
                .getRefusal(
                    command -> command.setAnnounceMember(MetadataFixture.createMember("n3", "")))
                .getMessage())
        .contains("new id");
  }

  @Test
  void pausesEveryProviderAndSkipsForgottenVersionsInAForcedRecovery() {
    ClusterMetadata behind = group.state;
    applyFile("n0", createProvider("chat", 1, 1));
    ClusterMetadata newest = group.state;
    group.state = behind;

    group.applyCommand(
        command ->
            command.setRecordRecovery(
                RecordRecovery.newBuilder()
                    .setRecoveryCount(1)
                    .addSurvivorIds("n1")
                    .setNewestMetadata(newest)));

    assertThat(group.state.getConfiguration().getRecoveryCount()).isEqualTo(1);
    assertThat(MetadataRules.getRecoveryCount(group.state.getVersion())).isEqualTo(1);
    assertThat(getProvider(0).getPaused()).isTrue();
    assertThat(getProvider(0).getVersion()).isGreaterThan(1L << 32);
    assertThat(Groups.listGroups(group.state))
        .allSatisfy(
            each ->
                assertThat(Groups.getPlacement(group.state, each).getReplicaIdsList())
                    .containsExactly("n1"));
  }

  private void register(ProcessorDefinition processor) {
    group.applyCommand(
        command ->
            command.setRegisterProcessors(
                RegisterProcessors.newBuilder().addProcessors(processor)));
  }

  private String getRefusal(ProcessorDefinition.Builder processor) {
    return group
        .getRefusal(
            command ->
                command.setRegisterProcessors(
                    RegisterProcessors.newBuilder().addProcessors(processor)))
        .getMessage();
  }

  private void applyFile(String nodeId, ProviderDefinition... providers) {
    group.applyCommand(
        command ->
            command.setApplyConfigurationFile(
                ApplyConfigurationFile.newBuilder()
                    .setNodeId(nodeId)
                    .setDigest(ByteString.copyFromUtf8(List.of(providers).toString()))
                    .addAllProviders(List.of(providers))));
  }

  private void pauseAndLimit(String name, int concurrency) {
    group.applyCommand(
        command ->
            command.setSetProviderPaused(
                SetProviderPaused.newBuilder().setProvider(name).setPaused(true)));
    group.applyCommand(
        command ->
            command.setSetProviderLimits(
                SetProviderLimits.newBuilder()
                    .setProvider(name)
                    .setLimit(CallLimit.newBuilder().setConcurrency(concurrency))));
  }

  private ProviderDefinition getProvider(int index) {
    return group.state.getConfiguration().getProviders(index);
  }

  private static ProviderDefinition createProvider(String name, int concurrency, long timeoutMs) {
    return ProviderDefinition.newBuilder()
        .setName(name)
        .setLimit(CallLimit.newBuilder().setConcurrency(concurrency))
        .setCallTimeoutMs(timeoutMs)
        .build();
  }
}
