package dev.surety.node.http.obligation;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.EnumNames;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Listing;
import dev.surety.node.http.QueryParameters;
import dev.surety.node.http.RequestFields;
import dev.surety.node.http.Route;
import dev.surety.node.http.Route.Access;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.Cause;
import dev.surety.protocol.GetObligationRequest;
import dev.surety.protocol.Limits;
import dev.surety.protocol.ListObligationsRequest;
import dev.surety.protocol.ObligationFilter;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ResolveDoubt;
import dev.surety.protocol.Selector;
import java.io.IOException;
import java.util.List;

/** Lists and explains obligations, and takes an operator's decisions about them. */
public final class ObligationRoutes {
  static final List<String> FINDING_FIELDS =
      List.of("outcome", "result", "cause", "reason", "comment");

  private static final String PATH = "/v1/obligations/{obligation}";
  private static final List<ObligationFilter> FILTERS =
      List.of(
          ObligationFilter.OBLIGATION_FILTER_OPEN,
          ObligationFilter.OBLIGATION_FILTER_IN_DOUBT,
          ObligationFilter.OBLIGATION_FILTER_OUTCOME_UNKNOWN,
          ObligationFilter.OBLIGATION_FILTER_WITHHELD,
          ObligationFilter.OBLIGATION_FILTER_DENIED,
          ObligationFilter.OBLIGATION_FILTER_SETTLED,
          ObligationFilter.OBLIGATION_FILTER_ALL);

  private record ObligationSource(ObligationFilter filter, Selector selector)
      implements Listing.Source<ObligationView> {
    @Override
    public String getField() {
      return "obligations";
    }

    @Override
    public PartitionRequest.Builder createRequest(ByteString pageToken, int limit) {
      return PartitionRequest.newBuilder()
          .setListObligations(
              ListObligationsRequest.newBuilder()
                  .setFilter(filter)
                  .setProvider(selector.getProvider())
                  .setSelector(selector)
                  .setPageToken(pageToken)
                  .setLimit(limit));
    }

    @Override
    public List<ObligationView> getItems(PartitionResponse response) {
      return response.getObligations().getObligationsList();
    }

    @Override
    public ByteString getNextPageToken(PartitionResponse response) {
      return response.getObligations().getNextPageToken();
    }

    @Override
    public String getStream(ObligationView item) {
      return item.getStream();
    }

    @Override
    public void writeFields(JsonGenerator json, ObligationView item) throws IOException {
      ObligationJson.writeObligation(json, item);
    }
  }

  private final ApiContext api;

  public ObligationRoutes(ApiContext api) {
    this.api = api;
  }

  public List<Route> listRoutes() {
    String[] query = {
      "state", "provider", "processor", "version", "since", "until", "prefix", "limit", "page_token"
    };
    return List.of(
        Route.get("/v1/streams/{stream}/obligations", Access.READ, this::listObligations, query),
        Route.get("/v1/obligations", Access.READ_FILTERED, this::listObligations, query),
        OutcomeFeed.createRoute(api),
        Route.get(PATH, Access.READ, this::getObligation),
        Route.post(PATH + "/cancel", Access.ADMIN, this::cancelObligation),
        Route.post(PATH + "/resolve", Access.ADMIN, this::resolveDoubt),
        Route.post(PATH + "/dismiss", Access.ADMIN, this::dismissObligation),
        Route.post(PATH + "/repin", Access.ADMIN, this::repinObligation),
        Route.post(PATH + "/resubmit", Access.ADMIN, this::resubmitObligation));
  }

  /** Returns a request that records the token's name and the body's comment. */
  public static OperatorRequest.Builder createAction(Exchange exchange, RequestFields fields) {
    return OperatorRequest.newBuilder()
        .setOperator(exchange.getPrincipal().name())
        .setComment(fields.getText("comment"));
  }

  private void listObligations(Exchange exchange) {
    String state = exchange.getParameter("state");
    ObligationFilter filter =
        EnumNames.parseName("state", state.isEmpty() ? "open" : state, FILTERS);
    var source = new ObligationSource(filter, QueryParameters.parseSelector(exchange).build());
    new Listing<>(api, exchange, source).fillPage();
  }

  private void getObligation(Exchange exchange) {
    PartitionRequest request =
        PartitionRequest.newBuilder()
            .setStream(exchange.getStream())
            .setGetObligation(GetObligationRequest.newBuilder().setOffset(getOffset(exchange)))
            .build();
    exchange.whenComplete(
        api.pages().readItem(request),
        response ->
            exchange.sendPage(
                response.getSerializedSize(),
                json -> ObligationJson.writeObligation(json, response.getObligation())));
  }

  private void cancelObligation(Exchange exchange) {
    RequestFields.readFields(
        exchange,
        List.of("comment"),
        fields ->
            runAction(
                exchange, createAction(exchange, fields).setCancelOffset(getOffset(exchange))));
  }

  private void resubmitObligation(Exchange exchange) {
    RequestFields.readFields(
        exchange,
        List.of("comment"),
        fields ->
            runAction(
                exchange, createAction(exchange, fields).setResubmitOffset(getOffset(exchange))));
  }

  private void dismissObligation(Exchange exchange) {
    RequestFields.readFields(
        exchange,
        List.of("comment"),
        fields ->
            runAction(
                exchange, createAction(exchange, fields).setDismissOffset(getOffset(exchange))));
  }

  private void repinObligation(Exchange exchange) {
    RequestFields.readFields(
        exchange,
        List.of("comment"),
        fields ->
            runAction(
                exchange, createAction(exchange, fields).setRepinOffset(getOffset(exchange))));
  }

  private void resolveDoubt(Exchange exchange) {
    RequestFields.readFields(
        exchange,
        FINDING_FIELDS,
        fields -> {
          var resolve =
              ResolveDoubt.newBuilder()
                  .setOffset(getOffset(exchange))
                  .setOutcome(parseOutcome(fields));
          runAction(exchange, createAction(exchange, fields).setResolve(resolve));
        });
  }

  static Outcome parseOutcome(RequestFields fields) {
    OutcomeKind kind =
        EnumNames.parseName(
            "outcome",
            fields.getText("outcome"),
            List.of(
                OutcomeKind.OUTCOME_KIND_FULFILLED,
                OutcomeKind.OUTCOME_KIND_EXPIRED,
                OutcomeKind.OUTCOME_KIND_FAILED));
    Outcome.Builder outcome = Outcome.newBuilder().setKind(kind);
    String detailField;
    if (kind == OutcomeKind.OUTCOME_KIND_FULFILLED) {
      detailField = "result";
      if (fields.getJson("result").size() > Limits.MAX_SHORT_RESULT_BYTES) {
        throw Refusals.createTooLarge("result", Limits.MAX_SHORT_RESULT_BYTES, "bytes");
      }
      outcome.setResultJson(fields.getJson("result"));
    } else if (kind == OutcomeKind.OUTCOME_KIND_EXPIRED) {
      detailField = "cause";
      String cause = fields.hasField("cause") ? fields.getText("cause") : "cancelled";
      outcome.setCause(
          EnumNames.parseName(
              "cause",
              cause,
              List.of(Cause.CAUSE_CANCELLED, Cause.CAUSE_DEADLINE, Cause.CAUSE_SUPERSEDED)));
    } else {
      detailField = "reason";
      outcome.setCause(
          EnumNames.parseName(
              "reason",
              fields.getText("reason"),
              List.of(Cause.CAUSE_DECLINED, Cause.CAUSE_INVALID, Cause.CAUSE_OUTCOME_UNKNOWN)));
    }
    for (String field : List.of("result", "cause", "reason")) {
      if (fields.hasField(field) && !field.equals(detailField)) {
        throw Refusals.createInvalid(
            field, "does not apply to the outcome " + fields.getText("outcome"));
      }
    }
    return outcome.build();
  }

  private void runAction(Exchange exchange, OperatorRequest.Builder action) {
    PartitionRequest request =
        PartitionRequest.newBuilder()
            .setStream(exchange.getStream())
            .setOperator(action)
            .setDeadlineMs(exchange.getDeadlineMs())
            .build();
    exchange.sendJson(
        api.runRequest(request).thenApply(PartitionResponse::getObligation),
        ObligationJson::writeObligation);
  }

  private static long getOffset(Exchange exchange) {
    return exchange.getObligationId().offset();
  }
}
