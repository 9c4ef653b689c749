package dev.surety.node.http.stream;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.QueryParameters;
import dev.surety.node.http.event.Refusals;
import dev.surety.node.http.obligation.ObligationJson;
import dev.surety.protocol.AppendResponse;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.ListObligationsRequest;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.StreamHash;
import dev.surety.protocol.TokenScope;
import dev.surety.protocol.WaitRequest;
import dev.surety.protocol.WaitResponse;
import dev.surety.protocol.WaitStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An append that is answered once its events are processed or settled. After they are stored, the
 * status is 200 whatever becomes of the wait, because an error would deny that.
 */
final class AppendWait {
  private final ApiContext api;
  private final WaitSlots slots;
  private final Exchange exchange;
  private final boolean settled;
  private final boolean imported;
  private final int timeoutMs;
  private List<Long> offsets = List.of();

  private AppendWait(
      ApiContext api, WaitSlots slots, Exchange exchange, boolean settled, int timeoutMs) {
    this.api = api;
    this.slots = slots;
    this.exchange = exchange;
    this.settled = settled;
    this.timeoutMs = timeoutMs;
    imported = QueryParameters.parseFlag(exchange, "import");
  }

  /** Returns null if the request does not wait. */
  static @Nullable AppendWait parseWait(ApiContext api, WaitSlots slots, Exchange exchange) {
    String condition = QueryParameters.getNonEmpty(exchange, "wait");
    int timeoutMs = WaitSlots.parseTimeoutMs(exchange, "wait");
    if (condition.isEmpty()) {
      return null;
    }
    boolean settled = condition.equals("settled");
    if (!settled && !condition.equals("processed")) {
      throw Refusals.createUnexpected("wait", "processed or settled", condition);
    }
    if (settled && !exchange.getPrincipal().hasScope(TokenScope.TOKEN_SCOPE_READ)) {
      throw new ApiException(
          403, "wait: settled returns outcomes, so the token also needs the scope read");
    }
    api.requireThirdVersion("wait");
    return new AppendWait(api, slots, exchange, settled, timeoutMs);
  }

  /** Calls {@code append} only if the request may wait, so that a refusal stores nothing. */
  void appendAndWait(int eventCount, Supplier<CompletableFuture<AppendResponse>> append) {
    WaitSlots.Slot slot = slots.reserveSlot(exchange, eventCount);
    exchange.whenComplete(
        append
            .get()
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    exchange.getEventLoop().execute(slot::close);
                  }
                }),
        response -> startWait(slot, response.getOffsetsList()));
  }

  private void startWait(WaitSlots.Slot slot, List<Long> storedOffsets) {
    offsets = storedOffsets;
    if (offsets.isEmpty()) {
      slot.close();
      sendResult(
          WaitResponse.newBuilder().setStatus(WaitStatus.WAIT_STATUS_COMPLETE).build(), List.of());
      return;
    }
    WaitRequest.Builder wait = WaitRequest.newBuilder().setSettled(settled).setTimeoutMs(timeoutMs);
    offsets.stream()
        .mapToLong(Long::longValue)
        .sorted()
        .forEach(
            offset -> {
              int last = wait.getOffsetRangesCount() - 1;
              if (last >= 0 && offset <= wait.getOffsetRanges(last)) {
                wait.setOffsetRanges(last, offset + 1);
              } else {
                wait.addOffsetRanges(offset).addOffsetRanges(offset + 1);
              }
            });
    exchange.whenComplete(slots.runWait(exchange, slot, wait), this::readOutcomes);
  }

  /** Reads the outcomes that did not fit into the leader's response. */
  private void readOutcomes(PartitionResponse response) {
    WaitResponse wait = response.getWait();
    if (response.hasError()) {
      boolean isErased = response.getError().getCode() == ErrorCode.ERROR_CODE_ERASED;
      sendFailure(isErased ? "unknown" : "unavailable", response.getError().getMessage());
    } else if (wait.getStatus() == WaitStatus.WAIT_STATUS_UNKNOWN) {
      sendFailure(
          "unknown",
          "The stream no longer has the records that show what these events have caused");
    } else if (wait.getUnreadRecordCount() > 0) {
      sendFailure(
          "unavailable",
          "The timeout ended with %d later records of the stream unread. Repeat the append with a longer timeout"
              .formatted(wait.getUnreadRecordCount()));
    } else if (wait.getOutcomesCount() == wait.getSettledOffsetsCount()) {
      sendResult(wait, wait.getOutcomesList());
    } else {
      PartitionRequest request =
          PartitionRequest.newBuilder()
              .setStream(exchange.getStream())
              .setListObligations(
                  ListObligationsRequest.newBuilder()
                      .addAllOffsets(wait.getSettledOffsetsList())
                      .setLimit(wait.getSettledOffsetsCount()))
              .build();
      int partition =
          StreamHash.getPartition(exchange.getStream(), api.backend().router().getPartitionCount());
      exchange.whenComplete(
          api.pages()
              .readPage(partition, request)
              .thenApply(page -> page.getObligations().getObligationsList())
              .exceptionally(_ -> wait.getOutcomesList()),
          outcomes ->
              sendResult(
                  wait,
                  api.responseBudget().canReserve(exchange, estimateBytes(outcomes))
                      ? outcomes
                      : wait.getOutcomesList()));
    }
  }

  private void sendResult(WaitResponse wait, List<ObligationView> outcomes) {
    try {
      exchange.requireValidToken();
    } catch (ApiException e) {
      sendFailure("unavailable", String.valueOf(e.getMessage()));
      return;
    }
    String status =
        wait.getStatus() != WaitStatus.WAIT_STATUS_COMPLETE
            ? "timed_out"
            : settled ? "settled" : "processed";
    Json.Content fields =
        json -> {
          writeStatus(json, status);

          Json.writeStrings(json, "pending_processors", wait.getPendingProcessorIdsList());
          if (settled) {
            json.writeNumberField("open_obligation_count", wait.getOpenObligationCount());
            json.writeNumberField("outcome_count", wait.getOutcomeCount());
            Json.writeObjects(json, "outcomes", outcomes, ObligationJson::writeObligation);
          }
          if (imported) {
            json.writeNumberField("discarded_timer_count", wait.getDiscardedTimerCount());
            json.writeNumberField("overdue_timer_count", wait.getOverdueTimerCount());
          }
        };
    long byteCount = estimateBytes(outcomes);
    if (byteCount < Exchange.LARGE_BODY_BYTES) {
      exchange.sendJson(fields);
    } else {
      exchange.sendChangesPage(byteCount, fields);
    }
  }

  private void sendFailure(String status, String detail) {
    exchange.sendJson(
        json -> {
          writeStatus(json, status);
          json.writeStringField("wait_detail", detail);
        });
  }

  private void writeStatus(JsonGenerator json, String status) throws IOException {
    json.writeArrayFieldStart("offsets");
    for (long offset : offsets) {
      json.writeNumber(offset);
    }
    json.writeEndArray();
    json.writeStringField("wait_status", status);
  }

  private static long estimateBytes(List<ObligationView> outcomes) {
    return outcomes.stream().mapToLong(view -> 1024L + view.getSerializedSize()).sum();
  }
}
