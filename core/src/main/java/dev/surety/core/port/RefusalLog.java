package dev.surety.core.port;

import dev.surety.protocol.CallKind;
import dev.surety.protocol.RefusalScope;
import org.jspecify.annotations.Nullable;

/**
 * Compares refusals with the other calls of the same node, which its permits report. Another node's
 * success proves nothing, since it reads its own secrets.
 */
public interface RefusalLog {
  /** The calls that one condition refuses together. A null account or target stands for all. */
  record Scope(
      String provider,
      CallKind kind,
      String operation,
      @Nullable String account,
      @Nullable String target) {
    public static Scope of(
        String provider,
        CallKind kind,
        String operation,
        String account,
        String target,
        RefusalScope extent) {
      return switch (extent) {
        case REFUSAL_SCOPE_PROVIDER -> new Scope(provider, kind, operation, null, null);
        case REFUSAL_SCOPE_ACCOUNT -> new Scope(provider, kind, operation, account, null);
        default -> new Scope(provider, kind, operation, account, target);
      };
    }
  }

  /** One more obligation is refused. */
  void recordFirstRefusal(Scope scope);

  /** Returns a number that changes whenever {@link #recordFirstRefusal} voids earlier successes. */
  long getFirstRefusalCount(Scope scope);

  /** An obligation that was refused has succeeded. */
  void recordRecovery(Scope scope);

  /**
   * Whether the scope accepts work, as shown by a call that started in the last {@code ageNs} and
   * was answered in the last {@code replyAgeNs}.
   */
  boolean acceptsOtherWork(Scope scope, long ageNs, long replyAgeNs);
}
