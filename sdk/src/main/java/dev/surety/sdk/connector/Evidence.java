package dev.surety.sdk.connector;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What one response proves. When in doubt, return {@link #unknown}: it is always safe.
 *
 * @param result for APPLIED, the result of the outcome, or the missing node
 * @param handle the provider's object for PREPARED and PENDING, the cursor for MORE_PAGES
 * @param providerTimeMs the provider's clock, read no later than the state that a lookup reports
 * @param retryAfter if empty, the runtime uses the response's Retry-After header
 * @param scope what a THROTTLED, MISCONFIGURED or REFUSED reply applies to
 * @param code the provider's code for a rejection, or empty
 * @param qualifiers the limits of what the reply proves
 */
public record Evidence(
    Kind kind,
    JsonNode result,
    String message,
    String handle,
    OptionalLong providerTimeMs,
    Optional<Duration> retryAfter,
    Scope scope,
    String code,
    Set<Qualifier> qualifiers) {

  /** Creates evidence without {@code qualifiers}. */
  public Evidence(
      Kind kind,
      JsonNode result,
      String message,
      String handle,
      OptionalLong providerTimeMs,
      Optional<Duration> retryAfter,
      Scope scope,
      String code) {
    this(kind, result, message, handle, providerTimeMs, retryAfter, scope, code, Set.of());
  }

  /** Creates evidence without a {@code code}. */
  public Evidence(
      Kind kind,
      JsonNode result,
      String message,
      String handle,
      OptionalLong providerTimeMs,
      Optional<Duration> retryAfter,
      Scope scope) {
    this(kind, result, message, handle, providerTimeMs, retryAfter, scope, "");
  }

  /** See the factory method of the same name. */
  public enum Kind {
    UNKNOWN,
    APPLIED,
    DECLINED,
    DECLINED_PENDING_ABORT,
    ABORTED,
    INVALID,
    THROTTLED,
    MISCONFIGURED,
    NOT_APPLIED,
    PENDING,
    ABSENT,
    PREPARED,
    MORE_PAGES,
    REFUSED,
    UNTRACEABLE,
    APPLIED_BUT_MISCONFIGURED,
    INCONCLUSIVE,
    UNCONFIRMED,
    DECLINED_REQUEST
  }

  /** A limit of what a reply proves. */
  public enum Qualifier {
    /**
     * The reply shows the state of a resource, and the provider does not tie it to the key. Another
     * account could give the same reply, and an unanswered request can still take effect. After a
     * fulfilment, the lane waits until such requests have lapsed.
     */
    REPORTS_STATE,
    /** The result is not the one that was asked for, so it is stored as an abridged one. */
    INCOMPLETE_RESULT
  }

  /** The calls that a refusal applies to. */
  public enum Scope {
    /** The obligation's account, which is the whole provider if it names none. */
    ACCOUNT,
    TARGET,
    PROVIDER,
    /** Only this obligation's next call, as for a limit on lookups that sends do not share. */
    CALL,
    /**
     * The target. A throttled or unconfirmed reply also applies to the account, once several
     * targets and streams get one.
     */
    UNKNOWN
  }

  /** The request may or may not have taken effect, or may still. */
  public static Evidence unknown(String message) {
    return create(Kind.UNKNOWN, message, "");
  }

  /** The effect happened. */
  public static Evidence applied(JsonNode result) {
    return new Evidence(
        Kind.APPLIED, result, "", "", OptionalLong.empty(), Optional.empty(), Scope.ACCOUNT);
  }

  /**
   * The effect happened, but the reply shows a condition under which a lost reply could not be
   * resolved. The obligation is fulfilled, and its scope pauses as for {@link #misconfigured}.
   */
  public static Evidence appliedButMisconfigured(JsonNode result, String message) {
    return new Evidence(
        Kind.APPLIED_BUT_MISCONFIGURED,
        result,
        message,
        "",
        OptionalLong.empty(),
        Optional.empty(),
        Scope.ACCOUNT);
  }

  /**
   * The provider has finished with the key, but no call can ever show whether it took effect. The
   * obligation fails as outcome_unknown at once, which releases its lane. Without key retention,
   * only a lookup that began after every open attempt had lapsed counts.
   */
  public static Evidence untraceable(String message) {
    return create(Kind.UNTRACEABLE, message, "");
  }

  /** No request with this key and body, earlier or later, can ever take effect. */
  public static Evidence declined(String message) {
    return create(Kind.DECLINED, message, "");
  }

  /**
   * This send was declined, which says nothing about earlier requests. The obligation fails as
   * declined once none of them can have taken effect, and is not sent again.
   */
  public static Evidence declinedRequest(String message) {
    return create(Kind.DECLINED_REQUEST, message, "");
  }

  /** Declined, but a request could still take effect, so the runtime aborts first. */
  public static Evidence declinedPendingAbort(String message) {
    return create(Kind.DECLINED_PENDING_ABORT, message, "");
  }

  /** The effect did not happen, and the key is barred permanently. */
  public static Evidence aborted() {
    return create(Kind.ABORTED, "", "");
  }

  /**
   * This request was rejected for its content, and no change of configuration can make it valid.
   * The obligation fails at once. Says nothing about earlier requests.
   */
  public static Evidence invalid(String message) {
    return create(Kind.INVALID, message, "");
  }

  /**
   * This request was not applied, and the reply does not show whether its content or a correctable
   * condition is the reason, such as a rotated signing secret or an admission policy. The runtime
   * retries the obligation and pauses no other. It fails as invalid only if the refusal repeats
   * after other work has succeeded in its {@link #withScope scope}, or after the provider's
   * refusal_timeout. Use the narrowest scope that such a condition can have: TARGET if one target
   * can be misconfigured alone. Says nothing about earlier requests.
   */
  public static Evidence refused(String message) {
    return create(Kind.REFUSED, message, "");
  }

  /** This request was refused by a rate limit. Says nothing about earlier requests. */
  public static Evidence throttled(String message) {
    return create(Kind.THROTTLED, message, "");
  }

  /** This request was refused for its credentials or route, which an operator can correct. */
  public static Evidence misconfigured(String message) {
    return create(Kind.MISCONFIGURED, message, "");
  }

  /** The provider promises that it did not apply this request, for a transient reason. */
  public static Evidence notApplied(String message) {
    return create(Kind.NOT_APPLIED, message, "");
  }

  /** Accepted and still in progress. The runtime polls with {@code handle}, and never resends. */
  public static Evidence pending(String handle) {
    return create(Kind.PENDING, "", handle);
  }

  /**
   * The provider has the request, but the reply shows neither progress nor a result. After a send,
   * the runtime asks by lookup, or by abort if the contract has no lookup. Polls that keep getting
   * this reply end in outcome_unknown after doubt_timeout.
   */
  public static Evidence inconclusive(String message) {
    return create(Kind.INCONCLUSIVE, message, "");
  }

  /**
   * A send got a 2xx that proves nothing, as from a sign-in page. If the contract has a lookup or
   * an abort, the runtime waits as for {@link #pending}, but does not assume that there is no
   * effect yet. Otherwise the call's result is unknown, and its scope pauses as misconfigured.
   */
  public static Evidence unconfirmed(String message) {
    return create(Kind.UNCONFIRMED, message, "");
  }

  /** A lookup examined everything that could hold the effect, and did not find it. */
  public static Evidence absent() {
    return create(Kind.ABSENT, "", "");
  }

  /**
   * A lookup found the prepared object {@code handle}, and no send has used it. Unlike {@link
   * #absent}, this also proves that the call's credentials belong to the object's account.
   */
  public static Evidence unused(String handle) {
    return create(Kind.ABSENT, "", handle);
  }

  /** A prepare call created the inert object {@code handle}. */
  public static Evidence prepared(String handle) {
    return create(Kind.PREPARED, "", handle);
  }

  /** A lookup, prepare or abort needs another request, which gets {@code cursor}. */
  public static Evidence morePages(String cursor) {
    return create(Kind.MORE_PAGES, "", cursor);
  }

  /**
   * Reads an HTTP status that has no special meaning at the provider: 301, 307, 308, 401, 403, 404,
   * 405, 407 and 421 are MISCONFIGURED, 429 is THROTTLED, and any other is UNKNOWN. That includes
   * 302 and 303, with which a server points to the result of a POST that it has applied.
   */
  public static Evidence fromStatus(int status, String message) {
    return switch (status) {
      case 301, 307, 308, 401, 403, 404, 405, 407, 421 -> misconfigured(message);
      case 429 -> throttled(message);
      default -> unknown(message);
    };
  }

  public Evidence withProviderTimeMs(long timeMs) {
    return new Evidence(
        kind,
        result,
        message,
        handle,
        OptionalLong.of(timeMs),
        retryAfter,
        scope,
        code,
        qualifiers);
  }

  public Evidence withRetryAfter(Duration delay) {
    return new Evidence(
        kind, result, message, handle, providerTimeMs, Optional.of(delay), scope, code, qualifiers);
  }

  public Evidence withScope(Scope value) {
    return new Evidence(
        kind, result, message, handle, providerTimeMs, retryAfter, value, code, qualifiers);
  }

  /** Sets {@link dev.surety.sdk.Outcome.Failed#code}, in case this reply fails the obligation. */
  public Evidence withCode(String value) {
    return new Evidence(
        kind, result, message, handle, providerTimeMs, retryAfter, scope, value, qualifiers);
  }

  public Evidence withQualifier(Qualifier value) {
    Set<Qualifier> all = EnumSet.of(value);
    all.addAll(qualifiers);
    return new Evidence(
        kind, result, message, handle, providerTimeMs, retryAfter, scope, code, Set.copyOf(all));
  }

  private static Evidence create(Kind kind, String message, String handle) {
    return new Evidence(
        kind,
        MissingNode.getInstance(),
        message,
        handle,
        OptionalLong.empty(),
        Optional.empty(),
        Scope.ACCOUNT);
  }
}
