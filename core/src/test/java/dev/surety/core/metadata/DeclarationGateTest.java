package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ProviderDefinition;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeclarationGateTest {
  private static final ProviderDefinition STORED =
      ProviderDefinition.newBuilder().setName("p").setConnector("http").build();
  private static final ProviderDefinition DECLARED =
      STORED.toBuilder().putSettings("success", "protocol").build();

  @ParameterizedTest
  @CsvSource({"2, 2, ERROR_CODE_CONFLICT", "2, 3, ERROR_CODE_UNAVAILABLE", "3, 3,"})
  void refusesDeclarationsBelowTheThirdVersion(
      int committedVersion, int memberVersion, ErrorCode expected) {
    ClusterMetadata.Builder state = ClusterMetadata.newBuilder().setVersion(1);
    state.addMembers(Member.newBuilder().setFeatureVersion(memberVersion));
    state.getConfigurationBuilder().setFeatureVersion(committedVersion).addProviders(STORED);
    MetadataCommand.Builder file = MetadataCommand.newBuilder();
    file.getApplyConfigurationFileBuilder().addProviders(DECLARED);
    MetadataCommand.Builder account = MetadataCommand.newBuilder();
    account
        .getSetProviderAccountBuilder()
        .setProvider("p")
        .getDefinitionBuilder()
        .putSettings("success", "protocol");

    for (MetadataCommand.Builder command : List.of(file, account)) {
      assertThat(
              DeclarationGate.findRefusal(state.build(), command.build())
                  .map(response -> response.getError().getCode())
                  .orElse(null))
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void createsAClusterWithDeclarationsOnlyAtTheThirdVersion(int version, boolean expected) {
    MetadataCommand.Builder command = MetadataCommand.newBuilder().setFeatureVersion(version);
    command.getCreateClusterBuilder().addProviders(DECLARED);

    DeclarationGate.limitCreation(command);

    assertThat(command.getCreateCluster().getProvidersList())
        .containsExactly(expected ? DECLARED : STORED);
  }
}
