package dev.surety.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator sets up three nodes with TLS and a worker, and uses only the command line. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class OperatorCommandsIT {
  private record Result(int exitCode, String output, String errors) {}

  private final PortRange ports = PortRange.findFreeRange();
  private final List<Process> processes = new ArrayList<>();
  private final List<String> urls =
      IntStream.range(0, 3).mapToObj(i -> "https://127.0.0.1:" + ports.getHttpPort(i)).toList();
  private final List<Process> nodeProcesses = new ArrayList<>();
  private final List<String> nodeCommands = new ArrayList<>();
  private Path directory;
  private HttpServer provider;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    provider = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(500, -1);
          exchange.close();
        });
    provider.createContext(
        "/chat",
        exchange -> {
          boolean declined =
              new String(exchange.getRequestBody().readAllBytes(), UTF_8).contains("archived");
          exchange.sendResponseHeaders(declined ? 422 : 200, 0);
          exchange
              .getResponseBody()
              .write((declined ? "{\"state\":\"declined\"}" : "{}").getBytes(UTF_8));
          exchange.close();
        });
    provider.start();
    writeFile(
        "providers.yaml",
        "providers: {payments: {connector: http, success: {statuses: [200, 201, 204]}, url: 'http://127.0.0.1:%d/', contract: {request_lifetime: 1h}}, chat: {connector: http, success: {statuses: [200, 201, 204]}, url: 'http://127.0.0.1:%<d/chat', contract: {key_retention: 1h}}}"
            .formatted(provider.getAddress().getPort()));
    writeFile("token", runCommand("tokens generate"));
    runCommand("certificates --output tls node-0=127.0.0.1 node-1=127.0.0.1,localhost");
    runCommand("certificates --output tls node-2=127.0.0.1");
    String peers =
        IntStream.range(0, 3)
            .mapToObj(i -> "node-" + i + "=127.0.0.1:" + ports.getPeerPort(i))
            .collect(Collectors.joining(","));
    for (int index = 0; index < 3; index++) {
      nodeCommands.add(
          "node --id node-%d --data data-%d --listen 127.0.0.1:%d --peers %s --token-file token --config providers.yaml --partitions 3 --threads 2 --tls tls"
              .formatted(index, index, ports.getHttpPort(index), peers));
    }
    for (String command : nodeCommands) {
      startProcess(command);
      nodeProcesses.add(processes.getLast());
    }
    waitForOutput("cluster status", "3 of 3 available");
    writeFile("worker-token", runCommand("tokens create worker --scopes worker"));
    Files.copy(
        ProcessSpec.getHome().resolve("examples/surety-examples.jar"),
        directory.resolve("examples.jar"));
    startProcess(
        "worker --token-file worker-token --ca-file tls/ca.pem --processors examples.jar --nodes "
            + String.join(",", urls)
            + " --health-listen 127.0.0.1:"
            + ports.getSparePort(2));
  }

  @AfterAll
  void stopCluster() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
    provider.stop(0);
  }

  @Test
  void appendsAFileOnceAndPrintsItSafely() throws Exception {
    writeFile(
        "events.jsonl",
        "\uFEFF{\"id\":\"a\\u001b[2J\\n\",\"type\":\"t\",\"data\":\"é\u009b\"}\r\n\r\n{\"id\":\"b\",\"type\":\"t\",\"data\":1.10}\r\n");
    assertThat(runCommand("append file events.jsonl"))
        .isEqualTo("Stored 2 events at offsets 0 to 1\n");
    assertThat(runCommand("append file --json", "events.jsonl").output)
        .isEqualTo("{\"event_count\":2,\"first_offset\":0,\"last_offset\":1}\n");
    assertThat(runCommand("read file"))
        .hasLineCount(3)
        .contains("a\\u001b[2J\\u000a", "\"é\\u009b\"")
        .doesNotContain("\u001b", "\u009b");
    assertThat(runCommand("tail file --from -1 --limit 1 --json"))
        .hasLineCount(1)
        .contains("\"data\":1.10}");
  }

  @Test
  void storesNothingOfAFileWithABadLine() throws Exception {
    writeFile("bad.jsonl", createLines(5000) + "{\"id\":\"x\"}\n");
    assertFailure("append bad bad.jsonl", "bad.jsonl, line 5001: type: is required");
    assertThat(runCommand("read bad")).isEmpty();
  }

  @Test
  void sendsNoBatchAfterARefusedOne() throws Exception {
    writeFile("first.jsonl", createLines(1));
    runCommand("append conflict first.jsonl");
    List<String> lines = new ArrayList<>(createLines(5000).lines().toList());
    lines.set(0, "{\"id\":\"new\",\"type\":\"t\"}");
    lines.set(3000, "{\"id\":\"0\",\"type\":\"u\"}");
    writeFile("conflict.jsonl", String.join("\n", lines));
    assertFailure("append conflict conflict.jsonl", "conflict.jsonl, lines 2001 to 4000: ");
    assertThat(runCommand("read conflict --json")).hasLineCount(2001);
  }

  @Test
  void explainsAndResolvesADoubt() throws Exception {
    writeFile(
        "charge.json",
        "{\"id\":\"1\",\"type\":\"charge.requested\",\"data\":{\"target\":\"c\",\"amount_cents\":1,\"currency\":\"usd\"}}");
    runCommand("append doubt charge.json");
    String line = waitForOutput("obligations list --state in_doubt --json", "obligation_id");
    String id = new ObjectMapper().readTree(line).get("obligation_id").asText();
    assertThat(runCommand("obligations explain " + id))
        .contains("in_doubt", "may have taken effect");
    assertFailure("obligations cancel " + id, "Too late to cancel");

    writeFile("oncall-token", runCommand("tokens create oncall --scopes admin"));
    assertThat(
            runCommand(
                "obligations resolve "
                    + id
                    + " --fulfilled --comment checked --token-file oncall-token"))
        .containsPattern("State: +fulfilled")
        .containsPattern("Decided by: +oncall");
    assertThat(runCommand("providers limit payments --rate 5/s")).contains("5/s");
    assertThat(runCommand("providers list")).containsPattern("payments +0 +0 +0 +1 ");
  }

  @Test
  void exportsAndPreviewsTheConfiguration() throws Exception {
    runCommand("providers set-account chat exported {\"token\":\"env:EXPORTED\"}");
    String exported = runCommand("providers export");
    assertThat(runCommand("providers accounts chat --prefix export"))
        .hasLineCount(2)
        .containsPattern("exported +unlimited +active");
    writeFile("exported.yaml", exported);
    writeFile("changed.yaml", exported.replace("env:EXPORTED", "env:CHANGED"));

    assertThat(runCommand("providers apply --dry-run exported.yaml")).isEmpty();
    Files.writeString(directory.resolve("utf-16.yaml"), exported, StandardCharsets.UTF_16);
    assertThat(runCommand("providers apply --dry-run utf-16.yaml")).isEmpty();
    assertThat(runCommand("providers apply --dry-run -", "changed.yaml").output)
        .contains("CHANGED");
    assertThat(runCommand("providers apply --dry-run changed.yaml"))
        .hasLineCount(2)
        .containsPattern("chat +replace +accounts.exported.token .*EXPORTED.*CHANGED");
    assertThat(runCommand("providers export")).isEqualTo(exported);
    runCommand("providers remove-account chat exported");
  }

  @Test
  void listsStreamsAndTodaysFailuresAndResumesTheFeed() throws Exception {
    String today = Instant.now().toString().substring(0, 10);
    String message =
        "{\"id\":\"%s\",\"type\":\"message.requested\",\"data\":{\"target\":\"%<s\",\"text\":\"Hi\"}}\n";
    writeFile("messages.jsonl", message.formatted("general") + message.formatted("archived"));
    for (String stream : List.of("team-1", "team-2")) {
      runCommand("append " + stream + " messages.jsonl");
      waitForOutput("outcomes --outcome fulfilled --prefix " + stream, "general");
      assertThat(
              waitForOutput("outcomes --provider chat --outcome failed --since " + today, stream))
          .contains("failed (declined)")
          .doesNotContain("general");
      assertThat(runCommand("outcomes --provider chat --json --cursor-file cursor").lines())
          .hasSize(2)
          .allMatch(line -> line.contains(stream));
    }

    assertThat(runCommand("streams list --prefix team-"))
        .hasLineCount(3)
        .containsPattern("team-2 +6 +0");
    assertThat(runCommand("streams top --by calls --prefix team- --json"))
        .contains("\"streams\":[")
        .contains("\"calls_per_second\":");
    assertFailure("streams top --by size", "expected events, bytes, processing or calls");
    assertThat(runCommand("outcomes --until " + today)).isEmpty();
    assertFailure("outcomes --provider caht", "expected the name of a provider");
  }

  @Test
  void setsARetentionOnlyAfterAConfirmation() throws Exception {
    writeFile("note.json", "{\"id\":\"1\",\"type\":\"noted\"}");
    runCommand("append short-1 note.json");
    assertUsageError(
        "streams retention 1s --prefix short-", "cannot be undone", "confirm with --yes");
    assertUsageError("streams retention 1d --deduplication 1h --yes", "must not be shorter");
    assertUsageError("streams retention 0s --yes", "at least 1s");
    assertThat(runCommand("streams retention --json")).contains("\"rules\":[]");
    assertThat(runCommand("streams storage")).containsPattern("short- +1 +1 +0.00 +forever");

    assertThat(runCommand("streams retention 1s --prefix short- --deduplication 2d --yes"))
        .containsPattern("short- +1s +2d");
    waitForOutput("streams retention --json", "\"trimmed_record_count\":1");

    assertThat(runCommand("read short-1")).isEmpty();
    assertFailure("read short-1 --json", "starts at offset 1");
    runCommand("streams retention off --prefix short-kept-");
    assertUsageError(
        "streams retention --remove --prefix short-kept-",
        "older than 1 second",
        "confirm with --yes");
    assertThat(runCommand("streams retention --remove --prefix short-")).doesNotContain("2d");
  }

  @Test
  void workerIsReadyOnlyWhileANodeHasAcceptedIt() throws Exception {
    startProcess(
        "worker --token-file worker-token --processors examples.jar --nodes http://127.0.0.1:%d --health-listen 127.0.0.1:%d"
            .formatted(ports.getSparePort(4), ports.getSparePort(3)));
    Process unconnected = processes.getLast();

    assertThat(
            Waits.waitUntil(
                Duration.ofMinutes(2),
                () -> getHealthStatus(2, "ready") == 200 && getHealthStatus(3, "live") == 200))
        .isTrue();
    assertThat(getHealthStatus(3, "ready")).isEqualTo(503);
    assertThat(getHealthStatus(3, "other")).isEqualTo(404);
    unconnected.destroyForcibly().waitFor();
  }

  @Test
  void skipsAParkedEvent() throws Exception {
    writeFile("broken.json", "{\"id\":\"1\",\"type\":\"charge.requested\",\"data\":{}}");
    runCommand("append parked broken.json");
    waitForOutput("processors failures --json", "\"parked\":true");
    assertThat(runCommand("processors skip parked charge --offset 0"))
        .containsPattern("charge +\\d+ +0 +- ");
    assertThat(runCommand("processors failures")).isEmpty();
  }

  @Test
  void restartsANodeAfterTheRootTokenIsRotated() throws Exception {
    String oldToken = Files.readString(directory.resolve("token"));
    String newToken = runCommand("tokens generate");
    writeFile("old-token", oldToken);
    writeFile("token", newToken + oldToken);
    for (String url : urls) {
      waitForOutput("tokens list --nodes " + url, "worker");
    }
    writeFile("token", newToken);

    // Only peers that have read the new token can let this node catch up.
    nodeProcesses.getFirst().destroyForcibly().waitFor();
    assertThat(waitForOutput("cluster status --nodes " + urls.getLast(), "unreachable"))
        .containsPattern("node-0 .* unknown +3 +unknown +unknown +unreachable");
    startProcess(nodeCommands.getFirst());
    waitForOutput("cluster status --nodes " + urls.getFirst(), "3 of 3 available");
    assertFailure(
        "tokens list --token-file old-token --nodes " + urls.getLast(), "the token is unknown");
  }

  @Test
  void refusesWhatIsNotSecure() throws Exception {
    runCommand("certificates --output other node-0=127.0.0.1");
    // In a new JVM, the first handshake can exceed the connect timeout, which is another error.
    assertFailure("cluster status --timeout 6s --ca-file other/ca.pem", "TLS handshake failed");
    assertFailure(
        "cluster status --timeout 6s --nodes " + urls.getFirst().replace("127.0.0.1", "localhost"),
        "TLS handshake failed");
    assertFailure("cluster status --token-file worker-token", "lacks the scope \"read\"");
    assertFailure("certificates --output tls node-0=127.0.0.1", "--renew");
    assertThat(Files.getPosixFilePermissions(directory.resolve("tls/ca-key.pem")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    String node = "node --id x --data unused --token-file token ";
    assertFailure(
        node + "--listen 0.0.0.0:" + ports.getSparePort(0),
        "--listen: 0.0.0.0 is not a loopback address");
    assertFailure(
        node
            + "--listen 127.0.0.1:%d --peers x=0.0.0.0:%d"
                .formatted(ports.getSparePort(0), ports.getSparePort(1)),
        "--peer-listen: 0.0.0.0 is not a loopback address");
  }

  private static String createLines(int eventCount) {
    return IntStream.range(0, eventCount)
        .mapToObj(index -> "{\"id\":\"" + index + "\",\"type\":\"t\"}\n")
        .collect(Collectors.joining());
  }

  /** Returns 0 if the port does not answer. */
  private int getHealthStatus(int sparePortIndex, String check) {
    URI url =
        URI.create("http://127.0.0.1:" + ports.getSparePort(sparePortIndex) + "/health/" + check);
    try {
      return ((HttpURLConnection) url.toURL().openConnection()).getResponseCode();
    } catch (IOException e) {
      return 0;
    }
  }

  private void writeFile(String name, String content) throws IOException {
    Files.writeString(directory.resolve(name), content);
  }

  private ProcessBuilder createBuilder(String arguments) {
    List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
    command.addFirst(ProcessSpec.getHome().resolve("bin/surety").toString());
    var builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("SURETY_"));
    builder.environment().put("SURETY_NODES", String.join(",", urls));
    builder.environment().put("SURETY_TOKEN_FILE", "token");
    builder.environment().put("SURETY_CA_FILE", "tls/ca.pem");
    return builder;
  }

  private void startProcess(String arguments) throws IOException {
    Path log = directory.resolve("process-" + processes.size() + ".log");
    processes.add(
        createBuilder(arguments).redirectErrorStream(true).redirectOutput(log.toFile()).start());
  }

  private Result runCommand(String arguments, String inputFile) throws Exception {
    Path output = directory.resolve("output");
    Path errors = directory.resolve("errors");
    Process process =
        createBuilder(arguments)
            .redirectInput(directory.resolve(inputFile).toFile())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    processes.add(process);
    assertThat(process.waitFor(120, TimeUnit.SECONDS)).as(arguments).isTrue();
    return new Result(
        process.exitValue(), Files.readString(output, UTF_8), Files.readString(errors, UTF_8));
  }

  private String runCommand(String arguments) throws Exception {
    Result result = runCommand(arguments, "/dev/null");
    assertThat(result.exitCode).as("%s: %s", arguments, result.errors).isZero();
    return result.output;
  }

  private void assertFailure(String arguments, String expectedError) throws Exception {
    Result result = runCommand(arguments, "/dev/null");
    assertThat(result.errors).contains(expectedError).hasLineCount(1);
    assertThat(result.exitCode).isEqualTo(1);
  }

  private void assertUsageError(String arguments, String... expectedTexts) throws Exception {
    Result result = runCommand(arguments, "/dev/null");
    assertThat(result.errors).contains(expectedTexts).hasLineCount(2);
    assertThat(result.exitCode).isEqualTo(2);
  }

  private String waitForOutput(String arguments, String expectedText) throws Exception {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(180);
    Result result;
    do {
      result = runCommand(arguments, "/dev/null");
    } while (!result.output.contains(expectedText) && System.nanoTime() - deadlineNs < 0);
    assertThat(result.output).as("%s: %s", arguments, result.errors).contains(expectedText);
    return result.output;
  }
}
