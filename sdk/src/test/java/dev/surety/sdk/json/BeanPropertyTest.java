package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.surety.sdk.Json;
import dev.surety.sdk.StateKey;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    assertThat(Json.encodeData("data", new Account())).isEqualTo(EMPTY_OBJECT);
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
  @ExpectedToFail(
      value = "A builder's property lacks the annotations of the built class's getter",
      withExceptions = IllegalArgumentException.class)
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
  @ExpectedToFail(
      value = "The primitive is not written, but is still required",
      withExceptions = IllegalArgumentException.class)
  void storesAZeroThatItsOwnerIgnoresOnlyForWriting() {
    StateKey<Report> key = StateKey.of("report", Report.class);
    assertThat(key.decodeValue(key.encodeValue(new Report())).counter.count).isZero();
  }

  static final class Ledger {
    public Balance balance = new Balance();

    @SuppressWarnings("ClassCanBeStatic")
    public final class Balance {
      public long cents;
    }
  }

  @Test
  @ExpectedToFail(
      value = "Jackson passes no enclosing instance through the check for missing primitives",
      withExceptions = IllegalArgumentException.class)
  void storesAnInnerClassWithAPrimitive() {
    StateKey<Ledger> key = StateKey.of("ledger", Ledger.class);
    var ledger = new Ledger();
    ledger.balance.cents = 5;
    assertThat(key.decodeValue(key.encodeValue(ledger)).balance.cents).isEqualTo(5);
  }

  @Test
  void refusesAMissingPrimitiveOfAnInnerClass() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.decode("data", "{\"balance\":{}}".getBytes(UTF_8), Ledger.class));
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
