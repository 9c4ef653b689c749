package dev.surety.harness.bench;

import dev.surety.harness.archive.MockObjectStore;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.cluster.Seeds;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.WallClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code surety bench zone-role}. It takes no command after its start. */
@Command(
    name = "zone-role",
    showDefaultValues = true,
    sortOptions = false,
    description = {
      "Run one machine's part of zone-loss, by the wall clock.",
      "A load role ends after its check. The others run until SIGTERM, and then delete their data."
    })
final class ZoneRoleCommand implements Callable<Integer> {
  private static final long POLL_MICROS = 200_000;

  @Spec CommandSpec command;

  @Parameters(paramLabel = "ROLE", description = "providers, store, node-N or load-N.")
  String role;

  @Option(
      names = "--plan",
      required = true,
      paramLabel = "DIR",
      description = "The output of `bench zone-plan`.")
  Path planDirectory;

  @Option(
      names = "--start-at",
      required = true,
      paramLabel = "TIME",
      description =
          "When the workload starts, such as 2027-01-31T09:30:00Z. The streams are created before.")
  Instant startAt;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Gets ROLE.json, and the logs of the role's processes.")
  Path outputDirectory;

  @Option(names = "--data", paramLabel = "DIR", description = "Where to create the role's data.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--node-option", paramLabel = "ARG", description = "An argument for the node.")
  @Nullable List<String> nodeArguments;

  @Option(
      names = "--node-java-options",
      paramLabel = "TEXT",
      description = "JVM options of the node. {name} stands for its name.")
  @Nullable String nodeJavaOptions;

  private final List<ManagedProcess> processes = new CopyOnWriteArrayList<>();

  @Override
  public Integer call() throws IOException {
    BenchCommand.rejectParentArguments(command);
    planDirectory = planDirectory.toAbsolutePath();
    ZonePlan plan = ZonePlan.readPlan(planDirectory);
    if (!plan.listRoles().contains(role)) {
      throw new IllegalArgumentException(
          "ROLE: expected one of %s, actual %s".formatted(plan.listRoles(), role));
    }
    if (startAt.isBefore(Instant.now())) {
      throw new IllegalArgumentException(
          "--start-at: expected a time after %s, actual %s".formatted(Instant.now(), startAt));
    }
    Files.deleteIfExists(ZonePart.getFile(Files.createDirectories(outputDirectory), role));
    var progress = new Progress(command.commandLine().getOut());
    try (var directory = new RunDirectory(parentDirectory, false, progress)) {
      directory.setCloseAction(this::killProcesses);
      if (role.startsWith(ZonePlan.LOAD_PREFIX)) {
        return new ZoneGenerator(this, plan, progress).runLoad(directory.getPath());
      }
      switch (role) {
        case ZonePlan.PROVIDERS_ROLE -> serveProviders(plan, directory.getPath());
        case ZonePlan.STORE_ROLE -> serveStore(plan, directory.getPath());
        default -> new ZoneMachine(this, plan, progress).runMachine(directory.getPath());
      }
    }
    return 0;
  }

  /** Starts a process that ends with this one. */
  ManagedProcess startProcess(String name, ProcessSpec spec) {
    var process = new ManagedProcess(name, spec, outputDirectory.resolve(name + ".log"));
    processes.add(process);
    process.start();
    return process;
  }

  private void killProcesses() {
    processes.forEach(ManagedProcess::forbidStart);
    ManagedProcess.killAll(processes);
  }

  /** Throws {@link ClusterException} if one of the role's processes crashes meanwhile. */
  void sleepUntil(long epochMicros) {
    for (long nowMicros; (nowMicros = WallClock.getEpochMicros()) < epochMicros; ) {
      for (ManagedProcess process : processes) {
        if (process.hasCrashed()) {
          throw new ClusterException(process.describeExit());
        }
      }
      Waits.sleep(Duration.ofNanos(1000 * Math.min(POLL_MICROS, epochMicros - nowMicros)));
    }
  }

  private void serveProviders(ZonePlan plan, Path directory) {
    startProcess(
        "mock-providers",
        new ProcessSpec("mock-providers")
            .setOption("--host", ZonePlan.getListenHost(plan.providerHost()))
            .setOption("--port", plan.createPorts().getProviderPort())
            .setOption("--tls", ZonePlan.getTlsDirectory(planDirectory))
            .setOption("--log-file", directory.resolve("provider-requests.bin"))
            .setOption("--seed", Seeds.createGenerator().nextLong(Long.MAX_VALUE))
            .setOption("--limit-multiple", plan.multiple())
            .setOption("--threads", new CoreLayout(null, null).getLoadThreadCount()));
    sleepUntil(Long.MAX_VALUE);
  }

  private void serveStore(ZonePlan plan, Path directory) throws IOException {
    var address =
        new InetSocketAddress(ZonePlan.getListenHost(plan.storeHost()), plan.computeStorePort());
    try (var store = new MockObjectStore(directory, BenchRunner.STORE_DELAY, address)) {
      store.discardChunks();
      var part = new ZonePart(role, startAt.toString(), Reports.createObject(), null);
      for (ZonePlan.Phase phase : ZonePlan.Phase.values()) {
        sleepUntil(plan.getStartMicros(startAt, phase));
        MockObjectStore.Usage before = store.getUsage();
        sleepUntil(plan.getEndMicros(startAt, phase));
        MockObjectStore.Usage after = store.getUsage();
        part.getPhase(phase)
            .put("put_count", after.putCount() - before.putCount())
            .put("read_count", after.readCount() - before.readCount())
            .put("written_mib", (after.writtenBytes() - before.writtenBytes()) >> 20);
      }
      part.writeFile(outputDirectory);
      sleepUntil(Long.MAX_VALUE);
    }
  }
}
