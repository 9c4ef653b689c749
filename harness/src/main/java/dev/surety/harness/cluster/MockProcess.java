package dev.surety.harness.cluster;

import dev.surety.harness.provider.MockProviders;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The mock providers of a local cluster, and the configuration file that points to them. */
public final class MockProcess {
  /** The name of the process, and its field in cluster.json. */
  public static final String NAME = "providers";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  private final ClusterDirectory directory;
  private final PortRange ports;
  private final ManagedProcess process;
  private final MockProviders providers;
  private boolean tls;
  private @Nullable Duration maxSenderPause;
  private boolean omitsReplyDeclarations;
  private UnaryOperator<String> configurationEditor = UnaryOperator.identity();

  MockProcess(ClusterDirectory directory, PortRange ports) {
    this.directory = directory;
    this.ports = ports;
    var spec =
        new ProcessSpec("mock-providers")
            .setOption("--port", ports.getProviderPort())
            .setOption("--log-file", directory.getMockRequestLogFile())
            .setOption("--seed", Seeds.createGenerator().nextLong(Long.MAX_VALUE));
    process = new ManagedProcess(NAME, spec, directory.getLogFile(NAME));
    providers = new MockProviders(getUrl());
  }

  public URI getUrl() {
    return URI.create("http://" + PortRange.HOST + ":" + ports.getProviderPort());
  }

  /** Returns the nodes' {@code --config}, which exists once the cluster has started. */
  public Path getConfigFile() {
    return directory.getMockConfigFile();
  }

  public ManagedProcess getProcess() {
    return process;
  }

  public MockProviders getProviders() {
    return providers;
  }

  /** Serves the mocks over HTTPS. Call it before a cluster with TLS starts. */
  public void enableTls() {
    process.getSpec().setOption("--tls", directory.getTlsDirectory());
    tls = true;
  }

  /** Returns the port that the nodes call. */
  public int getEffectPort() {
    return ports.getProviderPort() + (tls ? 1 : 0);
  }

  /** Sets a change to the YAML that the nodes get. Call it before the cluster starts. */
  public void setConfigurationEditor(UnaryOperator<String> editor) {
    configurationEditor = editor;
  }

  /**
   * Shortens how long a doubt waits after a restore or a reboot, when nothing proves that its
   * sender is dead. Call it before the cluster starts.
   */
  public void setMaxSenderPause(Duration pause) {
    maxSenderPause = pause;
  }

  /** Leaves out the keys that releases up to 0.3.0 refuse. Call it before the cluster starts. */
  public void omitReplyDeclarations() {
    omitsReplyDeclarations = true;
  }

  /** Starts the process, waits until it answers, and writes the nodes' configuration file. */
  void start() throws IOException {
    ports.requireFree(ports.getProviderPort());
    process.start();
    if (!Waits.waitUntil(START_TIMEOUT, this::isReady)) {
      throw new ClusterException("The mock providers do not answer. See " + process.getLogFile());
    }
    String yaml = configurationEditor.apply(providers.getConfigurationYaml());
    if (omitsReplyDeclarations) {
      yaml = yaml.replaceAll("(?m)^ +(success|lookup_retention): .*\\n", "");
    }
    if (maxSenderPause != null) {
      yaml = MockProviders.addMaxSenderPause(yaml, maxSenderPause);
    }
    directory.writePrivateFile(directory.getMockConfigFile(), yaml);
  }

  private boolean isReady() {
    if (!process.isAlive()) {
      throw new ClusterException(process.describeExit());
    }
    try {
      return !providers.getStatuses().isEmpty();
    } catch (IOException e) {
      return false;
    }
  }
}
