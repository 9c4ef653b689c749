package dev.surety.sdk.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class RecordAccessTest {
  private static final Object[] VALUES = {
    true, (byte) 1, 'c', (short) 2, 3, 4L, 5f, 0.0, "text", List.of("a")
  };
  private static final Object[] OTHER_VALUES = {
    false, (byte) 2, 'd', (short) 3, 4, 4L + (1L << 32), 6f, -0.0, "other", List.of("a")
  };

  private record AllTypes(
      boolean flag,
      byte tiny,
      char letter,
      short small,
      int count,
      long total,
      float share,
      double ratio,
      String text,
      List<String> names) {}

  private record Doubled(long value) {
    @Override
    @SuppressWarnings("UnusedMethod") // The generated class calls it.
    public long value() {
      return 2 * value;
    }
  }

  private static RecordAccess getAccess(Class<?> type) {
    return Objects.requireNonNull(RecordAccess.find(type));
  }

  @Test
  void constructsAndReadsEveryType() {
    RecordAccess access = getAccess(AllTypes.class);

    Object value = access.construct(VALUES);

    assertThat(value)
        .isEqualTo(new AllTypes(true, (byte) 1, 'c', (short) 2, 3, 4, 5, 0, "text", List.of("a")));
    assertThat(access.callAccessors(value)).containsExactly(VALUES);
    assertThat(access.readFields(value)).containsExactly(VALUES);
  }

  @Test
  void comparesEachFieldByIdentity() {
    RecordAccess access = getAccess(AllTypes.class);
    Object value = access.construct(VALUES);

    assertThat(access.haveIdenticalFields(value, access.construct(VALUES))).isTrue();
    for (int index = 0; index < VALUES.length; index++) {
      Object[] arguments = VALUES.clone();
      arguments[index] = OTHER_VALUES[index];
      assertThat(access.haveIdenticalFields(value, access.construct(arguments)))
          .as("component %d", index)
          .isFalse();
    }
  }

  @Test
  void distinguishesAccessorsFromFields() {
    RecordAccess access = getAccess(Doubled.class);

    assertThat(access.callAccessors(new Doubled(3))).containsExactly(6L);
    assertThat(access.readFields(new Doubled(3))).containsExactly(3L);
  }

  @Test
  void refusesNullForPrimitive() {
    assertThatThrownBy(() -> getAccess(Doubled.class).construct(new Object[1]))
        .isInstanceOf(NullPointerException.class);
  }

  /** As in a worker, the record is in another module. Its loader does not even see the SDK. */
  @Test
  void reachesPrivateRecordOfAnotherClassLoader() throws Exception {
    URL[] urls = {AllTypes.class.getProtectionDomain().getCodeSource().getLocation()};
    try (var loader = new URLClassLoader(urls, ClassLoader.getPlatformClassLoader())) {
      Class<?> type = loader.loadClass(AllTypes.class.getName());

      Object value = getAccess(type).construct(VALUES);

      assertThat(type).isNotEqualTo(AllTypes.class).isEqualTo(value.getClass());
      assertThat(getAccess(type).readFields(value)).containsExactly(VALUES);
    }
  }
}
