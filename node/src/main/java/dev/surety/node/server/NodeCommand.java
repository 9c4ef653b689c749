package dev.surety.node.server;

import dev.surety.connectors.ConnectorRegistry;
import dev.surety.connectors.ProviderConfiguration;
import dev.surety.connectors.Units;
import dev.surety.core.metadata.ReplicaCounts;
import dev.surety.node.auth.TokenFile;
import dev.surety.node.cluster.ClusterOptions;
import dev.surety.node.cluster.HostPorts;
import dev.surety.node.cluster.MemberFile;
import dev.surety.node.http.ApiOptions;
import dev.surety.protocol.Member;
import dev.surety.protocol.RestoreSource;
import dev.surety.raft.DiskOptions;
import dev.surety.raft.PeerTls;
import dev.surety.raft.RaftNodeOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code surety node}: checks the options, and runs one node until a signal or a failure. */
@Command(
    name = "node",
    sortOptions = false,
    footer =
        "%n`surety node --prepare` builds a cache, once for each installation, that shortens a restart by about a third.",
    description =
        "Run one node. The same command restarts it, also with an emptied data directory.")
public final class NodeCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);
  private static final Pattern NODE_ID = Pattern.compile("[A-Za-z0-9._-]{1,64}");
  private static final int MAX_PARTITION_COUNT = 1024;
  private static final long STOP_TIMEOUT_SECONDS = 25;

  /** An argument that no later start can accept, which makes it a usage error. */
  private static final class OptionException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    OptionException(String message) {
      super(message);
    }

    OptionException(String message, Throwable cause) {
      super(message, cause);
    }
  }

  @Spec private CommandSpec command;

  @Option(names = "--id", description = "This node's name. Default: ${DEFAULT-VALUE}.")
  private String id = "node-1";

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The data directory.")
  private Path dataDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address for clients and workers. Default: ${DEFAULT-VALUE}.")
  private String listen = "127.0.0.1:7400";

  @Option(
      names = "--token-file",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's root token. Keep it outside the data directory.")
  private Path tokenFile;

  @Option(
      names = "--peers",
      split = ",",
      paramLabel = "ID=HOST:PORT",
      description =
          "The nodes, this one included. To join a running cluster, list this node and at least one member. Without it, the node runs alone.")
  private List<String> peers = new ArrayList<>();

  @Option(
      names = "--peer-listen",
      paramLabel = "HOST:PORT",
      description = "The address for other nodes. Default: this node's entry in --peers.")
  private @Nullable String peerListen;

  @Option(
      names = "--advertise-url",
      paramLabel = "URL",
      description = "The URL at which clients and workers reach this node. Default: from --listen.")
  private @Nullable String advertisedUrl;

  @Option(names = "--config", paramLabel = "FILE", description = "The providers, in YAML.")
  private @Nullable Path configurationFile;

  @Option(names = "--connectors", paramLabel = "JAR", description = "A jar with more connectors.")
  private List<Path> connectorJars = new ArrayList<>();

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "A new cluster's partition count. Default: 4 for each node, at least 12.")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "A new cluster's replicas of each partition: 3 or 5. Default: 3.")
  private @Nullable Integer replicaCount;

  @Option(names = "--zone", description = "The failure domain. Replicas spread across zones.")
  private String zone = "";

  @Option(
      names = "--replace-after",
      paramLabel = "DURATION",
      description =
          "Rebuild an unreachable node's replicas elsewhere after this. Default: ${DEFAULT-VALUE}.")
  private String replaceAfter = "5m";

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "Event loops for leaders and HTTP. Other replicas get as many again. Default: one for each core, 2 to 4.")
  private int eventLoopCount = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 4);

  @Option(
      names = "--storage-memory-mib",
      paramLabel = "N",
      description = "RocksDB's cache and write buffers. Default: ${DEFAULT-VALUE}.")
  private int storageMemoryMib = 256;

  @Option(
      names = "--force-recovery",
      split = ",",
      paramLabel = "ID",
      description =
          "Restart the cluster from these surviving nodes, once, on each of them. Acknowledged events may be lost.")
  private List<String> survivorIds = new ArrayList<>();

  @Option(
      names = "--restore",
      description =
          "The data directory is an image of a disk, or another copy. Give it once, on each restored node.")
  private boolean isRestored;

  @Option(
      names = "--witness-directory",
      paramLabel = "DIR",
      description = "A memory file system that outlives the process. Default: ${DEFAULT-VALUE}.")
  private Path witnessDirectory = Path.of("/dev/shm");

  @Option(
      names = "--member-directory",
      paramLabel = "DIR",
      description =
          "Records the members that --peers omits. It must outlive a reboot and the disk of --data. Default: ~/.local/state/surety.")
  private Path memberDirectory = MemberFile.getDefaultDirectory();

  @Mixin private RestoreOptions restore;

  @Mixin private TransportOptions transport;
  @Mixin private TracingOptions tracing;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeOptions options;
    try {
      options = createOptions();
    } catch (OptionException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
    Node node = Node.start(options, NodeCommand::haltProcess);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node), "shutdown"));
    new CountDownLatch(1).await();
    return 0;
  }

  /** Reads the files that the options name, and changes nothing. */
  public NodeOptions createOptions() throws IOException {
    checkId("--id", id);
    checkRange("--threads", eventLoopCount, 1, 256);
    checkRange("--storage-memory-mib", storageMemoryMib, 16, 1 << 20);
    if (replicaCount != null && !ReplicaCounts.isSupported(replicaCount)) {
      throw new OptionException("--replicas must be 3 or 5, but is " + replicaCount);
    }
    if (partitionCount != null) {
      checkRange("--partitions", partitionCount, 1, MAX_PARTITION_COUNT);
    }
    if (witnessDirectory
        .toAbsolutePath()
        .normalize()
        .startsWith(dataDirectory.toAbsolutePath().normalize())) {
      throw new OptionException(
          "--witness-directory must be outside --data, but is " + witnessDirectory);
    }
    try {
      tracing.checkOptions();
    } catch (IllegalArgumentException e) {
      throw new OptionException(String.valueOf(e.getMessage()), e);
    }
    SortedMap<String, String> peerAddresses = parsePeers();
    InetSocketAddress address = resolveListenAddress("--listen", listen);
    TokenFile tokens = TokenFile.open(tokenFile);
    ConnectorRegistry connectors = ConnectorRegistry.load(connectorJars);
    String peerAddress = peerAddresses.getOrDefault(id, "");
    var cluster =
        new ClusterOptions(
            Member.newBuilder()
                .setId(id)
                .setPeerAddress(peerAddress)
                .setUrl(chooseUrl(address, peerAddress))
                .setZone(zone)
                .build(),
            peerAddresses,
            partitionCount,
            Objects.requireNonNullElse(replicaCount, 0),
            configurationFile == null
                ? null
                : ProviderConfiguration.read(configurationFile, connectors),
            parseSurvivors(peerAddresses),
            Duration.ofMillis(
                parseOption("--replace-after", () -> Units.parseDurationMs(replaceAfter))),
            parseRestoreSource(),
            List.of(
                MemberFile.getPath(witnessDirectory, id, dataDirectory),
                MemberFile.getPath(memberDirectory, id, dataDirectory)));
    return new NodeOptions(
        dataDirectory,
        cluster,
        createRaftOptions(peerAddresses, tokens),
        ApiOptions.of(address.getHostString(), address.getPort(), tokens, transport.findApiTls(id)),
        connectors,
        eventLoopCount,
        (long) storageMemoryMib << 20,
        tracing);
  }

  private Function<Path, RaftNodeOptions> createRaftOptions(
      Map<String, String> peerAddresses, TokenFile tokens) throws IOException {
    String listenText = peerListen != null ? peerListen : peerAddresses.get(id);
    InetSocketAddress address =
        listenText == null ? null : resolveListenAddress("--peer-listen", listenText);
    Map<String, InetSocketAddress> addresses = new HashMap<>();
    peerAddresses.forEach((peerId, text) -> addresses.put(peerId, HostPorts.parseAddress(text)));
    PeerTls tls = address == null ? null : transport.findPeerTls(id);
    return directory ->
        RaftNodeOptions.of(id, directory, address, addresses, tokens.getTokens().getFirst())
            .withSecrets(tokens::getTokens)
            .withTls(tls)
            .withDisk(new DiskOptions(witnessDirectory, isRestored));
  }

  private @Nullable RestoreSource parseRestoreSource() {
    try {
      return restore.parseSource(isRestored || !survivorIds.isEmpty());
    } catch (IllegalArgumentException e) {
      throw new OptionException(String.valueOf(e.getMessage()), e);
    }
  }

  private SortedMap<String, String> parsePeers() {
    SortedMap<String, String> addresses = new TreeMap<>();
    for (String peer : peers) {
      String[] parts = peer.strip().split("=", 2);
      if (parts.length != 2) {
        throw new OptionException("--peers: expected ID=HOST:PORT, but got '" + peer + "'");
      }
      checkId("--peers", parts[0]);
      parseOption("--peers", () -> HostPorts.parseAddress(parts[1]));
      if (addresses.containsValue(parts[1]) || addresses.put(parts[0], parts[1]) != null) {
        throw new OptionException("--peers: '" + peer + "' repeats an id or an address");
      }
    }
    if (!addresses.containsKey(id) && (!addresses.isEmpty() || peerListen != null)) {
      throw new OptionException("--peers must list this node, '" + id + "'");
    }
    return addresses;
  }

  private List<String> parseSurvivors(Map<String, String> peerAddresses) {
    for (String survivorId : survivorIds) {
      if (!survivorId.equals(id) && !peerAddresses.containsKey(survivorId)) {
        throw new OptionException("--force-recovery: '" + survivorId + "' is not in --peers");
      }
    }
    if (!survivorIds.isEmpty() && !survivorIds.contains(id)) {
      throw new OptionException("--force-recovery must list this node, '" + id + "'");
    }
    return survivorIds.stream().distinct().sorted().toList();
  }

  /** A wildcard address cannot be dialed, so the host by which the peers know the node is used. */
  private String chooseUrl(InetSocketAddress address, String peerAddress) {
    if (advertisedUrl != null) {
      if (!advertisedUrl.matches("https?://[^/\\s]+/?")) {
        throw new OptionException(
            "--advertise-url: expected http(s)://HOST:PORT, but got '" + advertisedUrl + "'");
      }
      return advertisedUrl.replaceAll("/$", "");
    }
    String host = address.getHostString();
    if (address.getAddress().isAnyLocalAddress()) {
      host =
          peerAddress.isEmpty() ? "localhost" : HostPorts.parseAddress(peerAddress).getHostString();
    }
    return transport.getScheme() + "://" + HostPorts.formatAddress(host, address.getPort());
  }

  private InetSocketAddress resolveListenAddress(String option, String text) {
    InetSocketAddress parsed = parseOption(option, () -> HostPorts.parseAddress(text));
    var address = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException(
          option + ": unknown host '" + parsed.getHostString() + "'");
    }
    transport.checkListenAddress(option, address);
    return address;
  }

  private static <T> T parseOption(String option, Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw new OptionException(option + ": " + e.getMessage(), e);
    }
  }

  private static void checkId(String option, String value) {
    if (!NODE_ID.matcher(value).matches()) {
      throw new OptionException(
          "%s: a node id has 1 to 64 letters, digits, dots, underscores and hyphens, but got '%s'"
              .formatted(option, value));
    }
  }

  private static void checkRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new OptionException(
          "%s: expected %d to %d, but got %d".formatted(option, min, max, value));
    }
  }

  private static void stopNode(Node node) {
    LOG.info("Shutting down");
    node.close(NodeCommand::runWithTimeout);
    LOG.info("Stopped");
    // A requested stop is a success, whereas the JVM would report the signal.
    Runtime.getRuntime().halt(0);
  }

  /** A write that waits for disk space would block the shutdown. */
  private static void runWithTimeout(Runnable step) {
    var finished = new CompletableFuture<Void>();
    finished
        .orTimeout(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(
            _ -> {
              haltProcess(
                  "The node did not stop cleanly",
                  new TimeoutException("timed out after " + STOP_TIMEOUT_SECONDS + " s"));
              return null;
            });
    step.run();
    finished.complete(null);
  }

  /** Skips the shutdown hook, which would write through the state that has just failed. */
  private static synchronized void haltProcess(String reason, Throwable cause) {
    LOG.atError().addKeyValue("cause", cause.getMessage()).setCause(cause).log(reason);
    Runtime.getRuntime().halt(1);
  }
}
