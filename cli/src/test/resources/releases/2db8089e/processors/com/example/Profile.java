package com.example;

import com.fasterxml.jackson.annotation.*;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.math.*;
import java.time.*;
import java.util.*;

/** A state value and payload with the types that processors commonly use. */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
record Profile(
    String displayName, char initial, long largeCount, double ratio, float weight, double undefinedRatio,
    BigDecimal price, BigInteger serial, UUID id, Tier tier, Instant createdAt, OffsetDateTime seenAt,
    ZonedDateTime renewsAt, LocalDate birthDate, Duration gracePeriod, Date legacyDate, Optional<String> coupon,
    Optional<String> referrer, String absentText, SortedSet<String> labels, Map<Integer, List<Long>> usage,
    Map<String, Object> extras, List<Method> methods, Counter counter) {

  enum Tier {
    FREE,
    @JsonProperty("pro")
    PROFESSIONAL
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes({@JsonSubTypes.Type(value = Card.class, name = "card"), @JsonSubTypes.Type(value = Bank.class, name = "bank")})
  sealed interface Method {}

  record Card(String lastDigits) implements Method {}

  record Bank(String iban) implements Method {}

  /** A bean with a derived property and two fields that are not stored. */
  static final class Counter {
    private int count;
    @JsonIgnore private String ignored = "";
    private transient int cachedHash;

    public int getCount() {
      return count;
    }

    public boolean isPositive() {
      return count > 0;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Counter counter && counter.count == count;
    }

    @Override
    public int hashCode() {
      return count;
    }
  }

  static Profile createSample() {
    var counter = new Counter();
    counter.count = 3;
    counter.ignored = "ignored";
    counter.cachedHash = 3;
    return new Profile(
        "Zoë \"😀\"\n", 'é', 9_007_199_254_740_993L, 0.1, 1.1f, Double.NaN,
        new BigDecimal("19.90"), BigInteger.TWO.pow(70), new UUID(1, 2), Tier.PROFESSIONAL,
        Instant.parse("2027-01-31T09:30:00.123456789Z"), OffsetDateTime.parse("2027-01-31T09:30:00+05:30"),
        ZonedDateTime.parse("2027-07-01T12:00+02:00[Europe/Paris]"), LocalDate.of(2000, 2, 29),
        Duration.ofMillis(90_500), new Date(1_800_000_000_123L), Optional.of("WINTER"),
        Optional.empty(), null, new TreeSet<>(Set.of("a", "b")), Map.of(7, List.of(1L, 5_000_000_000L)),
        new TreeMap<>(Map.of("count", 1, "rate", new BigDecimal("0.50"), "tags", List.of("x", true))),
        List.of(new Card("4242"), new Bank("DE00")), counter);
  }
}
