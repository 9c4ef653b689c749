package dev.surety.node.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.connectors.ConfigurationFile;
import dev.surety.connectors.ConnectorRegistry;
import dev.surety.connectors.ProviderConfiguration;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.node.MetadataService;
import dev.surety.node.RequestRouter;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderStatistics;
import dev.surety.protocol.Rate;
import dev.surety.protocol.SetProviderAccount;
import dev.surety.protocol.SetProviderLimits;
import dev.surety.protocol.SetProviderPaused;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProviderUpdaterTest implements MetadataService, RequestRouter {
  private static final ConnectorRegistry REGISTRY = ConnectorRegistry.load(List.of());
  private static final String PAYMENTS = formatProvider("payments", "old", "");
  private static final String MOVED_PAYMENTS = formatProvider("payments", "new", "");
  private static final String MAIL = formatProvider("mail", "mail", "");
  private static final String SANDBOXES =
      "sandboxes: {connector: kubernetes, url: 'http://127.0.0.1:1', token: 'env:TOKEN',"
          + " namespace: a, contract: {key_retention: 24h}}";

  private final ProviderUpdater updater = new ProviderUpdater(this, this);
  @TempDir Path directory;
  private ClusterMetadata state = ClusterMetadata.newBuilder().setVersion(1).build();

  private int openCount = 1;

  /** Runs before the next command is applied. */
  private Runnable concurrentChange = () -> {};

  @BeforeEach
  void raiseFeatureVersion() {
    setFeatureVersion(FeatureVersions.LATEST);
  }

  @Test
  void aChangedFileKeepsWhatAnOperatorDidToOtherSettings() throws IOException {
    String chat = formatProvider("chat", "chat", "rate_limit: 200/s, concurrency: 4");
    startNode("n1", PAYMENTS, chat);
    applyProviders(MOVED_PAYMENTS, chat, MAIL);
    var rate = Rate.newBuilder().setRequestCount(5).setPeriodMs(1000).build();
    changeLimit(CallLimit.newBuilder().setRate(rate).setInheritsConcurrency(true));

    startNode("n1", PAYMENTS, chat.replace("concurrency: 4", "concurrency: 8"));

    assertThat(listUrlPaths()).containsExactly("new", "chat", "mail");
    assertThat(getProvider("chat").getLimit())
        .isEqualTo(CallLimit.newBuilder().setRate(rate).setConcurrency(8).build());
  }

  @Test
  void aRollingRestartAppliesEachChangeOnce() throws IOException {
    startNode("n1", PAYMENTS, MAIL);
    startNode("n2", PAYMENTS, MAIL);
    startNode("n1", MOVED_PAYMENTS);
    assertThat(listUrlPaths()).containsExactly("new");
    applyProviders(formatProvider("payments", "newest", ""), MAIL);

    startNode("n3", PAYMENTS, MAIL);
    startNode("n2", MOVED_PAYMENTS);
    assertThat(listUrlPaths()).containsExactly("newest", "mail");

    startNode("n1", PAYMENTS);
    assertThat(listUrlPaths()).containsExactly("old", "mail");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUpgradeKeepsAnAppliedConfiguration(boolean isFileChanged) throws IOException {
    startNodeOfFirstRelease(SANDBOXES, PAYMENTS);
    applyProviders(SANDBOXES, MOVED_PAYMENTS, MAIL);
    String payments =
        isFileChanged ? formatProvider("payments", "old", "concurrency: 2") : PAYMENTS;

    startNode("n1", SANDBOXES, payments);
    setFeatureVersion(FeatureVersions.LATEST);
    assertThat(updater.lacksDigests("n1", readFile(SANDBOXES, payments))).isTrue();
    startNode("n1", SANDBOXES, payments);
    assertThat(listUrlPaths()).endsWith("new", "mail");

    startNode("n1", SANDBOXES, formatProvider("payments", "newest", ""));
    assertThat(listUrlPaths()).endsWith("newest", "mail");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FeatureVersions.SECOND})
  void anUpgradeAppliesAChangedFileIfNothingElseWasApplied(int featureVersion) throws IOException {
    startNodeOfFirstRelease(PAYMENTS, MAIL);
    setFeatureVersion(featureVersion);

    startNode("n1", MOVED_PAYMENTS);

    assertThat(listUrlPaths()).containsExactly("new");
  }

  @Test
  void keepsAProviderWithOpenObligationsThatWasAddedMeanwhile() {
    applyProviders(PAYMENTS);
    concurrentChange = () -> applyProviders(PAYMENTS, formatProvider("busy", "busy", ""));

    assertThat(applyProviders(PAYMENTS)).isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE);
    assertThat(applyProviders(PAYMENTS)).isEqualTo(ErrorCode.ERROR_CODE_CONFLICT);

    assertThat(listUrlPaths()).containsExactly("old", "busy");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterFileRemovesARetainedProviderUnlessItWasAppliedAgain(boolean isAppliedAgain)
      throws IOException {
    String busy = formatProvider("busy", "busy", "");
    startNode("n1", PAYMENTS, busy);
    startNode("n1", PAYMENTS);
    assertThat(listUrlPaths()).containsExactly("old", "busy");
    openCount = 0;
    if (isAppliedAgain) {
      applyProviders(PAYMENTS, busy);
    }

    startNode("n1", MOVED_PAYMENTS);

    assertThat(listUrlPaths()).isEqualTo(isAppliedAgain ? List.of("new", "busy") : List.of("new"));
  }

  @Test
  void changesOfTheTwoHalvesOfALimitKeepEachOther() {
    applyProviders(formatProvider("chat", "chat", "rate_limit: 200/s, concurrency: 4"));
    var rate = Rate.newBuilder().setRequestCount(2).setPeriodMs(1000).build();

    changeLimit(CallLimit.newBuilder().setRate(rate).setInheritsConcurrency(true));
    changeLimit(CallLimit.newBuilder().setConcurrency(50).setInheritsRate(true));

    assertThat(getProvider("chat").getLimit())
        .isEqualTo(CallLimit.newBuilder().setRate(rate).setConcurrency(50).build());
  }

  @Test
  void aChangeOfAProviderIsNoResume() {
    applyProviders(PAYMENTS);
    var resume = SetProviderPaused.newBuilder().setProvider("payments").setEndsRetryAfter(true);
    submitCommand(MetadataCommand.newBuilder().setSetProviderPaused(resume).build()).join();

    applyProviders(formatProvider("payments", "old", "doubt_timeout: 1h"));

    assertThat(getProvider("payments").getResumeCount()).isOne();
  }

  @Test
  void aChangeOfPerAccountKeepsAnOperatorsAccount() {
    String chat =
        formatProvider(
            "chat", "chat", "per_account: {concurrency: 8}, accounts: {a: {rate_limit: 1/s}}");
    applyProviders(chat);
    var account = AccountDefinition.newBuilder().putSettings("token", "env:OTHER").build();
    var change =
        SetProviderAccount.newBuilder().setProvider("chat").setAccount("a").setDefinition(account);
    submitCommand(MetadataCommand.newBuilder().setSetProviderAccount(change).build()).join();

    applyProviders(chat.replace("concurrency: 8", "concurrency: 1"));

    assertThat(getProvider("chat").getAccountsOrThrow("a")).isEqualTo(account);
  }

  @Override
  public ClusterMetadata getMetadata() {
    return state;
  }

  @Override
  public void addListener(Consumer<ClusterMetadata> listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<MetadataResponse> submitCommand(MetadataCommand command) {
    Runnable change = concurrentChange;
    concurrentChange = () -> {};
    change.run();
    MetadataResponse response = MetadataRules.applyCommand(state, command);
    if (response.hasMetadata()) {
      state = response.getMetadata();
    }
    return completedFuture(response);
  }

  @Override
  public CompletableFuture<MetadataResponse> readCurrentMetadata() {
    return completedFuture(MetadataResponse.newBuilder().setMetadata(state).build());
  }

  @Override
  public String getLeaderId() {
    return "n1";
  }

  @Override
  public boolean isCopyRecent() {
    return true;
  }

  @Override
  public long getLeaderTerm() {
    return 1;
  }

  @Override
  public CompletableFuture<PartitionResponse> routeRequest(PartitionRequest request) {
    return routeRequest(0, request);
  }

  /** Only the provider "busy" has an open obligation. */
  @Override
  public CompletableFuture<PartitionResponse> routeRequest(
      int partition, PartitionRequest request) {
    var counts = ProviderCounts.newBuilder().setOpenCount(openCount);
    PartitionResponse.Builder response = PartitionResponse.newBuilder();
    response
        .getStatisticsBuilder()
        .putProviders("busy", ProviderStatistics.newBuilder().setCounts(counts).build());
    return completedFuture(response.build());
  }

  @Override
  public int getPartitionCount() {
    return 1;
  }

  @Override
  public String getLeaderId(int partition) {
    return "n1";
  }

  private static String formatProvider(String name, String path, String options) {
    return "%s: {connector: http, success: {statuses: [200, 201, 204]}, url: 'http://127.0.0.1:1/%s', contract: {key_retention: 1h}, %s}"
        .formatted(name, path, options);
  }

  private static String formatFile(String... providers) {
    return "providers: {" + String.join(", ", providers) + "}";
  }

  private ConfigurationFile readFile(String... providers) throws IOException {
    Path file = Files.writeString(directory.resolve("providers.yaml"), formatFile(providers));
    return ProviderConfiguration.read(file, REGISTRY);
  }

  private void startNode(String nodeId, String... providers) throws IOException {
    assertThat(updater.applyFile(nodeId, readFile(providers)).join()).isTrue();
  }

  /** Release 0.1.0 declared no cleanup calls. */
  private void startNodeOfFirstRelease(String... providers) throws IOException {
    setFeatureVersion(0);
    List<ProviderDefinition> parsed =
        readFile(providers).providers().stream()
            .map(
                each -> each.toBuilder().setContract(each.getContract().toBuilder().clearCleanup()))
            .map(ProviderDefinition.Builder::build)
            .toList();
    var file =
        ApplyConfigurationFile.newBuilder()
            .setNodeId("n1")
            .setDigest(LegacyFileDigests.computeDigest(parsed))
            .addAllProviders(parsed);
    submitCommand(MetadataCommand.newBuilder().setApplyConfigurationFile(file).build()).join();
  }

  private ErrorCode applyProviders(String... providers) {
    return updater
        .replaceProviders(
            ProviderConfiguration.parse(formatFile(providers), REGISTRY),
            MetadataCommand.getDefaultInstance())
        .join()
        .getError()
        .getCode();
  }

  private void changeLimit(CallLimit.Builder limit) {
    var change = SetProviderLimits.newBuilder().setProvider("chat").setLimit(limit);
    submitCommand(MetadataCommand.newBuilder().setSetProviderLimits(change).build()).join();
  }

  private void setFeatureVersion(int version) {
    state =
        state.toBuilder()
            .setConfiguration(state.getConfiguration().toBuilder().setFeatureVersion(version))
            .build();
  }

  private ProviderDefinition getProvider(String name) {
    return state.getConfiguration().getProvidersList().stream()
        .filter(provider -> provider.getName().equals(name))
        .findAny()
        .orElseThrow();
  }

  private List<String> listUrlPaths() {
    return state.getConfiguration().getProvidersList().stream()
        .filter(provider -> !provider.getRemoved())
        .map(provider -> provider.getSettingsOrThrow("url").replaceFirst(".*/", ""))
        .toList();
  }
}
