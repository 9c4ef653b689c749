package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.surety.sdk.Processor;
import dev.surety.sdk.StateKey;
import dev.surety.testkit.Releases.SecondBuildOfVersion1;
import dev.surety.testkit.Releases.ThirdBuildOfVersion1;
import dev.surety.testkit.Releases.Version1;
import dev.surety.testkit.Releases.Version2;
import dev.surety.testkit.Releases.Version3;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Older code changes state to which a higher version has added a field. */
class RollbackStateTest {
  record OldAccount(String id, long total) {}

  record NewAccount(String id, long total, Object fee) {}

  private static final StateKey<OldAccount> OLD = StateKey.of("account", OldAccount.class);
  private static final StateKey<NewAccount> NEW = StateKey.of("account", NewAccount.class);
  private static final StateKey<List<OldAccount>> OLD_LIST =
      StateKey.of("list", new TypeReference<>() {});
  private static final StateKey<HashSet<OldAccount>> OLD_SET =
      StateKey.of("list", new TypeReference<>() {});
  private static final StateKey<List<NewAccount>> NEW_LIST =
      StateKey.of("list", new TypeReference<>() {});
  private static final StateKey<Map<String, OldAccount>> OLD_MAP =
      StateKey.of("map", new TypeReference<>() {});
  private static final StateKey<Map<String, NewAccount>> NEW_MAP =
      StateKey.of("map", new TypeReference<>() {});

  private final ProcessorTestKit kit =
      ProcessorTestKit.create(ProcessorTestKit.DEFAULT_START_TIME, List.of());

  @Test
  void keepsAnUnknownFieldAndItsJavaClass() {
    List<Object> fee = List.of(true, 5, 5L, 1.5, "é\uD83D\uDE00");
    storeValue(NEW, new NewAccount("a", 1, fee));

    updateValue(OLD, new OldAccount("a", 2));
    updateValue(OLD, new OldAccount("a", 3));

    assertThat(getValue(NEW)).isEqualTo(new NewAccount("a", 3, fee));
  }

  @Test
  void keepsAFieldOfAnotherBuildOfTheSameVersion() {
    runOlderCode((event, context) -> {});
    runCode(
        new SecondBuildOfVersion1(
            (event, context) -> context.set(NEW, new NewAccount("a", 1, true))));

    updateValue(OLD, new OldAccount("a", 2));

    assertThat(getValue(NEW)).isEqualTo(new NewAccount("a", 2, true));
  }

  @Test
  void rollbackDropsAFieldThatAnEarlierVersionHasRemoved() {
    runOlderCode((event, context) -> context.set(NEW, new NewAccount("a", 1, true)));
    runCode(new Version3((event, context) -> context.set(OLD_LIST, List.of())));

    runCode(new Version2(createUpdate(OLD, new OldAccount("b", 1))));

    assertThat(getValue(NEW)).isEqualTo(new NewAccount("b", 1, null));
  }

  @Test
  void rollbackDropsAFieldThatAnEarlierBuildHasRemoved() {
    runOlderCode((event, context) -> context.set(NEW, new NewAccount("a", 1, true)));
    runCode(new SecondBuildOfVersion1((event, context) -> {}));
    runCode(new ThirdBuildOfVersion1((event, context) -> context.set(OLD_LIST, List.of())));

    runCode(new SecondBuildOfVersion1(createUpdate(OLD, new OldAccount("b", 1))));

    assertThat(getValue(NEW)).isEqualTo(new NewAccount("b", 1, null));
  }

  @Test
  void keepsAFieldOfASpilledEntryThroughSeveralUpdates() {
    String fee = "x".repeat(20_000);
    storeValue(NEW, new NewAccount("a", 1, fee));

    updateValue(OLD, new OldAccount("a", 2));
    updateValue(OLD, new OldAccount("a", 3));

    assertThat(getValue(NEW)).isEqualTo(new NewAccount("a", 3, fee));
  }

  @Test
  void forwardDeployRemovesAField() {
    storeValue(NEW, new NewAccount("a", 1, true));
    updateValue(OLD, new OldAccount("a", 2));

    kit.deploy(() -> new Version3(createUpdate(OLD, new OldAccount("a", 3))));
    kit.append("s", "usage", 0);

    assertThat(getValue(NEW)).isEqualTo(new NewAccount("a", 3, null));
  }

  @Test
  void keepsTheFieldsOfMapValuesAndRestoresNoRemovedEntry() {
    storeValue(NEW_MAP, Map.of("a", new NewAccount("a", 1, 10), "b", new NewAccount("b", 1, 20)));

    updateValue(OLD_MAP, Map.of("b", new OldAccount("b", 2)));

    assertThat(getValue(NEW_MAP)).isEqualTo(Map.of("b", new NewAccount("b", 2, 20)));
  }

  @Test
  void keepsTheFieldsOfListElementsAtOtherIndexes() {
    storeValue(NEW_LIST, List.of(new NewAccount("a", 1, 10), new NewAccount("b", 1, 20)));

    updateValue(OLD_LIST, List.of(new OldAccount("b", 1)));
    updateValue(OLD_LIST, List.of(new OldAccount("c", 1), new OldAccount("b", 1)));

    assertThat(getValue(NEW_LIST))
        .containsExactly(new NewAccount("c", 1, null), new NewAccount("b", 1, 20));
  }

  @Test
  void keepsTheFieldsOfAReorderedSet() {
    List<NewAccount> accounts =
        IntStream.range(0, 30).mapToObj(index -> new NewAccount("a" + index, 1, index)).toList();
    storeValue(NEW_LIST, accounts);
    HashSet<OldAccount> remaining = getValue(OLD_SET);
    remaining.remove(new OldAccount("a29", 1));

    updateValue(OLD_SET, remaining);

    assertThat(getValue(NEW_LIST)).containsExactlyInAnyOrderElementsOf(accounts.subList(0, 29));
  }

  @Test
  void replacesValuesWithoutUnknownData() {
    storeValue(NEW, new NewAccount("a", 1, null));
    storeValue(OLD_LIST, List.of(new OldAccount("a", 1)));

    updateValue(OLD, new OldAccount("b", 0));
    updateValue(OLD_LIST, List.of(new OldAccount("b", 0)));

    assertThat(getValue(OLD_LIST)).containsExactly(getValue(OLD));
  }

  @Test
  void removesAValueAndKeepsUnknownKeys() {
    storeValue(NEW, new NewAccount("a", 1, true));
    storeValue(NEW.forId("b"), new NewAccount("b", 1, true));

    runOlderCode((event, context) -> context.get(OLD).ifPresent(account -> context.remove(OLD)));

    assertThat(kit.getState("s", Releases.ID, NEW)).isEmpty();
    assertThat(getValue(NEW.forId("b"))).isEqualTo(new NewAccount("b", 1, true));
  }

  @Test
  void parksIfTheObjectMayBeReplacedOrMoved() {
    storeValue(NEW, new NewAccount("a", 1, true));

    assertParksAndRecovers("account.fee", createUpdate(OLD, new OldAccount("b", 1)));
    assertParksAndRecovers("account.fee", createUpdate(OLD, new OldAccount("a", 0)));
    assertParksAndRecovers(
        "account.fee", (event, context) -> context.set(OLD, new OldAccount("a", 2)));
    assertParksAndRecovers(
        "account.fee",
        (event, context) -> {
          context.set(OLD.forId("closed"), context.get(OLD).orElseThrow());
          context.remove(OLD);
        });

    assertThat(getValue(NEW)).isEqualTo(new NewAccount("a", 1, true));
  }

  @Test
  void parksIfANumberedPeriodMayHaveEnded() {
    record OldPeriod(int month, long total) {}
    record NewPeriod(int month, long total, boolean charged) {}
    StateKey<OldPeriod> key = StateKey.of("period", OldPeriod.class);
    storeValue(StateKey.of("period", NewPeriod.class), new NewPeriod(1, 500, true));
    updateValue(key, new OldPeriod(1, 400));

    assertParksAndRecovers("period.charged", createUpdate(key, new OldPeriod(2, 10)));
  }

  @Test
  void parksIfAListElementCannotBeIdentified() {
    storeValue(NEW_LIST, List.of(new NewAccount("a", 1, 10), new NewAccount("a", 1, 20)));

    assertParksAndRecovers("list[].fee", createUpdate(OLD_LIST, List.of(new OldAccount("a", 2))));
    assertParksAndRecovers(
        "equal elements", createUpdate(OLD_LIST, List.of(new OldAccount("a", 1))));
    assertParksAndRecovers("merges its elements", createUpdate(OLD_SET, getValue(OLD_SET)));
  }

  private void assertParksAndRecovers(String expectedError, Processor olderCode) {
    kit.allowFailures();
    runOlderCode(olderCode);
    kit.advanceTime(Duration.ofMinutes(1));
    assertThat(kit.getFailures()).singleElement().matches(ProcessorFailure::parked);
    assertThat(kit.getFailures().getFirst().error()).contains(expectedError);
    kit.deploy(() -> new Version2((event, context) -> {}));
    assertThat(kit.getFailures()).isEmpty();
  }

  private <T> void storeValue(StateKey<T> key, T value) {
    kit.deploy(() -> new Version2((event, context) -> context.set(key, value)));
    kit.append("s", "usage", 0);
  }

  private <T> void updateValue(StateKey<T> key, T value) {
    runOlderCode(createUpdate(key, value));
  }

  private void runOlderCode(Processor code) {
    runCode(new Version1(code));
  }

  private void runCode(Releases.Release release) {
    kit.deploy(() -> release);
    kit.append("s", "usage", 0);
  }

  private <T> T getValue(StateKey<T> key) {
    return kit.getState("s", Releases.ID, key).orElseThrow();
  }

  private static <T> Processor createUpdate(StateKey<T> key, T value) {
    return (event, context) -> context.get(key).ifPresent(old -> context.set(key, value));
  }
}
