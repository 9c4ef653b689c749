package dev.surety.core.dispatch;

import dev.surety.core.leader.LeaderContext;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.HeapSizes;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.StateEntry;
import java.util.List;
import java.util.function.Consumer;

/**
 * Validates the encoded state changes of one result over several tasks. In one task, a million
 * would cost the leader its term, and so the result, at each try.
 */
public final class EncodedChangesValidator {
  private static final int STEP_CHANGE_COUNT = 10_000;

  private final LeaderContext context;
  private final DeliveryResult result;
  private final Consumer<DeliveryResult> onValidated;
  private List<StateEntry> changes = List.of();
  private int index;

  /**
   * @param onValidated gets {@code result}, or a copy whose only change is an invalid one, which
   *     the dispatcher refuses like that of a small result
   */
  public EncodedChangesValidator(
      LeaderContext context, DeliveryResult result, Consumer<DeliveryResult> onValidated) {
    this.context = context;
    this.result = result;
    // The list of changes has its own copy of their bytes.
    long heapBytes = HeapSizes.estimateBytes(result) + result.getEncodedStateChanges().size();
    context.batcher().addBudgetedBytes(heapBytes);
    this.onValidated =
        validated -> {
          context.batcher().addBudgetedBytes(-heapBytes);
          onValidated.accept(validated);
        };
  }

  public void validateChanges() {
    StateEntry change = StateEntry.getDefaultInstance(); // Stands for a malformed one.
    try {
      if (index == 0) {
        changes = EncodedStateEntries.listChanges(result);
      }
      for (int end = Math.min(changes.size(), index + STEP_CHANGE_COUNT); index < end; index++) {
        change = changes.get(index);
        InputValidator.validateStateChange(change);
        ResultContent.validateStateChange(change);
        change = StateEntry.getDefaultInstance();
      }
    } catch (InvalidInputException e) {
      onValidated.accept(
          result.toBuilder().clearEncodedStateChanges().addStateChanges(change).build());
      return;
    }
    if (index < changes.size()) {
      context.scheduleAfter(1, this::validateChanges);
    } else {
      onValidated.accept(result);
    }
  }
}
