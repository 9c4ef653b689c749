package dev.surety.sdk;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A request for one side effect. Immutable: each {@code with} method returns a copy. */
public final class Obligation {
  private final String provider;
  private final String target;
  private final Object payload;
  private String account = "";
  private String operation = "";
  private @Nullable Duration ttl;
  private boolean neverExpires;
  private @Nullable Instant notBefore;
  private String supersedeKey = "";
  private String tag = "";
  private OverduePolicy overduePolicy = OverduePolicy.PROVIDER_DEFAULT;

  private Obligation(String provider, String target, Object payload) {
    this.provider = requireNonNull(provider, "provider: must not be null");
    this.target = requireNonNull(target, "target: must not be null");
    this.payload = requireNonNull(payload, "payload: must not be null");
  }

  /**
   * @param provider the name of a configured provider
   * @param target the effects of one stream, provider and target are issued in order
   * @param payload converted to JSON when the obligation is recorded
   */
  public static Obligation of(String provider, String target, Object payload) {
    return new Obligation(provider, target, payload);
  }

  /** Uses the credentials and limits of one of the provider's accounts. */
  public Obligation withAccount(String account) {
    Obligation copy = createCopy();
    copy.account = requireNonEmpty("account", account);
    return copy;
  }

  /**
   * Selects one of the provider's operations. All of them share its lanes and limits. While the
   * provider has no operation {@code name}, the obligation waits as misconfigured.
   */
  public Obligation withOperation(String name) {
    Obligation copy = createCopy();
    copy.operation = requireNonEmpty("operation", name);
    return copy;
  }

  /** Expires the obligation at {@link Event#time} plus {@code ttl}, not at the present plus it. */
  public Obligation withTtl(Duration ttl) {
    if (ttl.isNegative()) {
      throw new IllegalArgumentException("ttl: must not be negative, actual " + ttl);
    }
    Obligation copy = createCopy();
    copy.ttl = ttl;
    copy.neverExpires = false;
    return copy;
  }

  /** Overrides the provider's default TTL with no expiry. */
  public Obligation withoutExpiry() {
    Obligation copy = createCopy();
    copy.ttl = null;
    copy.neverExpires = true;
    return copy;
  }

  /** Delays this obligation, and so every later one for its target, until {@code notBefore}. */
  public Obligation withNotBefore(Instant notBefore) {
    Obligation copy = createCopy();
    copy.notBefore = requireNonNull(notBefore, "notBefore: must not be null");
    return copy;
  }

  /**
   * Supersedes this processor's older open obligation with {@code key} in the stream. The key is
   * also the argument of {@link ProcessorContext#cancelObligation}.
   */
  public Obligation withSupersedeKey(String key) {
    Obligation copy = createCopy();
    copy.supersedeKey = requireNonEmpty("supersedeKey", key);
    return copy;
  }

  /** Sets text that the outcome repeats, to correlate the two. The provider does not see it. */
  public Obligation withTag(String tag) {
    Obligation copy = createCopy();
    copy.tag = requireNonEmpty("tag", tag);
    return copy;
  }

  public Obligation withOverduePolicy(OverduePolicy policy) {
    Obligation copy = createCopy();
    copy.overduePolicy = requireNonNull(policy, "overduePolicy: must not be null");
    return copy;
  }

  public String provider() {
    return provider;
  }

  public String target() {
    return target;
  }

  public Object payload() {
    return payload;
  }

  /** Empty if not set. */
  public String account() {
    return account;
  }

  /** Empty if not set. */
  public String operation() {
    return operation;
  }

  public Optional<Duration> ttl() {
    return Optional.ofNullable(ttl);
  }

  public boolean neverExpires() {
    return neverExpires;
  }

  public Optional<Instant> notBefore() {
    return Optional.ofNullable(notBefore);
  }

  /** Empty if not set. */
  public String supersedeKey() {
    return supersedeKey;
  }

  /** Empty if not set. */
  public String tag() {
    return tag;
  }

  public OverduePolicy overduePolicy() {
    return overduePolicy;
  }

  private Obligation createCopy() {
    var copy = new Obligation(provider, target, payload);
    copy.account = account;
    copy.operation = operation;
    copy.ttl = ttl;
    copy.neverExpires = neverExpires;
    copy.notBefore = notBefore;
    copy.supersedeKey = supersedeKey;
    copy.tag = tag;
    copy.overduePolicy = overduePolicy;
    return copy;
  }

  private static String requireNonEmpty(String parameter, @Nullable String value) {
    if (value == null || value.isEmpty()) {
      throw new IllegalArgumentException(parameter + ": must not be null or empty");
    }
    return value;
  }
}
