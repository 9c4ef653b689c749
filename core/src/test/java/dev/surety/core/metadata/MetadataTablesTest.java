package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.DeltaBaseException;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.Origin;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.SetProviderAccount;
import dev.surety.protocol.SetProviderPaused;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class MetadataTablesTest {
  private final MetadataFixture fixture = new MetadataFixture(1, 0, 1);
  private final ProviderDefinition.Builder declared =
      ProviderDefinition.newBuilder().setName("p").putSettings("url", "http://provider");

  MetadataTablesTest() {
    for (int index = 0; index < 5000; index++) {
      declared.putAccounts("account-" + index, createAccount("http://provider"));
    }
    applyFile();
  }

  @Test
  void convertsTheAccountsWhenTheFeatureVersionIsRaised() {
    assertThat(getProvider().hasAccountTable()).isFalse();
    long version = getProvider().getVersion();

    raiseFeatureVersion();

    assertThat(getProvider().getVersion()).isEqualTo(version);
    assertThat(getProvider().getAccountsCount()).isZero();
    assertThat(fixture.state.getDeclaredProviders(0).getAccountsCount()).isZero();
    assertThat(Accounts.listAccounts(getProvider()).equals(declared.getAccountsMap())).isTrue();
  }

  @Test
  void encodesEachSmallChangeAsASmallDelta() {
    raiseFeatureVersion();
    declared.putAccounts("applied", createAccount("http://provider"));
    for (Runnable change :
        List.<Runnable>of(
            () -> applyCommand(setAccount("new", "http://provider")),
            () -> applyCommand(setAccount("new", "http://other")),
            this::applyFile,
            () -> applyCommand(command -> command.setSetProviderAccount(selectAccount("new"))),
            () ->
                applyCommand(
                    command ->
                        command.setSetProviderPaused(
                            SetProviderPaused.newBuilder().setProvider("p").setPaused(true))))) {
      ClusterMetadata base = fixture.state;
      change.run();
      ClusterMetadata encoded = MetadataTables.encodeDeltas(base, fixture.state);

      assertThat(fixture.state.getVersion()).isEqualTo(base.getVersion() + 1);
      assertThat(encoded.getSerializedSize()).isLessThan(1024);
      assertThat(MetadataTables.decodeDeltas(base, encoded).equals(fixture.state)).isTrue();
      assertThatThrownBy(() -> MetadataTables.internTables(encoded))
          .isInstanceOf(DeltaBaseException.class);
    }
    var origins = MetadataTables.convertToMaps(fixture.state).getOrigins().getProvidersOrThrow("p");
    assertThat(origins.getEntriesMap()).containsOnlyKeys("accounts.applied");
    assertThat(origins.getEntriesOrThrow("accounts.applied").getOrigin())
        .isEqualTo(Origin.ORIGIN_OPERATOR);
  }

  @Test
  void refusesAScopedTokenOnlyAUrlThatNoAccountSendsASecretTo() {
    raiseFeatureVersion();
    Consumer<MetadataCommand.Builder> scoped =
        setAccount("new", "http://other")
            .andThen(command -> command.setFeatureVersion(3).setForbidsNewSecretUrls(true));
    assertThat(fixture.getRefusal(scoped).getCode()).isEqualTo(ErrorCode.ERROR_CODE_FORBIDDEN);

    applyCommand(setAccount("account-4999", "http://other"));
    applyCommand(scoped);

    assertThat(Accounts.findAccount(getProvider(), "new")).isEqualTo(createAccount("http://other"));
  }

  private void raiseFeatureVersion() {
    applyCommand(
        command ->
            command.setAnnounceMember(
                fixture.state.getMembers(0).toBuilder().setFeatureVersion(3)));
    applyCommand(command -> command.setRaiseFeatureVersion(3));
  }

  private void applyFile() {
    var file = ApplyConfigurationFile.newBuilder().addProviders(declared);
    file.getRemovableProvidersBuilder();
    applyCommand(command -> command.setApplyConfigurationFile(file));
  }

  private void applyCommand(Consumer<MetadataCommand.Builder> build) {
    int version = FeatureVersions.getCommitted(fixture.state.getConfiguration());
    fixture.applyCommand(build.andThen(command -> command.setFeatureVersion(version)));
  }

  private ProviderDefinition getProvider() {
    return fixture.state.getConfiguration().getProviders(0);
  }

  private static Consumer<MetadataCommand.Builder> setAccount(String name, String url) {
    return command ->
        command.setSetProviderAccount(selectAccount(name).setDefinition(createAccount(url)));
  }

  private static SetProviderAccount.Builder selectAccount(String name) {
    return SetProviderAccount.newBuilder().setProvider("p").setAccount(name);
  }

  private static AccountDefinition createAccount(String url) {
    return AccountDefinition.newBuilder()
        .putSettings("url", url)
        .putSettings("token", "env:TOKEN")
        .build();
  }
}
