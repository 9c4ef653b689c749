package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.Json;
import dev.surety.sdk.connector.InvalidObligationException;
import dev.surety.sdk.connector.ProviderRequest;
import dev.surety.sdk.connector.ProviderResponse;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Input is converted only to a value that it states exactly. */
class JsonInputTest {
  /** Each case sets one field. */
  static final class Input {
    public long cents = -1;
    public Integer count;
    public byte level = -1;
    public double ratio = -1;
    public float weight = -1;
    public BigDecimal price;
    public BigInteger serial;
    public Number number;
    public OptionalLong limit;
    public Optional<Long> quota;
    public boolean paid = true;
    public char initial = '?';
    public String text;
    public UUID id;
    public DayOfWeek day;

    @JsonFormat(shape = JsonFormat.Shape.NUMBER)
    public DayOfWeek dayIndex;

    public Instant instant;
    public LocalDate date;
    public LocalDateTime localTime;
    public LocalTime timeOfDay;
    public Duration duration;
    public Date legacyDate;
    public long[] amounts;
    public byte[] bytes;
    public List<Long> amountList;
    public Map<Integer, Long> amountsById;
    public JsonNode tree;
    public Object untyped;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      cents       | 500, "cents": 900
      cents       | 500, "c\\u0065nts": 900
      tree        | {"a": 1, "a": 2}
      untyped     | [{"a": 1, "a": 2}]
      unknown     | {"a": 1, "a": 2}
      cents       | "٥٠٠"
      cents       | "５００"
      cents       | "5٠"
      cents       | 5.5
      cents       | "5.5"
      cents       | 9223372036854775808
      cents       | null
      cents       | ""
      cents       | true
      cents       | [5]
      count       | 4294967297
      count       | ""
      count       | "null"
      level       | 200
      level       | "200"
      ratio       | 9007199254740993
      ratio       | 1e400
      ratio       | 1e-400
      ratio       | "5d"
      ratio       | "0x1p3"
      weight      | 16777217
      weight      | 1234567.89
      weight      | 1e39
      price       | "٥.٥"
      price       | ""
      price       | 1e99999999999
      untyped     | 1e99999999999
      serial      | "٥"
      serial      | 5.5
      number      | "٥"
      limit       | "٥"
      limit       | 5.5
      limit       | ""
      quota       | "٥"
      paid        | 2
      paid        | "yes"
      initial     | 7
      initial     | "ab"
      text        | {}
      day         | 1
      day         | "1"
      instant     | 1800000000000
      instant     | 1.0000000001
      instant     | ""
      date        | 20270131
      date        | "2027-01-31T23:30:00"
      date        | "2027-02-30"
      localTime   | "2027-01-31T23:30:00Z"
      timeOfDay   | "2027-01-31T23:30:00"
      legacyDate  | "2027-02-30"
      legacyDate  | "2027-01-31T09:30:00.123456Z"
      amounts     | ["٥"]
      amounts     | [null]
      amounts     | [5.5]
      bytes       | [200]
      amountList  | ["٥"]
      amountsById | {"٥": 1}
      amountsById | {"5": 1, "05": 2}
      """)
  void refusesLossyOrAmbiguousInput(String field, String valueJson) {
    byte[] json = createJson(field, valueJson);
    assertThatIllegalArgumentException()
        .as("%s: %s", field, valueJson)
        .isThrownBy(() -> Json.decode("data", json, Input.class))
        .withMessageStartingWith("data, field \"" + field);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.convert("data", Json.decodeTree("data", json), Input.class))
        .withMessageStartingWith("data, field \"" + field);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      cents       | 9007199254740993           | 9007199254740993
      cents       | "500"                      | 500
      cents       | 500, "cents": 500          | 500
      count       | null                       | null
      ratio       | 0.10000000000000001        | 0.1
      ratio       | 9007199254740992           | 9.007199254740992E15
      ratio       | 0.000000000000000000       | 0.0
      ratio       | 0.10000000000000000000     | 0.1
      weight      | 1.100000023841858          | 1.1
      price       | "19.90"                    | 19.90
      number      | 19.90                      | 19.90
      paid        | "true"                     | true
      paid        | 1                          | true
      text        | 19.90                      | "19.90"
      dayIndex    | 1                          | 1
      instant     | 1800000000.5               | "2027-01-15T08:00:00.500Z"
      instant     | "2027-01-31T09:30:00+01:00"| "2027-01-31T08:30:00Z"
      date        | "2027-01-31T00:00:00.000Z" | "2027-01-31"
      duration    | 90.500000000               | "PT1M30.5S"
      legacyDate  | "2027-01-31T09:30:00.123Z" | "2027-01-31T09:30:00.123+00:00"
      amountsById | {"05": 2}                  | {"5":2}
      """)
  void convertsExactInput(String field, String valueJson, String expectedJson) {
    Input input = Json.decode("data", createJson(field, valueJson), Input.class);
    assertThat(Json.encode("data", input))
        .asString(UTF_8)
        .contains('"' + field + "\":" + expectedJson + ",");
  }

  record Charge(@JsonAlias("amount") long cents, double rate, BigDecimal tax) {}

  @Test
  void refusesAnotherValueUnderAnAlias() {
    byte[] consistent = createJson("cents", "500,\"amount\":500,\"rate\":-0.0,\"tax\":1.90");
    assertThat(Json.decode("data", consistent, Charge.class))
        .isEqualTo(new Charge(500, -0.0, new BigDecimal("1.90")));
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                Json.decode(
                    "data", createJson("cents", "500,\"amount\":900,\"rate\":1"), Charge.class))
        .withMessageStartingWith("data, field \"cents\"");
  }

  @Test
  void connectorsNeitherReadAmbiguousJsonNorReplaceCharacters() {
    String ambiguous = "{\"state\":\"applied\",\"state\":\"absent\"}";
    assertThat(new ProviderResponse(200, name -> null, ambiguous).getJson().isMissingNode())
        .isTrue();
    String json = "[\"😀\\ud83d\",-0.0,19.90]";
    JsonNode tree = new ProviderResponse(200, name -> null, json).getJson();
    assertThat(ProviderRequest.post("").setJsonBody(tree).getBody()).isEqualTo(json);
    assertThatThrownBy(
            () -> ProviderRequest.post("").setFormBody(Map.of("name", tree.get(0).asText())))
        .isInstanceOf(InvalidObligationException.class)
        .hasMessage("name: unpaired surrogate at index 2");
  }

  private static byte[] createJson(String field, String valueJson) {
    return ("{\"" + field + "\":" + valueJson + "}").getBytes(UTF_8);
  }
}
