package dev.surety.simulation.cluster;

import com.google.protobuf.ByteString;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.Selector;
import dev.surety.protocol.StreamRecord;
import java.util.List;

/** An operator who pauses, rolls back, cancels, resolves, resubmits and reruns, in any order. */
record SimulatedReruns(SimulatedCluster cluster, SimulatedClients clients) {
  private static final long VALIDITY_MS = 1_000;

  void runAction() {
    Timeline timeline = cluster.timeline;
    String stream = timeline.drawItem(SimulatedClients.STREAMS);
    switch (timeline.random.nextInt(10)) {
      case 0 -> cluster.setProcessorPaused(timeline.drawChance(0.3));
      case 1 -> cluster.deployRelease(timeline.random.nextInt(1, SimulatedProcessors.LAST_RELEASE));
      case 2, 3 -> sendPage(stream, BulkAction.BULK_ACTION_CANCEL, ByteString.EMPTY);
      case 4, 5, 6 -> sendPage(stream, BulkAction.BULK_ACTION_RERUN, ByteString.EMPTY);
      default -> resubmitObligations(stream);
    }
  }

  private void sendPage(String stream, BulkAction action, ByteString pageToken) {
    BulkRequest.Builder request =
        BulkRequest.newBuilder()
            .setAction(action)
            .setSelector(Selector.newBuilder().setProcessorId(SimulatedProcessors.MAIN_ID))
            .addAllOverrides(cluster.listRerunOverrides())
            .setOperator("root")
            .setConfigurationVersion(cluster.getConfiguration().getVersion())
            .setPageToken(pageToken)
            .setLimit(cluster.timeline.drawItem(List.of(1, 3, 100)));
    PartitionRequest.Builder page =
        PartitionRequest.newBuilder().setStream(stream).setBulk(request);
    if (cluster.timeline.drawChance(0.1)) {
      scheduleLateCopy(page.clone());
    }
    clients.sendRequest(
        page,
        response -> {
          if (cluster.hasFaults() && !response.getBulk().getNextPageToken().isEmpty()) {
            sendPage(stream, action, response.getBulk().getNextPageToken());
          }
        });
  }

  /** A paused node forwards {@code page} after its deadline, by more than the clocks can err. */
  private void scheduleLateCopy(PartitionRequest.Builder page) {
    Timeline timeline = cluster.timeline;
    page.setDeadlineMs(timeline.getWallMs() + VALIDITY_MS);
    timeline.schedule(
        (VALIDITY_MS + ClockFaults.MAX_UNDECIDED_OFFSET_MS + 1_000) * Timeline.NS_PER_MS,
        () -> {
          if (cluster.nodes.stream().allMatch(node -> node.getProcess().clock.isConfirmed())) {
            clients.sendRequest(
                page,
                response ->
                    PromiseChecker.require(!response.hasBulk(), "late command is applied", page));
          }
        });
  }

  /** Where effects are compared by their work, no unknown outcome is resubmitted unchecked. */
  private boolean mayRepeatWork(String stream, ObligationSettled settled) {
    return cluster.restoresCopies
        && settled.getOutcome().getCause() == Cause.CAUSE_OUTCOME_UNKNOWN
        && !cluster.checker.restores.isOld(stream, settled.getObligationOffset());
  }

  private void denyOldObligations(String stream) {
    SimulatedRestoreOperator operator = cluster.restore.getOperator();
    List<StreamRecord> records = cluster.checker.getRecords(stream);
    for (int index = 0; operator != null && index < records.size(); index++) {
      long offset = records.get(index).getObligationSettled().getObligationOffset();
      if (records.get(index).hasObligationSettled()
          && cluster.checker.restores.isOld(stream, offset)
          && cluster.timeline.drawChance(0.5)) {
        operator.denyIfAbsent(stream, offset);
      }
    }
  }

  private void resubmitObligations(String stream) {
    denyOldObligations(stream);
    for (StreamRecord record : cluster.checker.getRecords(stream)) {
      if (record.hasObligationSettled()
          && !InvoicingProcessors.isOwner(record.getObligationSettled().getProcessorId())
          && cluster.timeline.drawChance(0.3)
          && !mayRepeatWork(stream, record.getObligationSettled())) {
        clients.sendRequest(
            PartitionRequest.newBuilder()
                .setStream(stream)
                .setOperator(
                    OperatorRequest.newBuilder()
                        .setOperator("root")
                        .setResubmitOffset(record.getObligationSettled().getObligationOffset())),
            response -> {});
      } else if (record.getObligationSettled().getOutcome().getCause()
          == Cause.CAUSE_OUTCOME_UNKNOWN) {
        reviewUnknownOutcome(stream, record.getObligationSettled().getObligationOffset());
      }
    }
  }

  /** The operator reports an effect that the provider shows, and otherwise gives up. */
  private void reviewUnknownOutcome(String stream, long offset) {
    OperatorRequest.Builder request = OperatorRequest.newBuilder().setOperator("root");
    if (cluster.checker.obligations.hasEffect(new ObligationId(stream, offset))) {
      request
          .getResolveBuilder()
          .setOffset(offset)
          .getOutcomeBuilder()
          .setKind(OutcomeKind.OUTCOME_KIND_FULFILLED);
    } else {
      request.setDismissOffset(offset);
    }
    clients.sendRequest(
        PartitionRequest.newBuilder().setStream(stream).setOperator(request), response -> {});
  }
}
