package dev.surety.archive.store;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A SeaweedFS process on loopback that checks signatures, with one bucket. */
final class S3Server implements AutoCloseable {
  /**
   * On busy cores, the server can take over the default 5 s. {@link S3FaultTest} tests timeouts.
   */
  private static final S3Store.Timeouts TIMEOUTS =
      new S3Store.Timeouts(Duration.ofMinutes(1), Duration.ofMinutes(2));

  static final AwsCredentialsProvider CREDENTIALS =
      StaticCredentialsProvider.create(AwsBasicCredentials.create("test-key", "test-secret"));

  private static final String BUCKET = "archive";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final String IDENTITIES =
      """
      {"identities": [{"name": "test", "actions": ["Admin"],
        "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}
      """;

  private final Process process;
  private final URI endpoint;

  private S3Server(Process process, URI endpoint) {
    this.process = process;
    this.endpoint = endpoint;
  }

  /** Skips the test unless SURETY_SEAWEEDFS names the {@code weed} executable. */
  static S3Server startServer(Path directory) throws IOException, InterruptedException {
    String executable = System.getenv().getOrDefault("SURETY_SEAWEEDFS", "");
    assumeTrue(
        !executable.isEmpty(),
        "no S3 server: run bin/test archive, or set SURETY_SEAWEEDFS to SeaweedFS's weed");
    List<String> command =
        new ArrayList<>(
            List.of(
                executable,
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-s3",
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-s3.port.iceberg=0",
                "-s3.config=" + Files.writeString(directory.resolve("s3.json"), IDENTITIES)));
    List<Integer> ports = findFreePorts(8);
    int portIndex = 0;
    for (String service : List.of("s3", "master", "volume", "filer")) {
      command.add("-%s.port=%d".formatted(service, ports.get(portIndex++)));
      command.add("-%s.port.grpc=%d".formatted(service, ports.get(portIndex++)));
    }
    Path logFile = directory.resolve("server.log");
    var builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().clear();
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    builder.environment().put("HOME", directory.toString());
    Process process = builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
    var server = new S3Server(process, URI.create("http://127.0.0.1:" + ports.getFirst()));
    try {
      server.createBucket();
    } catch (RuntimeException | InterruptedException e) {
      server.close();
      throw new IOException("SeaweedFS did not start:\n" + Files.readString(logFile), e);
    }
    return server;
  }

  private static List<Integer> findFreePorts(int count) throws IOException {
    List<ServerSocket> sockets = new ArrayList<>();
    try {
      for (int i = 0; i < count; i++) {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
      }
      return sockets.stream().map(ServerSocket::getLocalPort).toList();
    } finally {
      for (ServerSocket socket : sockets) {
        socket.close();
      }
    }
  }

  private void createBucket() throws InterruptedException {
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    try (S3Client client =
        S3Client.builder()
            .credentialsProvider(CREDENTIALS)
            .endpointOverride(endpoint)
            .region(Region.US_EAST_1)
            .forcePathStyle(true)
            .build()) {
      while (true) {
        try {
          if (client.listBuckets().buckets().isEmpty()) {
            client.createBucket(request -> request.bucket(BUCKET));
          }
          sendConcurrentPuts(client);
          return;
        } catch (SdkException e) {
          if (!process.isAlive() || Instant.now().isAfter(deadline)) {
            throw e;
          }
          Thread.sleep(200);
        }
      }
    }
  }

  /** The first concurrent conditional PUTs after a start take about 15 seconds. */
  private static void sendConcurrentPuts(S3Client client) {
    String prefix = "ready/" + UUID.randomUUID() + "/";
    var _ =
        IntStream.range(0, 16)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    16,
                    number ->
                        client.putObject(
                            request -> request.bucket(BUCKET).key(prefix + number).ifNoneMatch("*"),
                            RequestBody.fromBytes(new byte[1]))))
            .toList();
  }

  ObjectStore openStore(String bucketAndPrefix, AwsCredentialsProvider credentials) {
    return new S3Store(
        S3Location.parseUrl("s3://" + bucketAndPrefix + "?endpoint=" + endpoint),
        credentials,
        TIMEOUTS);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
