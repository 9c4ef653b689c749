package dev.surety.node.http.stream;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.surety.core.record.StoredJson;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.Listing;
import dev.surety.node.http.QueryParameters;
import dev.surety.node.http.Route;
import dev.surety.protocol.ListTimersRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.RoundedTime;
import dev.surety.protocol.Selector;
import dev.surety.protocol.TimerView;
import java.io.IOException;
import java.util.List;

/** Lists the timers of one stream, or of all. */
public final class TimerRoutes {
  private record TimerSource(Selector selector, boolean discarded)
      implements Listing.Source<TimerView> {
    @Override
    public String getField() {
      return "timers";
    }

    @Override
    public PartitionRequest.Builder createRequest(ByteString pageToken, int limit) {
      return PartitionRequest.newBuilder()
          .setListTimers(
              ListTimersRequest.newBuilder()
                  .setSelector(selector)
                  .setDiscarded(discarded)
                  .setPageToken(pageToken)
                  .setLimit(limit));
    }

    @Override
    public List<TimerView> getItems(PartitionResponse response) {
      return response.getTimers().getTimersList();
    }

    @Override
    public ByteString getNextPageToken(PartitionResponse response) {
      return response.getTimers().getNextPageToken();
    }

    @Override
    public String getStream(TimerView item) {
      return item.getStream();
    }

    @Override
    public void writeFields(JsonGenerator json, TimerView item) throws IOException {
      PendingTimer timer = item.getTimer();
      json.writeStringField("stream", item.getStream());
      json.writeStringField("processor", item.getProcessorId());
      json.writeStringField("name", item.getName());
      json.writeStringField(
          "due_at",
          new RoundedTime(timer.getDueAtMs(), timer.getDueAtRoundingNs()).toInstant().toString());
      json.writeStringField(
          "state", !discarded ? "pending" : timer.getOverdueAtImport() ? "overdue" : "discarded");
      Json.writeNumber(
          json, "source_offset", timer.hasOrigin(), timer.getOrigin().getSourceOffset());
      json.writeBooleanField("unconfirmed", item.getUnconfirmed());
      StoredJson.writeField(json, "data", timer.getDataJson());
    }
  }

  private final ApiContext api;

  public TimerRoutes(ApiContext api) {
    this.api = api;
  }

  public List<Route> listRoutes() {
    String[] query = {
      "discarded", "timer_name", "processor", "since", "until", "prefix", "limit", "page_token"
    };
    return List.of(
        Route.get("/v1/timers", Route.Access.READ_FILTERED, this::listTimers, query),
        Route.get("/v1/streams/{stream}/timers", Route.Access.READ, this::listTimers, query));
  }

  private void listTimers(Exchange exchange) {
    api.requireThirdVersion("timers");
    Selector selector =
        QueryParameters.parseSelector(exchange)
            .setStreamPrefix(Listing.getStreamPrefix(exchange))
            .setTimerName(exchange.getParameter("timer_name"))
            .build();
    new Listing<>(
            api,
            exchange,
            new TimerSource(selector, QueryParameters.parseFlag(exchange, "discarded")))
        .fillPage();
  }
}
