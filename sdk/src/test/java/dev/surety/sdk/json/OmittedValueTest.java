package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.surety.sdk.Json;
import dev.surety.sdk.StateKey;
import java.time.LocalDate;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A value that an annotation omits from the JSON comes back, or writing it throws. */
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
  @ExpectedToFail(
      value = "The reader's constructor can return other values than the writer's",
      withExceptions = IllegalArgumentException.class)
  void readsAnOmittedPrimitiveAsTheValueOfTheConstructorWithoutParameters() {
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
  void refusesAnOmittedReferenceThatHasTheValueOfTheConstructorWithoutParameters() {
    var policy = new Policy(1, 1, "usd", 1L);
    assertRefused(policy, "currency");
    assertRefused(new Contract(null, List.of(policy)), "history.0.currency");
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Usage(LocalDate day, long cents) {
    Usage() {
      this(TODAY.get(), 0);
    }
  }

  @Test
  void refusesAnOmittedDefaultThatDependsOnTheDate() {
    var usage = new Usage(TODAY.get(), 5);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StateKey.of("usage", Usage.class).encodeValue(usage))
        .withMessageContaining("field \"day\": would be changed");
    assertRefused(usage, "day");
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static final class MutableUsage {
    public LocalDate day = TODAY.get();
  }

  @Test
  @ExpectedToFail(
      value = "The read-back runs on the date of the write",
      withExceptions = AssertionError.class)
  void keepsAnOmittedInitialValueThatDependsOnTheDate() {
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
  void refusesAnOmittedEpochOrNilUuid() {
    assertRefused(new Grant(new Date(0), null, null, null), "expiresAt");
    assertRefused(new Grant(null, NIL_UUID, null, null), "ownerId");
    assertRefused(new Owner(NIL_UUID, null), "id");
    var grant = new Grant(new Date(1), new UUID(0, 1), null, null);
    assertThat(copyData(grant)).isEqualTo(grant);
    assertThat(copyData(new Owner(null, 0L))).isEqualTo(new Owner(null, null));
  }

  @Test
  @ExpectedToFail(
      value = "Null has the same JSON, and programs of 0.2.0 write such values",
      withExceptions = AssertionError.class)
  void keepsOrRefusesAnOmittedEmptyStringOrList() {
    var grant = new Grant(null, null, "", List.of());
    if (catchThrowable(() -> Json.encodeData("data", grant)) == null) {
      assertThat(copyData(grant)).isEqualTo(grant);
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

  private static void assertRefused(Object data, String fieldName) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.encodeData("data", data))
        .withMessageStartingWith("data, field \"" + fieldName + "\": would be changed")
        .withMessageContaining("is read back as null");
  }

  @SuppressWarnings("unchecked")
  private static <T> T copyData(T data) {
    return (T) Json.decode("data", Json.encodeData("data", data), data.getClass());
  }
}
