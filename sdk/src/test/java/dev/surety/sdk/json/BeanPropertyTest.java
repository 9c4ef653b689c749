package dev.surety.sdk.json;

import static dev.surety.sdk.json.RoundTrips.assertReadsBackEqual;
import static dev.surety.sdk.json.RoundTrips.assertWriteIsRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.surety.sdk.Json;
import dev.surety.sdk.StateKey;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checks of a mutable class's properties, wherever its annotations and type id are. */
class BeanPropertyTest {
  private static final byte[] EMPTY_OBJECT = "{}".getBytes(UTF_8);

  static class Account {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    private long cents;

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    private boolean closed;

    public long getCents() {
      return cents;
    }

    public void setCents(long value) {
      cents = value;
    }

    public boolean isClosed() {
      return closed;
    }
  }

  static final class AlwaysWrittenAccount extends Account {
    @Override
    @JsonInclude(JsonInclude.Include.ALWAYS)
    public long getCents() {
      return super.getCents();
    }
  }

  @Test
  void readsAZeroThatTheAnnotationOfAPrivateFieldOmits() {
    StateKey<Account> key = StateKey.of("account", Account.class);
    assertThat(key.decodeValue(key.encodeValue(new Account())).getCents()).isZero();
    assertThat(Json.encode("payload", new Account())).isEqualTo(EMPTY_OBJECT);
    assertThat(Json.decode("data", EMPTY_OBJECT, Account.class).isClosed()).isFalse();
  }

  @Test
  void refusesAMissingPrimitiveThatItsGetterAlwaysWrites() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.decode("data", EMPTY_OBJECT, AlwaysWrittenAccount.class))
        .withMessageContaining("field \"cents\"");
  }

  @JsonDeserialize(builder = Invoice.Builder.class)
  static final class Invoice {
    private final long cents;

    private Invoice(long cents) {
      this.cents = cents;
    }

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public long getCents() {
      return cents;
    }

    static final class Builder {
      private long cents;

      public Builder withCents(long value) {
        cents = value;
        return this;
      }

      public Invoice build() {
        return new Invoice(cents);
      }
    }
  }

  @Test
  void readsAZeroThatTheGetterOfABuiltClassOmits() {
    byte[] json = Json.encodeData("data", new Invoice.Builder().build());
    assertThat(Json.decode("data", json, Invoice.class).getCents()).isZero();
  }

  static final class Counter {
    public long count;
  }

  static final class Report {
    @JsonIgnoreProperties(value = "count", allowSetters = true)
    public Counter counter = new Counter();
  }

  @Test
  void refusesAPrimitiveThatItsOwnerIgnoresOnlyForWriting() {
    var report = new Report();
    assertWriteIsRefused(report, "\"counter.count\"", "Use a boxed type");
    report.counter = null;
    assertWriteIsRefused(report, "\"counter.count\"", "Use a boxed type");
  }

  static final class Ledger {
    public Balance balance = new Balance();

    @SuppressWarnings("ClassCanBeStatic")
    public final class Balance {
      public long cents;
    }
  }

  @Test
  void refusesAnInnerClassWithAPrimitive() {
    assertWriteIsRefused(new Ledger(), "\"cents\"", "Make the class static");
  }

  static final class BoxedLedger {
    public BoxedBalance balance = new BoxedBalance();

    @SuppressWarnings("ClassCanBeStatic")
    public final class BoxedBalance {
      public Long cents = 5L;
    }
  }

  @Test
  void storesAnInnerClassWithABoxedType() {
    assertReadsBackEqual(new BoxedLedger());
  }

  @Test
  void refusesAMissingPrimitiveOfAnInnerClass() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.decode("data", "{\"balance\":{}}".getBytes(UTF_8), Ledger.class))
        .withMessageContaining("Make the class static");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static class Plan {
    public Long feeCents = 100L;
    public String note;

    @JsonFormat(shape = JsonFormat.Shape.STRING)
    public BigDecimal rate = BigDecimal.ZERO;
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  static class ObjectPlan extends Plan {}

  static final class InheritingPlan extends ObjectPlan {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
  static final class ArrayPlan extends Plan {}

  static class Limits {
    @JsonSetter(nulls = Nulls.SKIP)
    public Long dailyCents = 100L;
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  static final class ArrayLimits extends Limits {}

  static final class Subscription {
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
    public Plan plan = new Plan();
  }

  @Test
  void refusesANullThatIsSkippedOrOmittedInAnyShape() {
    for (Limits limits : List.of(new Limits(), new ArrayLimits())) {
      assertReadsBackEqual(limits);
      limits.dailyCents = null;
      assertWriteIsRefused(limits, "field \"dailyCents\"", "nulls = SKIP");
    }
    var subscription = new Subscription();
    assertReadsBackEqual(subscription);
    subscription.plan.feeCents = null;
    assertWriteIsRefused(subscription, "field \"plan.feeCents\"", "@JsonInclude(ALWAYS)");
  }

  @Test
  void refusesAnOmittedNullWithAnInitialValueInAWrappedClass() {
    for (Plan plan : List.of(new Plan(), new ObjectPlan(), new InheritingPlan(), new ArrayPlan())) {
      assertThat(Json.decode("data", Json.encodeData("data", plan), plan.getClass()))
          .usingRecursiveComparison()
          .isEqualTo(plan);
      plan.feeCents = null;
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Json.encodeData("data", plan))
          .withMessageContaining("field \"feeCents\": would be changed");
    }
  }
}
