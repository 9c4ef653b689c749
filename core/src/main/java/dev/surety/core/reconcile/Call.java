package dev.surety.core.reconcile;

import dev.surety.core.port.Permit;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import org.jspecify.annotations.Nullable;

/**
 * One call, with the state that it was made from.
 *
 * @param progress of the head when a call without an attempt started, else null
 * @param triedVersion the provider version whose unverified settings a lookup uses, or 0
 */
record Call(
    Lane lane,
    StreamKeys keys,
    long offset,
    OpenObligation obligation,
    ProviderDefinition provider,
    CallKind kind,
    @Nullable Attempt attempt,
    @Nullable HeadProgress progress,
    long triedVersion,
    long credentialFingerprint,
    Permit permit) {
  HeadProgress getProgress() {
    return progress != null ? progress : lane.getProgress(offset);
  }
}
