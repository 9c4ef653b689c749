package dev.surety.node.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.connectors.ConfigurationFile;
import dev.surety.connectors.ConnectorRegistry;
import dev.surety.connectors.ProviderConfiguration;
import dev.surety.connectors.ProviderEntries;
import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.node.MetadataService;
import dev.surety.node.RequestRouter;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderNames;
import dev.surety.protocol.ProviderStatistics;
import dev.surety.protocol.Rate;
import dev.surety.protocol.SetProviderAccount;
import dev.surety.protocol.SetProviderLimits;
import dev.surety.protocol.SetProviderPaused;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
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
    startNodeOfPreviousRelease(SANDBOXES, PAYMENTS);
    applyProviders(SANDBOXES, MOVED_PAYMENTS, MAIL);
    String payments =
        isFileChanged ? formatProvider("payments", "old", "concurrency: 2") : PAYMENTS;

    startNode("n1", SANDBOXES, payments);
    setFeatureVersion(FeatureVersions.LATEST);
    assertThat(updater.isFilePending("n1", readFile(SANDBOXES, payments))).isTrue();
    startNode("n1", SANDBOXES, payments);
    assertThat(listUrlPaths()).endsWith("new", "mail");

    startNode("n1", SANDBOXES, formatProvider("payments", "newest", ""));
    assertThat(listUrlPaths()).endsWith("newest", "mail");
  }

  @Test
  void anUpgradeAddsOnlyNewProvidersAndMissingDeclarations() throws IOException {
    startNodeOfPreviousRelease(formatChat("1/s", "a", "b", "removed"));
    var applied =
        ProviderConfiguration.parse(formatFile(formatChat("1/s", "a", "b", "added")), REGISTRY)
            .stream()
            .map(ReplyDeclarations::removeDeclarations)
            .toList();
    updater.replaceProviders(applied, REGISTRY, MetadataCommand.getDefaultInstance()).join();
    String changed = formatChat("2/s", "a", "b", "removed");
    ClusterMetadata before = state;

    startNode("n1", changed, MAIL);
    assertThat(state).isEqualTo(before);
    setFeatureVersion(FeatureVersions.LATEST);
    startNode("new-node", changed, MAIL);
    startNode("n1", changed, MAIL);

    assertThat(listUrlPaths()).containsExactly("chat", "mail");
    assertThat(listAccounts()).containsExactly("a", "added", "b");
    assertThat(getProvider("chat").getSettingsMap()).containsKey("success");
    assertThat(getProvider("chat").getLimit().getRate().getRequestCount()).isOne();

    startNode("n1", formatChat("3/s", "a"), MAIL);
    assertThat(listAccounts()).containsExactly("a", "added");
    assertThat(getProvider("chat").getLimit().getRate().getRequestCount()).isEqualTo(3);
  }

  @Test
  void aChangedRateLimitKeepsTheAccountsAndKeysThatAnOperatorApplied() throws IOException {
    startNode("n1", formatChat("1/s", "a", "b"));
    String[] accounts =
        Stream.concat(Stream.of("a", "b"), IntStream.range(0, 1000).mapToObj(index -> "c" + index))
            .toArray(String[]::new);
    applyProviders(formatChat("1/s", accounts).replace("1/chat'", "1/moved', call_timeout: 3s"));

    startNode("n1", formatChat("2/s", "a", "b"));

    assertThat(listAccounts()).hasSize(1002);
    assertThat(listUrlPaths()).containsExactly("moved");
    assertThat(getProvider("chat").getCallTimeoutMs()).isEqualTo(3000);
    assertThat(getProvider("chat").getLimit().getRate().getRequestCount()).isEqualTo(2);

    startNode("n1", formatChat("2/s", "a"));
    assertThat(listAccounts()).hasSize(1001).doesNotContain("b");
    startNode("n1");
    assertThat(listUrlPaths()).containsExactly("moved");
    assertThat(listAccounts()).hasSize(1001);
  }

  @Test
  void aFileNeitherRemovesNorTakesOverAnAccountThatAnOperatorSet() throws IOException {
    startNode("n1", formatChat("1/s", "a", "b"));
    setAccount("a", "env:a");
    setAccount("c", "env:OTHER");

    startNode("n1", formatChat("1/s", "b", "c"));

    assertThat(listAccounts()).containsExactly("a", "b", "c");
    assertThat(getProvider("chat").getAccountsOrThrow("c").getSettingsMap())
        .containsValue("env:OTHER");
  }

  @Test
  void anApplyReplacesWhatFilesAddedAndKeepsWhatWasSetByItself() throws IOException {
    startNode("n1", formatChat("1/s", "a"));
    setAccount("set", "env:SET");
    changeLimit(CallLimit.newBuilder().setConcurrency(7).setInheritsRate(true));
    startNode("n1", formatChat("2/s", "a", "b"));

    applyProviders(formatChat("1/s", "a"));

    assertThat(listAccounts()).containsExactly("a", "set");
    assertThat(getProvider("chat").getLimit().getConcurrency()).isEqualTo(7);
    assertThat(getProvider("chat").getLimit().getRate().getRequestCount()).isOne();
  }

  @Test
  void aMergeIsRepeatedAfterAConcurrentChange() throws IOException {
    startNode("n1", formatChat("1/s", "a"));
    concurrentChange = () -> setAccount("b", "env:b");

    assertThat(updater.applyFile("n1", readFile(formatChat("2/s", "a"))).join()).isFalse();
    startNode("n1", formatChat("2/s", "a"));

    assertThat(listAccounts()).containsExactly("a", "b");
    assertThat(getProvider("chat").getLimit().getRate().getRequestCount()).isEqualTo(2);
  }

  @Test
  void aChangeThatIsInvalidWithAnOperatorsSettingsWaitsForTheNextStart() throws IOException {
    startNode("n1", PAYMENTS);
    applyProviders(PAYMENTS.replace("1h}", "1h, request_lifetime: 30m}"));
    String shortened = PAYMENTS.replace("1h}", "10m}");

    startNode("n1", shortened);
    assertThat(getProvider("payments").getContract().getKeyRetentionMs()).isEqualTo(3_600_000);
    assertThat(updater.isFilePending("n1", readFile(shortened))).isFalse();
    applyProviders(PAYMENTS);
    startNode("n1", shortened);

    assertThat(getProvider("payments").getContract().getKeyRetentionMs()).isEqualTo(600_000);
  }

  @Test
  void anExportAppliesBackAsNoChange() throws IOException {
    startNode(
        "n1",
        SANDBOXES,
        formatProvider(
            "chat",
            "chat",
            "rate_limit: 5/10s, per_account: {concurrency: 8}, accounts: {a: {rate_limit: 1/s}}"));
    setAccount("b", "env:b");
    changeLimit(CallLimit.newBuilder());
    var accountLimit =
        SetProviderLimits.newBuilder()
            .setProvider("chat")
            .setAccountLimit(CallLimit.newBuilder().setConcurrency(3));
    submitCommand(MetadataCommand.newBuilder().setSetProviderLimits(accountLimit).build()).join();
    ClusterConfiguration before = state.getConfiguration();

    String exported = ProviderEntries.exportProviders(before.getProvidersList(), REGISTRY);
    var response =
        updater
            .replaceProviders(
                ProviderConfiguration.parse(exported, REGISTRY),
                REGISTRY,
                MetadataCommand.getDefaultInstance())
            .join();

    assertThat(response.getMetadata().getConfiguration()).isEqualTo(before);
  }

  /** Nodes restart in any order, skip versions of the file, and join with any earlier one. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void restartsConvergeOnTheLastFileAndKeepAnOperatorsAccounts(int seed) throws IOException {
    var random = new Random(seed);
    List<String> versions = new ArrayList<>(List.of(drawChat(random)));
    Map<String, String> nodeFiles = new TreeMap<>();
    Set<String> operatorAccounts = new TreeSet<>();
    nodeFiles.put("n0", versions.getLast());
    startNode("n0", versions.getLast());
    for (int step = 0; step < 40; step++) {
      String nodeId = "n" + random.nextInt(5);
      switch (random.nextInt(4)) {
        case 0 -> versions.add(drawChat(random));
        case 1 -> {
          operatorAccounts.add("operator" + step);
          setAccount("operator" + step, "env:TOKEN");
        }
        default -> {
          String file =
              nodeFiles.containsKey(nodeId)
                  ? versions.getLast()
                  : versions.get(random.nextInt(versions.size()));
          nodeFiles.put(nodeId, file);
          startNode(nodeId, file);
        }
      }
      ClusterMetadata before = state;
      for (var node : nodeFiles.entrySet()) {
        startNode(node.getKey(), node.getValue());
      }
      assertThat(state).as("after restarts with unchanged files").isEqualTo(before);
      assertThat(listAccounts()).containsAll(operatorAccounts);
    }

    for (String nodeId : nodeFiles.keySet()) {
      startNode(nodeId, versions.getLast());
    }

    ProviderDefinition.Builder actual = getProvider("chat").toBuilder().clearVersion();
    operatorAccounts.forEach(actual::removeAccounts);
    assertThat(actual.build()).isEqualTo(readFile(versions.getLast()).providers().getFirst());
  }

  @Test
  void digestsOfValuesNeverChange() {
    assertThat(
            Stream.of("5/10s", 8, List.of(503), Map.of("token", "env:A"))
                .map(EntryMerge::computeDigest))
        .containsExactly(
            0x82edf01e29132a73L, 0x99f51fd0297e236dL, 0xb5ba50e93ba20cf1L, 0x837b013d331234d4L);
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

  @Test
  void aFileGivesNoSecretToAUrlThatItDoesNotState() throws IOException {
    startNode("n1", PAYMENTS);
    applyProviders(MOVED_PAYMENTS);

    updater.applyFile("n1", readFile(formatProvider("payments", "old", "token: 'env:A'"))).join();
    assertThat(getProvider("payments").containsSettings("token")).isFalse();

    startNode("n1", formatProvider("payments", "new", "token: 'env:A'"));
    assertThat(getProvider("payments").containsSettings("token")).isTrue();
  }

  @Test
  void anOperatorsConfigurationGivesNoSecretToTheUrlOfAnAccountThatItOmits() {
    applyProviders(formatProvider("chat", "chat", ""));
    var account = AccountDefinition.newBuilder().putSettings("url", "http://127.0.0.1:1/other");
    var change =
        SetProviderAccount.newBuilder().setProvider("chat").setAccount("a").setDefinition(account);
    submitCommand(MetadataCommand.newBuilder().setSetProviderAccount(change).build()).join();

    assertThat(applyProviders(formatProvider("chat", "chat", "token: 'env:A'")))
        .isEqualTo(ErrorCode.ERROR_CODE_CONFLICT);
    assertThat(getProvider("chat").containsSettings("token")).isFalse();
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
    MetadataResponse response =
        MetadataRules.applyCommand(
            state,
            command.toBuilder()
                .setFeatureVersion(MetadataRules.selectFeatureVersion(state, command))
                .build());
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

  private void startNodeOfPreviousRelease(String... providers) throws IOException {
    setFeatureVersion(FeatureVersions.SECOND);
    var file =
        ApplyConfigurationFile.newBuilder()
            .setNodeId("n1")
            .setRemovableProviders(ProviderNames.getDefaultInstance());
    for (ProviderDefinition provider : readFile(providers).providers()) {
      file.addProviders(ReplyDeclarations.removeDeclarations(provider))
          .getProviderDigestsBuilder()
          .putDigests(provider.getName(), "digest");
    }
    submitCommand(MetadataCommand.newBuilder().setApplyConfigurationFile(file).build()).join();
  }

  private static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  private static String formatChat(String rate, String... accounts) {
    String entries =
        Stream.of(accounts)
            .map(name -> name + ": {token: 'env:" + name + "'}")
            .collect(Collectors.joining(", "));
    return formatProvider("chat", "chat", "rate_limit: " + rate + ", accounts: {" + entries + "}");
  }

  private static String drawChat(Random random) {
    String[] accounts =
        Stream.of("a", "b", "c").filter(_ -> random.nextBoolean()).toArray(String[]::new);
    return formatChat(random.nextInt(1, 4) + "/s", accounts)
        .replace("env:a", "env:a" + random.nextInt(3))
        .replace(
            "rate_limit",
            random.nextBoolean()
                ? "rate_limit"
                : "concurrency: " + random.nextInt(1, 3) + ", rate_limit");
  }

  private void setAccount(String name, String token) {
    var account = AccountDefinition.newBuilder().putSettings("token", token);
    var change =
        SetProviderAccount.newBuilder().setProvider("chat").setAccount(name).setDefinition(account);
    submitCommand(MetadataCommand.newBuilder().setSetProviderAccount(change).build()).join();
  }

  private Set<String> listAccounts() {
    return new TreeSet<>(getProvider("chat").getAccountsMap().keySet());
  }

  private ErrorCode applyProviders(String... providers) {
    return updater
        .replaceProviders(
            ProviderConfiguration.parse(formatFile(providers), REGISTRY),
            REGISTRY,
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
        .map(Accounts::convertToMap)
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
