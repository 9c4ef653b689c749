package dev.surety.core.query;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.Erasures;
import dev.surety.protocol.Command;
import dev.surety.protocol.EraseRequest;
import dev.surety.protocol.Erasure;
import dev.surety.protocol.ErasureIds;
import dev.surety.protocol.ErasurePage;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.ListErasuresRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.PartitionStatistics;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamUsage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Erases streams, and reads their tombstones. */
final class ErasureRequests {
  private static final int MAX_PAGE_SIZE = 1024;

  private static final PartitionResponse UPGRADE_REQUIRED =
      Responses.createError(
          ErrorCode.ERROR_CODE_CONFLICT,
          "An erasure needs feature version 3. Finish upgrading the nodes");

  private final LeaderContext context;
  private final Erasures erasures;

  ErasureRequests(LeaderContext context) {
    this.context = context;
    erasures = context.state().getErasures();
  }

  /** A repetition gets the first erasure's tombstone. */
  void eraseStream(String stream, EraseRequest request, Consumer<PartitionResponse> onResponse) {
    submitCommand(
        Command.newBuilder().setStream(stream).setErase(request),
        () -> getErasure(stream),
        onResponse);
  }

  void advanceLog(Consumer<PartitionResponse> onResponse) {
    submitCommand(
        Command.newBuilder().setErased(true), PartitionResponse::getDefaultInstance, onResponse);
  }

  PartitionResponse getErasure(String stream) {
    Erasure erasure = erasures.findErasure(ErasureIds.computeId(stream));
    return erasure == null
        ? Responses.createError(ErrorCode.ERROR_CODE_NOT_FOUND, "stream: it is not erased")
        : PartitionResponse.newBuilder().setErasure(erasure).build();
  }

  PartitionResponse listErasures(ListErasuresRequest request) {
    int limit = Math.clamp(request.getLimit(), 1, MAX_PAGE_SIZE);
    long count = erasures.getProgress().getErasedCount();
    long firstNumber =
        request.getFromNumber() > 0 ? request.getFromNumber() : Math.max(1, count - limit + 1);
    ErasurePage.Builder page =
        ErasurePage.newBuilder().addAllErasures(erasures.listErasures(firstNumber, limit));
    return PartitionResponse.newBuilder().setErasures(page).build();
  }

  void removeErasedStreams(PartitionStatistics.Builder statistics) {
    List<StreamUsage> usages =
        statistics.getTopStreamsList().stream()
            .filter(usage -> !erasures.isErased(usage.getStream()))
            .toList();
    statistics.clearTopStreams().addAllTopStreams(usages);
  }

  private void submitCommand(
      Command.Builder command,
      Supplier<PartitionResponse> createResponse,
      Consumer<PartitionResponse> onResponse) {
    if (!context.state().hasCommitted(Rule.ERASURES)) {
      onResponse.accept(UPGRADE_REQUIRED);
      return;
    }
    context
        .batcher()
        .submit(
            command,
            result ->
                onResponse.accept(
                    result instanceof CommandResult.Rejected rejected
                            && !rejected.equals(CommandResult.ERASED)
                        ? Responses.createError(rejected.code(), rejected.message())
                        : createResponse.get()));
  }
}
