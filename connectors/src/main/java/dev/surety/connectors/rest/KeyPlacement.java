package dev.surety.connectors.rest;

import com.fasterxml.jackson.core.JsonPointer;
import dev.surety.sdk.connector.ProviderRequest;
import java.util.List;
import java.util.Optional;

/** The value of {@code idempotency_key}, of which at most one component is present. */
record KeyPlacement(Optional<String> header, Optional<String> query, Optional<JsonPointer> field) {
  static KeyPlacement parse(Section section) {
    List<String> keys = List.of("header", "query", "field");
    section.rejectUnknownKeys(keys);
    if (section.isPresent() && section.listKeys().size() != 1) {
      throw section.createError("expected exactly one of " + keys);
    }
    var placement =
        new KeyPlacement(
            section.getChild("header").parseText(text -> text),
            section.getChild("query").parseText(text -> text),
            section.getChild("field").parsePointer());
    if (!placement.header.map(RequestTemplate::isHeaderName).orElse(true)
        || placement.query.filter(String::isEmpty).isPresent()
        || placement.field.filter(JsonPointer::matches).isPresent()) {
      throw section.createError(
          "expected the name of a header or a parameter, or a field's pointer");
    }
    return placement;
  }

  boolean isPresent() {
    return header.isPresent() || query.isPresent() || field.isPresent();
  }

  /** {@link RequestBody} adds the field. */
  void addKey(ProviderRequest request, String key) {
    header.ifPresent(name -> request.setHeader(name, key));
    query.ifPresent(name -> request.addQueryParameter(name, key));
  }
}
