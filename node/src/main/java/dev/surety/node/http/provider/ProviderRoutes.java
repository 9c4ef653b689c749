package dev.surety.node.http.provider;

import com.google.protobuf.ByteString;
import dev.surety.connectors.ConfigurationException;
import dev.surety.connectors.ProviderConfiguration;
import dev.surety.core.schedule.ProviderStatus;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.ClusterStatistics;
import dev.surety.node.http.ConfigurationBarrier;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.RequestFields;
import dev.surety.node.http.Route;
import dev.surety.node.http.Route.Access;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.SetProviderAccount;
import dev.surety.protocol.SetProviderLimits;
import dev.surety.protocol.SetProviderPaused;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Describes providers, pauses them and changes their limits. */
public final class ProviderRoutes {
  private static final String PATH = "/v1/providers/{provider}";
  private static final String ACCOUNT_PATH = PATH + "/accounts/{account}";
  private static final int MAX_ACCOUNT_BYTES = 16 << 10;
  private static final List<String> LIMIT_FIELDS =
      List.of("limit", "account_limit", "target_limit");

  private final ApiContext api;

  public ProviderRoutes(ApiContext api) {
    this.api = api;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.get("/v1/providers", Access.READ, this::listProviders, "partial"),
        Route.get(
            PATH + "/accounts", Access.READ, this::listAccounts, "prefix", "limit", "page_token"),
        Route.post(PATH + "/pause", Access.ADMIN, exchange -> setPaused(exchange, true)),
        Route.post(PATH + "/resume", Access.ADMIN, exchange -> setPaused(exchange, false)),
        Route.post(ACCOUNT_PATH + "/pause", Access.ADMIN, exchange -> setPaused(exchange, true)),
        Route.post(ACCOUNT_PATH + "/resume", Access.ADMIN, exchange -> setPaused(exchange, false)),
        Route.post(PATH + "/confirm-secrets", Access.ADMIN, this::confirmSecrets, "page_token"),
        Route.post(ACCOUNT_PATH + "/confirm-secrets", Access.ADMIN, this::confirmSecrets),
        Route.put(ACCOUNT_PATH, Access.ADMIN, this::setAccount),
        Route.delete(
            ACCOUNT_PATH,
            Access.ADMIN,
            exchange -> changeAccount(exchange, SetProviderAccount.newBuilder())),
        Route.post(PATH + "/limits", Access.ADMIN, this::setLimits));
  }

  /** Without {@code partial=true}, a missing partition is an error, not a smaller backlog. */
  private void listProviders(Exchange exchange) {
    boolean partial = exchange.getParameter("partial").equals("true");
    ClusterMetadata metadata = api.getMetadata();
    exchange.whenComplete(
        ClusterStatistics.collectStatistics(api),
        statistics -> {
          List<Integer> missing = statistics.listMissingPartitions();
          if (!partial && !missing.isEmpty()) {
            throw new ApiException(
                503, "Partitions " + missing + " did not answer. ?partial=true omits them");
          }
          List<ProviderStatus> statuses = api.backend().providerStatuses().get();
          exchange.sendJson(
              json -> {
                Json.writeObjects(
                    json,
                    "providers",
                    metadata.getConfiguration().getProvidersList(),
                    (output, provider) -> {
                      ProviderJson.writeDefinition(output, provider);
                      ProviderJson.writeActivity(output, provider.getName(), statistics, statuses);
                    });
                json.writeObjectFieldStart("sent_events");
                json.writeStringField("name", SentEvents.PROVIDER_NAME);
                ProviderJson.writeCounts(json, SentEvents.PROVIDER_NAME, statistics);
                json.writeEndObject();
                json.writeBooleanField("complete", statistics.isComplete());
              });
        });
  }

  private void listAccounts(Exchange exchange) {
    AccountListing.sendPage(exchange, getProvider(exchange, api.getMetadata()));
  }

  static MetadataCommand.Builder createCommand(Exchange exchange) {
    return MetadataCommand.newBuilder().setForbidsNewSecretUrls(!exchange.getPrincipal().isRoot());
  }

  private void setAccount(Exchange exchange) {
    exchange.readBody(
        MAX_ACCOUNT_BYTES,
        body ->
            exchange.whenComplete(
                api.readCurrentMetadata(),
                metadata -> {
                  ProviderDefinition provider = getProvider(exchange, metadata);
                  AccountDefinition account =
                      parseYaml(
                          body,
                          yaml ->
                              ProviderConfiguration.parseAccount(
                                  provider, yaml, api.backend().connectors()));
                  changeAccount(exchange, SetProviderAccount.newBuilder().setDefinition(account));
                }));
  }

  private void changeAccount(Exchange exchange, SetProviderAccount.Builder command) {
    command
        .setProvider(exchange.getParameter("provider"))
        .setAccount(exchange.getParameter("account"));
    var change = createCommand(exchange).setSetProviderAccount(command);
    sendProvider(exchange, awaitPartitions(api.submitCommand(exchange, change)));
  }

  /** A partition starts attempts under its old configuration until it has applied the change. */
  private CompletableFuture<ClusterMetadata> awaitPartitions(
      CompletableFuture<ClusterMetadata> change) {
    return change.thenCompose(metadata -> ConfigurationBarrier.awaitPartitions(api, metadata));
  }

  static <T> T parseYaml(byte[] body, Function<String, T> parser) {
    ByteString yaml = ByteString.copyFrom(body);
    if (!yaml.isValidUtf8()) {
      throw Refusals.createInvalid("body", "expected YAML in UTF-8");
    }
    try {
      return parser.apply(yaml.toStringUtf8());
    } catch (ConfigurationException e) {
      throw new ApiException(400, String.valueOf(e.getMessage()));
    }
  }

  private void setPaused(Exchange exchange, boolean paused) {
    var command =
        SetProviderPaused.newBuilder()
            .setProvider(exchange.getParameter("provider"))
            .setAccount(exchange.getParameter("account"))
            .setPaused(paused)
            .setEndsRetryAfter(!paused);
    CompletableFuture<ClusterMetadata> change =
        api.submitCommand(exchange, MetadataCommand.newBuilder().setSetProviderPaused(command));
    sendProvider(exchange, paused ? awaitPartitions(change) : change);
  }

  /** Clients of release 0.3.0 call this before each repin. There is nothing left to confirm. */
  private void confirmSecrets(Exchange exchange) {
    getProvider(exchange, api.getMetadata());
    exchange.sendJson(
        json -> {
          Json.writeStrings(json, "unreadable_accounts", List.of());
          json.writeNullField("next_page_token");
        });
  }

  private void setLimits(Exchange exchange) {
    RequestFields.readFields(
        exchange,
        LIMIT_FIELDS,
        body -> {
          if (LIMIT_FIELDS.stream().noneMatch(body::hasField)) {
            throw Refusals.createInvalid("body", "expected at least one of " + LIMIT_FIELDS);
          }
          exchange.whenComplete(
              api.readCurrentMetadata(), metadata -> submitLimits(exchange, body, metadata));
        });
  }

  private void submitLimits(Exchange exchange, RequestFields body, ClusterMetadata metadata) {
    ProviderDefinition provider = getProvider(exchange, metadata);
    // The command is merged when it is applied, which keeps a concurrent change of the other half.
    var command = SetProviderLimits.newBuilder().setProvider(provider.getName());
    if (body.hasField("limit")) {
      command.setLimit(CallLimits.parseChange(body, "limit"));
    }
    if (body.hasField("account_limit")) {
      command.setAccountLimit(CallLimits.parseChange(body, "account_limit"));
    }
    if (body.hasField("target_limit")) {
      command.setTargetLimit(CallLimits.parseChange(body, "target_limit"));
    }
    var change = MetadataCommand.newBuilder().setSetProviderLimits(command);
    sendProvider(exchange, api.submitCommand(exchange, change));
  }

  private static void sendProvider(Exchange exchange, CompletableFuture<ClusterMetadata> change) {
    exchange.sendJson(
        change.thenApply(metadata -> getProvider(exchange, metadata)),
        ProviderJson::writeDefinition);
  }

  private static ProviderDefinition getProvider(Exchange exchange, ClusterMetadata metadata) {
    String name = exchange.getParameter("provider");
    return metadata.getConfiguration().getProvidersList().stream()
        .filter(provider -> provider.getName().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new ApiException(
                    404, "provider: " + Refusals.quoteValue(name) + " is not configured"));
  }
}
