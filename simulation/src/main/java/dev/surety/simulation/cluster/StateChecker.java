package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import com.google.protobuf.ByteString;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.StateEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that a worker gets, byte for byte, the state that the previous one has produced. */
final class StateChecker {
  private record StateId(String stream, String processorId, long epoch) {}

  private final Map<StateId, Map<String, ByteString>> producedStates = new HashMap<>();

  void checkDelivery(Delivery delivery, DeliveryResult result) {
    Map<String, ByteString> state = producedStates.get(createId(delivery, delivery.getBaseEpoch()));
    if (delivery.getStateIncluded()) {
      Map<String, ByteString> delivered = applyChanges(Map.of(), delivery.getStateList());
      require(
          state == null || state.equals(delivered),
          "delivered state is not the committed one",
          createId(delivery, delivery.getBaseEpoch()));
      state = delivered;
    }
    if (state != null) {
      producedStates.put(
          createId(delivery, delivery.getEpoch()),
          applyChanges(state, result.getStateChangesList()));
    }
  }

  private static StateId createId(Delivery delivery, long epoch) {
    return new StateId(delivery.getStream(), delivery.getProcessorId(), epoch);
  }

  private static Map<String, ByteString> applyChanges(
      Map<String, ByteString> state, List<StateEntry> changes) {
    Map<String, ByteString> result = new HashMap<>(state);
    changes.forEach(change -> result.put(change.getKey(), change.getValueJson()));
    result.values().removeIf(ByteString::isEmpty);
    return result;
  }
}
