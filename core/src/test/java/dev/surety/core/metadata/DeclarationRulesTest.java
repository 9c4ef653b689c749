package dev.surety.core.metadata;

import static dev.surety.protocol.StateChange.STATE_CHANGE_MIGRATE;
import static dev.surety.protocol.StateChange.STATE_CHANGE_REBUILD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RegisterProcessors;
import dev.surety.protocol.StartPosition;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The registration of timerNames and onStateVersionChange. */
class DeclarationRulesTest {
  private static final ProcessorDefinition FIRST =
      ProcessorDefinition.newBuilder()
          .setId("billing")
          .setVersion(1)
          .setStateVersion(1)
          .setStartPosition(StartPosition.START_POSITION_EARLIEST)
          .build();
  private static final ProcessorDefinition UNDECLARED =
      FIRST.toBuilder().setVersion(2).setStateVersion(2).build();

  private ClusterMetadata metadata =
      ClusterMetadata.newBuilder()
          .setVersion(1)
          .setConfiguration(
              ClusterConfiguration.newBuilder()
                  .setFeatureVersion(FeatureVersions.LATEST)
                  .addProcessors(FIRST))
          .build();

  @Test
  void refusesAHigherStateVersionWithoutADeclaration() {
    assertThat(registerProcessor(UNDECLARED))
        .contains("raises stateVersion from 1 to 2", "MIGRATE", "REBUILD");
    assertThat(getRegistered()).isEqualTo(FIRST);
    assertThat(
            new RegistrationPolicy()
                .chooseRegistration(metadata.getConfiguration(), List.of(UNDECLARED), 0))
        .isNull();
  }

  @Test
  void acceptsTheReturnOfARolledBackStateVersionWithoutADeclaration() {
    ProcessorDefinition declared =
        UNDECLARED.toBuilder().setOnStateVersionChange(STATE_CHANGE_MIGRATE).build();
    ProcessorDefinition third = UNDECLARED.toBuilder().setVersion(3).build();
    registerProcessor(declared);
    registerProcessor(third);
    applyRegistration(RegisterProcessors.newBuilder().addProcessors(FIRST).addRolledBack(third));
    assertThat(getRegistered()).isEqualTo(FIRST);

    assertThat(registerProcessor(third)).isEmpty();
    assertThat(getRegistered()).isEqualTo(third);
  }

  @Test
  void registeredVersionGainsEachDeclarationOnce() {
    ProcessorDefinition timers = FIRST.toBuilder().addTimerNames("charge/*").build();
    ProcessorDefinition rebuilds =
        FIRST.toBuilder().setOnStateVersionChange(STATE_CHANGE_REBUILD).build();

    assertThat(Stream.of(timers, rebuilds, FIRST).map(this::registerProcessor)).containsOnly("");
    assertThat(registerProcessor(FIRST.toBuilder().addTimerNames("*").build()))
        .contains("raise its version");
    assertThat(
            registerProcessor(
                FIRST.toBuilder().setOnStateVersionChange(STATE_CHANGE_MIGRATE).build()))
        .contains("raise its version");
    assertThat(getRegistered()).isEqualTo(timers.toBuilder().mergeFrom(rebuilds).build());
  }

  /** Returns the refusal, or an empty string. */
  private String registerProcessor(ProcessorDefinition processor) {
    return applyRegistration(RegisterProcessors.newBuilder().addProcessors(processor));
  }

  private String applyRegistration(RegisterProcessors.Builder registration) {
    MetadataResponse response =
        MetadataRules.applyCommand(
            metadata,
            MetadataCommand.newBuilder()
                .setFeatureVersion(FeatureVersions.LATEST)
                .setRegisterProcessors(registration.setAllowLowerStateVersion(true))
                .build());
    metadata = response.hasMetadata() ? response.getMetadata() : metadata;
    return response.getError().getMessage();
  }

  private ProcessorDefinition getRegistered() {
    return metadata.getConfiguration().getProcessors(0);
  }
}
