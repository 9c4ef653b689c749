package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.surety.cli.operator.StandardOutput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exit code says what a command did, also if its output or its input is bad. */
class CommandFailureTest {
  private static final String PAGE =
      "{\"records\":[{\"offset\":0,\"event\":{}}],\"next_offset\":1,\"end_offset\":1}";

  private static final OutputStream FAILING_OUTPUT =
      new OutputStream() {
        @Override
        public void write(int value) throws IOException {
          throw new IOException("No space left on device");
        }
      };

  @TempDir Path directory;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final StringWriter errors = new StringWriter();
  private volatile IntFunction<String> createResponse = index -> PAGE;
  private HttpServer node;

  @BeforeEach
  void startNode() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, 0);
          exchange
              .getResponseBody()
              .write(createResponse.apply(requestCount.getAndIncrement()).getBytes(UTF_8));
          exchange.close();
        });
    node.createContext(
        "/health",
        exchange -> {
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    node.start();
    Files.writeString(directory.resolve("token"), "token");
  }

  @AfterEach
  void stopNode() {
    node.stop(0);
  }

  @Test
  void failsIfAnExportCannotBeWritten() {
    assertThat(runOnNode(new StandardOutput(FAILING_OUTPUT, () -> false), "read s --json")).isOne();
    assertThat(errors.toString()).contains("No space left on device");
  }

  @Test
  void endsAQueryQuietlyIfItsReaderHasExited() {
    assertThat(runOnNode(new StandardOutput(FAILING_OUTPUT, () -> true), "read s --json")).isZero();
    assertThat(errors.toString()).isEmpty();
  }

  @Test
  void failsIfANewSecretIsLost() {
    createResponse = index -> "{\"token\":\"secret\"}";

    assertThat(
            runOnNode(
                new StandardOutput(FAILING_OUTPUT, () -> true), "tokens create a --scopes read"))
        .isOne();
  }

  @Test
  void failsIfAGeneratedTokenIsLost() {
    assertThat(runCommand(new StandardOutput(FAILING_OUTPUT, () -> true), "tokens generate"))
        .isOne();
    assertThat(errors.toString()).contains("No space left on device");
  }

  @Test
  void printsEveryValueThatANodeStores() {
    for (String value :
        List.of(
            "1e9999999999",
            "0." + "1".repeat(1500),
            "{\"%s\":1}".formatted("k".repeat(60_000)),
            "[".repeat(1000) + "]".repeat(1000))) {
      String record = "{\"offset\":0,\"event\":{\"data\":%s}}".formatted(value);
      createResponse =
          index ->
              "{\"records\":[%s],\"next_offset\":1,\"end_offset\":1,\"obligations\":[{\"payload\":%s}]}"
                  .formatted(record, value);
      for (String command : List.of("read s", "read s --json", "obligations list --json")) {
        var text = new ByteArrayOutputStream();

        assertThat(runOnNode(new StandardOutput(text, () -> false), command)).as(command).isZero();
        if (command.endsWith("--json")) {
          assertThat(text.toString(UTF_8)).contains(value);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void providerListMentionsSentEventsOnlyWhileSomeAreOpen(int openCount) {
    String response =
        """
        {"providers":[],"complete":true,"sent_events":{"name":"surety.streams","open_count":%d}}"""
            .formatted(openCount);
    createResponse = index -> response;

    assertThat(runOnNode(createOutput(), "providers list")).isZero();
    assertThat(errors.toString().contains("7. See `surety obligations list --provider surety."))
        .isEqualTo(openCount > 0);
  }

  @Test
  void repinsPausedObligationsAndContinuesPastOneThatHasSettled() {
    String open =
        "{\"obligation_id\":\"%s\",\"waiting_reason\":\"paused\",\"outdated_settings\":true,\"pinned_settings_id\":\"a\"}";
    List<String> responses =
        List.of(
            "{\"obligations\":[%s,%s]}"
                .formatted(open.formatted("settled"), open.formatted("open")),
            "{\"obligation_id\":\"settled\",\"state\":\"settled\"}",
            "{\"obligation_id\":\"open\"}");
    createResponse = responses::get;
    node.createContext(
        "/v1/obligations/settled/repin",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(409, -1);
          exchange.close();
        });

    assertThat(runOnNode(createOutput(), "providers repin payments")).isZero();
    assertThat(requestCount).hasValue(3);
  }

  @Test
  void repinMovesOnlyTheSettingsThatTheOperatorNames() {
    String open =
        "{\"obligation_id\":\"%s\",\"outdated_settings\":true,\"pinned_settings_id\":\"%s\",\"account_changed\":%s}";
    String page =
        "{\"obligations\":[%s,%s,%s]}"
            .formatted(
                open.formatted("first", "a", false),
                open.formatted("second", "b", false),
                open.formatted("moved", "c", true));
    createResponse = index -> index < 2 ? page : "{\"obligation_id\":\"second\"}";

    assertThat(runOnNode(createOutput(), "providers repin payments")).isOne();
    assertThat(requestCount).hasValue(1);
    assertThat(errors.toString()).contains("--from a (obligations: 1, such as first", "--from b");

    assertThat(runOnNode(createOutput(), "providers repin payments --from b --from c")).isOne();
    assertThat(requestCount).hasValue(3);
    assertThat(errors.toString()).contains("such as moved", "another account_id");
  }

  @Test
  void repinContinuesPastARefusedObligationAndThenFails() {
    String open =
        "{\"obligation_id\":\"%s\",\"account\":\"acme\",\"outdated_settings\":true,\"pinned_settings_id\":\"a\"}";
    List<String> responses =
        List.of(
            "{\"obligations\":[%s,%s]}"
                .formatted(open.formatted("refused"), open.formatted("open")),
            open.formatted("refused"),
            "{\"obligation_id\":\"open\"}");
    createResponse = responses::get;
    node.createContext(
        "/v1/obligations/refused/repin",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(409, -1);
          exchange.close();
        });

    assertThat(runOnNode(createOutput(), "providers repin payments")).isOne();
    assertThat(requestCount).hasValue(3);
    assertThat(errors.toString()).contains("not repinned: 1, such as refused of account \"acme\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "obligations resolve --expired",
        "obligations resolve --all --expired",
        "obligations resubmit",
        "obligations resubmit --dry-run",
        "obligations resubmit ID --dry-run",
        "obligations resubmit ID --provider payments",
        "recovery confirm-timers"
      })
  void actsOnWithheldWorkOnlyWithAnExplicitSelection(String command) {
    assertThat(runOnNode(createOutput(), command)).isEqualTo(2);
    assertThat(requestCount).hasValue(0);
  }

  /** An unset shell variable must not set the rule of every stream. */
  @Test
  void refusesARetentionForAnEmptyPrefix() {
    assertThat(runOnNode(createOutput(), "streams retention 7d --yes --prefix ")).isEqualTo(2);
    assertThat(requestCount).hasValue(0);
  }

  @Test
  void finishesABulkActionWhoseReaderHasExited() {
    String items =
        IntStream.range(0, 1000)
            .mapToObj(index -> "{\"stream\":\"s\",\"refusal\":\"fulfilled\"}")
            .collect(Collectors.joining(","));
    createResponse =
        index ->
            "{\"items\":[%s],\"next_page_token\":%s}"
                .formatted(items, index < 4 ? "\"a\"" : "null");

    int exitCode =
        runOnNode(new StandardOutput(FAILING_OUTPUT, () -> true), "processors skip-parked billing");

    assertThat(requestCount).hasValue(5);
    assertThat(exitCode).isOne();
    assertThat(errors.toString()).contains("has finished");
  }

  @Test
  void sendsNothingOfAFileWhoseOwnLinesConflict() throws IOException {
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < 2500; index++) {
      lines.add("{\"id\":\"%d\",\"type\":\"t\",\"data\":{\"a\":1,\"b\":2}}".formatted(index));
    }
    lines.add("{\"type\":\"t\",\"id\":\"6\",\"data\":{\"b\":2,\"\\u0061\":1}}");
    lines.add("{\"id\":\"6\",\"source\":\"other\",\"type\":\"t\",\"data\":3}");
    lines.add("{\"id\":\"7\",\"type\":\"t\",\"data\":{\"a\":1,\"b\":3}}");
    Path file = Files.write(directory.resolve("events.jsonl"), lines);

    assertThat(runOnNode(createOutput(), "append s " + file)).isOne();
    assertThat(errors.toString()).contains("line 2503", "line 8 ");
    assertThat(requestCount).hasValue(0);
  }

  /** The default limit of nginx is 1 MiB. */
  @Test
  void appendsInSmallerBatchesBehindAProxyWithABodyLimit() throws IOException {
    List<String> storedIds = new CopyOnWriteArrayList<>();
    node.createContext(
        "/v1/streams/s/events",
        exchange -> {
          byte[] body = exchange.getRequestBody().readAllBytes();
          if (body.length > 1 << 20) {
            exchange.sendResponseHeaders(413, -1);
          } else {
            List<String> ids = new ObjectMapper().readTree(body).findValuesAsText("id");
            storedIds.addAll(ids);
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(("{\"offsets\":" + ids + "}").getBytes(UTF_8));
          }
          exchange.close();
        });
    List<String> ids = IntStream.range(0, 15).mapToObj(Integer::toString).toList();
    String event = "{\"id\":\"%s\",\"type\":\"t\",\"data\":\"" + "x".repeat(600_000) + "\"}";
    Path file =
        Files.write(directory.resolve("events.jsonl"), ids.stream().map(event::formatted).toList());

    assertThat(runOnNode(createOutput(), "append s " + file)).as("%s", errors).isZero();
    assertThat(storedIds).isEqualTo(ids);
  }

  @Test
  void printsNoZeroForCountsThatLackAPartition() {
    createResponse =
        index -> "{\"complete\":false,\"behind_host_count\":2,\"parked_host_count\":0}";
    var text = new ByteArrayOutputStream();

    assertThat(runOnNode(new StandardOutput(text, () -> false), "cluster status")).isZero();
    assertThat(text.toString(UTF_8))
        .containsPattern("behind: +at least 2\\s+Hosts parked: +unknown");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "read s --nodes garbage --token-file DIR/token",
        "providers limit payments --token-file DIR/token",
        "certificates --output DIR bad",
        "node --id a --data DIR/data --token-file DIR/token --threads 0",
        "node --id a --data DIR/data --token-file DIR/token --peers garbage"
      })
  void exitsWith2ForABadArgument(String command) {
    assertThat(runCommand(createOutput(), command.replace("DIR", directory.toString())))
        .isEqualTo(2);
    assertThat(errors.toString()).doesNotContain("Missing required", "Unknown option");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "append -V7kQx2mR9",
        "append -hx",
        "append -h events.json",
        "import -V1",
        "processors cancel-obligations billing --version 7",
        "tokens revoke -h1",
        "streams erase -V1StGXR8 --yes --wait",
        "streams erase -V --yes"
      })
  void exitsWith2ForANameThatStartsLikeAHelpOption(String command) {
    assertThat(runCommand(createOutput(), command)).isEqualTo(2);
    assertThat(errors.toString()).contains("Put -- before");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"-V", "--version", "-h", "append -h", "append s --help", "streams erase -h"})
  void printsTheRequestedHelp(String command) {
    var text = new ByteArrayOutputStream();

    assertThat(runCommand(new StandardOutput(text, () -> false), command)).isZero();
    assertThat(text.toString(UTF_8)).contains("surety");
  }

  private static StandardOutput createOutput() {
    return new StandardOutput(new ByteArrayOutputStream(), () -> false);
  }

  private int runOnNode(StandardOutput output, String command) {
    return runCommand(
        output,
        "%s --nodes http://127.0.0.1:%d --token-file %s"
            .formatted(command, node.getAddress().getPort(), directory.resolve("token")));
  }

  private int runCommand(StandardOutput output, String command) {
    String[] arguments = command.split(" ", -1);
    return Main.createCommandLine(arguments)
        .setOut(output)
        .setErr(new PrintWriter(errors, true))
        .execute(arguments);
  }
}
