package dev.surety.simulation.cluster;

import com.google.protobuf.ByteString;
import dev.surety.core.rerun.ResubmitRules;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.ResolveDoubt;
import dev.surety.protocol.Selector;
import dev.surety.protocol.StreamHash;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An operator who follows docs/guides/operations.md after a restore, reads the providers' logs, and
 * tells the truth.
 */
record SimulatedRestoreOperator(SimulatedCluster cluster, SimulatedClients clients) {
  private static final Outcome DENIAL =
      Outcome.newBuilder()
          .setKind(OutcomeKind.OUTCOME_KIND_EXPIRED)
          .setCause(Cause.CAUSE_CANCELLED)
          .build();
  private static final Outcome FULFILMENT =
      Outcome.newBuilder().setKind(OutcomeKind.OUTCOME_KIND_FULFILLED).build();

  /** Requires that the providers have finished every request of the lost history. */
  void reviewStream(String stream) {
    if (getState(stream).getConfiguration().getRecoveryCount()
            < cluster.getConfiguration().getRecoveryCount()
        || cluster.checker.isErased(stream)) {
      return;
    }
    confirmTimers(stream);
    List<Long> undecided =
        listWithheld(stream).stream().filter(offset -> !isDenied(stream, offset)).toList();
    // A selection also covers what is withheld by the time that the request arrives.
    if (cluster.deniesListedWork) {
      denyListedWork(stream, undecided);
    } else if (cluster.sendsEvents()) {
      // A resubmit in another stream can add to that at any time.
      undecided.forEach(offset -> reportFinding(stream, offset));
    } else if (!undecided.isEmpty()
        && !mayWithholdMore(stream)
        && undecided.stream().allMatch(offset -> isAbsent(getRecorded(stream, offset)))) {
      sendPage(stream, createRequest(BulkAction.BULK_ACTION_RESOLVE).setFinding(DENIAL));
    } else {
      undecided.stream()
          .filter(offset -> !isAbsent(getRecorded(stream, offset)) || cluster.drawFault(0.2))
          .forEach(offset -> reportFinding(stream, offset));
    }
    if (listWithheld(stream).stream().anyMatch(offset -> mayResubmit(stream, offset))) {
      // The clients keep using their lanes, and the operator accepts that.
      sendPage(stream, createRequest(BulkAction.BULK_ACTION_RESUBMIT).setIncludesOvertaken(true));
    }
  }

  /** Reports each exception, and then denies the rest in bulk, up to the time of the listing. */
  private void denyListedWork(String stream, List<Long> undecided) {
    List<Long> exceptions =
        undecided.stream().filter(offset -> !isAbsent(getRecorded(stream, offset))).toList();
    exceptions.forEach(offset -> reportFinding(stream, offset));
    // The listing reads the committed state, which must have every entry with an earlier date.
    SimulatedLog log = cluster.logs.get(StreamHash.getPartition(stream, Scenario.PARTITION_COUNT));
    if (undecided.isEmpty() || !exceptions.isEmpty() || log.hasUncommittedEntry()) {
      return;
    }
    // listed_at must not be ahead of the cluster's clock, whatever step follows.
    long listedAtMs =
        cluster.timeline.getWallMs()
            - cluster.scenario.maxClockOffsetMs()
            - TimeChecker.TOLERANCE_MS;
    sendPage(
        stream,
        createRequest(BulkAction.BULK_ACTION_RESOLVE).setFinding(DENIAL).setListedAtMs(listedAtMs));
  }

  /** Whether each withheld obligation is resubmitted, or has a reason to stay denied. */
  boolean hasFinished(String stream) {
    return listWithheld(stream).stream()
        .allMatch(offset -> isDenied(stream, offset) && !mayResubmit(stream, offset));
  }

  /** Denies the settled obligation at {@code offset}, if that is true. */
  void denyIfAbsent(String stream, long offset) {
    if (!cluster.checker.isErased(stream)
        && !getState(stream).log.isTrimmed(new StreamKeys(stream), offset)
        && isAbsent(getRecorded(stream, offset))) {
      reportFinding(stream, offset);
    }
  }

  /**
   * Dismisses it if other work has taken its key, or a lost rerun has replaced its event's output.
   */
  private void reportFinding(String stream, long offset) {
    ObligationRecorded recorded = getRecorded(stream, offset);
    OperatorRequest.Builder request = OperatorRequest.newBuilder().setOperator("root");
    boolean isApplied = cluster.checker.restores.hasApplied(recorded.getRequest().getTag());
    if (isApplied || isAbsent(recorded)) {
      request.setResolve(
          ResolveDoubt.newBuilder().setOffset(offset).setOutcome(isApplied ? FULFILMENT : DENIAL));
    } else {
      request.setDismissOffset(offset);
    }
    clients.sendRequest(
        PartitionRequest.newBuilder().setStream(stream).setOperator(request), response -> {});
  }

  private void confirmTimers(String stream) {
    var timers =
        getState(stream)
            .scan(new StreamKeys(stream).createKey(Table.TIMERS), null, 8, PendingTimer.parser());
    for (var timer : timers.entries()) {
      if (cluster.checker.restores.isOld(stream, timer.value().getOrigin().getSourceOffset())
          && !cluster.checker.restores.hasFired(timer.value().getEventId())
          && cluster.timeline.drawChance(0.5)) {
        Selector.Builder selector =
            Selector.newBuilder()
                .setProcessorId(StreamKeys.parseScope(timer.key()))
                .setTimerName(StreamKeys.parseName(timer.key()));
        sendPage(
            stream, createRequest(BulkAction.BULK_ACTION_CONFIRM_TIMERS).setSelector(selector));
      }
    }
  }

  private boolean isAbsent(ObligationRecorded recorded) {
    return !cluster.checker.restores.hasApplied(recorded.getRequest().getTag())
        && !cluster.checker.restores.hasEffectUnderKey(recorded.getIdempotencyKey())
        && !cluster.checker.reruns.hasEffectOfOtherRun(recorded);
  }

  private boolean isDenied(String stream, long offset) {
    return cluster.checker.restores.isDenied(new ObligationId(stream, offset));
  }

  private boolean mayResubmit(String stream, long offset) {
    ObligationRecorded recorded = getRecorded(stream, offset);
    return isDenied(stream, offset)
        && recorded.getRestoreMark().getWithdrawalCause() == Cause.CAUSE_NONE
        && (!recorded.hasExpiresAtMs() || recorded.getExpiresAtMs() > cluster.timeline.getWallMs())
        && new ResubmitRules(getState(stream), stream).findRefusal(offset) == null;
  }

  private boolean mayWithholdMore(String stream) {
    PartitionState state = getState(stream);
    var keys = new StreamKeys(stream);
    return state.getBackfill() != null
        || state.getConfiguration().getVersion() < cluster.getConfiguration().getVersion()
        || state.getHead(keys).getCheckpointsList().stream().anyMatch(state::isBehind)
        || !state
            .scan(keys.createKey(Table.TIMERS), null, 100, PendingTimer.parser())
            .entries()
            .isEmpty()
        || IntStream.range(0, cluster.checker.getRecords(stream).size())
            .filter(offset -> cluster.checker.restores.isOld(stream, offset))
            .anyMatch(offset -> state.findOpenObligation(keys, offset) != null);
  }

  private List<Long> listWithheld(String stream) {
    return getState(stream)
        .store
        .scanAll(new StreamKeys(stream).createKey(Table.WITHHELD), OffsetValue.parser())
        .stream()
        .map(entry -> StreamKeys.parseOffset(entry.key()))
        .toList();
  }

  private BulkRequest.Builder createRequest(BulkAction action) {
    return BulkRequest.newBuilder()
        .setAction(action)
        .setOperator("root")
        .setConfigurationVersion(cluster.getConfiguration().getVersion())
        .setLimit(cluster.timeline.drawItem(List.of(1, 3, 100)));
  }

  private void sendPage(String stream, BulkRequest.Builder request) {
    clients.sendRequest(
        PartitionRequest.newBuilder().setStream(stream).setBulk(request),
        response -> {
          if (request.hasListedAtMs()) {
            response.getBulk().getItemsList().forEach(item -> countBulkDenial(item.getRefusal()));
          }
          ByteString token = response.getBulk().getNextPageToken();
          if (!token.isEmpty()) {
            sendPage(stream, request.clone().setPageToken(token));
          }
        });
  }

  private void countBulkDenial(String refusal) {
    String name = "sent/bulk_denial/" + (refusal.isEmpty() ? "accepted" : refusal);
    cluster.checker.sentEvents.counts.merge(name, 1L, Long::sum);
  }

  private ObligationRecorded getRecorded(String stream, long offset) {
    return getState(stream).log.getRecord(new StreamKeys(stream), offset).getObligationRecorded();
  }

  private PartitionState getState(String stream) {
    return cluster.checker.getState(stream);
  }
}
