package dev.surety.core.obligation;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.effect.Reservations;
import dev.surety.core.port.ProviderGateway;
import dev.surety.core.port.TimeRange;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.ProviderVersions;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.AdvanceEpoch;
import dev.surety.protocol.ArchiveState;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.LostSuffix;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ReserveSend;
import dev.surety.protocol.Rule;

/** Applies the commands of the archive's barrier by the rules of {@link Reservations}. */
public final class BarrierApplier {
  private BarrierApplier() {}

  /** Returns what an attempt would use, if the account's secrets have {@code fingerprint}. */
  public static Reservations.Use describeUse(
      PartitionState state, OpenObligation obligation, long fingerprint, TimeRange now) {
    ProviderDefinition provider = state.getProvider(obligation);
    return new Reservations.Use(
        state.getArchive().getEpoch(),
        now,
        provider.getVersion(),
        selectFingerprint(state, obligation, provider, fingerprint));
  }

  /** Returns the fingerprint to which an attempt with {@code provider} pins the obligation. */
  static long selectFingerprint(
      PartitionState state, OpenObligation obligation, ProviderDefinition provider, long current) {
    if (EffectRules.getPinnedFingerprint(obligation) != 0) {
      return obligation.getCredentialFingerprint();
    }
    ProviderDefinition currentProvider = state.getCurrentProvider(obligation.getProvider());
    return ProviderSettings.haveSameSettings(provider, currentProvider, obligation.getAccount())
        ? current
        : 0;
  }

  /**
   * Whether {@code fingerprint} lets no attempt start. Such an obligation is not reserved, because
   * a restore would pin it to settings that cannot make a request.
   */
  public static boolean lacksSecrets(
      PartitionState state, OpenObligation obligation, long fingerprint) {
    return fingerprint == ProviderGateway.UNREADABLE_CREDENTIALS
        && !EffectRules.isPinned(obligation)
        && !state.getProvider(obligation).getContract().getPrepare();
  }

  public static CommandResult applyReserve(StreamWriter stream, ReserveSend command) {
    PartitionState state = stream.state;
    LaneEnds lane = state.findLane(stream.keys, command.getProvider(), command.getTarget());
    if (lane == null
        || !state.hasBarrier()
        || (command.hasOffset() && command.getOffset() != lane.getHeadOffset())) {
      return CommandResult.STALE;
    }
    long offset = command.hasOffset() ? command.getOffset() : findStart(stream, lane, command);
    for (int count = 0; count < command.getCount(); count++) {
      OpenObligation obligation = state.getOpenObligation(stream.keys, offset);
      if (!mayReserve(stream, obligation, command)) {
        break;
      }
      Reservations.Use use =
          describeUse(state, obligation, command.getCredentialFingerprint(), stream.now);
      if (!Reservations.isReserved(obligation, use)) {
        ObligationWriter.storeObligation(
            stream, offset, Reservations.reserve(obligation, use, state.getEntryIndex()));
      }
      if (!obligation.hasNextOffset()) {
        break;
      }
      offset = obligation.getNextOffset();
    }
    return CommandResult.APPLIED;
  }

  public static CommandResult applyEpoch(PartitionState state, AdvanceEpoch command, long nowMs) {
    if (command.getExpectedEpoch() != state.getArchive().getEpoch()) {
      return CommandResult.STALE;
    }
    ArchiveState.Builder next = startEpoch(state, 1, nowMs);
    if (!command.getNeedsLongLease()) {
      next.clearLongLeaseIndex();
    } else if (next.getLongLeaseIndex() == 0 && state.isApplying(Rule.LONG_UPLOAD_LEASES)) {
      next.setLongLeaseIndex(state.getEntryIndex());
    }
    for (LostSuffix.Builder suffix : next.getLostSuffixesBuilderList()) {
      // The proposer may have begun to measure before the newest recovery.
      suffix.setElapsedMs(
          suffix.hasElapsedMs() ? suffix.getElapsedMs() + command.getElapsedMs() : 0);
    }
    state.setArchive(next);
    return CommandResult.APPLIED;
  }

  /** Must run before {@code next} replaces the partition's configuration. */
  public static void applyConfiguration(
      PartitionState state, ClusterConfiguration next, long nowMs) {
    if (!state.hasBarrier() && next.getArchive().getBarrier()) {
      // Outcomes since an earlier barrier have raised no barrier_index.
      state.setArchive(startEpoch(state, Reservations.VALID_EPOCH_COUNT, nowMs));
    } else if (state.hasBarrier()
        && (next.getRecoveryCount() > state.getConfiguration().getRecoveryCount()
            || next.getUnprovedStartCount() > state.getConfiguration().getUnprovedStartCount())) {
      recordLostSuffix(state, nowMs);
    }
  }

  /** Puts every obligation with a valid reservation in doubt, as each is next read. */
  public static void recordLostSuffix(PartitionState state, long nowMs) {
    state.setArchive(
        startEpoch(state, Reservations.VALID_EPOCH_COUNT, nowMs)
            .addLostSuffixes(
                LostSuffix.newBuilder()
                    .setEpoch(state.getArchive().getEpoch())
                    .setHadLongLease(state.getArchive().getLongLeaseIndex() > 0)
                    .setRecoveredAtMs(nowMs)));
  }

  /** Returns {@code stored} with the attempt that its reservation stands for after a recovery. */
  static OpenObligation addLostAttempt(PartitionState state, OpenObligation stored) {
    for (LostSuffix suffix : state.getArchive().getLostSuffixesList()) {
      if (Reservations.isValidInEpoch(stored, suffix.getEpoch())) {
        ProviderDefinition provider =
            EffectRules.isPinned(stored)
                ? state.getProvider(stored)
                : ProviderVersions.loadVersion(
                    state,
                    stored.getProvider(),
                    stored.getReservation().getProviderVersion(),
                    stored.getAccount());
        return Reservations.assumeLostAttempt(stored, provider, suffix);
      }
    }
    return stored;
  }

  private static ArchiveState.Builder startEpoch(PartitionState state, int step, long nowMs) {
    return state.getArchive().toBuilder()
        .setEpoch(state.getArchive().getEpoch() + step)
        .setEpochIndex(state.getEntryIndex())
        .setEpochStartedAtMs(nowMs);
  }

  private static long findStart(StreamWriter stream, LaneEnds lane, ReserveSend command) {
    long offset = lane.getTailOffset();
    for (int count = 1; count < command.getCount() && offset != lane.getHeadOffset(); count++) {
      offset = stream.state.getOpenObligation(stream.keys, offset).getPreviousOffset();
    }
    return offset;
  }

  /** Only the fingerprint's account and settings concern safety. The rest limits later doubts. */
  private static boolean mayReserve(
      StreamWriter stream, OpenObligation obligation, ReserveSend command) {
    PartitionState state = stream.state;
    return obligation.getAccount().equals(command.getAccount())
        && !ProviderVersions.haveSettingsChanged(state, obligation, command.getProviderVersion())
        && !lacksSecrets(state, obligation, command.getCredentialFingerprint())
        && stream.now.latestMs() >= obligation.getNotBeforeMs()
        && (!obligation.hasPreviousOffset()
            || (state.getProvider(obligation).getContract().hasKeyRetentionMs()
                && Reservations.isValidInEpoch(
                    state.getOpenObligation(stream.keys, obligation.getPreviousOffset()),
                    state.getArchive().getEpoch())));
  }
}
