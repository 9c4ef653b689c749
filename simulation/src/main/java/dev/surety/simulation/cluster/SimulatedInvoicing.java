package dev.surety.simulation.cluster;

import dev.surety.core.rerun.RerunRules;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.Selector;
import dev.surety.worker.host.LoadedProcessor;
import java.util.List;

/** The client of {@link InvoicingProcessors}, and an operator who never overrides later_output. */
final class SimulatedInvoicing {
  private static final int ORDER_COUNT = 12;

  private final SimulatedCluster cluster;
  private final boolean areVersionsCompatible;
  private int version = 1;
  private int eventCount;

  SimulatedInvoicing(SimulatedCluster cluster, long seed) {
    this.cluster = cluster;
    areVersionsCompatible = seed >= SeedRanges.FIRST_COMPATIBLE_INVOICING_SEED;
  }

  /** The version never falls, because the first one would forget orders that it ignores. */
  List<LoadedProcessor> loadProcessors(int release) {
    version = Math.max(version, release);
    return InvoicingProcessors.loadProcessors(
        version, cluster.scenario.providers().getFirst().getName(), areVersionsCompatible);
  }

  /** They continue until the faults end. */
  void startRequests(SimulatedClients clients) {
    long durationMs = cluster.scenario.faultDurationMs();
    cluster.timeline.repeatWhile(cluster::hasFaults, durationMs / 40, () -> appendInvoice(clients));
    cluster.timeline.repeatWhile(cluster::hasFaults, durationMs / 60, () -> runAction(clients));
  }

  private void appendInvoice(SimulatedClients clients) {
    Timeline timeline = cluster.timeline;
    int order = timeline.random.nextInt(ORDER_COUNT);
    AppendRequest.Builder request = AppendRequest.newBuilder();
    request
        .addEventsBuilder()
        .setId("invoice-" + eventCount++)
        .setType(InvoicingProcessors.TYPE)
        .setData(InvoicingProcessors.encodeInvoice(order, timeline.drawChance(0.5)));
    clients.appendToAnyStream(request.build());
  }

  private void runAction(SimulatedClients clients) {
    Timeline timeline = cluster.timeline;
    Selector.Builder selector = Selector.newBuilder().setProcessorId(InvoicingProcessors.ID);
    if (timeline.drawChance(0.3)) {
      selector.setUntilMs(
          timeline.getWallMs() - timeline.random.nextLong(cluster.scenario.faultDurationMs() / 2));
    }
    BulkRequest.Builder request =
        BulkRequest.newBuilder()
            .setAction(
                timeline.drawChance(0.5)
                    ? BulkAction.BULK_ACTION_CANCEL
                    : BulkAction.BULK_ACTION_RERUN)
            .setSelector(selector)
            .setOperator("root")
            .setConfigurationVersion(cluster.getConfiguration().getVersion())
            .setLimit(500);
    if (areVersionsCompatible
        && cluster.isUpgraded()
        && request.getAction() == BulkAction.BULK_ACTION_RERUN) {
      request.addOverrides(RerunRules.EARLIER_OUTPUT);
    }
    clients.sendRequest(
        PartitionRequest.newBuilder()
            .setStream(timeline.drawItem(SimulatedClients.STREAMS))
            .setBulk(request),
        response -> {});
  }
}
