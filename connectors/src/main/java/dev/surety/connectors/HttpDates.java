package dev.surety.connectors;

import dev.surety.sdk.connector.ProviderResponse;
import io.netty.handler.codec.DateFormatter;
import java.util.Date;
import java.util.Optional;

/** Reads the response headers that hold a date. */
public final class HttpDates {
  private HttpDates() {}

  /** Returns epoch milliseconds, or nothing if the header is missing or malformed. */
  @SuppressWarnings("JavaUtilDate") // Netty's parser accepts all three HTTP date formats.
  public static Optional<Long> parseHeaderMs(ProviderResponse response, String name) {
    return response.getHeader(name).map(DateFormatter::parseHttpDate).map(Date::getTime);
  }
}
