package dev.surety.simulation;

import dev.surety.protocol.Contract;
import java.util.ArrayList;
import java.util.List;

/** Every combination of contract settings that a configuration may declare. */
public final class LegalContracts {
  private LegalContracts() {}

  public static List<Contract> listContracts(
      long keyRetentionMs, long lookupLagMs, long requestLifetimeMs) {
    List<Contract> contracts = new ArrayList<>();
    for (int flags = 0; flags < 1 << 7; flags++) {
      Contract.Builder contract =
          Contract.newBuilder()
              .setAbort((flags & 1) != 0)
              .setEnforcesDeadline((flags & 2) != 0)
              .setCachesErrors((flags & 4) != 0)
              .setPrepare((flags & 8) != 0);
      if ((flags & 16) != 0) {
        contract.setKeyRetentionMs(keyRetentionMs);
      }
      if ((flags & 32) != 0) {
        contract.setLookupLagMs(lookupLagMs);
      }
      if ((flags & 64) != 0) {
        contract.setRequestLifetimeMs(requestLifetimeMs);
      }
      if (isLegal(contract)) {
        contracts.add(contract.build());
      }
    }
    return contracts;
  }

  /** Returns the only contract with {@code repeatable}, which {@link #listContracts} omits. */
  public static Contract createRepeatable(long requestLifetimeMs) {
    return Contract.newBuilder()
        .setRepeatable(true)
        .setRequestLifetimeMs(requestLifetimeMs)
        .build();
  }

  private static boolean isLegal(Contract.Builder contract) {
    return (contract.hasKeyRetentionMs() || contract.hasRequestLifetimeMs())
        && (!contract.getEnforcesDeadline() || contract.hasRequestLifetimeMs())
        && (!contract.getCachesErrors()
            || (contract.hasKeyRetentionMs() && contract.hasLookupLagMs()));
  }
}
