package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.RetentionRule;
import java.util.List;
import java.util.stream.Stream;

/**
 * An operator who changes retention rules of a few seconds, and clients that repeat old appends.
 */
record SimulatedRetention(SimulatedCluster cluster, SimulatedClients clients) {
  /** Outlasts each run, so that no repeated append may be stored again. */
  private static final long DEDUPLICATION_MS = 86_400_000;

  private static final long FINAL_PERIOD_MS = 1_000;
  private static final long TRIM_TIMEOUT_MS = 3_600_000;

  /** What a stream may keep of its trimmed records: nothing. */
  private static final List<Table> HISTORY_TABLES =
      List.of(
          Table.RECORDS,
          Table.PAYLOADS,
          Table.EVENT_IDS,
          Table.TRIMMED_IDS,
          Table.RERUNS,
          Table.INDIRECT_OUTPUTS,
          Table.EMIT_COUNTS,
          Table.DUE_TRIMS);

  /** They continue until the faults end. */
  void startChanges() {
    long durationMs = cluster.scenario.faultDurationMs();
    setRule("", 1 + cluster.timeline.random.nextLong(2_000), 0);
    cluster.timeline.repeatWhile(cluster::hasFaults, durationMs / 3, this::changeRule);
    cluster.timeline.repeatWhile(cluster::hasFaults, durationMs / 20, clients::repeatOldAppend);
  }

  /**
   * Requires that a settled cluster deletes all history, once its operator has nothing to decide.
   */
  void checkFinalTrim() {
    cluster.getConfiguration().getRetentionRulesList().stream()
        .map(rule -> MetadataCommand.newBuilder().setRemoveRetentionPrefix(rule.getPrefix()))
        .forEach(this::submitCommand);
    setRule("", FINAL_PERIOD_MS, FINAL_PERIOD_MS);
    for (long waitedMs = 0; !listRemainingTables().isEmpty(); waitedMs += 2_000) {
      require(waitedMs < TRIM_TIMEOUT_MS, "history was never trimmed in", listRemainingTables());
      SimulatedClients.STREAMS.forEach(this::dismissObligations);
      cluster.timeline.runFor(2_000);
    }
  }

  private void changeRule() {
    Timeline timeline = cluster.timeline;
    String prefix = timeline.drawItem(List.of("", "a", "project/"));
    if (timeline.drawChance(0.2)) {
      submitCommand(MetadataCommand.newBuilder().setRemoveRetentionPrefix(prefix));
    } else if (timeline.drawChance(0.2)) {
      setRule(prefix, 0, 0);
    } else {
      setRule(
          prefix,
          timeline.drawItem(List.of(1L, 500L, 2_000L, 6_000L)),
          timeline.drawItem(List.of(0L, DEDUPLICATION_MS)));
    }
  }

  private void setRule(String prefix, long retentionMs, long deduplicationMs) {
    submitCommand(
        MetadataCommand.newBuilder()
            .setSetRetentionRule(
                RetentionRule.newBuilder()
                    .setPrefix(prefix)
                    .setRetentionMs(retentionMs)
                    .setDeduplicationMs(deduplicationMs)));
  }

  /** The metadata group refuses it before the upgrade, and for a prefix without a rule. */
  private void submitCommand(MetadataCommand.Builder command) {
    MetadataResponse response =
        MetadataRules.applyCommand(
            ClusterMetadata.newBuilder()
                .setVersion(1)
                .setConfiguration(cluster.getConfiguration())
                .build(),
            command.setFeatureVersion(cluster.getConfiguration().getFeatureVersion()).build());
    if (response.hasMetadata()) {
      cluster.publishConfiguration(
          cluster.getConfiguration().toBuilder()
              .clearRetentionRules()
              .addAllRetentionRules(
                  response.getMetadata().getConfiguration().getRetentionRulesList()));
    }
  }

  private void dismissObligations(String stream) {
    PartitionState state = cluster.checker.getState(stream);
    Stream.of(Table.UNKNOWN_OUTCOMES, Table.WITHHELD)
        .map(new StreamKeys(stream)::createKey)
        .flatMap(prefix -> TrimChecker.listKeys(state, prefix).stream())
        .sorted()
        .map(
            key ->
                OperatorRequest.newBuilder()
                    .setOperator("root")
                    .setDismissOffset(StreamKeys.parseOffset(key)))
        .forEach(
            dismissal ->
                clients.sendRequest(
                    PartitionRequest.newBuilder().setStream(stream).setOperator(dismissal),
                    response -> {}));
  }

  private List<Table> listRemainingTables() {
    return HISTORY_TABLES.stream()
        .filter(
            table ->
                cluster.checker.machines.stream()
                    .anyMatch(
                        machine ->
                            !TrimChecker.listKeys(machine.getState(), table.createKey()).isEmpty()))
        .toList();
  }
}
