import dev.surety.sdk.Json;
import dev.surety.sdk.StateKey;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Prints the thread CPU milliseconds of 50,000 events in a fresh JVM. Arguments: MODE old|new. */
public final class BindingCost {
  record Request(String target, long cents, String currency) {}

  record Account(String plan, long cents, boolean paid, Instant time, List<String> ids, Map<String, Integer> counts) {}

  public static void main(String[] arguments) {
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    boolean isOld = arguments[1].equals("old");
    switch (arguments[0]) {
      case "long" -> bindEvents(StateKey.of("k", Long.class), 5L, isOld);
      case "text" -> bindEvents(StateKey.of("k", String.class), "x".repeat(1024), isOld);
      default -> bindEvents(StateKey.of("k", Account.class),
          new Account("pro", 5, true, Instant.ofEpochMilli(1_800_000_000_123L), List.of("a", "b", "c"), Map.of("x", 1, "y", 2)), isOld);
    }
    System.out.print((ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 1_000_000 + " ");
  }

  private static <T> void bindEvents(StateKey<T> key, T value, boolean isOld) {
    byte[] data = Json.encode("data", new Request("customer-1", 500, "usd"));
    byte[] state = Json.encode("state", value);
    // The old release decoded data and state with one method, which only StateKey exposed.
    StateKey<Request> oldDataKey = StateKey.of("data", Request.class);
    for (int index = 0; index < 50_000; index++) {
      var unused = isOld ? oldDataKey.decodeValue(data) : Json.decode("data", data, Request.class);
      T copy = key.decodeValue(state);
      state = isOld ? Json.encode("state", copy) : key.encodeValue(copy);
    }
  }
}
