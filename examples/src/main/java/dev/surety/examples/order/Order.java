package dev.surety.examples.order;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;

/** The data of an {@code order.placed} event. An incomplete order fails before any charge. */
@JsonNaming(SnakeCaseStrategy.class)
public record Order(
    String orderId,
    String customerId,
    long amountCents,
    String currency,
    String paymentMethod,
    String image,
    String channel) {
  public Order {
    requireNonNull(orderId, "order_id: is required");
    requireNonNull(customerId, "customer_id: is required");
    requireNonNull(currency, "currency: is required");
    requireNonNull(paymentMethod, "payment_method: is required");
    requireNonNull(image, "image: is required");
    requireNonNull(channel, "channel: is required");
    if (amountCents <= 0) {
      throw new IllegalArgumentException("amount_cents: must be positive, actual " + amountCents);
    }
  }
}
