package dev.surety.node.http.stream;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.core.share.UsageFigure;
import dev.surety.core.share.UsageMeter;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ClusterStatistics;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.Listing;
import dev.surety.node.http.Route;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.StreamUsage;
import java.io.IOException;
import java.util.Locale;

/** Lists the streams that use the most. */
public final class UsageRoute {
  private static final int DEFAULT_LIMIT = 10;

  private final ApiContext api;

  public UsageRoute(ApiContext api) {
    this.api = api;
  }

  public Route createRoute() {
    return Route.get(
        "/v1/usage", Route.Access.READ_FILTERED, this::getUsage, "by", "prefix", "limit");
  }

  private void getUsage(Exchange exchange) {
    UsageFigure figure = parseFigure(exchange.getParameter("by"));
    String prefix = Listing.getStreamPrefix(exchange);
    int limit = (int) exchange.getLong("limit", DEFAULT_LIMIT, 1, UsageMeter.MAX_RANKED_COUNT);
    // The total includes other streams than the token's.
    boolean showsTotal = exchange.getPrincipal().streamPrefix().isEmpty();
    exchange.sendJson(
        ClusterStatistics.collectStatistics(api, limit, prefix),
        (json, statistics) -> {
          Json.writeObjects(
              json,
              "streams",
              statistics.listHeaviestStreams(figure, limit),
              (item, usage) -> {
                item.writeStringField("stream", usage.getStream());
                writeRates(item, usage);
              });
          Json.writeObject(
              json, "total", showsTotal, statistics.sumUsage(), UsageRoute::writeRates);
          json.writeBooleanField("complete", statistics.hasCompleteUsage());
        });
  }

  private static UsageFigure parseFigure(String name) {
    for (UsageFigure figure : UsageFigure.values()) {
      if (name.isEmpty() || figure.name().toLowerCase(Locale.ROOT).equals(name)) {
        return figure;
      }
    }
    throw Refusals.createUnexpected("by", "events, bytes, processing or calls", name);
  }

  private static void writeRates(JsonGenerator json, StreamUsage usage) throws IOException {
    for (UsageFigure figure : UsageFigure.values()) {
      json.writeNumberField(figure.getRateName(), Math.round(figure.getRate(usage) * 1e6) / 1e6);
    }
  }
}
