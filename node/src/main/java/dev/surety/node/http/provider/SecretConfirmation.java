package dev.surety.node.http.provider;

import com.google.protobuf.ByteString;
import dev.surety.core.query.CredentialConfirmation;
import dev.surety.core.restore.CredentialHistory;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.PageToken;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkPage;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Selector;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Confirms the secrets of one page of a provider's accounts, by name, in every partition. */
final class SecretConfirmation {
  private final ApiContext api;
  private final Exchange exchange;
  private final ClusterMetadata metadata;
  private final ProviderDefinition provider;
  private final String account;
  private final String listingKey;

  SecretConfirmation(
      ApiContext api, Exchange exchange, ClusterMetadata metadata, ProviderDefinition provider) {
    this.api = api;
    this.exchange = exchange;
    this.metadata = metadata;
    this.provider = provider;
    account = exchange.getParameter("account");
    listingKey =
        String.join(
            "\n",
            metadata.getConfiguration().getClusterId(),
            "confirm-secrets",
            provider.getName(),
            account);
  }

  void confirmPage() {
    // A misspelled account must not confirm the provider's default secrets.
    if (!account.isEmpty()
        && provider.getAccountsCount() > 0
        && !provider.containsAccounts(account)) {
      throw new ApiException(
          404, "account: " + Refusals.quoteValue(account) + " is not configured");
    }
    String token = exchange.getParameter("page_token");
    String firstOwner =
        token.isEmpty() ? "" : PageToken.parseToken(listingKey, token).key().toStringUtf8();
    exchange.whenComplete(
        CompletableFuture.supplyAsync(() -> listOwners(firstOwner), Exchange.BACKGROUND),
        this::confirmOwners);
  }

  /** One more than a page, so that a partition can name the start of the next. */
  private List<String> listOwners(String firstOwner) {
    return CredentialHistory.listSecretOwners(provider, account.isEmpty() ? null : account).stream()
        .filter(owner -> owner.compareTo(firstOwner) >= 0)
        .sorted()
        .limit(CredentialConfirmation.MAX_ACCOUNT_COUNT + 1L)
        .toList();
  }

  private void confirmOwners(List<String> owners) {
    PartitionRequest request =
        PartitionRequest.newBuilder()
            .setDeadlineMs(exchange.getDeadlineMs())
            .setBulk(
                BulkRequest.newBuilder()
                    .setAction(BulkAction.BULK_ACTION_CONFIRM_CREDENTIALS)
                    .setSelector(Selector.newBuilder().setProvider(provider.getName()))
                    .setConfigurationVersion(metadata.getConfiguration().getVersion())
                    .addAllSecretOwners(owners))
            .build();
    exchange.whenComplete(
        api.auditCompletion(exchange, api.requestAllPartitions(metadata, request)),
        responses -> sendPage(responses.stream().map(PartitionResponse::getBulk).toList()));
  }

  /** The next page starts where the slowest partition has stopped. */
  private void sendPage(List<BulkPage> pages) {
    String nextToken =
        pages.stream()
            .filter(BulkPage::hasNextOwner)
            .map(BulkPage::getNextOwner)
            .min(Comparator.naturalOrder())
            .map(owner -> new PageToken(0, ByteString.copyFromUtf8(owner)).encodeToken(listingKey))
            .orElse("");
    List<String> unreadable =
        pages.stream()
            .flatMap(page -> page.getUnreadableOwnersList().stream())
            .distinct()
            .sorted()
            .toList();
    exchange.sendJson(
        json -> {
          Json.writeStrings(json, "unreadable_accounts", unreadable);
          Json.writeText(json, "next_page_token", nextToken);
        });
  }
}
