package dev.surety.core.port;

import dev.surety.protocol.Evidence;

/** The right to make one call. Its holder ends it with exactly one of cancel and complete. */
public interface Permit {
  /** For a call to which no provider limit applies. */
  Permit UNLIMITED =
      new Permit() {
        @Override
        public void recordCommit() {}

        @Override
        public boolean tryStart() {
          return true;
        }

        @Override
        public void cancel() {}

        @Override
        public void complete(Evidence evidence) {}
      };

  /** The call's attempt has committed. A call without an attempt omits this. */
  void recordCommit();

  /**
   * Counts the call against its limits, just before its request is written. Returns false if the
   * permit has become void since its grant; the call then ends as NOT_SENT.
   */
  boolean tryStart();

  /** No call was or will be made. */
  void cancel();

  /** The call ended with {@code evidence}, whether or not it had started. */
  void complete(Evidence evidence);
}
