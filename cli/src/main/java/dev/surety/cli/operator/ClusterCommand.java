package dev.surety.cli.operator;

import static dev.surety.cli.operator.Output.createColumn;
import static dev.surety.cli.operator.Output.createCountColumn;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.surety.cli.operator.Output.Column;
import dev.surety.client.AdminClient;
import dev.surety.harness.cluster.UpCommand;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Shows a cluster's status, and changes its membership. */
@Command(
    name = "cluster",
    subcommands = UpCommand.class,
    description = "Start a local cluster, show its status, or change members.")
public final class ClusterCommand {
  private static final List<Column<JsonNode>> MEMBER_COLUMNS =
      List.of(
          createColumn("NODE", "id"),
          createColumn("URL", "url"),
          createColumn("PEER ADDRESS", "peer_address"),
          createColumn("ZONE", "zone"),
          createColumn("STATE", "state"),
          createColumn("REPLICAS", "replica_count"));

  private static final List<Column<JsonNode>> NODE_COLUMNS =
      List.of(
          createColumn("NODE", "id"),
          createColumn("URL", "url"),
          createColumn("STATE", "state"),
          createReportedColumn("LEADS", node -> node.path("leader_count").asText()),
          createColumn("REPLICAS", "replica_count"),
          createReportedColumn(
              "MIB", node -> Long.toString(node.path("stored_bytes").asLong() >> 20)),
          createReportedColumn("CLOCK MS", node -> node.path("clock_offset_ms").asText()),
          new Column<>(
              "HEALTH",
              node ->
                  node.path("reachable").asBoolean()
                      ? node.path("not_ready_reason")
                          .asText(node.path("sick_reason").asText("ready"))
                      : "unreachable"));

  private static final List<Column<JsonNode>> ZONE_COLUMNS =
      List.of(
          createColumn("ZONE", "name"),
          createColumn("NODES", "nodes"),
          createColumn("REACHABLE", "reachable_node_count"),
          createColumn("LEADS", "leader_count"),
          createColumn("REPLICAS", "replica_count"),
          createColumn("MAJORITY OF", "majority_group_count"));

  private static final List<Column<JsonNode>> PARTITION_COLUMNS =
      List.of(
          createColumn("PARTITION", "index"),
          createColumn("AVAILABLE", "available"),
          createColumn("LEADER", "leader"),
          createColumn("MOVING TO", "moving_to"),
          new Column<>("REPLICAS", ClusterCommand::formatReplicas));

  private static final List<Column<JsonNode>> RECOVERY_FIELDS =
      List.of(
          createColumn("Recoveries", "recovery_count"),
          createCountColumn("Withheld, without a finding", "withheld_count", "complete"),
          createCountColumn("Denied, not resubmitted", "denied_count", "complete"),
          createCountColumn("Unconfirmed timers", "unconfirmed_timer_count", "complete"));

  @Command(
      name = "status",
      description = "Show nodes, workers, and partitions that need attention.")
  void showStatus(@Mixin Connection connection) throws IOException {
    connection.runQuery(
        (client, output) -> {
          JsonNode cluster = client.getAdmin().getCluster();
          output.printResult(cluster, () -> printStatus(output, cluster));
        });
  }

  @Command(name = "time", description = "Print the cluster's time, which dates its records.")
  void printTime(@Mixin Connection connection) throws IOException {
    connection.runQuery(
        (client, output) -> {
          String time = client.getAdmin().getTime().toString();
          output.printResult(TextNode.valueOf(time), () -> output.printLine(time));
        });
  }

  @Command(name = "members", description = "List the members.")
  void listMembers(@Mixin Connection connection) throws IOException {
    printMembers(connection, admin -> admin.getCluster().path("nodes"));
  }

  @Command(
      name = "set-replicas",
      description = "Start to give each partition and the metadata group 3 or 5 replicas.")
  void setReplicaCount(
      @Mixin Connection connection, @Parameters(paramLabel = "COUNT") int replicaCount)
      throws IOException {
    connection.runCommand(
        (client, output) -> {
          JsonNode result = client.getAdmin().setReplicaCount(replicaCount);
          output.printResult(
              result,
              () ->
                  output.printLine(
                      "Each group is moving to %d replicas. `surety cluster status` shows the progress."
                          .formatted(replicaCount)));
        });
  }

  @Command(name = "drain", description = "Start to move a member's replicas to the others.")
  void drainMember(@Mixin Connection connection, @Parameters(paramLabel = "NODE") String id)
      throws IOException {
    printMembers(connection, admin -> admin.drainMember(id).path("members"));
  }

  @Command(name = "activate", description = "Let a drained member hold replicas again.")
  void activateMember(@Mixin Connection connection, @Parameters(paramLabel = "NODE") String id)
      throws IOException {
    printMembers(connection, admin -> admin.activateMember(id).path("members"));
  }

  @Command(name = "remove", description = "Remove a member that holds no replica, for good.")
  void removeMember(@Mixin Connection connection, @Parameters(paramLabel = "NODE") String id)
      throws IOException {
    printMembers(connection, admin -> admin.removeMember(id).path("members"));
  }

  private static void printMembers(Connection connection, Function<AdminClient, JsonNode> call)
      throws IOException {
    connection.runCommand(
        (client, output) ->
            output.printTable(call.apply(client.getAdmin()).iterator(), MEMBER_COLUMNS, ""));
  }

  private static void printStatus(Output output, JsonNode cluster) {
    JsonNode partitions = cluster.path("partitions");
    long availableCount =
        partitions
            .valueStream()
            .filter(partition -> partition.path("available").asBoolean())
            .count();
    ArchiveCommand.printConfirmationNotice(output, cluster.path("archive"));
    RecoveryCommand.printDeployNotice(output, cluster);
    if (cluster.path("awaits_disk_confirmation").asBoolean()) {
      output.printLine(
          "Every provider is paused, because most disks cannot be told from old images after a reboot.");
      output.printLine(
          "If they are current, run `surety providers resume NAME` for each. If they are images, start empty nodes with --restore-from if the cluster had an archive, and otherwise restart these with --restore.");
      output.printLine("");
    }
    for (JsonNode warning : cluster.path("warnings")) {
      output.printLine("Warning: " + warning.asText());
    }
    if (!cluster.path("warnings").isEmpty()) {
      output.printLine("");
    }
    output.printFields(
        cluster,
        List.of(
            createColumn("Cluster", "cluster_id"),
            createColumn("Archive", "archive/state"),
            new Column<>(
                "Partitions", c -> availableCount + " of " + partitions.size() + " available"),
            createColumn("Replicas", "replica_count"),
            new Column<>("Metadata on", c -> formatReplicas(c.path("metadata_group"))),
            new Column<>(
                "Workers",
                c ->
                    Output.formatCount(
                        c.path("workers").size(), c.path("workers_complete").asBoolean(true))),
            createCountColumn("Hosts behind", "behind_host_count", "complete"),
            createCountColumn("Hosts parked", "parked_host_count", "complete")));
    if (cluster.path("lossy_recovery_count").asInt() > 0) {
      output.printLine("");
      output.printFields(cluster, RECOVERY_FIELDS);
    }
    output.printSection(cluster.path("nodes"), NODE_COLUMNS);
    output.printSection(cluster.path("zones"), ZONE_COLUMNS);
    output.printSection(
        cluster.path("workers"),
        List.of(
            createColumn("WORKER", "id"),
            createColumn("DRAINING", "draining"),
            createColumn("NODES", "nodes"),
            new Column<>(
                "PROCESSORS", w -> String.join(",", w.path("processors").findValuesAsText("id")))));
    output.printSection(
        partitions.valueStream().filter(ClusterCommand::needsAttention).toList(),
        PARTITION_COLUMNS);
  }

  /** Returns a column with a figure that only the node itself can report. */
  private static Column<JsonNode> createReportedColumn(
      String heading, Function<JsonNode, String> formatCell) {
    return new Column<>(
        heading,
        node -> node.path("reachable").asBoolean() ? formatCell.apply(node) : Output.UNKNOWN);
  }

  private static boolean needsAttention(JsonNode partition) {
    return !partition.path("available").asBoolean()
        || !partition.path("moving_to").isEmpty()
        || partition.path("replicas").valueStream().anyMatch(r -> !describeFault(r).isEmpty());
  }

  private static String formatReplicas(JsonNode partition) {
    return String.join(
        ", ",
        partition
            .path("replicas")
            .valueStream()
            .map(
                replica -> {
                  String fault = describeFault(replica);
                  return replica.path("node").asText()
                      + (fault.isEmpty() ? "" : " (" + fault + ")");
                })
            .toList());
  }

  private static String describeFault(JsonNode replica) {
    return replica.path("reachable").asBoolean()
        ? replica.path("quarantine_reason").asText(replica.path("damage").asText(""))
        : "unreachable";
  }
}
