package dev.surety.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Follows the page tokens of a listing. */
final class Listings {
  private static final int PAGE_SIZE = 500;

  private Listings() {}

  /** Fetches the first page now, and each later one when the result reaches it. */
  static Stream<JsonNode> streamItems(Transport transport, Request listing, String field) {
    Request request = listing.withQuery("limit", PAGE_SIZE);
    return Stream.iterate(
            transport.fetchJson(request),
            Objects::nonNull,
            page -> fetchNextPage(transport, request, page))
        .flatMap(page -> StreamSupport.stream(page.path(field).spliterator(), false));
  }

  private static @Nullable JsonNode fetchNextPage(
      Transport transport, Request request, JsonNode page) {
    String token = page.path("next_page_token").textValue();
    return token == null ? null : transport.fetchJson(request.withQuery("page_token", token));
  }
}
