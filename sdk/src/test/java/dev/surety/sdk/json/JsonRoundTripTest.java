package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static net.jqwik.api.Arbitraries.bigIntegers;
import static net.jqwik.api.Arbitraries.bytes;
import static net.jqwik.api.Arbitraries.doubles;
import static net.jqwik.api.Arbitraries.integers;
import static net.jqwik.api.Arbitraries.longs;
import static net.jqwik.api.Arbitraries.maps;
import static net.jqwik.api.Arbitraries.oneOf;
import static net.jqwik.api.Arbitraries.recursive;
import static net.jqwik.api.Arbitraries.shorts;
import static net.jqwik.api.Combinators.combine;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.surety.sdk.Json;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/**
 * Generates types and values together. The oracle is {@code equals}, not the binding's comparison.
 */
class JsonRoundTripTest {
  private static final TypeFactory TYPES = JsonMappers.createStateMapper().getTypeFactory();

  record Sample(JavaType type, Object value) {}

  record Box<T>(T content) {}

  enum Tier {
    FREE,
    PAID {}
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({@JsonSubTypes.Type(Card.class), @JsonSubTypes.Type(Credit.class)})
  sealed interface Method {}

  record Card(String holder, char initial) implements Method {}

  record Credit(long cents, BigDecimal rate) implements Method {}

  record Invoice(
      List<Method> methods,
      double ratio,
      float weight,
      ZonedDateTime dueAt,
      Optional<Instant> paidAt,
      Map<String, Long> counts,
      Duration term) {}

  @Property(tries = 3000)
  void stateOfAnyDeclaredTypeComesBackEqual(@ForAll("createSamples") Sample sample) {
    assertThat(copyState(sample.type(), sample.value())).isEqualTo(sample.value());
  }

  @Property
  void untypedJsonValuesInStateKeepTheirClass(@ForAll("createUntypedValues") Object value) {
    assertThat(copyState(TYPES.constructType(Object.class), value)).isEqualTo(value);
    assertThat(copyState(TYPES.constructType(Box.class), new Box<>(value)))
        .isEqualTo(new Box<>(value));
    assertThat(copyState(TYPES.constructType(Map.class), Map.of("key", value)))
        .isEqualTo(Map.of("key", value));
  }

  @Property
  void anyValueDeclaredAsObjectComesBackEqualOrIsRefused(@ForAll("createSamples") Sample sample) {
    var box = new Box<>(sample.value());
    Object copy;
    try {
      copy = copyState(TYPES.constructType(Box.class), box);
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageContaining("field \"content");
      return;
    }
    assertThat(copy).isEqualTo(box);
  }

  @Property
  void dataComesBackEqualFromBytesAndFromATree(@ForAll("createInvoices") Invoice invoice) {
    for (byte[] json : List.of(Json.encodeData("data", invoice), Json.encode("payload", invoice))) {
      assertThat(Json.decode("data", json, Invoice.class)).isEqualTo(invoice);
      assertThat(Json.convert("data", Json.decodeTree("data", json), Invoice.class))
          .isEqualTo(invoice);
    }
  }

  @Property
  void primitiveArraysComeBackEqual(
      @ForAll byte[] bytes,
      @ForAll long[] longs,
      @ForAll("createTexts") String text,
      @ForAll("createDoubles") double number) {
    for (Object array :
        List.of(bytes, longs, text.toCharArray(), new double[] {number}, new boolean[] {true})) {
      assertThat(copyState(TYPES.constructType(array.getClass()), array)).isEqualTo(array);
    }
  }

  @Provide
  Arbitrary<Sample> createSamples() {
    Arbitrary<Sample> keys = createKeys();
    Arbitrary<Sample> leaves =
        oneOf(
            keys,
            keys,
            keys,
            declareType(Method.class, createMethods()),
            declareType(OptionalLong.class, longs().map(OptionalLong::of)));
    return recursive(
        () -> leaves,
        inner ->
            oneOf(
                wrapSamples(inner, Box.class, Box::new),
                wrapSamples(inner, List.class, value -> List.of(value, value)),
                wrapSamples(inner, Set.class, value -> Set.of(value)),
                wrapSamples(inner, Optional.class, Optional::of),
                wrapSamples(keys, List.class, value -> Arrays.asList(null, value)),
                wrapSamples(
                    wrapSamples(keys, Optional.class, value -> Optional.empty()),
                    Box.class,
                    Box::new),
                combine(keys.filter(key -> isUnicode(key.value())), inner)
                    .as(
                        (key, value) ->
                            new Sample(
                                TYPES.constructMapType(Map.class, key.type(), value.type()),
                                Map.of(key.value(), value.value())))),
        0,
        3);
  }

  @Provide
  Arbitrary<Object> createUntypedValues() {
    Arbitrary<Object> leaves =
        oneOf(
            integers(),
            longs(),
            createDoubles().filter(Double::isFinite),
            createTexts(),
            Arbitraries.of(true, false),
            createDecimals().filter(decimal -> decimal.scale() != 0));
    return recursive(
        () -> leaves,
        inner ->
            oneOf(
                inner.list().ofMaxSize(3),
                maps(createTexts().filter(JsonRoundTripTest::isUnicode), inner).ofMaxSize(3)),
        0,
        2);
  }

  @Provide
  Arbitrary<Invoice> createInvoices() {
    return combine(
            createMethods().list().ofMaxSize(3).injectNull(0.1),
            createDoubles(),
            createFloats(),
            createZonedTimes(),
            createInstants().optional(),
            maps(createTexts().filter(JsonRoundTripTest::isUnicode), longs()).ofMaxSize(3),
            createDurations())
        .as(Invoice::new);
  }

  @Provide
  Arbitrary<String> createTexts() {
    return createCharacters().array(char[].class).ofMaxSize(6).map(String::new);
  }

  @Provide
  Arbitrary<Double> createDoubles() {
    return oneOf(
        longs().map(Double::longBitsToDouble),
        doubles(),
        Arbitraries.of(Double.NaN, -0.0, Double.NEGATIVE_INFINITY, 1e23));
  }

  /** Returns the scalars, all of which are also map keys. */
  private Arbitrary<Sample> createKeys() {
    return oneOf(
        declareType(String.class, createTexts()),
        declareType(Character.class, createCharacters()),
        declareType(Boolean.class, Arbitraries.of(true, false)),
        declareType(Byte.class, bytes()),
        declareType(Short.class, shorts()),
        declareType(Integer.class, integers()),
        declareType(Long.class, longs()),
        declareType(Float.class, createFloats()),
        declareType(Double.class, createDoubles()),
        declareType(BigInteger.class, bigIntegers().map(number -> number.pow(3))),
        declareType(BigDecimal.class, createDecimals()),
        declareType(UUID.class, combine(longs(), longs()).as(UUID::new)),
        declareType(URI.class, Arbitraries.of("", "a%20b?c#d").map(URI::create)),
        declareType(Currency.class, Arbitraries.of(Currency.getAvailableCurrencies())),
        declareType(Tier.class, Arbitraries.of(Tier.class)),
        declareType(Month.class, Arbitraries.of(Month.class)),
        declareType(Instant.class, createInstants()),
        declareType(Duration.class, createDurations()),
        declareType(Period.class, combine(integers(), integers(), integers()).as(Period::of)),
        declareType(
            Date.class, longs().between(0, 1L << 45).map(Instant::ofEpochMilli).map(Date::from)),
        declareType(ZonedDateTime.class, createZonedTimes()),
        declareType(ZoneId.class, createZonedTimes().map(ZonedDateTime::getZone)),
        declareType(OffsetDateTime.class, createZonedTimes().map(OffsetDateTime::from)),
        declareType(OffsetTime.class, createZonedTimes().map(OffsetTime::from)),
        declareType(LocalDateTime.class, createZonedTimes().map(LocalDateTime::from)),
        declareType(LocalDate.class, createZonedTimes().map(LocalDate::from)),
        declareType(LocalTime.class, createZonedTimes().map(LocalTime::from)),
        declareType(YearMonth.class, createZonedTimes().map(YearMonth::from)),
        declareType(Year.class, createZonedTimes().map(Year::from)));
  }

  private Arbitrary<Method> createMethods() {
    return oneOf(
        combine(createTexts().injectNull(0.1), createCharacters()).as(Card::new),
        combine(longs(), createDecimals()).as(Credit::new));
  }

  private Arbitrary<Float> createFloats() {
    return oneOf(integers().map(Float::intBitsToFloat), createDoubles().map(Double::floatValue));
  }

  private static Arbitrary<Character> createCharacters() {
    return oneOf(integers().between(0, 0x7f), integers().between(0xd800, 0xdfff), integers())
        .map(code -> (char) code.intValue());
  }

  private static Arbitrary<BigDecimal> createDecimals() {
    return combine(bigIntegers(), integers().between(-30, 30)).as(BigDecimal::new);
  }

  private static Arbitrary<Instant> createInstants() {
    return combine(
            longs().between(Instant.MIN.getEpochSecond(), Instant.MAX.getEpochSecond()),
            createNanos())
        .as(Instant::ofEpochSecond);
  }

  private static Arbitrary<Duration> createDurations() {
    return combine(longs(), createNanos()).as(Duration::ofSeconds);
  }

  private static Arbitrary<ZonedDateTime> createZonedTimes() {
    var repeatedHour = ZonedDateTime.parse("2027-10-31T02:30+01:00[Europe/Paris]");
    return oneOf(
        Arbitraries.of(
            repeatedHour,
            repeatedHour.withEarlierOffsetAtOverlap(),
            repeatedHour.withZoneSameInstant(ZoneOffset.UTC)),
        combine(
                longs().between(-(1L << 35), 1L << 35),
                createNanos(),
                Arbitraries.of(ZoneId.getAvailableZoneIds()))
            .as(
                (seconds, nanos, zone) ->
                    Instant.ofEpochSecond(seconds, nanos).atZone(ZoneId.of(zone))));
  }

  private static Arbitrary<Long> createNanos() {
    return longs().between(0, 999_999_999);
  }

  private static Arbitrary<Sample> declareType(Class<?> type, Arbitrary<?> values) {
    return values.map(value -> new Sample(TYPES.constructType(type), value));
  }

  private static Arbitrary<Sample> wrapSamples(
      Arbitrary<Sample> samples, Class<?> container, Function<Object, Object> wrapper) {
    return samples.map(
        it ->
            new Sample(
                TYPES.constructParametricType(container, it.type()), wrapper.apply(it.value())));
  }

  private static Object copyState(JavaType type, Object value) {
    StateCodec codec = StateCodec.forType(type);
    return codec.decodeValue("state", codec.encodeValue("state", value));
  }

  /** JsonRefusalTest covers a key with an unpaired surrogate. */
  private static boolean isUnicode(Object key) {
    return UTF_8.newEncoder().canEncode(key.toString());
  }
}
