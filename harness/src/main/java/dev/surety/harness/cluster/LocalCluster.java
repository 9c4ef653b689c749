package dev.surety.harness.cluster;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.provider.MockProviderServer;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Nodes and workers as child processes on the loopback interface.
 *
 * <p>Create it, adjust each process's {@link ProcessSpec}, then call {@link #start}. It never
 * restarts a process by itself. Its processes end at {@link #close} or when this JVM shuts down.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final int MIN_CORE_COUNT_FOR_C2 = 6;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(4);

  private final ClusterOptions options;
  private final ClusterDirectory directory;
  private final ClusterClient client;
  private final List<ManagedProcess> nodes = new CopyOnWriteArrayList<>();
  private final List<ManagedProcess> workers = new CopyOnWriteArrayList<>();
  private final List<ManagedProcess> auxiliaries = new CopyOnWriteArrayList<>();
  private final Map<Integer, Integer> listenPorts = new HashMap<>();
  private final @Nullable MockProcess mocks;
  private final List<Path> addedProcessors = new ArrayList<>();
  private Sdk sdk = Sdk.JAVA;
  private List<ManagedProcess> deferredNodes = List.of();
  private boolean closed;

  /** Prepares the directory and the commands. Starts nothing. */
  public LocalCluster(ClusterOptions options) {
    this.options = options;
    requireFile("--config", options.configFile());
    requireFile("--processors", options.processorsJar());
    List<URI> nodeUrls =
        IntStream.range(0, options.nodeCount()).mapToObj(this::getNodeUrl).toList();
    try {
      directory = new ClusterDirectory(options.directory());
      directory.requireNodeCount(options.nodeCount());
      if (options.tls()) {
        createCertificates();
      }
      client = new ClusterClient(nodeUrls, directory.loadToken(), getCaFile());
    } catch (IOException e) {
      throw new ClusterException("Cannot use the directory " + options.directory() + ": " + e, e);
    }
    mocks = options.configFile() == null ? new MockProcess(directory, options.ports()) : null;
    if (mocks != null) {
      auxiliaries.add(mocks.getProcess());
    }
    IntStream.range(0, options.nodeCount()).forEach(index -> nodes.add(createNode(index)));
    IntStream.range(0, options.workerCount()).forEach(_ -> addWorker());
  }

  /**
   * On a small machine, limits every JVM to the C1 compiler. C2 in six JVMs at once would take most
   * of two cores for the first minute; see journal/benchmark-method.md. TLS needs the AES
   * intrinsics of C2.
   */
  public void limitCompilersOnFewCores() {
    if (!options.tls() && Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT_FOR_C2) {
      String userOptions = System.getenv().getOrDefault("SURETY_JAVA_OPTS", "");
      String javaOptions = ("-XX:TieredStopAtLevel=1 " + userOptions).strip();
      getProcesses().forEach(it -> it.getSpec().setEnvironment("SURETY_JAVA_OPTS", javaOptions));
    }
  }

  /** Starts every process that is not running, waits until ready, and writes cluster.json. */
  public void start() {
    start(null);
  }

  /** Also enables the archive at {@code archiveUrl}, unless it is null, before cluster.json. */
  public void start(@Nullable String archiveUrl) {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "cluster-shutdown"));
    try {
      for (int index = 0; index < nodes.size(); index++) {
        options
            .ports()
            .requireFree(listenPorts.getOrDefault(index, options.ports().getHttpPort(index)));
        options.ports().requireFree(options.ports().getPeerPort(index));
      }
      Files.deleteIfExists(directory.getManifestFile());
      if (mocks != null) {
        mocks.start();
      }
      getProcesses().stream()
          .filter(it -> !it.isAlive() && !deferredNodes.contains(it))
          .forEach(ManagedProcess::start);
      waitUntilReady();
      if (archiveUrl != null) {
        enableArchive(archiveUrl);
      }
      directory.writePrivateFile(directory.getManifestFile(), buildManifest().toPrettyString());
    } catch (IOException e) {
      close();
      throw new ClusterException("Cannot write " + directory.getManifestFile() + ": " + e, e);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Waits until each running node is ready and knows each running worker. Fails on a crash. */
  public void waitUntilReady() {
    if (!Waits.waitUntil(START_TIMEOUT, () -> findReadinessProblem().isEmpty())) {
      throw new ClusterException(
          "The cluster is not ready after %d s: %s. The logs are in %s"
              .formatted(
                  START_TIMEOUT.toSeconds(),
                  findReadinessProblem().orElse("timeout"),
                  options.directory().resolve("logs")));
    }
  }

  /** Returns once a restore from the archive at {@code url} would be exact. */
  public void enableArchive(String url) {
    enableArchive(JsonNodeFactory.instance.objectNode().put("url", url));
  }

  public void enableArchive(String url, Duration retention) {
    ObjectNode settings = JsonNodeFactory.instance.objectNode().put("url", url);
    enableArchive(settings.put("retention_seconds", retention.toSeconds()));
  }

  private void enableArchive(ObjectNode settings) {
    client.sendJson("PUT", "/v1/archive", settings.toString().getBytes(StandardCharsets.UTF_8));
    if (!Waits.waitUntil(
        START_TIMEOUT, () -> client.getJson("/v1/archive").hasNonNull("exact_from"))) {
      throw new ClusterException(
          "The archive is not active after %d s: %s"
              .formatted(START_TIMEOUT.toSeconds(), client.getJson("/v1/archive").path("errors")));
    }
  }

  /**
   * Returns the URL that an {@code --archive} option selects, or null for "none".
   *
   * @param option null selects a directory inside {@code clusterDirectory}
   */
  public static @Nullable String resolveArchiveUrl(@Nullable String option, Path clusterDirectory) {
    if (option == null) {
      return resolveUrl(clusterDirectory.resolve("archive").toString());
    }
    return option.equals("none") ? null : resolveUrl(option);
  }

  static String resolveUrl(String url) {
    return url.contains("://") ? url : Path.of(url).toAbsolutePath().normalize().toString();
  }

  /** Kills every node, and starts it on an empty directory with --restore-from, which it keeps. */
  public void startRestore(String url) {
    ManagedProcess.killAll(nodes);
    for (int index = 0; index < nodes.size(); index++) {
      Directories.deleteRecursively(getDataDirectory(index));
      nodes.get(index).getSpec().setOption("--restore-from", url);
    }
    nodes.forEach(ManagedProcess::start);
  }

  /** Returns the earliest time at which the last restore found a partition's archive to end. */
  public Instant getArchiveEndTime() {
    return client
        .getJson("/v1/archive")
        .at("/restore/groups")
        .valueStream()
        .filter(group -> !group.path("group").asText().equals("metadata"))
        .map(group -> Instant.parse(group.path("ends_at").asText()))
        .min(Comparator.naturalOrder())
        .orElseThrow(() -> new ClusterException("The cluster was not restored from an archive"));
  }

  /** Declares that a restore has lost no effect and no deploy, and resumes every provider. */
  public void confirmRestore() {
    declareArchiveComplete();
    confirmDeploys();
    resumeProviders();
  }

  public void declareArchiveComplete() {
    String declaration = "{\"declaration\":\"archive_complete\"}";
    client.sendJson("POST", "/v1/recovery/confirm", declaration.getBytes(StandardCharsets.UTF_8));
  }

  /** Declares that a recovery has lost no deploy. A node of release 0.4.0 awaits no declaration. */
  public void confirmDeploys() {
    if (client.getJson("/v1/cluster").path("awaits_deploy_confirmation").asBoolean()) {
      byte[] body = "{\"processors\":[]}".getBytes(StandardCharsets.UTF_8);
      client.sendJson("POST", "/v1/recovery/confirm-deploys", body);
    }
  }

  public void resumeProviders() {
    for (JsonNode provider : client.getJson("/v1/providers").path("providers")) {
      String path = "/v1/providers/" + provider.path("name").asText() + "/resume";
      client.sendJson("POST", path, new byte[0]);
    }
  }

  boolean hasNodeData() {
    return directory.hasNodeData();
  }

  public ClusterOptions getOptions() {
    return options;
  }

  /** Returns the mock providers. The options must have no configuration file. */
  public MockProcess getMocks() {
    if (mocks == null) {
      throw new IllegalStateException("A cluster with a configuration file has no mock providers");
    }
    return mocks;
  }

  public Path getTokenFile() {
    return directory.getTokenFile();
  }

  /** Returns the certificate of the nodes' authority, or null without TLS. */
  public @Nullable Path getCaFile() {
    return options.tls() ? directory.getTlsDirectory().resolve("ca.pem") : null;
  }

  public ClusterClient getClient() {
    return client;
  }

  public List<ManagedProcess> getNodes() {
    return List.copyOf(nodes);
  }

  public List<ManagedProcess> getWorkers() {
    return List.copyOf(workers);
  }

  /** Returns the auxiliary processes, the nodes and the workers. */
  public List<ManagedProcess> getProcesses() {
    return Stream.of(auxiliaries, nodes, workers).flatMap(List::stream).toList();
  }

  public Path getManifestFile() {
    return directory.getManifestFile();
  }

  public static String getNodeId(int nodeIndex) {
    return "node-" + (nodeIndex + 1);
  }

  public URI getNodeUrl(int nodeIndex) {
    String scheme = options.tls() ? "https://" : "http://";
    return URI.create(scheme + formatAddress(options.ports().getHttpPort(nodeIndex)));
  }

  public Path getDataDirectory(int nodeIndex) {
    return directory.getDataDirectory(getNodeId(nodeIndex));
  }

  /** Makes one node reach each peer index through the given port, such as that of a proxy. */
  public void setPeerPorts(int nodeIndex, IntUnaryOperator portOfPeer) {
    nodes
        .get(nodeIndex)
        .getSpec()
        .setOption("--peers", formatPeers(portOfPeer))
        .setOption("--peer-listen", formatAddress(options.ports().getPeerPort(nodeIndex)));
  }

  /** Creates the cluster on the first nodes only. The others join when the caller starts them. */
  public void deferNodes(int initialNodeCount) {
    deferredNodes = getNodes().subList(initialNodeCount, nodes.size());
    String peers = formatPeers(initialNodeCount, options.ports()::getPeerPort);
    nodes.stream().limit(initialNodeCount).forEach(it -> it.getSpec().setOption("--peers", peers));
  }

  /** Makes one node listen on another port than that of its URL, where the caller puts a proxy. */
  public void setListenPort(int nodeIndex, int port) {
    listenPorts.put(nodeIndex, port);
    nodes
        .get(nodeIndex)
        .getSpec()
        .setOption("--listen", formatAddress(port))
        .setOption("--advertise-url", getNodeUrl(nodeIndex));
  }

  /** Kills the node and starts it with an empty data directory. */
  public void replaceNode(int nodeIndex) {
    nodes.get(nodeIndex).kill();
    Directories.deleteRecursively(getDataDirectory(nodeIndex));
    nodes.get(nodeIndex).start();
  }

  /** Adds a node without TLS that joins when it is started, on the ports of {@code portIndex}. */
  public ManagedProcess addSpareNode(String nodeId, int portIndex) {
    String ownPeer = nodeId + "=" + formatAddress(options.ports().getPeerPort(portIndex));
    ProcessSpec spec =
        createNode(portIndex)
            .getSpec()
            .setOption("--id", nodeId)
            .setOption("--data", directory.getDataDirectory(nodeId))
            .setOption("--peers", formatPeers(options.ports()::getPeerPort) + "," + ownPeer);
    ManagedProcess node = createProcess(nodeId, spec);
    auxiliaries.add(node);
    return node;
  }

  /** Makes every worker, also a later one, run the example processors of {@code value}. */
  public synchronized void setSdk(Sdk value) {
    sdk = value;
    workers.forEach(worker -> worker.getSpec().setSdk(value));
  }

  /** Makes every Java worker, also a later one, run the processors of {@code jars} too. */
  public synchronized void addProcessors(List<Path> jars) {
    if (!jars.isEmpty()) {
      addedProcessors.addAll(jars);
      workers.forEach(worker -> worker.getSpec().setOption("--processors", formatProcessors()));
    }
  }

  public synchronized List<Path> getAddedProcessors() {
    return List.copyOf(addedProcessors);
  }

  private String formatProcessors() {
    Path jar = options.processorsJar();
    if (jar == null) {
      jar = ProcessSpec.getHome().resolve("examples/surety-examples.jar");
    }
    return Stream.concat(Stream.of(jar), addedProcessors.stream())
        .map(path -> path.toAbsolutePath().toString())
        .collect(joining(","));
  }

  /** Adds a worker with default options, without starting it. */
  public synchronized ManagedProcess addWorker() {
    var spec =
        new ProcessSpec("worker")
            .setOption(
                "--nodes", client.getNodeUrls().stream().map(URI::toString).collect(joining(",")))
            .setOption("--token-file", directory.getTokenFile())
            .setOption("--processors", formatProcessors())
            .setSdk(sdk);
    Path caFile = getCaFile();
    if (caFile != null) {
      spec.setOption("--ca-file", caFile);
    }
    ManagedProcess worker = createProcess("worker-" + (workers.size() + 1), spec);
    workers.add(worker);
    return worker;
  }

  /** Stops the workers, then the nodes, then the rest. Keeps the data. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    getProcesses().forEach(ManagedProcess::forbidStart);
    for (List<ManagedProcess> group : List.of(workers, nodes, auxiliaries)) {
      group.forEach(ManagedProcess::sendTerminate);
      Waits.waitUntil(STOP_TIMEOUT, () -> group.stream().noneMatch(ManagedProcess::isAlive));
      ManagedProcess.killAll(group);
    }
    try (directory) {
      Files.deleteIfExists(directory.getManifestFile());
    } catch (IOException e) {
      throw new ClusterException("Cannot release " + options.directory() + ": " + e, e);
    }
  }

  /** Blocks while {@link #close} runs. */
  synchronized boolean isClosed() {
    return closed;
  }

  private Optional<String> findReadinessProblem() {
    for (ManagedProcess process : getProcesses()) {
      if (process.hasCrashed()) {
        throw new ClusterException(process.describeExit());
      }
    }
    List<URI> runningUrls =
        IntStream.range(0, nodes.size())
            .filter(index -> nodes.get(index).isAlive())
            .mapToObj(this::getNodeUrl)
            .toList();
    if (runningUrls.isEmpty()) {
      throw new ClusterException("No node is running");
    }
    int workerCount = (int) workers.stream().filter(ManagedProcess::isAlive).count();
    return Readiness.findProblem(client, runningUrls, workerCount);
  }

  private ManagedProcess createNode(int index) {
    var spec =
        new ProcessSpec("node")
            .setOption("--id", getNodeId(index))
            .setOption("--data", getDataDirectory(index))
            .setOption("--listen", getNodeUrl(index).getAuthority())
            .setOption("--peers", formatPeers(options.ports()::getPeerPort))
            .setOption("--token-file", directory.getTokenFile());
    Path configFile = options.configFile();
    spec.setOption(
        "--config",
        configFile == null ? directory.getMockConfigFile() : configFile.toAbsolutePath());
    if (options.tls()) {
      spec.setOption("--tls", directory.getTlsDirectory());
    }
    return createProcess(getNodeId(index), spec);
  }

  private void createCertificates() {
    var spec = new ProcessSpec("certificates").setOption("--output", directory.getTlsDirectory());
    spec.addArguments(List.of("--renew", MockProviderServer.CERTIFICATE_ID + "=" + PortRange.HOST));
    for (int index = 0; index < options.nodeCount(); index++) {
      spec.addArguments(List.of(getNodeId(index) + "=" + PortRange.HOST + ",localhost"));
    }
    Commands.run(spec.buildCommand().toArray(String[]::new));
  }

  private ManagedProcess createProcess(String name, ProcessSpec spec) {
    return new ManagedProcess(name, spec, directory.getLogFile(name));
  }

  private ObjectNode buildManifest() {
    ObjectNode manifest = JsonNodeFactory.instance.objectNode();
    for (int index = 0; index < nodes.size() - deferredNodes.size(); index++) {
      manifest
          .withArray("nodes")
          .add(
              describeProcess(nodes.get(index))
                  .put("url", getNodeUrl(index).toString())
                  .put("data_directory", getDataDirectory(index).toString()));
    }
    manifest
        .putArray("workers")
        .addAll(workers.stream().map(LocalCluster::describeProcess).toList());
    auxiliaries.forEach(process -> manifest.set(process.getName(), describeProcess(process)));
    if (mocks != null) {
      manifest.withObject(MockProcess.NAME).put("url", mocks.getUrl().toString());
    }
    Path caFile = getCaFile();
    if (caFile != null) {
      manifest.put("ca_file", caFile.toString());
    }
    manifest.put("token", client.getToken());
    return manifest.put("token_file", directory.getTokenFile().toString());
  }

  private static ObjectNode describeProcess(ManagedProcess process) {
    ObjectNode entry = JsonNodeFactory.instance.objectNode();
    entry.put("name", process.getName()).put("pid", process.getPid());
    entry.put("log_file", process.getLogFile().toString());
    process.getSpec().buildCommand().forEach(entry.putArray("command")::add);
    return entry;
  }

  private String formatPeers(IntUnaryOperator portOfPeer) {
    return formatPeers(options.nodeCount(), portOfPeer);
  }

  private static String formatPeers(int nodeCount, IntUnaryOperator portOfPeer) {
    return IntStream.range(0, nodeCount)
        .mapToObj(index -> getNodeId(index) + "=" + formatAddress(portOfPeer.applyAsInt(index)))
        .collect(joining(","));
  }

  private static String formatAddress(int port) {
    return PortRange.HOST + ":" + port;
  }

  private static void requireFile(String option, @Nullable Path file) {
    if (file != null && !Files.isRegularFile(file)) {
      throw new ClusterException(option + ": " + file + " is not a file");
    }
  }
}
