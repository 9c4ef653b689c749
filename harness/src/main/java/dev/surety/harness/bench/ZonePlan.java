package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.provider.MockProviderServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the roles of zone-loss share: addresses, sizes and the schedule. They exchange no messages.
 *
 * @param nodeHosts the host of each node, whose zones take turns. The first zone is lost
 * @param multiple of the Balsa workload's rate, streams and provider limits
 */
record ZonePlan(
    List<String> nodeHosts,
    String providerHost,
    String storeHost,
    int basePort,
    int generatorCount,
    int multiple,
    int phaseSeconds) {
  static final String PROVIDERS_ROLE = "providers";
  static final String STORE_ROLE = "store";
  static final String LOAD_PREFIX = "load-";
  static final int ZONE_COUNT = 3;
  static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private static final String FILE_NAME = "plan.json";

  /** Each starts with its fault, and lasts {@code phaseSeconds}. */
  enum Phase {
    WARM_UP,
    STEADY,
    DEPLOY,
    ZONE,
    SECOND_DEPLOY
  }

  ZonePlan {
    if (nodeHosts.size() < ZONE_COUNT || nodeHosts.size() > PortRange.MAX_NODE_COUNT) {
      throw new IllegalArgumentException(
          "--nodes: expected %d to %d, actual %d"
              .formatted(ZONE_COUNT, PortRange.MAX_NODE_COUNT, nodeHosts.size()));
    }
    BenchOptions.requirePositive("--generators", generatorCount);
    BenchOptions.requirePositive("--multiple", multiple);
    BenchOptions.requirePositive("--seconds", phaseSeconds);
    basePort = new PortRange(basePort).basePort();
  }

  static ZonePlan readPlan(Path directory) {
    try {
      return JSON.readValue(directory.resolve(FILE_NAME).toFile(), ZonePlan.class);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "--plan: expected the output of `bench zone-plan`: " + e.getMessage(), e);
    }
  }

  static Path getTokenFile(Path directory) {
    return directory.resolve("token");
  }

  static Path getTlsDirectory(Path directory) {
    return directory.resolve("tls");
  }

  static Path getCaFile(Path directory) {
    return getTlsDirectory(directory).resolve("ca.pem");
  }

  /** Writes this plan, a new token and the certificates. */
  void writePlan(Path directory) throws IOException {
    JSON.writeValue(Files.createDirectories(directory).resolve(FILE_NAME).toFile(), this);
    Path tokenFile = getTokenFile(directory);
    Files.deleteIfExists(tokenFile);
    Files.createFile(
        tokenFile,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(tokenFile, UUID.randomUUID() + "\n");
    var spec = new ProcessSpec("certificates").setOption("--output", getTlsDirectory(directory));
    spec.addArguments(List.of("--renew", MockProviderServer.CERTIFICATE_ID + "=" + providerHost));
    for (int index = 0; index < nodeHosts.size(); index++) {
      spec.addArguments(List.of(LocalCluster.getNodeId(index) + "=" + nodeHosts.get(index)));
    }
    Commands.run(spec.buildCommand().toArray(String[]::new));
  }

  List<String> listNodeRoles() {
    return IntStream.range(0, nodeHosts.size()).mapToObj(LocalCluster::getNodeId).toList();
  }

  List<String> listLoadRoles() {
    return IntStream.rangeClosed(1, generatorCount).mapToObj(it -> LOAD_PREFIX + it).toList();
  }

  List<String> listRoles() {
    return Stream.of(List.of(PROVIDERS_ROLE, STORE_ROLE), listNodeRoles(), listLoadRoles())
        .flatMap(List::stream)
        .toList();
  }

  static boolean isInLostZone(int nodeIndex) {
    return nodeIndex % ZONE_COUNT == 0;
  }

  static String getListenHost(String host) {
    return host.equals(PortRange.HOST) ? host : "0.0.0.0";
  }

  PortRange createPorts() {
    return new PortRange(basePort);
  }

  List<URI> listNodeUrls() {
    return IntStream.range(0, nodeHosts.size()).mapToObj(this::getNodeUrl).toList();
  }

  List<URI> listSurvivorUrls() {
    return IntStream.range(0, nodeHosts.size())
        .filter(index -> !isInLostZone(index))
        .mapToObj(this::getNodeUrl)
        .toList();
  }

  URI getNodeUrl(int nodeIndex) {
    return URI.create(
        "https://" + nodeHosts.get(nodeIndex) + ":" + createPorts().getHttpPort(nodeIndex));
  }

  URI createProviderUrl() {
    return URI.create("http://" + providerHost + ":" + createPorts().getProviderPort());
  }

  int computeStorePort() {
    return createPorts().getSparePort(0);
  }

  int countGeneratorStreams() {
    return Math.ceilDiv(multiple * BalsaWorkload.STREAM_COUNT, generatorCount);
  }

  /** The warm-up starts at {@code startAt}. */
  @SuppressWarnings("EnumOrdinal") // The constants are in the order of the schedule.
  long getStartMicros(Instant startAt, Phase phase) {
    return 1000 * startAt.toEpochMilli() + 1_000_000L * phaseSeconds * phase.ordinal();
  }

  long getEndMicros(Instant startAt, Phase phase) {
    return getStartMicros(startAt, phase) + 1_000_000L * phaseSeconds;
  }
}
