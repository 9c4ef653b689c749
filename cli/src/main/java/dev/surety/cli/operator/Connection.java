package dev.surety.cli.operator;

import static dev.surety.protocol.TerminalText.neutralizeText;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.client.ClientBuilder;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options by which an operator's command reaches a cluster and formats its output. */
final class Connection {
  /** The body of a command. */
  interface Action {
    void runAction(SuretyClient client, Output output) throws IOException;
  }

  private static final String DEFAULT_URL = "http://127.0.0.1:7400";

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--nodes",
      paramLabel = "URL,...",
      description = "Base URLs of nodes. Default: SURETY_NODES, or " + DEFAULT_URL + ".")
  private @Nullable String nodeUrls;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Default: SURETY_TOKEN_FILE, or the token in SURETY_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:SURETY_CA_FILE}",
      description = "The authority of HTTPS nodes, as PEM. Default: SURETY_CA_FILE.")
  private @Nullable Path authorityFile;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      defaultValue = "${env:SURETY_CLUSTER}",
      description =
          "Take nodes and token from the --data of `cluster up`. Default: SURETY_CLUSTER.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "15s",
      converter = Converters.DurationConverter.class,
      description = "How long a request is retried. Default: ${DEFAULT-VALUE}.")
  private Duration retryTimeout;

  @Option(names = "--json", description = "Print JSON: one line for each item of a list.")
  private boolean json;

  /** Runs an action that may change the cluster. It finishes even if its output fails. */
  void runCommand(Action action) throws IOException {
    IOException failure = runAction(action, false);
    if (failure != null) {
      throw new IOException(
          "the command has finished, but its output could not be written: " + failure.getMessage(),
          failure);
    }
  }

  /** Runs an action that only reads. It succeeds if a reader such as {@code head} exits early. */
  void runQuery(Action action) throws IOException {
    IOException failure = runAction(action, true);
    if (failure != null && !getStandardOutput().isPipe()) {
      throw new IOException("cannot write to standard output: " + failure.getMessage(), failure);
    }
  }

  ParameterException createUsageError(String message) {
    return new ParameterException(command.commandLine(), message);
  }

  /** Returns the failure of the output, or null. */
  private @Nullable IOException runAction(Action action, boolean isQuery) throws IOException {
    var output = new Output(getStandardOutput(), command.commandLine().getErr(), json, isQuery);
    try (SuretyClient client = createClient()) {
      action.runAction(client, output);
    } catch (SuretyException e) {
      throw new IOException(neutralizeText(describeFailure(e)), e);
    } catch (Output.ClosedException e) {
      // The output has the cause.
    }
    return output.getFailure();
  }

  private StandardOutput getStandardOutput() {
    return (StandardOutput) command.commandLine().getOut();
  }

  static String describeFailure(SuretyException failure) {
    return failure.getMessage()
        + (failure.mayHaveTakenEffect() ? " (the request may have taken effect)" : "");
  }

  private SuretyClient createClient() throws IOException {
    JsonNode local = clusterDirectory == null ? null : readClusterFile(clusterDirectory);
    List<String> urls;
    if (nodeUrls == null && local != null) {
      urls = local.path("nodes").findValuesAsText("url");
    } else {
      String list = nodeUrls == null ? System.getenv("SURETY_NODES") : nodeUrls;
      urls = List.of(Objects.requireNonNullElse(list, DEFAULT_URL).split(","));
    }
    ClientBuilder builder;
    try {
      builder = SuretyClient.builder(urls.toArray(String[]::new));
    } catch (IllegalArgumentException e) {
      throw createUsageError("--nodes: " + e.getMessage());
    }
    builder.retryTimeout(retryTimeout).discoverLeaders(false);
    if (authorityFile != null) {
      builder.certificateAuthority(authorityFile);
    } else if (local != null && local.has("ca_file")) {
      builder.certificateAuthority(Path.of(local.path("ca_file").asText()));
    }
    return addToken(builder, local).build();
  }

  private ClientBuilder addToken(ClientBuilder builder, @Nullable JsonNode local) {
    String environmentFile = System.getenv("SURETY_TOKEN_FILE");
    String environmentToken = System.getenv("SURETY_TOKEN");
    if (tokenFile != null) {
      return builder.tokenFile(tokenFile);
    } else if (local != null) {
      return builder.token(local.path("token").asText());
    } else if (environmentFile != null) {
      return builder.tokenFile(Path.of(environmentFile));
    } else if (environmentToken != null) {
      return builder.token(environmentToken);
    }
    throw new IllegalArgumentException(
        "A token is required: use --token-file FILE, --cluster DIR or SURETY_TOKEN");
  }

  private static JsonNode readClusterFile(Path directory) throws IOException {
    Path file = directory.resolve("cluster.json");
    if (!Files.isReadable(file)) {
      throw new IOException("--cluster: cannot read " + file + ". Is `surety cluster up` running?");
    }
    return new ObjectMapper().readTree(file.toFile());
  }
}
