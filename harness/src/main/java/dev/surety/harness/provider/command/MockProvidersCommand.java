package dev.surety.harness.provider.command;

import dev.surety.harness.provider.MockContext;
import dev.surety.harness.provider.MockProviderServer;
import dev.surety.harness.provider.PlatformMock;
import dev.surety.harness.provider.ProviderMock;
import dev.surety.harness.provider.RestMocks;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.vendor.VendorMocks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the mock providers until the process is stopped. */
@Command(
    name = "mock-providers",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Serves mock providers that log every request and effect.")
public final class MockProvidersCommand implements Callable<Integer> {
  @Option(names = "--host", description = "Address to listen on. There is no authentication.")
  String host = "127.0.0.1";

  @Option(names = "--port", description = "Port of every mock and of the controls.")
  int port = 9001;

  @Option(names = "--log-file", description = "Log to overwrite. Default: a temporary file.")
  @Nullable Path logFile;

  @Option(names = "--seed", description = "Seed of latencies, declines and ambiguous endings.")
  long seed = 1;

  @Option(names = "--threads", description = "Event loop count.")
  int threadCount = 3;

  @Option(names = "--vendor", description = "Also serve the mocks of vendors' APIs.")
  boolean vendor;

  @Option(names = "--rest", description = "Also serve REST APIs, and a resolver of their tokens.")
  boolean rest;

  @Option(names = "--platform", description = "Also serve the APIs of the platform example.")
  boolean platform;

  @Option(
      names = "--tls",
      paramLabel = "DIR",
      description =
          "Serve the mocks over HTTPS on the next port, with the files of `surety certificates --output DIR providers=HOST`.")
  @Nullable Path tlsDirectory;

  @Option(
      names = "--instant-limit",
      paramLabel = "N",
      description = "Requests per second that the instant mock allows. 0 is no limit.")
  int instantRequestsPerSecond;

  @Option(
      names = "--limit-multiple",
      paramLabel = "N",
      description = "Multiplies the rate limits of the four Balsa mocks and chat-no-deadline.")
  int limitMultiple = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (instantRequestsPerSecond < 0) {
      throw new IllegalArgumentException(
          "--instant-limit: expected at least 0, actual " + instantRequestsPerSecond);
    }
    if (limitMultiple < 1) {
      throw new IllegalArgumentException(
          "--limit-multiple: expected at least 1, actual " + limitMultiple);
    }
    // The groups of the JDK's TLS, whichever library serves it. Must precede that library's start.
    System.setProperty("jdk.tls.namedGroups", "x25519,secp256r1,secp384r1,secp521r1");
    Path file = logFile;
    if (file == null) {
      file = Files.createTempFile("surety-providers", ".log");
      file.toFile().deleteOnExit();
    }
    var options = new MockProviderServer.Options(host, port, file, seed, threadCount, tlsDirectory);
    try (MockProviderServer server = MockProviderServer.start(options, this::createMocks)) {
      System.out.println(
          "Mock providers are running. Cluster configuration: "
              + server.getUrl().resolve("/control/configuration"));
      Thread.currentThread().join();
    }
    return 0;
  }

  private List<ProviderMock> createMocks(MockContext.Factory contexts) {
    MockContext.Factory limitedContexts =
        (name, behavior) ->
            contexts.create(
                name,
                behavior.withRequestsPerSecond(
                    name.equals(StandardMocks.INSTANT)
                        ? instantRequestsPerSecond
                        : limitMultiple * behavior.requestsPerSecond()));
    List<ProviderMock> mocks = new ArrayList<>(StandardMocks.createAll(limitedContexts));
    if (vendor) {
      mocks.addAll(VendorMocks.createAll(contexts));
    }
    if (rest) {
      mocks.addAll(RestMocks.createAll(contexts));
    }
    if (platform) {
      mocks.addAll(PlatformMock.createAll(contexts));
    }
    return mocks;
  }
}
