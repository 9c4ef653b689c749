package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.StreamRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks that a restore from the archive loses nothing that a provider or a client has acted on.
 */
final class ArchiveChecker {
  final Map<String, Long> counts = new TreeMap<>();

  private final Set<String> requestedKeys = new HashSet<>();

  /**
   * By stream, the last unfulfilled or repeatable outcome or operator's action that a client has
   * seen.
   */
  private final Map<String, Long> reportedOffsets = new HashMap<>();

  private final List<String> repeatableProviders;

  ArchiveChecker(Scenario scenario) {
    repeatableProviders =
        scenario.providers().stream()
            .filter(provider -> provider.getContract().getRepeatable())
            .map(ProviderDefinition::getName)
            .toList();
  }

  void recordRequest(String idempotencyKey) {
    requestedKeys.add(idempotencyKey);
  }

  void recordRead(String stream, long offset, StreamRecord record) {
    ObligationSettled settled = record.getObligationSettled();
    if (record.hasObligationSettled()
        && (settled.getOutcome().getKind() != OutcomeKind.OUTCOME_KIND_FULFILLED
            || repeatableProviders.contains(settled.getProvider()))) {
      recordReport(stream, offset);
    }
  }

  void recordReport(String stream, long offset) {
    reportedOffsets.merge(stream, offset, Math::max);
  }

  void checkLoss(String stream, int keptCount, List<StreamRecord> lostRecords) {
    require(
        reportedOffsets.getOrDefault(stream, -1L) < keptCount,
        "a restore lost what a client was told",
        stream);
    for (StreamRecord record : lostRecords) {
      String key = record.getObligationRecorded().getIdempotencyKey();
      require(!requestedKeys.contains(key), "a restore lost an obligation that was sent", record);
      counts.merge(
          record.hasObligationSettled() ? "archive/lost_outcome" : "archive/lost_record",
          1L,
          Long::sum);
    }
  }
}
