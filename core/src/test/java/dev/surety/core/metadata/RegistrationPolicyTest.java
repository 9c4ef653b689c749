package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RegistrationPolicyTest {
  private static final ProcessorDefinition VERSION_1 = createDefinition(1, 1, "a");
  private static final ProcessorDefinition VERSION_2 = createDefinition(2, 2, "b");

  private final RegistrationPolicy policy = new RegistrationPolicy();
  private ClusterMetadata metadata = ClusterMetadata.newBuilder().setVersion(1).build();

  @BeforeEach
  void registerVersion2() {
    applyCommand(RegistrationPolicy.createRegistration(List.of(VERSION_2)));
  }

  @Test
  void rollsBackAfterTheDelayAndForwardAtOnce() {
    assertThat(runPolicy(0, VERSION_1)).isEqualTo(VERSION_2);
    assertThat(runPolicy(5, VERSION_1)).isEqualTo(VERSION_1);
    assertThat(runPolicy(5, VERSION_1, VERSION_2)).isEqualTo(VERSION_2);
  }

  @Test
  void keepsTheVersionOfWorkersThatReconnect() {
    assertThat(runPolicy(0)).isEqualTo(VERSION_2);
    assertThat(runPolicy(60, VERSION_1)).isEqualTo(VERSION_2);
    assertThat(runPolicy(64, VERSION_2, VERSION_1)).isEqualTo(VERSION_2);
    assertThat(runPolicy(65, VERSION_1)).isEqualTo(VERSION_2);
    assertThat(runPolicy(69, VERSION_1)).isEqualTo(VERSION_2);
  }

  @Test
  void choosesAmongEqualVersionsWhateverTheirOrder() {
    ProcessorDefinition other = createDefinition(1, 1, "c");

    runPolicy(0, VERSION_1, other);

    assertThat(runPolicy(5, other, VERSION_1)).isEqualTo(other);
    assertThat(runPolicy(60, VERSION_1)).isEqualTo(other);
  }

  @Test
  void delayedRollbackDoesNotReplaceALaterDeploy() {
    runPolicy(0, VERSION_1);
    MetadataCommand rollback =
        policy.chooseRegistration(
            metadata.getConfiguration(), List.of(VERSION_1), TimeUnit.SECONDS.toNanos(5));
    ProcessorDefinition version3 = createDefinition(3, 1, "a");

    applyCommand(RegistrationPolicy.createRegistration(List.of(version3)));
    applyCommand(rollback);

    assertThat(metadata.getConfiguration().getProcessorsList()).containsExactly(version3);
  }

  private ProcessorDefinition runPolicy(long nowSeconds, ProcessorDefinition... connected) {
    MetadataCommand command =
        policy.chooseRegistration(
            metadata.getConfiguration(), List.of(connected), TimeUnit.SECONDS.toNanos(nowSeconds));
    if (command != null) {
      applyCommand(command);
    }
    return metadata.getConfiguration().getProcessors(0);
  }

  private void applyCommand(MetadataCommand command) {
    MetadataResponse response = MetadataRules.applyCommand(metadata, command);
    assertThat(response.getError().getMessage()).isEmpty();
    metadata = response.getMetadata();
  }

  private static ProcessorDefinition createDefinition(int version, int stateVersion, String type) {
    return ProcessorDefinition.newBuilder()
        .setId("billing")
        .setStartPosition(StartPosition.START_POSITION_LATEST)
        .setVersion(version)
        .setStateVersion(stateVersion)
        .addEventTypes(type)
        .build();
  }
}
