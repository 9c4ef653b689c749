package dev.surety.simulation;

import dev.surety.protocol.Cause;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;

/** What an outcome claims about the provider. */
public final class Promises {
  private Promises() {}

  public static boolean isTrueOutcome(Outcome outcome, int effectCount) {
    if (outcome.getCause() == Cause.CAUSE_OUTCOME_UNKNOWN) {
      return effectCount <= 1;
    }
    return effectCount == (outcome.getKind() == OutcomeKind.OUTCOME_KIND_FULFILLED ? 1 : 0);
  }
}
