package dev.surety.connectors;

import dev.surety.sdk.connector.Contract;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;

/** Converts a contract between its SDK form and its replicated form, which is always legal. */
public final class ContractMessages {
  private ContractMessages() {}

  /** Throws {@link ConfigurationException} if no true outcome can be reached under it. */
  public static dev.surety.protocol.Contract toMessage(Contract contract) {
    validateContract(contract);
    var message =
        dev.surety.protocol.Contract.newBuilder()
            .setAbort(contract.abort())
            .setEnforcesDeadline(contract.enforcesDeadline())
            .setCachesErrors(contract.cachesErrors())
            .setPrepare(contract.prepare())
            .setCleanup(contract.cleanup())
            .setRepeatable(contract.repeatable())
            .addAllNotAppliedStatuses(new TreeSet<>(contract.notAppliedStatuses()));
    contract.keyRetention().ifPresent(value -> message.setKeyRetentionMs(value.toMillis()));
    contract.lookupLag().ifPresent(value -> message.setLookupLagMs(value.toMillis()));
    contract.requestLifetime().ifPresent(value -> message.setRequestLifetimeMs(value.toMillis()));
    return message.build();
  }

  public static Contract fromMessage(dev.surety.protocol.Contract message) {
    Contract.Builder contract =
        Contract.builder()
            .abort(message.getAbort())
            .enforcesDeadline(message.getEnforcesDeadline())
            .cachesErrors(message.getCachesErrors())
            .prepare(message.getPrepare())
            .cleanup(message.getCleanup())
            .repeatable(message.getRepeatable())
            .notAppliedStatuses(Set.copyOf(message.getNotAppliedStatusesList()));
    if (message.hasKeyRetentionMs()) {
      contract.keyRetention(Duration.ofMillis(message.getKeyRetentionMs()));
    }
    if (message.hasLookupLagMs()) {
      contract.lookupLag(Duration.ofMillis(message.getLookupLagMs()));
    }
    if (message.hasRequestLifetimeMs()) {
      contract.requestLifetime(Duration.ofMillis(message.getRequestLifetimeMs()));
    }
    return contract.build();
  }

  private static void validateContract(Contract contract) {
    boolean hasKeys = contract.keyRetention().isPresent();
    boolean hasLifetime = contract.requestLifetime().isPresent();
    if (contract.repeatable()) {
      requireCondition(
          hasLifetime,
          "repeatable requires request_lifetime, for which an unanswered request holds its lane");
      requireCondition(
          !hasKeys
              && contract.lookupLag().isEmpty()
              && !contract.abort()
              && !contract.enforcesDeadline()
              && !contract.prepare()
              && !contract.cleanup(),
          "repeatable allows only request_lifetime and not_applied_statuses. With key_retention,"
              + " lookup_lag or abort, leave it out: they resolve a timeout without a second effect");
    }
    requireCondition(
        hasKeys || hasLifetime,
        "expected key_retention or request_lifetime; with neither, a timeout can never be resolved");
    requireCondition(
        contract.keyRetention().map(value -> value.toMillis() > 0).orElse(true),
        "key_retention must be positive; leave it out if the provider has no idempotency keys");
    requireCondition(
        contract.requestLifetime().map(value -> value.toMillis() > 0).orElse(true),
        "request_lifetime must be positive");
    requireCondition(
        !contract.lookupLag().map(Duration::isNegative).orElse(false),
        "lookup_lag must not be negative");
    requireCondition(
        !contract.enforcesDeadline() || hasLifetime, "enforces_deadline requires request_lifetime");
    requireCondition(
        !contract.cachesErrors() || (hasKeys && contract.lookupLag().isPresent()),
        "caches_errors requires key_retention and lookup_lag");
    if (hasKeys && hasLifetime) {
      long retentionMs = contract.keyRetention().orElseThrow().toMillis();
      long lifetimeMs = contract.requestLifetime().orElseThrow().toMillis();
      requireCondition(
          lifetimeMs <= retentionMs / 2,
          ("request_lifetime (%dms) must be at most half of key_retention (%dms), or a resend"
                  + " could take effect after its key is pruned")
              .formatted(lifetimeMs, retentionMs));
    }
    for (int status : contract.notAppliedStatuses()) {
      requireCondition(
          status == 409 || (status >= 500 && status <= 599),
          "not_applied_statuses: expected 409 or 500 to 599, actual " + status);
    }
  }

  private static void requireCondition(boolean condition, String problem) {
    if (!condition) {
      throw new ConfigurationException(problem);
    }
  }
}
