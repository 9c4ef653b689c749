package dev.surety.sdk;

import java.util.Optional;

/**
 * What an operator or the provider established about an obligation after its outcome was recorded.
 * The recorded outcome does not change.
 *
 * <p>A note that only confirms what was known is no finding. Neither is the denial of withheld work
 * that an operator then resubmits: the processor gets only the copy's outcome.
 *
 * @param outcome what happened to the effect. Never an {@link Outcome.Unknown}
 * @param isCorrection whether it contradicts an operator's earlier outcome or finding. Otherwise
 *     the outcome was unknown until now
 * @param operator the operator who reported it. Empty for the provider's proof
 * @param resubmittedAs the id of the copy, if an operator had already resubmitted the obligation.
 *     The copy has its own outcome, so a retry by the processor would repeat it
 */
public record Finding(
    Outcome outcome,
    boolean isCorrection,
    Optional<String> operator,
    Optional<String> resubmittedAs) {
  /** List this type in {@link ProcessorSpec#eventTypes} to receive the findings of a stream. */
  public static final String EVENT_TYPE = "surety.obligation.note";
}
