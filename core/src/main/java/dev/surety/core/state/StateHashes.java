package dev.surety.core.state;

import dev.surety.protocol.StateEntry;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** The hashes of state entries, whose sum is a checkpoint's {@code rerun_state_difference}. */
public final class StateHashes {
  private StateHashes() {}

  public static long computeHash(StateEntry entry) {
    MessageDigest digest = DerivedIds.createDigest();
    digest.update(entry.getKeyBytes().asReadOnlyByteBuffer());
    digest.update((byte) 0);
    digest.update(entry.getValueJson().asReadOnlyByteBuffer());
    return ByteBuffer.wrap(digest.digest()).getLong();
  }
}
