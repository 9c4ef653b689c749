package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;
import static dev.surety.cli.operator.Output.createCountColumn;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.surety.cli.operator.Converters.TextConverter;
import dev.surety.cli.operator.Output.Column;
import dev.surety.connectors.ProviderConfiguration;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Shows and changes providers. */
@Command(name = "providers", description = "Show, pause, resume, limit or configure providers.")
public final class ProvidersCommand {
  /** What a limit applies to. */
  enum LimitScope {
    PROVIDER("limit"),
    ACCOUNT("account_limit"),
    TARGET("target_limit");

    final String field;

    LimitScope(String field) {
      this.field = field;
    }
  }

  /** A provider, or one of its accounts. */
  static final class PauseScope {
    @Parameters(paramLabel = "PROVIDER", converter = TextConverter.class)
    private String provider;

    @Option(
        names = "--account",
        converter = TextConverter.class,
        description = "Only this account.")
    private @Nullable String account;
  }

  private static final List<Column<JsonNode>> DEFINITION_COLUMNS =
      List.of(
          createColumn("PROVIDER", "name"),
          createColumn("CONNECTOR", "connector"),
          new Column<>("LIMIT", row -> formatLimit(row.path("limit"))),
          new Column<>("PER ACCOUNT", row -> formatLimit(row.path("account_limit"))),
          new Column<>("PER TARGET", row -> formatLimit(row.path("target_limit"))),
          new Column<>("STATUS", ProvidersCommand::formatStatus));

  private static final List<Column<JsonNode>> ACCOUNT_COLUMNS =
      List.of(
          createColumn("ACCOUNT", "name"),
          new Column<>("LIMIT", row -> formatLimit(row.path("limit"))),
          new Column<>("STATUS", row -> row.path("paused").asBoolean() ? "paused" : "active"));

  private static final List<Column<JsonNode>> CHANGE_COLUMNS =
      List.of(
          createColumn("PROVIDER", "provider"),
          createColumn("CHANGE", "change"),
          createColumn("KEY", "key"),
          createColumn("FROM", "from"),
          createColumn("TO", "to"));

  private static final List<Column<JsonNode>> ACTIVITY_COLUMNS =
      List.of(
          createColumn("PROVIDER", "name"),
          createCountColumn("OPEN", "open_count", "complete"),
          createCountColumn("IN DOUBT", "in_doubt_count", "complete"),
          createCountColumn("UNKNOWN", "outcome_unknown_count", "complete"),
          createCountColumn("FULFILLED", "fulfilled_count", "complete"),
          createCountColumn("EXPIRED", "expired_count", "complete"),
          createCountColumn("FAILED", "failed_count", "complete"),
          new Column<>("CALLS/S", row -> formatRate(row.path("calls_per_second"))),
          new Column<>("LIMIT", row -> formatLimit(row.path("limit"))),
          new Column<>("DRAIN (S)", ProvidersCommand::formatDrainTime),
          new Column<>("STATUS", ProvidersCommand::formatStatus));

  @Command(name = "list", description = "Show each provider's backlog, rate and status.")
  void listProviders(@Mixin Connection connection) throws IOException {
    connection.runQuery(
        (client, output) -> {
          JsonNode response = client.getAdmin().listProviders();
          output.printTable(
              response.path("providers").iterator(), ACTIVITY_COLUMNS, "No providers");
          // Not a row, since scripts pass each listed name to commands that refuse this one.
          JsonNode sentEvents = response.path("sent_events");
          if (sentEvents.path("open_count").asLong() > 0) {
            output.printNotice(
                "Sent events that are not delivered yet: %s. See `surety obligations list --provider %s`"
                    .formatted(sentEvents.get("open_count"), sentEvents.path("name").asText()));
          }
          if (!response.path("complete").asBoolean()) {
            output.printNotice("The counts are incomplete: see `surety cluster status`");
          }
        });
  }

  @Command(name = "pause", description = "Stop calling a provider. Its obligations stay open.")
  void pauseProvider(@Mixin Connection connection, @Mixin PauseScope scope) throws IOException {
    setPaused(connection, scope, true);
  }

  @Command(name = "resume", description = "End a pause, and every Retry-After of the provider.")
  void resumeProvider(@Mixin Connection connection, @Mixin PauseScope scope) throws IOException {
    setPaused(connection, scope, false);
  }

  @Command(
      name = "repin",
      description =
          "Confirm that the current settings reach the same account, for each obligation that waits with outdated_settings.")
  void repinObligations(
      @Mixin Connection connection,
      @Mixin PauseScope scope,
      @Option(
              names = "--from",
              paramLabel = "ID",
              converter = TextConverter.class,
              description =
                  "Only obligations with this pinned_settings_id. Required if there are several. Repeatable.")
          @Nullable List<String> settingsIds)
      throws IOException {
    connection.runCommand(
        (client, output) -> {
          var repin = new BulkRepin(client, scope.provider, scope.account);
          output.printTable(
              repin.repinObligations(settingsIds == null ? List.of() : settingsIds),
              List.of(createColumn("REPINNED", "obligation_id"), createColumn("STREAM", "stream")),
              "No obligation waits with outdated settings");
          repin.throwIfRefused();
        });
  }

  @Command(name = "limit", description = "Change a provider's rate or concurrency limit.")
  void setLimit(
      @Mixin Connection connection,
      @Parameters(paramLabel = "PROVIDER", converter = TextConverter.class) String provider,
      @Option(
              names = "--rate",
              paramLabel = "RATE",
              description = "Such as 200/s or 80/m, or unlimited.")
          @Nullable String rate,
      @Option(names = "--concurrency", paramLabel = "COUNT", description = "0 is unlimited.")
          @Nullable Integer concurrency,
      @Option(
              names = "--per",
              paramLabel = "SCOPE",
              defaultValue = "provider",
              description = "provider (default), account or target.")
          LimitScope scope)
      throws IOException {
    if (rate == null && concurrency == null) {
      throw connection.createUsageError("--rate or --concurrency is required");
    }
    connection.runCommand(
        (client, output) ->
            printDefinitions(
                output,
                List.of(
                    client.getAdmin().setProviderLimit(provider, scope.field, rate, concurrency))));
  }

  @Command(name = "apply", description = "Replace the providers with those of a YAML file.")
  void applyConfiguration(
      @Mixin Connection connection,
      @Parameters(paramLabel = "FILE", description = "The file, or - for standard input.")
          Path file,
      @Option(names = "--dry-run", description = "Only list what would change.") boolean dryRun)
      throws IOException {
    String yaml;
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      yaml = ProviderConfiguration.readText(input);
    } catch (IOException e) {
      throw new IOException(file + ": expected a readable file in UTF-8 or UTF-16", e);
    }
    if (dryRun) {
      connection.runQuery(
          (client, output) -> {
            Stream<JsonNode> changes =
                client.getAdmin().previewConfiguration(yaml).path("changes").valueStream();
            output.printTable(
                (output.isJson() ? changes : changes.flatMap(NestedChanges::splitChange))
                    .iterator(),
                CHANGE_COLUMNS,
                "No changes");
          });
      return;
    }
    connection.runCommand(
        (client, output) ->
            printDefinitions(output, client.getAdmin().applyConfiguration(yaml).path("providers")));
  }

  @Command(name = "export", description = "Print the current providers as a YAML file.")
  void exportConfiguration(@Mixin Connection connection) throws IOException {
    connection.runQuery(
        (client, output) -> {
          String yaml = client.getAdmin().exportConfiguration();
          output.printResult(
              JsonNodeFactory.instance.objectNode().put("yaml", yaml),
              () -> {
                yaml.lines().forEach(output::bufferLine);
                output.flushLines();
              });
        });
  }

  @Command(name = "accounts", description = "List a provider's accounts, with their limits.")
  void listAccounts(
      @Mixin Connection connection,
      @Parameters(paramLabel = "PROVIDER", converter = TextConverter.class) String provider,
      @Option(
              names = "--prefix",
              converter = TextConverter.class,
              description = "Only accounts whose name starts with this text.")
          @Nullable String prefix)
      throws IOException {
    connection.runQuery(
        (client, output) ->
            output.printTable(
                client.getAdmin().listAccounts(provider, prefix).iterator(),
                ACCOUNT_COLUMNS,
                "No accounts"));
  }

  @Command(name = "set-account", description = "Add or replace one account of a provider.")
  void setAccount(
      @Mixin Connection connection,
      @Parameters(paramLabel = "PROVIDER", converter = TextConverter.class) String provider,
      @Parameters(paramLabel = "ACCOUNT", converter = TextConverter.class) String account,
      @Parameters(
              paramLabel = "YAML",
              converter = TextConverter.class,
              description = "Such as '{token: file:/run/secrets/acme}'.")
          String yaml)
      throws IOException {
    connection.runCommand(
        (client, output) ->
            printDefinitions(
                output, List.of(client.getAdmin().setAccount(provider, account, yaml))));
  }

  @Command(name = "remove-account", description = "Remove one account of a provider.")
  void removeAccount(
      @Mixin Connection connection,
      @Parameters(paramLabel = "PROVIDER", converter = TextConverter.class) String provider,
      @Parameters(paramLabel = "ACCOUNT", converter = TextConverter.class) String account)
      throws IOException {
    connection.runCommand(
        (client, output) ->
            printDefinitions(output, List.of(client.getAdmin().removeAccount(provider, account))));
  }

  private static void setPaused(Connection connection, PauseScope scope, boolean paused)
      throws IOException {
    connection.runCommand(
        (client, output) ->
            printDefinitions(
                output,
                List.of(
                    client.getAdmin().setProviderPaused(scope.provider, scope.account, paused))));
  }

  private static void printDefinitions(Output output, Iterable<JsonNode> providers) {
    output.printTable(providers.iterator(), DEFINITION_COLUMNS, "No providers");
  }

  private static String formatLimit(JsonNode limit) {
    String rate = limit.path("rate").asText("unlimited");
    return limit.hasNonNull("concurrency")
        ? rate + ", " + limit.get("concurrency") + " at once"
        : rate;
  }

  private static String formatRate(JsonNode rate) {
    return rate.isNumber() ? String.format(Locale.ROOT, "%.1f", rate.asDouble()) : Output.UNKNOWN;
  }

  private static String formatDrainTime(JsonNode provider) {
    return provider.path("complete").asBoolean() && provider.hasNonNull("calls_per_second")
        ? Output.formatValue(provider.path("drain_seconds"))
        : Output.UNKNOWN;
  }

  private static String formatStatus(JsonNode provider) {
    List<String> conditions = new ArrayList<>();
    for (String flag : List.of("removed", "paused")) {
      if (provider.path(flag).asBoolean()) {
        conditions.add(flag);
      }
    }
    if (provider.path("breaker_state").asText().equals("open")) {
      conditions.add("circuit open");
    } else if (provider.path("breaker_state").isNull()) {
      conditions.add("circuit unknown");
    }
    if (provider.path("failing_target_count").asLong() > 0) {
      conditions.add("failing targets: " + provider.get("failing_target_count"));
    }
    for (String figure :
        List.of(
            "withheld",
            "refused",
            "outdated_settings",
            "unanswered",
            "awaiting_credentials",
            "failing_cleanup")) {
      long count = provider.path(figure + "_count").asLong();
      if (count > 0) {
        conditions.add(figure.replace('_', ' ') + ": " + count);
      }
    }
    if (provider.path("credentials_error").isTextual()) {
      conditions.add("credentials: " + provider.get("credentials_error").asText());
    }
    if (!provider.path("complete").asBoolean(true)) {
      conditions.add("incomplete");
    }
    long retryAfterMs = provider.path("retry_after_ms").asLong();
    if (retryAfterMs > 0) {
      conditions.add("Retry-After: " + Math.ceilDiv(retryAfterMs, 1000) + " s");
    }
    JsonNode effectiveLimit = provider.path("effective_limit_per_second");
    double configuredLimit = provider.at("/limit/per_second").asDouble(Double.POSITIVE_INFINITY);
    if (effectiveLimit.isNumber() && effectiveLimit.asDouble() < 0.99 * configuredLimit) {
      conditions.add("throttled to " + formatRate(effectiveLimit) + "/s");
    }
    for (JsonNode account : provider.path("misconfigured_accounts")) {
      conditions.add(account.asText().isEmpty() ? "misconfigured" : "misconfigured " + account);
    }
    for (JsonNode account : provider.path("paused_accounts")) {
      conditions.add("paused " + account);
    }
    return conditions.isEmpty() ? "ok" : String.join(", ", conditions);
  }
}
