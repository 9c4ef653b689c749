package dev.surety.sdk.json;

import static dev.surety.sdk.json.RoundTrips.assertReadsBackEqual;
import static dev.surety.sdk.json.RoundTrips.assertWriteIsRefused;
import static dev.surety.sdk.json.RoundTrips.createKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.surety.sdk.Json;
import dev.surety.sdk.StateKey;
import java.time.LocalDate;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** An inclusion omits nothing but a null from state and data. Stored omissions stay readable. */
class OmittedValueTest {
  private static final UUID NIL_UUID = new UUID(0, 0);
  private static final ThreadLocal<LocalDate> TODAY =
      ThreadLocal.withInitial(() -> LocalDate.of(2027, 1, 1));

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Policy(int retryCount, long feeCents, String currency, Long limitCents) {
    Policy() {
      this(3, 0, "usd", 500L);
    }
  }

  record Contract(Policy current, List<Policy> history) {}

  record Plan(@JsonSetter(nulls = Nulls.AS_EMPTY) Policy policy) {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Order(@JsonInclude int count, @JsonInclude(JsonInclude.Include.NON_NULL) String note) {
    Order() {
      this(1, "none");
    }
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static final class Quota {
    public final int count;

    Quota() {
      this(7);
    }

    @JsonCreator
    Quota(@JsonProperty("count") int count) {
      this.count = count;
    }
  }

  /** Jackson uses the constructor's values only if the class has the annotation. */
  record Retry(@JsonInclude(JsonInclude.Include.NON_DEFAULT) int count) {
    Retry() {
      this(3);
    }
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Grant(Date expiresAt, UUID ownerId, String note, List<String> scopes) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Owner(UUID id, @JsonProperty(access = JsonProperty.Access.READ_ONLY) Long count) {}

  record Quote(long cents, @JsonIgnore int cachedHash) {}

  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  @JsonIgnoreProperties("cached_hash")
  record ListedQuote(long cents, int cachedHash) {}

  @JsonIncludeProperties("cents")
  record UnlistedQuote(long cents, boolean cached) {}

  record Account(long cents, boolean active) {
    @JsonIgnore
    public boolean isActive() {
      return active;
    }
  }

  static final class Fee {
    @JsonSetter(nulls = Nulls.SKIP)
    public Long cents = 2500L;
  }

  @Test
  void keepsAPrimitiveThatHasTheValueOfTheConstructorWithoutParameters() {
    for (var policy : List.of(new Policy(3, 0, "eur", 1L), new Policy(0, 5, null, null))) {
      assertThat(copyData(policy)).isEqualTo(policy);
      StateKey<Policy> key = StateKey.of("policy", Policy.class);
      assertThat(key.decodeValue(key.encodeValue(policy))).isEqualTo(policy);
    }
    assertThat(copyData(new Quota()).count).isEqualTo(7);
  }

  @Test
  void readsAZeroThatDiffersFromTheValueOfTheConstructorWithoutParameters() {
    var policy = new Policy(0, 5, null, null);
    assertThat(copyData(policy)).isEqualTo(policy);
    assertThat(copyData(new Quota(0)).count).isZero();
    assertThat(copyData(new Retry(0))).isEqualTo(new Retry(0));
  }

  @Test
  void keepsAReferenceThatHasTheValueOfTheConstructorWithoutParameters() {
    var policy = new Policy(1, 1, "usd", 1L);
    assertReadsBackEqual(policy, new Contract(null, List.of(policy)));
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Usage(LocalDate day, long cents) {
    Usage() {
      this(TODAY.get(), 0);
    }
  }

  @Test
  void keepsAConstructorsDefaultThatDependsOnTheDate() {
    assertReadsBackEqual(new Usage(TODAY.get(), 5));
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static final class MutableUsage {
    public LocalDate day = TODAY.get();
  }

  @Test
  void keepsAnInitialValueThatDependsOnTheDate() {
    StateKey<MutableUsage> key = StateKey.of("usage", MutableUsage.class);
    var usage = new MutableUsage();
    var json = key.encodeValue(usage);
    TODAY.set(usage.day.plusDays(1));
    try {
      assertThat(key.decodeValue(json).day).isEqualTo(usage.day);
    } finally {
      TODAY.remove();
    }
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Request(UUID id, long sequence) {
    private static final AtomicLong COUNTER = new AtomicLong();

    Request() {
      this(new UUID(1, COUNTER.incrementAndGet()), COUNTER.get());
    }
  }

  @Test
  void usesNoDefaultThatDiffersBetweenInstances() {
    assertThat(Json.decode("data", "{\"sequence\":5}".getBytes(UTF_8), Request.class))
        .isEqualTo(new Request(null, 5));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.decode("data", "{}".getBytes(UTF_8), Request.class));
  }

  @Test
  void usesNoDefaultForAComponentThatIsAlwaysWritten() {
    assertThat(Json.decode("data", "{\"count\":1}".getBytes(UTF_8), Order.class))
        .isEqualTo(new Order(1, null));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.decode("data", "{}".getBytes(UTF_8), Order.class));
  }

  @Test
  @SuppressWarnings("JavaUtilDate")
  void keepsTheEpochAndTheNilUuid() {
    assertReadsBackEqual(new Grant(new Date(0), NIL_UUID, null, null), new Owner(NIL_UUID, null));
    assertThat(copyData(new Owner(null, 0L))).isEqualTo(new Owner(null, null));
  }

  @Test
  void keepsAnEmptyStringOrList() {
    assertReadsBackEqual(new Grant(null, null, "", List.of()));
  }

  static final class ZeroCountsFilter {
    @Override
    public boolean equals(Object value) {
      return value instanceof Map<?, ?> map && map.values().stream().allMatch(it -> it.equals(0));
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  record Counts(
      @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = ZeroCountsFilter.class)
          Map<String, Integer> counts) {}

  @Test
  void keepsAMapThatACustomFilterWouldOmit() {
    assertReadsBackEqual(new Counts(Map.of("daily", 0)));
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  static final class Coupon {
    public JsonNode details;
    public Optional<String> code;

    @JsonInclude(JsonInclude.Include.NON_ABSENT)
    public Optional<String> note;
  }

  @Test
  void tellsANullFromAnEmptyOptionalOrANullNode() {
    var coupon = new Coupon();
    assertReadsBackEqual(coupon);
    coupon.code = Optional.empty();
    coupon.note = Optional.empty();
    assertReadsBackEqual(coupon);
  }

  static final class Referral {
    @JsonSetter(nulls = Nulls.SKIP)
    public Optional<String> code;
  }

  @Test
  void refusesAnEmptyOptionalThatIsSkipped() {
    var referral = new Referral();
    referral.code = Optional.empty();
    assertWriteIsRefused(referral, "field \"code\"", "nulls = SKIP");
  }

  @Test
  void omitsFromAPayloadWhatItsAnnotationsOmit() {
    var values =
        List.of(new Grant(null, null, "", List.of()), new Counts(Map.of("daily", 0)), new Policy());
    assertThat(Json.encode("payload", values)).asString(UTF_8).isEqualTo("[{},{},{}]");
  }

  @Test
  void readsTheOmissionsThatAnEarlierReleaseStored() {
    byte[] json = "{}".getBytes(UTF_8);
    for (Object expected :
        List.of(
            new Grant(null, null, null, null),
            new Retry(0),
            new Counts(null),
            new MutableUsage())) {
      assertThat(Json.decode("data", json, expected.getClass()))
          .usingRecursiveComparison()
          .isEqualTo(expected);
      assertThat(createKey(expected.getClass()).decodeValue(json))
          .usingRecursiveComparison()
          .isEqualTo(expected);
    }
  }

  @Test
  void readsNullAsTheEmptyValueOfARecordWithDefaults() {
    for (String json : List.of("{}", "{\"policy\":null}")) {
      assertThat(Json.decode("data", json.getBytes(UTF_8), Plan.class))
          .isEqualTo(new Plan(new Policy()));
    }
  }

  @Test
  void readsAnIgnoredPrimitiveComponentAsZero() {
    assertThat(copyData(new Quote(5, 9))).isEqualTo(new Quote(5, 0));
    assertThat(copyData(new ListedQuote(5, 9))).isEqualTo(new ListedQuote(5, 0));
    assertThat(copyData(new UnlistedQuote(5, true))).isEqualTo(new UnlistedQuote(5, false));
    StateKey<Quote> key = StateKey.of("quote", Quote.class);
    assertThat(key.decodeValue(key.encodeValue(new Quote(5, 9)))).isEqualTo(new Quote(5, 0));
  }

  @Test
  void refusesAMissingComponentThatItsRecordWrites() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.decode("data", "{}".getBytes(UTF_8), Quote.class));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.decode("data", "{\"cents\":5}".getBytes(UTF_8), Account.class));
  }

  @Test
  void namesTheAnnotationThatSkipsANull() {
    var fee = new Fee();
    fee.cents = null;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.encodeData("data", fee))
        .withMessageContaining("@JsonSetter(nulls = SKIP)");
  }

  @SuppressWarnings("unchecked")
  private static <T> T copyData(T data) {
    return (T) Json.decode("data", Json.encodeData("data", data), data.getClass());
  }
}
