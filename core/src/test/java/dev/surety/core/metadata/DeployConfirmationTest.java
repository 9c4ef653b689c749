package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ConfirmDeploys;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RecordRestore;
import dev.surety.protocol.StartPosition;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeployConfirmationTest {
  private static final ProcessorDefinition KNOWN =
      createProcessor("known", StartPosition.START_POSITION_LATEST);
  private static final ProcessorDefinition LOST =
      createProcessor("lost", StartPosition.START_POSITION_LATEST);
  private static final ProcessorDefinition NEW =
      createProcessor("new", StartPosition.START_POSITION_LATEST);

  private final MetadataFixture fixture = new MetadataFixture(1, 0, 1);

  @BeforeEach
  void restoreBackupWithOneProcessor() {
    fixture.state =
        fixture.state.toBuilder()
            .setConfiguration(
                getConfiguration().toBuilder().setFeatureVersion(FeatureVersions.LATEST))
            .build();
    registerProcessors(KNOWN);
    recordRestore(1);
  }

  @Test
  void registersNoUnknownLatestProcessorBeforeTheConfirmation() {
    ProcessorDefinition earliest =
        createProcessor("earliest", StartPosition.START_POSITION_EARLIEST);
    ProcessorDefinition upgraded = KNOWN.toBuilder().setVersion(2).build();

    assertThat(registerProcessors(LOST, earliest, upgraded)).containsExactly(upgraded, earliest);
    assertThat(new RegistrationPolicy().chooseRegistration(getConfiguration(), List.of(LOST), 0))
        .isNull();

    fixture.applyCommand(confirmDeploys());
    assertThat(new RegistrationPolicy().chooseRegistration(getConfiguration(), List.of(NEW), 0))
        .isNotNull();
    assertThat(registerProcessors(NEW)).contains(NEW);
  }

  @Test
  void mistypedIdLetsNoProcessorCountAsNew() {
    fixture.applyCommand(confirmDeploys("known", "lots"));
    assertThat(registerProcessors(LOST)).containsExactly(KNOWN);

    fixture.applyCommand(confirmDeploys("known", "lost"));
    assertThat(DeployConfirmation.listAwaitedIds(getConfiguration())).containsExactly("lost");
    assertThat(registerProcessors(LOST)).containsExactly(KNOWN, LOST);
    assertThat(getConfiguration().getAwaitsDeployConfirmation()).isFalse();
    assertThat(getConfiguration().getRecoveredProcessorIdsList()).contains("lost");
    fixture.applyCommand(confirmDeploys("known", "lost"));
  }

  @Test
  void furtherRecoveryNeedsTheListAgain() {
    fixture.applyCommand(confirmDeploys("lost"));
    recordRestore(2);

    assertThat(registerProcessors(LOST)).containsExactly(KNOWN);
  }

  @Test
  void refusesAFurtherIdAfterTheConfirmation() {
    fixture.applyCommand(confirmDeploys());

    assertThat(fixture.getRefusal(confirmDeploys("lost")).getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_CONFLICT);
  }

  private void recordRestore(long diskId) {
    fixture.applyCommand(
        command -> command.setRecordRestore(RecordRestore.newBuilder().putDiskIds("n0", diskId)));
  }

  private List<ProcessorDefinition> registerProcessors(ProcessorDefinition... processors) {
    fixture.applyCommand(
        command -> command.mergeFrom(RegistrationPolicy.createRegistration(List.of(processors))));
    return getConfiguration().getProcessorsList();
  }

  private ClusterConfiguration getConfiguration() {
    return fixture.state.getConfiguration();
  }

  private static Consumer<MetadataCommand.Builder> confirmDeploys(String... ids) {
    return command ->
        command.setConfirmDeploys(ConfirmDeploys.newBuilder().addAllProcessorIds(List.of(ids)));
  }

  private static ProcessorDefinition createProcessor(String id, StartPosition start) {
    return ProcessorDefinition.newBuilder().setId(id).setVersion(1).setStartPosition(start).build();
  }
}
