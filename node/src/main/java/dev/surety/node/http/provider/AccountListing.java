package dev.surety.node.http.provider;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.surety.core.metadata.LimitRules;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Json;
import dev.surety.node.http.Listing;
import dev.surety.node.http.PageToken;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.Limits;
import dev.surety.protocol.ProviderDefinition;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** One page of a provider's accounts, by name. Settings are omitted, as for the provider. */
final class AccountListing {
  /** An upper bound of an account's JSON without its name. */
  private static final long ITEM_BYTES = 256;

  private AccountListing() {}

  static void sendPage(Exchange exchange, ProviderDefinition provider) {
    String prefix = exchange.getParameter("prefix");
    String listingKey = String.join("\n", "accounts", provider.getName(), prefix);
    int limit = (int) exchange.getLong("limit", Listing.DEFAULT_PAGE_SIZE, 1, Limits.MAX_PAGE_SIZE);
    String token = exchange.getParameter("page_token");
    String firstName =
        token.isEmpty() ? prefix : PageToken.parseToken(listingKey, token).key().toStringUtf8();
    List<String> names =
        Accounts.streamNames(provider, firstName)
            .takeWhile(name -> name.startsWith(prefix))
            .limit(limit + 1L)
            .toList();
    List<String> page = names.subList(0, Math.min(limit, names.size()));
    String nextToken =
        names.size() > limit
            ? new PageToken(0, ByteString.copyFromUtf8(names.getLast())).encodeToken(listingKey)
            : "";
    Set<String> pausedNames = Set.copyOf(provider.getPausedAccountsList());
    exchange.sendPage(
        page.stream().mapToLong(name -> ITEM_BYTES + name.length()).sum(),
        json -> {
          Json.writeObjects(
              json,
              "accounts",
              page,
              (output, name) -> writeAccount(output, provider, name, pausedNames.contains(name)));
          Json.writeText(json, "next_page_token", nextToken);
        });
  }

  private static void writeAccount(
      JsonGenerator json, ProviderDefinition provider, String name, boolean isPaused)
      throws IOException {
    json.writeStringField("name", name);
    json.writeBooleanField("paused", isPaused);
    Json.writeObject(
        json,
        "limit",
        true,
        LimitRules.resolveAccountLimit(provider, name),
        ProviderJson::writeLimit);
  }
}
