package dev.surety.core.query;

import dev.surety.core.admission.AppendAdmission;
import dev.surety.core.dispatch.Dispatcher;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.UnconfirmedTimers;
import dev.surety.core.port.LeaderLog;
import dev.surety.core.reconcile.CleanupRunner;
import dev.surety.core.reconcile.Reconciler;
import dev.surety.core.retention.TrimRunner;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.state.TrimmedException;
import dev.surety.core.stream.ReceiveApplier;
import dev.surety.core.time.CommandDeadlines;
import dev.surety.core.trace.AppendSpans;
import dev.surety.protocol.AppendResponse;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Command;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FailurePage;
import dev.surety.protocol.FailureView;
import dev.surety.protocol.GetStatisticsRequest;
import dev.surety.protocol.Limits;
import dev.surety.protocol.ListFailuresRequest;
import dev.surety.protocol.ObligationFilter;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.PartitionStatistics;
import dev.surety.protocol.ProviderStatistics;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/** Answers requests: writes through the log, and reads after a quorum has confirmed the leader. */
public final class RequestHandler {
  private static final PartitionResponse OVERLOADED =
      Responses.createError(
          ErrorCode.ERROR_CODE_OVERLOADED, "The partition has too many writes queued");

  private static final PartitionResponse EXPIRED =
      PartitionResponse.newBuilder().setError(CommandDeadlines.ERROR).build();

  private final LeaderContext context;
  private final PartitionState state;
  private final LeaderLog log;
  private final Dispatcher dispatcher;
  private final Reconciler reconciler;
  private final RecordReader records;
  private final StreamViewReader streams;
  private final ObligationQueries obligations;
  private final OutcomeReader outcomes;
  private final ErasureRequests erasures;
  private final WaitHandler waits;
  private final CleanupRunner cleanups;
  private final UnconfirmedTimers unconfirmedTimers;
  private final AppendAdmission appends;
  private final TrimRunner trims;
  private final StorageEstimator storage;
  private boolean closed;

  public RequestHandler(
      LeaderContext context,
      LeaderLog log,
      Dispatcher dispatcher,
      Reconciler reconciler,
      CleanupRunner cleanups,
      UnconfirmedTimers unconfirmedTimers,
      TrimRunner trims,
      AppendAdmission appends) {
    this.unconfirmedTimers = unconfirmedTimers;
    this.context = context;
    this.state = context.state();
    this.log = log;
    this.dispatcher = dispatcher;
    this.reconciler = reconciler;
    this.cleanups = cleanups;
    this.appends = appends;
    this.trims = trims;
    storage = new StorageEstimator(context);
    records = new RecordReader(context);
    streams = new StreamViewReader(context, dispatcher);
    obligations = new ObligationQueries(state, reconciler);
    outcomes = new OutcomeReader(context, obligations);
    erasures = new ErasureRequests(context);
    waits = new WaitHandler(context, dispatcher, obligations);
  }

  public void handleRequest(PartitionRequest request, Consumer<PartitionResponse> onReply) {
    if (ArchivedReplies.requiresConfirmation(request) && context.barrier().awaitsConfirmation()) {
      onReply.accept(ArchivedReplies.UNCONFIRMED);
      return;
    }
    Consumer<PartitionResponse> onResponse = ArchivedReplies.delayReply(context, request, onReply);
    dispatcher.selectActiveWorkers();
    if (request.getListObligations().getFilter() == ObligationFilter.OBLIGATION_FILTER_WITHHELD
        && state.hasCommitted(Rule.ERASURES)
        && state.getRestorePolicy().lossyCount() > 0) {
      // listed_at is compared with the dates of entries, so the list must follow each dated one.
      erasures.advanceLog(
          response -> {
            if (response.hasError()) {
              onResponse.accept(response);
            } else {
              log.confirmLeadership(
                  () -> answerRead(request, onResponse),
                  () -> onResponse.accept(Responses.NOT_LEADER));
            }
          });
      return;
    }
    Command.Builder command = Command.newBuilder().setStream(request.getStream());
    switch (request.getRequestCase()) {
      case APPEND -> submitAppend(request, command, onResponse);
      case OPERATOR -> {
        if (isExpired(request)) {
          onResponse.accept(EXPIRED);
        } else if (resubmitsBeforeUpgrade(request)) {
          onResponse.accept(WithheldScanner.UPGRADE_REQUIRED);
        } else {
          submitCommand(
              command.setOperator(request.getOperator()),
              request.getDeadlineMs(),
              offsets -> finishOperatorRequest(request.getStream(), request.getOperator(), offsets),
              onResponse);
        }
      }
      case ERASE -> {
        if (isExpired(request)) {
          onResponse.accept(EXPIRED);
        } else {
          erasures.eraseStream(request.getStream(), request.getErase(), onResponse);
        }
      }
      case ADVANCE_LOG -> erasures.advanceLog(onResponse);
      case LATE_EVIDENCE ->
          submitCommand(
              command.setRecordEvidence(request.getLateEvidence()),
              request.getDeadlineMs(),
              offsets -> PartitionResponse.getDefaultInstance(),
              onResponse);
      case READ,
          LIST_OBLIGATIONS,
          GET_OBLIGATION,
          GET_STREAM,
          LIST_FAILURES,
          LIST_STREAMS,
          LIST_TIMERS,
          BULK,
          READ_OUTCOMES,
          GET_ERASURE,
          LIST_ERASURES,
          GET_STATISTICS ->
          log.confirmLeadership(
              () -> answerRead(request, onResponse), () -> onResponse.accept(Responses.NOT_LEADER));
      case WAIT -> waits.startWait(request.getStream(), request.getWait(), onResponse);
      case REQUEST_NOT_SET ->
          onResponse.accept(
              Responses.createError(ErrorCode.ERROR_CODE_INVALID, "request: unknown kind"));
    }
  }

  public void markStream(String stream) {
    records.markStream(stream);
    waits.markStream(stream);
  }

  public void answerWaiters() {
    records.answerWaiters();
    waits.answerWaits();
  }

  public void close() {
    closed = true;
    records.close();
    waits.close();
    streams.close();
  }

  /** The rules of earlier feature versions would send the copy without a denial. */
  private boolean resubmitsBeforeUpgrade(PartitionRequest request) {
    if (!request.getOperator().hasResubmitOffset() || state.hasCommitted(Rule.WITHHELD_WORK)) {
      return false;
    }
    StreamRecord record =
        state.log.findStoredRecord(
            new StreamKeys(request.getStream()), request.getOperator().getResubmitOffset());
    return record != null && state.getRestorePolicy().predatesLoss(record.getRecoveryCount());
  }

  private boolean isExpired(PartitionRequest request) {
    return CommandDeadlines.hasPassed(request.getDeadlineMs(), context.ports().clock());
  }

  private void submitAppend(
      PartitionRequest request, Command.Builder command, Consumer<PartitionResponse> onResponse) {
    if (request.getAppend().hasSent() && !state.hasCommitted(Rule.SENT_EVENTS)) {
      onResponse.accept(Responses.NOT_LEADER); // The sender repeats it after the upgrade.
      return;
    }
    if (request.getAppend().getKeepsTimers() && !state.hasCommitted(Rule.IMPORTED_TIMERS)) {
      onResponse.accept(
          Responses.createError(
              ErrorCode.ERROR_CODE_UNAVAILABLE,
              "The partition has not committed feature version 3 yet"));
      return;
    }
    AppendSpans spans = AppendSpans.startSpans(context.ports(), state, request);
    submitCommand(
        command.setAppend(spans == null ? request.getAppend() : spans.getAppend()),
        request.getDeadlineMs(),
        offsets -> {
          if (spans != null) {
            spans.exportSpans(offsets);
          }
          return finishAppend(request, offsets);
        },
        request.getAppend().hasSent()
            ? response -> onResponse.accept(finishSentBatch(request, response))
            : onResponse);
  }

  private void submitCommand(
      Command.Builder command,
      long deadlineMs,
      Function<List<Long>, PartitionResponse> createResponse,
      Consumer<PartitionResponse> onResponse) {
    if (!command.hasAppend() && context.batcher().isOverloaded()) {
      onResponse.accept(OVERLOADED);
      return;
    }
    Consumer<CommandResult> onResult =
        result ->
            onResponse.accept(
                switch (result) {
                  case CommandResult.Applied applied -> createResponse.apply(applied.offsets());
                  case CommandResult.Rejected rejected ->
                      Responses.createError(rejected.code(), rejected.message());
                  case CommandResult.AttemptStarted started ->
                      throw new IllegalStateException("A request caused " + started);
                });
    if (command.hasAppend()) {
      appends.submitAppend(
          command,
          onResult,
          error -> onResponse.accept(PartitionResponse.newBuilder().setError(error).build()));
    } else if (command.getOperator().hasRepinOffset()) {
      reconciler.getRepinGate().submitRepin(command, onResult);
    } else if (command.getOperator().hasResolve()) {
      reconciler.getResolutionGate().submitResolution(command, deadlineMs, onResult);
    } else {
      context.batcher().submit(command, onResult);
    }
  }

  private void answerRead(PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    try {
      runRead(request, onResponse);
    } catch (TrimmedException e) {
      onResponse.accept(Responses.createError(e));
    }
  }

  private void runRead(PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    var keys = new StreamKeys(request.getStream());
    if (closed) {
      onResponse.accept(Responses.NOT_LEADER);
    } else if (isExpired(request)) {
      onResponse.accept(EXPIRED);
    } else if (request.hasGetErasure()) {
      onResponse.accept(erasures.getErasure(request.getStream()));
    } else if (request.hasListErasures()) {
      onResponse.accept(erasures.listErasures(request.getListErasures()));
    } else if (state.getErasures().isErased(request.getStream())) {
      onResponse.accept(Responses.ERASED);
    } else if (request.hasRead()) {
      records.readRecords(keys, request.getRead(), onResponse);
    } else if (request.hasListObligations()) {
      onResponse.accept(obligations.listObligations(keys, request.getListObligations()));
    } else if (request.hasGetObligation()) {
      onResponse.accept(obligations.getObligation(keys, request.getGetObligation().getOffset()));
    } else if (request.hasGetStream()) {
      streams.readStream(keys, request.getGetStream(), onResponse);
    } else if (request.hasBulk()) {
      if (request.getBulk().getAction() == BulkAction.BULK_ACTION_CONFIRM_TIMERS) {
        unconfirmedTimers.requestRecount();
      }
      new BulkOperation(context, dispatcher, request.getBulk(), onResponse).runPage(keys);
    } else if (request.hasListStreams()) {
      onResponse.accept(StreamLister.listStreams(state, request.getListStreams()));
    } else if (request.hasListTimers()) {
      onResponse.accept(TimerLister.listTimers(state, keys, request.getListTimers()));
    } else if (request.hasReadOutcomes()) {
      onResponse.accept(outcomes.readOutcomes(request.getReadOutcomes()));
    } else if (request.hasListFailures()) {
      onResponse.accept(listFailures(keys, request.getListFailures()));
    } else {
      onResponse.accept(getStatistics(request.getGetStatistics()));
    }
  }

  private PartitionResponse finishAppend(PartitionRequest request, List<Long> offsets) {
    context
        .usage()
        .recordAppend(request.getStream(), offsets.size(), request.getAppend().getSerializedSize());
    return PartitionResponse.newBuilder()
        .setAppend(AppendResponse.newBuilder().addAllOffsets(offsets))
        .build();
  }

  /** The events can have arrived before an erasure, without an answer. */
  private PartitionResponse finishSentBatch(PartitionRequest request, PartitionResponse response) {
    if (response.getError().getCode() != ErrorCode.ERROR_CODE_ERASED) {
      return response;
    }
    List<Long> offsets =
        ReceiveApplier.listReceivedOffsets(
            state, new StreamKeys(request.getStream()), request.getAppend().getSent());
    return offsets.isEmpty()
        ? Responses.createError(ErrorCode.ERROR_CODE_UNDELIVERABLE, "The stream is erased")
        : PartitionResponse.newBuilder()
            .setAppend(AppendResponse.newBuilder().addAllOffsets(offsets))
            .build();
  }

  /** Describes the obligation that an operator acted on, or else the stream. */
  private PartitionResponse finishOperatorRequest(
      String stream, OperatorRequest request, List<Long> offsets) {
    if (state.getErasures().isErased(stream)) {
      return Responses.ERASED; // By a later command of the same entry.
    }
    if (request.hasSkip()) {
      dispatcher.reviewParkedHost(stream, request.getSkip().getProcessorId());
    }
    var keys = new StreamKeys(stream);
    return offsets.isEmpty()
        ? streams.readHead(keys)
        : obligations.getObligation(keys, offsets.getFirst());
  }

  private PartitionResponse listFailures(StreamKeys keys, ListFailuresRequest request) {
    var entries =
        state.scan(
            ObligationQueries.createPrefix(keys, Table.FAILURES),
            Responses.parsePageToken(request.getPageToken()),
            Math.clamp(request.getLimit(), 1, Limits.MAX_PAGE_SIZE / 10),
            OffsetValue.parser());
    FailurePage.Builder page =
        FailurePage.newBuilder().setNextPageToken(Responses.createPageToken(entries.nextKey()));
    for (var entry : entries.entries()) {
      String stream = StreamKeys.parseStream(entry.key());
      String processorId = StreamKeys.parseScope(entry.key());
      Checkpoint checkpoint =
          Objects.requireNonNull(state.findCheckpoint(new StreamKeys(stream), processorId));
      page.addFailures(
          FailureView.newBuilder()
              .setStream(stream)
              .setProcessorId(processorId)
              .setFailure(checkpoint.getFailure()));
    }
    return PartitionResponse.newBuilder().setFailures(page).build();
  }

  private PartitionResponse getStatistics(GetStatisticsRequest request) {
    var behindScanner = dispatcher.getScanner();
    var finder = reconciler.getFinder();
    PartitionStatistics.Builder statistics =
        PartitionStatistics.newBuilder()
            .setBehindHostCount(dispatcher.getBehindHostCount())
            .setParkedHostCount(dispatcher.getParkedHostCount())
            .setUndeclaredEventCount(state.getUndeclaredEventCount())
            .setConfigurationVersion(state.getConfiguration().getVersion())
            .setUnconfirmedTimerCount(unconfirmedTimers.getCount())
            .setRecovered(
                behindScanner.isFirstPassComplete()
                    && finder.isRecovered()
                    && unconfirmedTimers.isCounted())
            .setRecoveryReadCount(
                behindScanner.getFirstPassReadCount() + finder.getRecoveryReadCount());
    dispatcher.addStatistics(statistics);
    statistics.setRetention(trims.getStatistics());
    if (request.getIncludesStorage()) {
      statistics.setStorage(storage.getEstimate());
    }
    context.usage().addStatistics(request, statistics);
    erasures.removeErasedStreams(statistics);
    state
        .getProviderCounts()
        .forEach(
            (name, counts) -> {
              ProviderStatistics.Builder provider =
                  ProviderStatistics.newBuilder()
                      .setCounts(counts)
                      .setFailingCleanupCount(cleanups.countFailures(name));
              reconciler.addStatistics(name, provider);
              statistics.putProviders(name, provider.build());
            });
    return PartitionResponse.newBuilder().setStatistics(statistics).build();
  }
}
