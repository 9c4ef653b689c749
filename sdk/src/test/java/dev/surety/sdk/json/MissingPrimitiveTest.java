package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.surety.sdk.Json;
import dev.surety.sdk.StateKey;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissingPrimitiveTest {
  static class WithField {
    public long cents;
  }

  static final class WithSetter {
    private long cents;

    public long getCents() {
      return cents;
    }

    public void setCents(long cents) {
      this.cents = cents;
    }
  }

  static final class WithAlias {
    @JsonAlias("amount")
    public long cents;
  }

  static final class WithConstructor extends WithField {
    public final String name;

    @JsonCreator
    WithConstructor(@JsonProperty("name") String name) {
      this.name = name;
    }
  }

  static final class WithUnwrapped {
    @JsonUnwrapped public WithField price;
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "name")
  @JsonSubTypes(@JsonSubTypes.Type(value = Subtype.class, name = "a"))
  interface Polymorphic {}

  static final class Subtype extends WithField implements Polymorphic {}

  static final class Order extends WithField {
    public List<Order> parts;
    public int quantity = 1;

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public boolean gift;
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        WithField.class,
        WithSetter.class,
        WithAlias.class,
        WithConstructor.class,
        WithUnwrapped.class,
        Polymorphic.class
      })
  void refusesAMissingPrimitiveAndAcceptsAnExplicitZero(Class<?> type) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeData("{'cent':5,'name':'a'}", type))
        .withMessageContainingAll("cents\"", "missing");
    for (int cents : new int[] {0, 5}) {
      Object value = decodeData("{'cents':" + cents + ",'name':'a'}", type);
      assertThat(Json.encode("data", value)).asString(UTF_8).contains("\"cents\":" + cents);
    }
  }

  @Test
  void checksEachNestedObjectAndKeepsDeclaredDefaults() {
    assertThat(decodeData("{'parts':[{'cents':0}],'cents':0}", Order.class).quantity).isOne();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeData("{'parts':[{'cents':0}]}", Order.class))
        .withMessageStartingWith("data, field \"cents\"");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeData("{'cents':0,'parts':[{}]}", Order.class))
        .withMessageStartingWith("data, field \"parts.0.cents\"");
  }

  @Test
  void stillComparesTheValuesOfAliases() {
    assertThat(decodeData("{'amount':0}", WithAlias.class).cents).isZero();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeData("{'cents':5,'amount':9}", WithAlias.class));
  }

  @Test
  void refusesStateThatWasStoredBeforeItsClassHadThePrimitive() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StateKey.of("price", WithField.class).decodeValue("{}".getBytes(UTF_8)))
        .withMessageContainingAll("state key \"price\", field \"cents\"", "missing");
    Order order = StateKey.of("order", Order.class).decodeValue("{\"cents\":0}".getBytes(UTF_8));
    assertThat(order.quantity).isOne();
    assertThat(order.gift).isFalse();
  }

  static class Customer {
    public String name = "a";
    public int loginCount;
  }

  static class Cart {
    @JsonIgnoreProperties("loginCount")
    public Customer customer = new Customer();

    public Customer payer = new Customer();
  }

  @Test
  void requiresNoPrimitiveThatTheEnclosingPropertyIgnores() {
    assertThat(decodeData("{'customer':{'name':'b'}}", Cart.class).customer.name).isEqualTo("b");
    var key = StateKey.of("cart", Cart.class);
    assertThat(key.decodeValue(key.encodeValue(new Cart())).customer.name).isEqualTo("a");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeData("{'payer':{'name':'b'}}", Cart.class))
        .withMessageStartingWith("data, field \"payer.loginCount\"");
  }

  static final class Charge {
    private final long cents;
    private final long discount;

    @JsonCreator
    Charge(@JsonProperty("cents") long cents) {
      this.cents = cents;
      discount = cents >= 10_000 ? 500 : 0;
    }

    public long getCents() {
      return cents;
    }

    long discount() {
      return discount;
    }
  }

  @Test
  void ignoresAnUnknownKeyBesideAComputedFieldThatIsZero() {
    assertThat(decodeData("{'cents':700,'note':'gift'}", Charge.class).discount()).isZero();
  }

  private static <T> T decodeData(String json, Class<T> type) {
    return Json.decode("data", json.replace('\'', '"').getBytes(UTF_8), type);
  }
}
