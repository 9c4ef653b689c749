package dev.surety.sdk;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.POJONode;
import java.util.Objects;
import java.util.Optional;

/** The one recorded outcome of an obligation. Use a switch without a default branch on it. */
public sealed interface Outcome {
  /** List this type in {@link ProcessorSpec#eventTypes} to receive the outcomes of a stream. */
  String EVENT_TYPE = "surety.obligation.settled";

  SettledObligation obligation();

  /**
   * The provider observed the effect exactly once.
   *
   * @param result the provider's result, or a null node
   * @param late whether the obligation was already overdue, cancelled or superseded
   */
  record Fulfilled(SettledObligation obligation, JsonNode result, boolean late) implements Outcome {
    /**
     * Returns the provider's whole result, or a null node if it gave none.
     *
     * @throws IllegalStateException if only an {@link #abridgedResult} was stored
     */
    @Override
    public JsonNode result() {
      if (abridgedResult().isPresent()) {
        throw new IllegalStateException(
            "result: the provider's result for obligation "
                + obligation.id()
                + " was too large or unreadable. abridgedResult() has its short top-level fields");
      }
      return result;
    }

    /**
     * Returns the short top-level fields of a result that could not be stored whole.
     *
     * <p>A whole result has up to 1 MiB and 256 levels, or 64 KiB if its reply was cut. The
     * abridged one has scalar fields of up to 1,024 characters, until they fill 32 KiB.
     */
    public Optional<JsonNode> abridgedResult() {
      return result instanceof POJONode node
              && node.getPojo() instanceof RuntimeEvents.AbridgedResult abridged
          ? Optional.of(abridged.fields())
          : Optional.empty();
    }

    public <T> T resultAs(Class<T> type) {
      return Json.convert("outcome result", result(), type);
    }
  }

  /** The provider never observed the effect, and never will. */
  record Expired(SettledObligation obligation, ExpiryCause cause) implements Outcome {}

  /**
   * The provider rejected the effect. It never took place, and never will.
   *
   * @param code the provider's code for the reason, such as insufficient_funds, or an empty string
   */
  record Failed(SettledObligation obligation, FailureReason reason, String message, String code)
      implements Outcome {
    /** A value that release 0.3.0 has stored in a state is read with a null code. */
    public Failed {
      code = Objects.requireNonNullElse(code, "");
    }

    /** Creates a failure without a code. */
    public Failed(SettledObligation obligation, FailureReason reason, String message) {
      this(obligation, reason, message, "");
    }
  }

  /**
   * The effect took place at most once. Neither repeat it nor compensate: escalate to a person,
   * whose answer arrives as a {@link Finding}.
   */
  record Unknown(SettledObligation obligation, String message) implements Outcome {}

  /** Why an obligation expired. */
  enum ExpiryCause {
    DEADLINE,
    CANCELLED,
    SUPERSEDED
  }

  /** Why an obligation failed. */
  enum FailureReason {
    DECLINED,
    INVALID
  }
}
