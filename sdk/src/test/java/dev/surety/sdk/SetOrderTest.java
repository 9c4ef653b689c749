package dev.surety.sdk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.time.DayOfWeek;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.junit.jupiter.api.Test;

/** Equal data has the same JSON in every JVM, so that a restarted producer can repeat it. */
class SetOrderTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  interface Item {}

  @JsonTypeName("seat")
  record Seat(int row) implements Item {}

  record Order(Set<Item> items, @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> tags) {}

  @JsonTypeName("credit")
  record Credit(long cents) {}

  record Invoice(@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind") Set<Credit> lines) {}

  static final class Label {
    private final String text;

    Label(String text) {
      this.text = text;
    }

    @Override
    public String toString() {
      return text;
    }
  }

  record Labels(@JsonSerialize(contentUsing = ToStringSerializer.class) Set<Label> labels) {}

  @Test
  void sortsASetWhoseOrderDiffersBetweenJvms() {
    assertThat(encodeData(Set.of("h", "c", "a", "g", "e", "b", "f", "d", "aa", "zz", "q1")))
        .isEqualTo("['a','aa','b','c','d','e','f','g','h','q1','zz']");
    assertThat(encodeData(new Order(Set.of(), Set.of("h", "c", "a", "g", "e", "b", "aa", "zz"))))
        .endsWith("['a','aa','b','c','e','g','h','zz']}");
    assertThat(encodeData(new HashSet<>(List.of(DayOfWeek.values()))))
        .isEqualTo(encodeData(EnumSet.allOf(DayOfWeek.class)))
        .startsWith("['MONDAY','TUESDAY'");
    assertThat(encodeData(new Order(Set.of(new Seat(2), new Seat(1)), Set.of())))
        .isEqualTo("{'items':[{'@type':'seat','row':1},{'@type':'seat','row':2}]}");
  }

  @Test
  void keepsAnOrderThatIsChosenOrWasAlwaysRepeatable() {
    assertThat(encodeData(Collections.unmodifiableSet(new LinkedHashSet<>(List.of("b", "a")))))
        .isEqualTo("['b','a']");
    assertThat(encodeData(new HashSet<>(List.of("p", "a")))).isEqualTo("['p','a']");
  }

  @Test
  void keepsTheTypeIdsThatAPropertyDeclaresAndTheOrderOfACopyOnWriteSet() {
    assertThat(encodeData(new Invoice(Set.of(new Credit(2), new Credit(1)))))
        .isEqualTo("{'lines':[{'kind':'credit','cents':1},{'kind':'credit','cents':2}]}");
    assertThat(encodeData(new CopyOnWriteArraySet<>(List.of("b", "a")))).isEqualTo("['b','a']");
  }

  @Test
  void sortsBySerializersThatOnlyThePropertyDeclares() {
    assertThat(encodeData(new Labels(Set.of(new Label("b"), new Label("a"), new Label("c")))))
        .isEqualTo("{'labels':['a','b','c']}");
  }

  private static String encodeData(Object value) {
    return new String(Json.encodeData("data", value), UTF_8).replace('"', '\'');
  }
}
