package dev.surety.sdk.connector;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/**
 * What a provider promises.
 *
 * @param keyRetention a repeated key within this time has no second effect
 * @param lookupLag a lookup reports whether a key took effect, at most this much behind
 * @param abort one atomic call either reports the effect or bars the key permanently
 * @param requestLifetime a request cannot take effect later than this
 * @param enforcesDeadline the provider checks {@link Call#notAfterMs} when it commits the effect
 * @param cachesErrors a repeated key replays an error, so a lookup precedes each resend
 * @param prepare an inert object is created first, and every later call gets its handle
 * @param notAppliedStatuses the statuses among 409 and 5xx that prove that nothing was applied
 * @param cleanup the provider retains what a send created until a cleanup call
 * @param repeatable a repeated request does no harm, so one without an answer is sent again
 */
public record Contract(
    Optional<Duration> keyRetention,
    Optional<Duration> lookupLag,
    boolean abort,
    Optional<Duration> requestLifetime,
    boolean enforcesDeadline,
    boolean cachesErrors,
    boolean prepare,
    Set<Integer> notAppliedStatuses,
    boolean cleanup,
    boolean repeatable) {
  public static final Contract NONE = builder().build();

  public Contract {
    notAppliedStatuses = Set.copyOf(notAppliedStatuses);
  }

  /** Creates a contract that is not {@code repeatable}. */
  public Contract(
      Optional<Duration> keyRetention,
      Optional<Duration> lookupLag,
      boolean abort,
      Optional<Duration> requestLifetime,
      boolean enforcesDeadline,
      boolean cachesErrors,
      boolean prepare,
      Set<Integer> notAppliedStatuses,
      boolean cleanup) {
    this(
        keyRetention,
        lookupLag,
        abort,
        requestLifetime,
        enforcesDeadline,
        cachesErrors,
        prepare,
        notAppliedStatuses,
        cleanup,
        false);
  }

  /** Creates a contract without {@code cleanup}. */
  public Contract(
      Optional<Duration> keyRetention,
      Optional<Duration> lookupLag,
      boolean abort,
      Optional<Duration> requestLifetime,
      boolean enforcesDeadline,
      boolean cachesErrors,
      boolean prepare,
      Set<Integer> notAppliedStatuses) {
    this(
        keyRetention,
        lookupLag,
        abort,
        requestLifetime,
        enforcesDeadline,
        cachesErrors,
        prepare,
        notAppliedStatuses,
        false);
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Collects promises. None is given unless it is set. */
  public static final class Builder {
    private Optional<Duration> keyRetention = Optional.empty();
    private Optional<Duration> lookupLag = Optional.empty();
    private boolean abort;
    private Optional<Duration> requestLifetime = Optional.empty();
    private boolean enforcesDeadline;
    private boolean cachesErrors;
    private boolean prepare;
    private boolean cleanup;
    private boolean repeatable;
    private Set<Integer> notAppliedStatuses = Set.of();

    private Builder() {}

    public Builder keyRetention(Duration value) {
      keyRetention = Optional.of(value);
      return this;
    }

    public Builder lookupLag(Duration value) {
      lookupLag = Optional.of(value);
      return this;
    }

    public Builder abort(boolean value) {
      abort = value;
      return this;
    }

    public Builder requestLifetime(Duration value) {
      requestLifetime = Optional.of(value);
      return this;
    }

    public Builder enforcesDeadline(boolean value) {
      enforcesDeadline = value;
      return this;
    }

    public Builder cachesErrors(boolean value) {
      cachesErrors = value;
      return this;
    }

    public Builder prepare(boolean value) {
      prepare = value;
      return this;
    }

    public Builder cleanup(boolean value) {
      cleanup = value;
      return this;
    }

    public Builder repeatable(boolean value) {
      repeatable = value;
      return this;
    }

    public Builder notAppliedStatuses(Set<Integer> value) {
      notAppliedStatuses = value;
      return this;
    }

    public Contract build() {
      return new Contract(
          keyRetention,
          lookupLag,
          abort,
          requestLifetime,
          enforcesDeadline,
          cachesErrors,
          prepare,
          notAppliedStatuses,
          cleanup,
          repeatable);
    }
  }
}
