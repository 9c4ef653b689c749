package dev.surety.core.rerun;

import dev.surety.core.obligation.ObligationWriter;
import dev.surety.core.obligation.OutcomeResolutions;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.Rule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which of a stream's settled obligations may be resubmitted. It changes nothing. */
public final class ResubmitRules {
  /**
   * @param reason names the refusal in a bulk action's items
   */
  public record Refusal(String reason, String message) {}

  private final StreamWriter stream;

  public ResubmitRules(PartitionState state, String stream) {
    this(new StreamWriter(state, stream, StateObserver.NONE, 0));
  }

  public ResubmitRules(StreamWriter stream) {
    this.stream = stream;
  }

  /** Returns null if the settled obligation at {@code offset} may be resubmitted. */
  public @Nullable Refusal findRefusal(long offset) {
    ObligationRecorded original = getRecorded(offset);
    if (original.hasResubmittedAsOffset()) {
      return new Refusal(
          "changed",
          "The obligation was already resubmitted, at offset " + original.getResubmittedAsOffset());
    }
    if (new RerunRules(stream, original.getProcessorId()).isReplaced(original, offset)) {
      return new Refusal("replaced", "A rerun of its event has replaced the obligation");
    }
    if (listChain(original).stream()
        .anyMatch(recorded -> OutcomeResolutions.isKnownToBeFulfilled(stream, recorded))) {
      return new Refusal(
          "fulfilled", "The obligation took effect, so resubmitting it would duplicate it");
    }
    // An old intent must not supersede a newer one, not even one of its own event.
    if (RerunApplier.isHeldByLaterEvent(
        stream,
        original.getProcessorId(),
        getSupersedeKey(original),
        original.getSourceOffset() - 1)) {
      return new Refusal("superseded", "A newer obligation with the same supersede key is open");
    }
    if (!ObligationWriter.isProviderAvailable(stream, original.getRequest().getProvider())) {
      return new Refusal(
          "unknown_provider",
          ObligationWriter.describeUnknownProvider(stream, original.getRequest()));
    }
    if (OutcomeResolutions.requiresDenial(stream.state, stream.keys, offset)) {
      return new Refusal(
          "predates_restore",
          "The history that a recovery lost may have done this work. If the provider has it under"
              + " no key, resolve the obligation as expired, and then resubmit it");
    }
    return null;
  }

  /** Returns the key that the copy of {@code original} gets. */
  public String getSupersedeKey(ObligationRecorded original) {
    return stream.state.isApplying(Rule.RESUBMIT_CHAINS)
        ? listChain(original).getLast().getRequest().getSupersedeKey()
        : "";
  }

  /** Returns {@code recorded}, and then each obligation of which the previous one is a copy. */
  public List<ObligationRecorded> listChain(ObligationRecorded recorded) {
    List<ObligationRecorded> chain = new ArrayList<>(List.of(recorded));
    while (stream.state.isApplying(Rule.RESUBMIT_CHAINS)
        && chain.getLast().hasResubmittedFromOffset()) {
      chain.add(getRecorded(chain.getLast().getResubmittedFromOffset()));
    }
    return chain;
  }

  private ObligationRecorded getRecorded(long offset) {
    return stream.state.log.getStoredRecord(stream.keys, offset).getObligationRecorded();
  }
}
