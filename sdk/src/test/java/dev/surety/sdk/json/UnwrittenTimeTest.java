package dev.surety.sdk.json;

import static dev.surety.sdk.json.RoundTrips.assertReadsBackEqual;
import static dev.surety.sdk.json.RoundTrips.assertWriteIsRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.surety.sdk.StateKey;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A field that the JSON does not carry reads back equal today, even if a clock initializes it. */
@SuppressWarnings({"UnusedVariable", "UnusedMethod"}) // Jackson uses them.
class UnwrittenTimeTest {
  private static final ThreadLocal<Integer> EPOCH_DAY = ThreadLocal.withInitial(() -> 20_000);

  static final class Trial {
    public String plan = "pro";
    private final LocalDate startedOn = getToday();
  }

  record Trials(Set<Trial> all) {}

  @Test
  void refusesADateThatEachReaderWouldTakeFromItsClock() {
    assertWriteIsRefused(new Trial(), "field \"startedOn\"", "@JsonProperty", "@JsonIgnore");
    assertWriteIsRefused(new Trials(Set.of(new Trial())), "startedOn");
  }

  static final class DeclaredTrial {
    private final Instant epoch = Instant.EPOCH;
    @JsonProperty private LocalDate startedOn = getToday();
    @JsonIgnore private final LocalDate readOn = getToday();
    private LocalDate lastDay = getToday().plusDays(30);

    public LocalDate getEnd() {
      return lastDay;
    }

    public void setEnd(LocalDate end) {
      lastDay = end;
    }
  }

  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class VisibleTrial {
    private LocalDate startedOn = getToday();
  }

  static class Day {
    private final LocalDate date;

    public Day(String text) {
      date = LocalDate.parse(text);
    }

    @Override
    public String toString() {
      return date.toString();
    }
  }

  static final class TextDay extends Day {
    @JsonCreator
    TextDay(String text) {
      super(text);
    }

    @JsonValue
    String formatDate() {
      return toString();
    }
  }

  record Usage(TextDay first, Map<Day, Long> totals) {}

  @Test
  void acceptsATimeThatIsWrittenConstantOrIgnored() {
    assertReadsBackEqual(new DeclaredTrial(), new VisibleTrial());
    var usage = new Usage(new TextDay("2027-01-01"), Map.of(new Day("2027-01-02"), 5L));
    StateKey<Usage> key = StateKey.of("usage", Usage.class);
    assertThat(key.decodeValue(key.encodeValue(usage))).hasToString(usage.toString());
  }

  static final class NumberedTrial {
    public String plan = "pro";
    private final int startDay = EPOCH_DAY.get();
  }

  static final class LabeledTrial {
    public String plan = "pro";
    private final String startedOn = getToday().toString();
  }

  static class Price {
    private long cents = 250;
    private String currencyCode = "EUR";

    public String getText() {
      return cents + " " + currencyCode;
    }

    public void setText(String text) {
      cents = Long.parseLong(text.substring(0, text.indexOf(' ')));
      currencyCode = text.substring(text.indexOf(' ') + 1);
    }
  }

  static final class DatedPrice extends Price {
    private final long quotedOn = EPOCH_DAY.get();
  }

  @Test
  void refusesANumberOrTextThatEachReaderWouldTakeFromItsClock() {
    assertWriteIsRefused(new NumberedTrial(), "field \"startDay\"", "@JsonProperty");
    assertWriteIsRefused(new LabeledTrial(), "field \"startedOn\"", "@JsonProperty");
    assertWriteIsRefused(new DatedPrice(), "field \"quotedOn\"", "@JsonProperty");
  }

  @Test
  void acceptsANumberOrTextThatAPropertyOfAnotherNameCarries() {
    assertReadsBackEqual(new Price());
  }

  static final class Quote {
    private final double rate = EPOCH_DAY.get() / 7.0;
    public long cents;
  }

  static final class FlaggedQuote {
    private final boolean isTaxed = EPOCH_DAY.get() > 0;
    public long cents;
  }

  static final class RoundedQuote {
    private final RoundingMode mode = EPOCH_DAY.get() > 0 ? RoundingMode.UP : RoundingMode.DOWN;
    public long cents;
  }

  static final class LabeledQuote {
    private final long rate = EPOCH_DAY.get();
    private List<String> names = List.of();

    public String[] getLabels() {
      return names.toArray(String[]::new);
    }

    public void setLabels(String[] labels) {
      names = List.of(labels);
    }
  }

  @Test
  void refusesAnyScalarThatEachReaderWouldInitialize() {
    assertWriteIsRefused(new Quote(), "field \"rate\"", "@JsonProperty");
    assertWriteIsRefused(new FlaggedQuote(), "field \"isTaxed\"", "@JsonProperty");
    assertWriteIsRefused(new RoundedQuote(), "field \"mode\"", "@JsonProperty");
    assertWriteIsRefused(new LabeledQuote(), "field \"rate\"", "@JsonProperty");
  }

  static final class ConstantQuote {
    private final RoundingMode mode = RoundingMode.HALF_UP;
    private final double rate = 0.19;
    private final boolean isTaxed = true;
    private final BigDecimal fee = new BigDecimal("0.30");
    private final BigDecimal minimum = BigDecimal.ONE;
    public long cents;

    ConstantQuote() {}

    ConstantQuote(long cents) {
      this.cents = cents;
    }
  }

  static final class BranchingQuote {
    private final RoundingMode mode;
    public long cents;

    BranchingQuote() {
      if (EPOCH_DAY.get() > 0) {
        mode = RoundingMode.UP;
      } else {
        mode = RoundingMode.DOWN;
      }
    }
  }

  static final class ConfiguredQuote {
    private static final RoundingMode DEFAULT_MODE = new RoundedQuote().mode;
    private final RoundingMode mode = DEFAULT_MODE;
    public long cents;
  }

  @Test
  void acceptsAFinalFieldOnlyIfEachConstructorAssignsTheSameLiteral() {
    assertReadsBackEqual(new ConstantQuote(5));
    assertWriteIsRefused(new BranchingQuote(), "field \"mode\"", "@JsonProperty");
    assertWriteIsRefused(new ConfiguredQuote(), "field \"mode\"", "@JsonProperty");
  }

  @Test
  @SuppressWarnings({"NullOptional", "NullableOptional"}) // That is the mistake under test.
  void refusesANullOptionalInData() {
    record Patch(@Nullable Optional<String> coupon) {}

    assertThatThrownBy(() -> DataCodec.encodeData("data", new Patch(null)))
        .hasMessageContaining("field \"coupon\"")
        .hasMessageContaining("Optional.empty()");
  }

  private static LocalDate getToday() {
    return LocalDate.ofEpochDay(EPOCH_DAY.get());
  }
}
