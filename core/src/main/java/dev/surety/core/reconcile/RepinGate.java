package dev.surety.core.reconcile;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.CredentialStatus;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.port.ProviderGateway;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Command;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks what only a leader can know about an operator's repin, and then proposes it. */
public final class RepinGate {
  /** The operator cannot have confirmed what no node knew. */
  private static final CommandResult ACCOUNT_CHANGED =
      new CommandResult.Rejected(
          ErrorCode.ERROR_CODE_CONFLICT,
          "The resolver has just reported another account_id. If that is the same account, repin the obligation again");

  private final LeaderContext context;
  private final PartitionState state;

  /** The callbacks of repins that wait for a resolver. */
  private final List<Consumer<CommandResult>> waiters = new ArrayList<>();

  RepinGate(LeaderContext context) {
    this.context = context;
    state = context.state();
  }

  public void submitRepin(Command.Builder repin, Consumer<CommandResult> onResult) {
    OpenObligation obligation = findObligation(repin);
    if (obligation == null
        || context.hasCredentials(obligation.getProvider(), obligation.getAccount())) {
      checkAndSubmit(repin, onResult);
      return;
    }
    boolean wasChangeKnown = hasAccountIdChanged(obligation);
    waiters.add(onResult);
    context
        .ports()
        .providers()
        .resolveCredentials(
            state.getCurrentProvider(obligation.getProvider()),
            obligation.getAccount(),
            () -> {
              if (!waiters.remove(onResult)) {
                return;
              }
              OpenObligation current = findObligation(repin);
              if (current != null && !wasChangeKnown && hasAccountIdChanged(current)) {
                onResult.accept(ACCOUNT_CHANGED);
              } else {
                checkAndSubmit(repin, onResult);
              }
            });
  }

  /** Adds to {@code view} what a repin of {@code obligation} would replace, if anything. */
  public void describePin(OpenObligation obligation, ObligationView.Builder view) {
    if (!EffectRules.isPinned(obligation)) {
      return;
    }
    ProviderDefinition pinned = state.getProvider(obligation);
    if (context.areSettingsOutdated(
        obligation, pinned, EffectRules.getPinnedFingerprint(obligation))) {
      ProviderDefinition current = state.getCurrentProvider(obligation.getProvider());
      long fingerprint = context.getCurrentFingerprint(obligation);
      view.setPinnedSettingsId(
              ProviderSettings.computePinnedSettingsId(obligation, pinned, current, fingerprint))
          .setAccountChanged(hasAccountIdChanged(obligation));
    }
  }

  void close() {
    List<Consumer<CommandResult>> remaining = List.copyOf(waiters);
    waiters.clear();
    remaining.forEach(onResult -> onResult.accept(CommandResult.UNKNOWN));
  }

  private boolean hasAccountIdChanged(OpenObligation obligation) {
    return ProviderSettings.hasAccountIdChanged(
        obligation,
        state.getProvider(obligation),
        state.getCurrentProvider(obligation.getProvider()),
        context.getCurrentFingerprint(obligation));
  }

  private @Nullable OpenObligation findObligation(Command.Builder repin) {
    return state.findOpenObligation(
        new StreamKeys(repin.getStream()), repin.getOperator().getRepinOffset());
  }

  private void checkAndSubmit(Command.Builder repin, Consumer<CommandResult> onResult) {
    OpenObligation obligation = findObligation(repin);
    if (obligation != null) {
      long fingerprint = context.getCurrentFingerprint(obligation);
      String problem = findProblem(repin, obligation, fingerprint);
      if (!problem.isEmpty()) {
        onResult.accept(new CommandResult.Rejected(ErrorCode.ERROR_CODE_CONFLICT, problem));
        return;
      }
      repin
          .getOperatorBuilder()
          .setCredentialFingerprint(fingerprint)
          .setProviderVersion(context.getFingerprintVersion(obligation.getProvider()));
    }
    context.batcher().submit(repin, onResult);
  }

  /** Returns an empty string also for a problem that the state machine reports. */
  private String findProblem(Command.Builder repin, OpenObligation obligation, long fingerprint) {
    ProviderGateway gateway = context.ports().providers();
    ProviderDefinition pinned = state.getProvider(obligation);
    ProviderDefinition current = state.getCurrentProvider(obligation.getProvider());
    CredentialStatus status = gateway.getCredentialStatus(current, obligation.getAccount());
    if (!status.isUsable()) {
      return "The resolver has given no current token for the account: " + status.error();
    }
    if (fingerprint == ProviderGateway.UNREADABLE_CREDENTIALS
        || !pinned.getConnector().equals(current.getConnector())
        || ProviderSettings.haveSameSettings(pinned, current, obligation.getAccount())) {
      return "";
    }
    String conflict =
        gateway.findRepinConflict(pinned, current, describeSend(repin, obligation, pinned));
    return conflict.isEmpty()
        ? ""
        : "The current settings cannot continue the obligation, because %s. Apply the earlier settings with only the new url, secrets or reply rules and repin it then, or resolve it"
            .formatted(conflict);
  }

  private ProviderCall describeSend(
      Command.Builder repin, OpenObligation obligation, ProviderDefinition pinned) {
    long offset = repin.getOperator().getRepinOffset();
    return new ProviderCall(
        CallKind.CALL_KIND_SEND,
        pinned,
        0,
        new ObligationId(repin.getStream(), offset),
        state.log.getRecord(new StreamKeys(repin.getStream()), offset).getObligationRecorded(),
        obligation.getRecordedAtMs(),
        obligation.getHandle(),
        "",
        pinned.getContract().hasRequestLifetimeMs()
            ? OptionalLong.of(context.getWallMs())
            : OptionalLong.empty(),
        Optional.empty(),
        false,
        false,
        List.of(),
        false,
        Long.MIN_VALUE,
        () -> false);
  }
}
