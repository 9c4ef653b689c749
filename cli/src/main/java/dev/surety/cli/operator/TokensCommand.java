package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.cli.operator.Converters.DurationConverter;
import dev.surety.node.auth.Secrets;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Manages tokens. A new secret is the only thing on standard output, so it can be redirected. */
@Command(name = "tokens", description = "Create, list, rotate, confirm or revoke tokens.")
public final class TokensCommand {
  @Spec private CommandSpec command;

  @Command(name = "generate", description = "Print a random root token for a node's --token-file.")
  void generateToken() throws IOException {
    ((StandardOutput) command.commandLine().getOut()).writeText(Secrets.generateToken() + "\n");
  }

  @Command(name = "list", description = "List the scoped tokens.")
  void listTokens(@Mixin Connection connection) throws IOException {
    connection.runQuery((client, output) -> printTokens(output, client.getAdmin().listTokens()));
  }

  @Command(name = "current", description = "Show the name and permissions of the token in use.")
  void showCurrentToken(@Mixin Connection connection) throws IOException {
    connection.runQuery(
        (client, output) -> {
          JsonNode token = client.getAdmin().getCurrentToken();
          output.printResult(
              token,
              () ->
                  output.printFields(
                      token,
                      List.of(
                          createColumn("Name", "name"),
                          createColumn("Scopes", "scopes"),
                          createColumn("Stream prefix", "stream_prefix"))));
        });
  }

  @Command(name = "create", description = "Create a token and print its secret, once.")
  void createToken(
      @Mixin Connection connection,
      @Parameters(paramLabel = "NAME", description = "Recorded as the operator of its actions.")
          String name,
      @Option(
              names = "--scopes",
              paramLabel = "SCOPE",
              split = ",",
              required = true,
              description = "append, read, worker or admin.")
          List<String> scopes,
      @Option(
              names = "--stream-prefix",
              paramLabel = "PREFIX",
              converter = Converters.TextConverter.class,
              description = "Limit it to streams whose name starts with this.")
          @Nullable String streamPrefix,
      @Option(
              names = "--ttl",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "Such as 90d. Default: no expiry.")
          @Nullable Duration ttl)
      throws IOException {
    connection.runCommand(
        (client, output) ->
            printSecret(output, client.getAdmin().createToken(name, scopes, streamPrefix, ttl)));
  }

  @Command(name = "rotate", description = "Give a token a new secret and print it, once.")
  void rotateToken(
      @Mixin Connection connection,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--grace",
              paramLabel = "DURATION",
              defaultValue = "1h",
              converter = DurationConverter.class,
              description = "How long the previous secret stays valid. Default: ${DEFAULT-VALUE}.")
          Duration grace)
      throws IOException {
    connection.runCommand(
        (client, output) -> printSecret(output, client.getAdmin().rotateToken(name, grace)));
  }

  @Command(
      name = "revoke",
      description = "Revoke a token, and end its tails and worker connections.")
  void revokeToken(@Mixin Connection connection, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    connection.runCommand(
        (client, output) -> {
          client.getAdmin().revokeToken(name);
          output.printNotice("Revoked token " + name);
        });
  }

  @Command(
      name = "confirm",
      description = "Accept tokens again after a restore or forced recovery.")
  void confirmTokens(
      @Mixin Connection connection,
      @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names)
      throws IOException {
    connection.runCommand(
        (client, output) -> {
          for (String name : names) {
            client.getAdmin().confirmToken(name);
            output.printNotice("Confirmed token " + name);
          }
        });
  }

  private static void printSecret(Output output, JsonNode token) {
    output.printResult(token, () -> output.printLine(token.path("token").asText()));
  }

  private static void printTokens(Output output, JsonNode response) {
    output.printTable(
        response.path("tokens").iterator(),
        List.of(
            createColumn("NAME", "name"),
            createColumn("SCOPES", "scopes"),
            createColumn("STREAM PREFIX", "stream_prefix"),
            createColumn("CREATED", "created_at"),
            createColumn("EXPIRES", "expires_at"),
            createColumn("CONFIRMED", "confirmed")),
        "No scoped tokens");
  }
}
