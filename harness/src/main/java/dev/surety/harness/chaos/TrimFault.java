package dev.surety.harness.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.RecordCopies;
import dev.surety.harness.check.Violation.Kind;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.Waits;
import java.io.IOException;
import java.util.List;
import java.util.Random;

/**
 * Lets the cluster trim all history of the workload up to now. The rule stays, so the trims overlap
 * this fault's node failure and all later faults.
 *
 * <p>A paused processor keeps each stream's records from the pause on. So pausing one without
 * events bounds the trims exactly, however long the faults take, and all before that is copied
 * first.
 */
final class TrimFault {
  private static final String UNUSED_PROCESSOR_PATH = "/v1/processors/workspace";
  private static final int COPY_CONCURRENCY = 32;
  private static final List<Fault> NODE_FAULTS =
      List.of(Fault.KILL_NODE, Fault.KILL_ALL_NODES, Fault.LEADER_CHURN, Fault.WIPED_DISK);

  private final LocalCluster cluster;
  private final NodeFaults nodeFaults;

  private final RecordCopies copies;
  private final Timeline timeline;
  private boolean hasRule;

  TrimFault(LocalCluster cluster, NodeFaults nodeFaults, RecordCopies copies, Timeline timeline) {
    this.cluster = cluster;
    this.nodeFaults = nodeFaults;

    this.copies = copies;
    this.timeline = timeline;
  }

  /** The probes' streams continue {@code streamPrefix} with a slash, and are not trimmed. */
  FaultInjector createInjector(String streamPrefix) {
    return (_, random, outages) -> trimStreams(streamPrefix + "-", random, outages);
  }

  private void trimStreams(String prefix, Random random, Outages outages) throws IOException {
    nodeFaults.waitForRecovery();
    ClusterClient client = cluster.getClient();
    if (hasRule) {
      setRetention(client, prefix, "null");
      client.sendJson("POST", UNUSED_PROCESSOR_PATH + "/resume", new byte[0]);
      FaultInjector.sleepBetween(500, 1_000, random);
    }
    client.sendJson("POST", UNUSED_PROCESSOR_PATH + "/pause", new byte[0]);
    // An append follows the entry with which its leader has recorded the pause.
    FaultInjector.sleepBetween(1_000, 2_000, random);
    copies.copyStreams(client, prefix, /* rereads= */ true, COPY_CONCURRENCY);
    timeline.record(Fault.TRIM + ": the streams are copied, and get a retention of 1 s");
    hasRule = true;
    setRetention(client, prefix, "1");
    FaultInjector.sleepBetween(0, 1_500, random);
    nodeFaults.injectFault(NODE_FAULTS.get(random.nextInt(NODE_FAULTS.size())), random, outages);
  }

  /** Waits for the trims, and reports them. Call it once the cluster has recovered. */
  void finishTrims(Findings findings) {
    if (!hasRule) {
      return;
    }
    ClusterClient client = cluster.getClient();
    Waits.waitUntil(
        RecoveryWait.TIMEOUT,
        () -> client.getJson("/v1/retention").path("pending_partition_count").asInt() == 0);
    JsonNode status = client.getJson("/v1/retention");
    long recordCount = status.path("trimmed_record_count").asLong();
    findings.addCount("trimmed_record_count", recordCount);
    if (recordCount == 0 || status.path("pending_partition_count").asInt() > 0) {
      findings.report(Kind.NO_RECOVERY, "the trims have not finished: " + status);
    }
  }

  private static void setRetention(ClusterClient client, String prefix, String seconds) {
    String rule = "{\"prefix\":\"%s\",\"retention_seconds\":%s}".formatted(prefix, seconds);
    client.sendJson("PUT", "/v1/retention", rule.getBytes(UTF_8));
  }
}
