package dev.surety.harness.bench;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.archive.MockObjectStore;
import dev.surety.harness.bench.ZonePlan.Phase;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.MockProviders;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.stream.IntStream;

/** One machine of zone-loss: it runs a node and a worker, and causes their scheduled faults. */
final class ZoneMachine {
  /** The default of five minutes would outlast the run. */
  private static final String REPLACE_AFTER = "20s";

  /**
   * Nothing proves that a silent machine has stopped, so some of its calls block their lanes for
   * this time. The default of ten minutes would outlast the checker's timeout.
   */
  private static final Duration MAX_SENDER_PAUSE = Duration.ofSeconds(30);

  private static final Duration FOREVER = Duration.ofDays(365);

  private final ZoneRoleCommand command;
  private final ZonePlan plan;
  private final Progress progress;
  private final int nodeIndex;

  ZoneMachine(ZoneRoleCommand command, ZonePlan plan, Progress progress) {
    this.command = command;
    this.plan = plan;
    this.progress = progress;
    nodeIndex = plan.listNodeRoles().indexOf(command.role);
  }

  /** Returns only by an exception. */
  void runMachine(Path directory) throws IOException {
    var options = new BenchOptions();
    options.parentDirectory = command.parentDirectory;
    try (var installation = new Installation(options, progress)) {
      ProcessSpec nodeSpec = createNode(directory);
      ProcessSpec workerSpec = createWorker(installation);
      installation.configureProcess(nodeSpec);
      installation.configureProcess(workerSpec);
      ManagedProcess node = command.startProcess(command.role + "-server", nodeSpec);
      followSchedule(node, command.startProcess(command.role + "-worker", workerSpec));
      if (ZonePlan.isInLostZone(nodeIndex)) {
        staySilent(node);
      }
      command.sleepUntil(Long.MAX_VALUE);
    }
  }

  private void followSchedule(ManagedProcess node, ManagedProcess worker) throws IOException {
    var part = new ZonePart(command.role, command.startAt.toString(), Reports.createObject(), null);
    for (Phase phase : Phase.values()) {
      command.sleepUntil(plan.getStartMicros(command.startAt, phase));
      if (phase == Phase.ZONE && ZonePlan.isInLostZone(nodeIndex)) {
        node.pause();
        worker.pause();
        progress.printLine("Stopped the node and the worker");
        break;
      }
      Duration nodeTime = node.getCpuTime();
      Duration workerTime = worker.getCpuTime();
      if (phase == Phase.DEPLOY || phase == Phase.SECOND_DEPLOY) {
        worker.restart();
        progress.printLine("Replaced the worker");
      }
      command.sleepUntil(plan.getEndMicros(command.startAt, phase));
      ObjectNode figures = part.getPhase(phase);
      figures.put("node_cpu_seconds", node.getCpuTime().minus(nodeTime).toMillis() / 1e3);
      figures.put("worker_cpu_seconds", worker.getCpuTime().minus(workerTime).toMillis() / 1e3);
    }
    part.figures().put("node_rss_mib", node.getRssBytes() >> 20);
    part.writeFile(command.outputDirectory);
  }

  /**
   * A stopped node's own timer kills it. Its ports would then refuse connections, unlike a lost
   * machine's.
   */
  private void staySilent(ManagedProcess node) throws IOException {
    node.waitForExit(FOREVER);
    var address = InetAddress.getByName(ZonePlan.getListenHost(plan.nodeHosts().get(nodeIndex)));
    try (var _ = new ServerSocket(plan.createPorts().getHttpPort(nodeIndex), 1, address);
        var _ = new ServerSocket(plan.createPorts().getPeerPort(nodeIndex), 1, address)) {
      Waits.sleep(FOREVER);
    }
  }

  private ProcessSpec createNode(Path directory) throws IOException {
    PortRange ports = plan.createPorts();
    String listenHost = ZonePlan.getListenHost(plan.nodeHosts().get(nodeIndex));
    String peers =
        IntStream.range(0, plan.nodeHosts().size())
            .mapToObj(
                index ->
                    "%s=%s:%d"
                        .formatted(
                            LocalCluster.getNodeId(index),
                            plan.nodeHosts().get(index),
                            ports.getPeerPort(index)))
            .collect(joining(","));
    var spec =
        new ProcessSpec("node")
            .setOption("--id", command.role)
            .setOption("--zone", "zone-" + (1 + nodeIndex % ZonePlan.ZONE_COUNT))
            .setOption("--data", directory.resolve("node"))
            .setOption("--listen", listenHost + ":" + ports.getHttpPort(nodeIndex))
            .setOption("--advertise-url", plan.getNodeUrl(nodeIndex))
            .setOption("--peer-listen", listenHost + ":" + ports.getPeerPort(nodeIndex))
            .setOption("--peers", peers)
            .setOption("--token-file", ZonePlan.getTokenFile(command.planDirectory))
            .setOption("--tls", ZonePlan.getTlsDirectory(command.planDirectory))
            .setOption("--replace-after", REPLACE_AFTER)
            .setOption(
                "--config", Files.writeString(directory.resolve("providers.yaml"), readProviders()))
            .addArguments(Objects.requireNonNullElse(command.nodeArguments, List.of()));
    MockObjectStore.setCredentials(spec);
    if (command.nodeJavaOptions != null) {
      spec.setEnvironment(
          "SURETY_JAVA_OPTS", command.nodeJavaOptions.replace("{name}", command.role));
    }
    return spec;
  }

  private String readProviders() throws IOException {
    var mocks = new MockProviders(plan.createProviderUrl());
    try {
      mocks.waitUntilReady(Duration.between(Instant.now(), command.startAt));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for the mock providers");
    }
    String caSetting = "ca_file: " + ZonePlan.getCaFile(command.planDirectory);
    return MockProviders.addMaxSenderPause(mocks.getConfigurationYaml(), MAX_SENDER_PAUSE)
        .replaceAll("ca_file: .*", Matcher.quoteReplacement(caSetting));
  }

  private ProcessSpec createWorker(Installation installation) {
    return new ProcessSpec("worker")
        .setOption("--nodes", plan.listNodeUrls().stream().map(URI::toString).collect(joining(",")))
        .setOption("--token-file", ZonePlan.getTokenFile(command.planDirectory))
        .setOption("--ca-file", ZonePlan.getCaFile(command.planDirectory))
        .setOption("--processors", installation.getExamplesJar());
  }
}
