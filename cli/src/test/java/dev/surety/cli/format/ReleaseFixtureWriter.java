package dev.surety.cli.format;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.cli.format.ReleaseCluster.Append;
import dev.surety.cli.format.ReleaseCluster.Observations;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.ProcessSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Writes the jars, the data directories and the archive of a release fixture, with the distribution
 * in surety.home. To add a fixture, copy the newest one to cli/src/test/resources/releases/VERSION,
 * build, and run with JDK 25:
 *
 * <pre>
 * java -Dsurety.home=cli/target/surety \
 *   -cp cli/target/surety/lib/surety-cli.jar:harness/target/classes:cli/target/test-classes \
 *   dev.surety.cli.format.ReleaseFixtureWriter cli/src/test/resources/releases/VERSION 7400
 * </pre>
 */
final class ReleaseFixtureWriter {
  private static final List<String> PROVIDERS = List.of("keyed", "keyless", "builtin");
  private static final int LOAD_STREAM_COUNT = 9;
  private static final int APPEND_COUNT = 250;

  private final List<Append> appends = new CopyOnWriteArrayList<>();
  private final ReleaseCluster cluster;
  private final MockLedger ledger;

  private ReleaseFixtureWriter(ReleaseCluster cluster, MockLedger ledger) {
    this.cluster = cluster;
    this.ledger = ledger;
  }

  /** Takes the fixture's directory, and the first of 100 ports. */
  public static void main(String[] arguments) throws IOException {
    Path fixture = Path.of(arguments[0]);
    Path directory = Files.createTempDirectory("surety-fixture");
    buildJar(fixture.resolve("processors"), directory.resolve("processors"));
    buildJar(fixture.resolve("connector"), directory.resolve("connector"));
    var ports = new PortRange(Integer.parseInt(arguments[1]));
    runCluster(fixture, directory, ports, false);
    FixtureCluster.archiveDirectory(directory, 3, fixture.resolve(ReleaseCluster.ARCHIVE_NAME));

    directory = Files.createTempDirectory("surety-fixture");
    runCluster(fixture, directory, ports, true);
    FixtureCluster.archiveDirectory(
        directory,
        List.of(ReleaseCluster.STORE_DIRECTORY_NAME),
        fixture.resolve(ReleaseCluster.STORE_FILE_NAME));
  }

  private static void runCluster(Path fixture, Path directory, PortRange ports, boolean hasArchive)
      throws IOException {
    try (var ledger = new MockLedger(new MockLedger.Content(List.of(), Map.of()), true);
        var cluster =
            new ReleaseCluster(fixture, fixture.resolve("providers.yaml"), directory, ports)) {
      cluster.processes.start(
          hasArchive ? directory.resolve(ReleaseCluster.STORE_DIRECTORY_NAME).toString() : null);
      Observations observations = new ReleaseFixtureWriter(cluster, ledger).runWorkload();
      MockLedger.MAPPER.writeValue(
          directory.resolve(FixtureCluster.EXPECTED_FILE_NAME).toFile(), observations);
    }
  }

  private static void buildJar(Path sourceDirectory, Path classDirectory) throws IOException {
    String tools = System.getProperty("java.home") + "/bin/";
    Commands.run("cp", "-r", sourceDirectory.toString(), classDirectory.toString());
    var command = new ArrayList<>(List.of(tools + "javac", "--release", "21", "-proc:none"));
    command.addAll(List.of("-cp", ProcessSpec.getHome() + "/lib/*"));
    try (Stream<Path> files = Files.walk(classDirectory)) {
      files.map(Path::toString).filter(name -> name.endsWith(".java")).forEach(command::add);
    }
    Commands.run(command.toArray(String[]::new));
    Commands.run(
        tools + "jar", "-cf", sourceDirectory + ".jar", "-C", classDirectory.toString(), ".");
  }

  private Observations runWorkload() {
    appends.addAll(cluster.appendProfileEvents("store", "profile.stored"));
    appends.add(cluster.appendEvent("scheduled", "schedule", "charge.scheduled", "{}"));
    appends.add(cluster.appendEvent("parked", "unsupported", "charge.unsupported", "{}"));
    appends.add(cluster.requestCharge("parked", "blocked", "keyless", "customer"));
    requestTimer("distant", 5_000_000_000L);
    cluster.waitUntil(
        "parked", () -> !cluster.readData("parked", "surety.processor.parked").isEmpty());

    // A clean stop flushes the databases. Everything after it is only in the logs.
    cluster.processes.getNodes().forEach(ManagedProcess::sendTerminate);
    cluster.processes.getNodes().forEach(node -> node.terminate(FixtureCluster.TIMEOUT));
    cluster.processes.getNodes().forEach(ManagedProcess::start);
    cluster.processes.waitUntilReady();

    appends.addAll(cluster.appendProfileEvents("verify", "profile.verified"));
    ReleaseCluster.HISTORY_SIZES_BY_STREAM.keySet().forEach(cluster::waitUntilIdle);
    openObligations();
    Map<String, List<JsonNode>> recordsByStream = new TreeMap<>();
    appends.forEach(
        append -> recordsByStream.computeIfAbsent(append.stream(), cluster::readRecords));
    requestTimer("due", 30);
    killUnderLoad();
    return new Observations(recordsByStream, List.copyOf(appends), ledger.getContent());
  }

  private void requestTimer(String name, long delaySeconds) {
    String data = "{\"name\":\"%s\",\"delay_seconds\":%d}".formatted(name, delaySeconds);
    appends.add(cluster.appendEvent("timers", name, "timer.requested", data));
    cluster.waitUntilIdle("timers");
  }

  /** Leaves each faulty lane with one obligation that was sent, and one that waits behind it. */
  private void openObligations() {
    for (String provider : PROVIDERS) {
      for (String target : MockLedger.FAULTY_TARGETS) {
        appends.add(cluster.requestCharge("open", provider + target + 1, provider, target));
        appends.add(cluster.requestCharge("open", provider + target + 2, provider, target));
      }
    }
    int laneCount = PROVIDERS.size() * MockLedger.FAULTY_TARGETS.size();
    cluster.waitUntil("open", () -> ledger.countKeysWithFaults() >= laneCount);
  }

  private void killUnderLoad() {
    for (int streamIndex = 0; streamIndex < LOAD_STREAM_COUNT; streamIndex++) {
      String stream = "load-" + streamIndex;
      // The kill ends each writer with an exception.
      Thread.ofVirtual().uncaughtExceptionHandler((_, _) -> {}).start(() -> appendCharges(stream));
    }
    cluster.waitUntil("load-0", () -> appends.size() >= APPEND_COUNT);
    System.out.println(cluster.getJson("open", "/obligations").findValuesAsText("waiting_reason"));
    ManagedProcess.killAll(cluster.processes.getProcesses());
  }

  private void appendCharges(String stream) {
    for (int index = 0; index < APPEND_COUNT; index++) {
      String provider = PROVIDERS.get(index % PROVIDERS.size());
      appends.add(cluster.requestCharge(stream, "charge-" + index, provider, "customer"));
    }
  }
}
