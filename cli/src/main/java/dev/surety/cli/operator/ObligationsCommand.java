package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.cli.operator.Converters.TextConverter;
import dev.surety.cli.operator.Converters.TimeConverter;
import dev.surety.cli.operator.Output.Column;
import dev.surety.client.AdminClient;
import dev.surety.client.AdminClient.Finding;
import dev.surety.client.ObligationStatus;
import dev.surety.client.Selection;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists and explains obligations, and records an operator's decisions. */
@Command(
    name = "obligations",
    description = "List, explain, cancel, resolve, dismiss, repin or resubmit obligations.")
public final class ObligationsCommand {
  /** The obligation that a decision is about, and the reason for the record. */
  static final class Decision {
    @Parameters(index = "0", paramLabel = "ID")
    private String id;

    @Option(
        names = "--comment",
        defaultValue = "",
        converter = TextConverter.class,
        description = "Recorded in the stream with the token's name.")
    private String comment;
  }

  /** Obligations by their ids, or a selection of those that a recovery has withheld. */
  static final class BulkDecision {
    @Parameters(paramLabel = "ID", arity = "0..*")
    private List<String> ids = List.of();

    @Mixin private WithheldSelection withheld;

    @Option(
        names = "--provider",
        paramLabel = "NAME",
        converter = TextConverter.class,
        description = "Instead of IDs: what a recovery has withheld for this provider.")
    private @Nullable String provider;

    @Option(
        names = "--comment",
        defaultValue = "",
        converter = TextConverter.class,
        description = "Recorded in the stream with the token's name.")
    private String comment;

    boolean hasSelection() {
      return withheld.hasSelection() || provider != null;
    }

    Selection toSelection() {
      return withheld.toSelection().withProvider(provider);
    }

    void runDecision(
        Connection connection,
        BiFunction<AdminClient, String, ObligationStatus> decideOne,
        BulkRunner.Action decideSelected)
        throws IOException {
      if (ids.isEmpty() != hasSelection()) {
        throw connection.createUsageError("expected either an ID, or a selection or --all");
      }
      if (hasSelection()) {
        BulkRunner.runAction(connection, withheld.dryRun, BulkRunner.ITEM_COLUMNS, decideSelected);
      } else if (withheld.dryRun) {
        throw connection.createUsageError("--dry-run needs a selection instead of an ID");
      } else {
        connection.runCommand(
            (client, output) ->
                ids.forEach(id -> printObligation(output, decideOne.apply(client.getAdmin(), id))));
      }
    }
  }

  /** Exactly one of these is given. */
  static final class FindingOptions {
    @Option(
        names = "--fulfilled",
        arity = "0..1",
        fallbackValue = "null",
        paramLabel = "RESULT_JSON",
        converter = TextConverter.class,
        description = "The provider observed the effect.")
    private @Nullable String resultJson;

    @Option(names = "--expired", description = "It never did, and never will.")
    private boolean expired;

    @Option(
        names = "--failed",
        paramLabel = "REASON",
        description = "declined or invalid if it never did; outcome_unknown to release the lane.")
    private @Nullable String reason;

    Finding toFinding() {
      if (expired) {
        return Finding.createExpired();
      }
      return reason == null
          ? Finding.createFulfilled(String.valueOf(resultJson))
          : Finding.createFailed(reason);
    }
  }

  static final Column<JsonNode> STATE = new Column<>("STATE", ObligationsCommand::formatState);

  private static final List<Column<JsonNode>> LIST_COLUMNS =
      List.of(
          createColumn("ID", "obligation_id"),
          createColumn("STREAM", "stream"),
          createColumn("PROVIDER", "provider"),
          createColumn("TARGET", "target"),
          createColumn("RECORDED", "recorded_at"),
          createColumn("ATTEMPTS", "attempt_count"),
          STATE,
          createColumn("WAITING", "waiting_reason"));

  private static final List<Column<JsonNode>> FIELDS =
      List.of(
          createColumn("Obligation", "obligation_id"),
          new Column<>("State", STATE.formatCell()),
          createColumn("Waiting", "waiting_detail"),
          createColumn("Withdrawn", "withdrawn"),
          createColumn("Code", "code"),
          createColumn("Message", "message"),
          new Column<>("Result", ObligationsCommand::formatResult),
          createColumn("Decided by", "operator"),
          createColumn("Stream", "stream"),
          createColumn("Source offset", "source_offset"),
          createColumn("Processor", "processor"),
          createColumn("Processor version", "processor_version"),
          createColumn("Provider", "provider"),
          createColumn("Account", "account"),
          createColumn("Target", "target"),
          createColumn("Operation", "operation"),
          new Column<>("Payload", row -> row.path("payload").toString()),
          createColumn("Idempotency key", "idempotency_key"),
          createColumn("Recorded", "recorded_at"),
          createColumn("Not before", "not_before"),
          createColumn("Expires", "expires_at"),
          createColumn("Settled", "settled_at"),
          createColumn("Resubmitted from", "resubmitted_from"),
          createColumn("Resubmitted as", "resubmitted_as"));

  @Command(name = "list", description = "List obligations, each with the reason why it waits.")
  void listObligations(
      @Mixin Connection connection,
      @Mixin SelectionOptions selection,
      @Option(names = "--processor", paramLabel = "ID", converter = TextConverter.class)
          @Nullable String processorId,
      @Option(names = "--processor-version", paramLabel = "VERSION") @Nullable Integer version,
      @Option(names = "--provider", paramLabel = "NAME", converter = TextConverter.class)
          @Nullable String provider,
      @Option(
              names = "--state",
              paramLabel = "STATE",
              defaultValue = "open",
              description =
                  "open (default), in_doubt, outcome_unknown, withheld, denied; with --stream also settled, all.")
          ObligationStatus.Filter filter,
      @Option(
              names = "--limit",
              paramLabel = "COUNT",
              defaultValue = "" + Long.MAX_VALUE,
              description = "Default: every one.")
          long limit)
      throws IOException {
    connection.runQuery(
        (client, output) -> {
          String stream = selection.getStream();
          if (stream != null
              && (filter == ObligationStatus.Filter.SETTLED
                  || filter == ObligationStatus.Filter.ALL)) {
            RetentionCommand.printTrimNotice(client, output, stream);
          }
          output.printTable(
              client
                  .getAdmin()
                  .listObligations(
                      processorId,
                      selection.toSelection().withVersion(version).withProvider(provider),
                      filter)
                  .map(ObligationStatus::json)
                  .limit(limit)
                  .iterator(),
              LIST_COLUMNS,
              "No obligations");
        });
  }

  @Command(name = "explain", description = "Show one obligation's attempts, evidence and outcome.")
  void explainObligation(@Mixin Connection connection, @Parameters(paramLabel = "ID") String id)
      throws IOException {
    connection.runQuery((client, output) -> printObligation(output, client.getObligation(id)));
  }

  @Command(name = "cancel", description = "Withdraw an obligation that has not taken effect.")
  void cancelObligation(@Mixin Connection connection, @Mixin Decision decision) throws IOException {
    connection.runCommand(
        (client, output) ->
            printObligation(
                output, client.getAdmin().cancelObligation(decision.id, decision.comment)));
  }

  @Command(
      name = "resolve",
      description =
          "Record what you found out at the provider about a doubt or an unknown outcome.")
  void resolveDoubt(
      @Mixin Connection connection,
      @Mixin BulkDecision decision,
      @ArgGroup(multiplicity = "1") FindingOptions finding,
      @Option(
              names = "--listed-at",
              paramLabel = "TIME",
              converter = TimeConverter.class,
              description =
                  "With a selection: `surety cluster time` from before you listed the work. What was withheld later is refused.")
          @Nullable Instant listedAt)
      throws IOException {
    if (decision.hasSelection() != (listedAt != null)) {
      throw connection.createUsageError(
          "a selection needs --listed-at, the time at which you listed the withheld work, and an ID takes none");
    }
    decision.runDecision(
        connection,
        (admin, id) -> admin.resolveDoubt(id, finding.toFinding(), decision.comment),
        (admin, onItem) ->
            admin.resolveWithheld(
                decision.toSelection(),
                Objects.requireNonNull(listedAt),
                finding.toFinding(),
                decision.withheld.dryRun,
                decision.comment,
                onItem));
  }

  @Command(
      name = "dismiss",
      description =
          "Take obligations off the list. An unknown outcome stays unknown. For a denied one, processors get the finding.")
  void dismissObligations(
      @Mixin Connection connection,
      @Mixin Decision decision,
      @Parameters(index = "1..*", paramLabel = "ID", arity = "0..*")
          @Nullable List<String> furtherIds)
      throws IOException {
    List<String> ids = new ArrayList<>(List.of(decision.id));
    ids.addAll(Objects.requireNonNullElse(furtherIds, List.of()));
    connection.runCommand(
        (client, output) ->
            ids.forEach(
                id ->
                    printObligation(
                        output, client.getAdmin().dismissObligation(id, decision.comment))));
  }

  @Command(
      name = "repin",
      description =
          "Confirm that the provider's current settings reach the same account as an obligation's earlier calls.")
  void repinObligation(@Mixin Connection connection, @Mixin Decision decision) throws IOException {
    connection.runCommand(
        (client, output) ->
            printObligation(
                output, client.getAdmin().repinObligation(decision.id, decision.comment)));
  }

  @Command(
      name = "resubmit",
      description =
          "Record a failed or expired obligation again. It gets a new idempotency key, unless a recovery has withheld it.")
  void resubmitObligation(
      @Mixin Connection connection,
      @Mixin BulkDecision decision,
      @Option(
              names = "--overtaken",
              description = "With a selection: also work that will follow later work of its lane.")
          boolean includesOvertaken)
      throws IOException {
    decision.runDecision(
        connection,
        (admin, id) -> admin.resubmitObligation(id, decision.comment),
        (admin, onItem) ->
            admin.resubmitWithheld(
                decision.toSelection(),
                includesOvertaken,
                decision.withheld.dryRun,
                decision.comment,
                onItem));
  }

  private static void printObligation(Output output, ObligationStatus status) {
    JsonNode obligation = status.json();
    output.printResult(
        obligation,
        () -> {
          output.printFields(obligation, FIELDS);
          output.printSection(
              obligation.path("attempts"),
              List.of(
                  createColumn("ATTEMPT", "number"),
                  createColumn("STARTED", "started_at"),
                  createColumn("NODE", "node"),
                  createColumn("OPEN", "open")));
          output.printSection(
              obligation.path("evidence"),
              List.of(
                  createColumn("EVIDENCE", "kind"),
                  createColumn("TIME", "time"),
                  createColumn("CALL", "call"),
                  createColumn("ATTEMPT", "attempt"),
                  createColumn("MESSAGE", "message")));
          output.printSection(
              obligation.path("notes"),
              List.of(
                  new Column<>("NOTE", STATE.formatCell()),
                  createColumn("TIME", "time"),
                  createColumn("OPERATOR", "operator")));
          output.printSection(
              obligation.path("decisions"),
              List.of(
                  createColumn("DECISION", "action"),
                  createColumn("TIME", "time"),
                  createColumn("OPERATOR", "operator"),
                  createColumn("COMMENT", "comment")));
        });
  }

  private static String formatState(JsonNode obligation) {
    if (!obligation.hasNonNull("outcome")) {
      return obligation.path("in_doubt").asBoolean() ? "in_doubt" : "open";
    }
    return obligation.hasNonNull("finding")
        ? formatOutcome(obligation.get("finding")) + ", recorded as " + formatOutcome(obligation)
        : formatOutcome(obligation);
  }

  private static String formatOutcome(JsonNode obligation) {
    String late = obligation.path("late").asBoolean() ? "late" : "";
    String detail = obligation.path("reason").asText(obligation.path("cause").asText(late));
    return obligation.path("outcome").asText() + (detail.isEmpty() ? "" : " (" + detail + ")");
  }

  private static String formatResult(JsonNode obligation) {
    if (obligation.hasNonNull("finding")) {
      return formatResult(obligation.get("finding"));
    }
    if (obligation.has("abridged_result")) {
      return obligation.get("abridged_result") + " (abridged)";
    }
    return obligation.hasNonNull("result") ? obligation.get("result").toString() : "-";
  }
}
