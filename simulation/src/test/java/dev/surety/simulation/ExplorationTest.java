package dev.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.simulation.explore.Explorer;
import org.junit.jupiter.api.Test;

class ExplorationTest {
  @Test
  void findsNoViolationUnderAnyContract() {
    Explorer.listContracts().parallelStream()
        .forEach(
            contract -> {
              // Prepared objects multiply the states, so bin/simulate explores them more deeply.
              var bounds = new Explorer.Bounds(2, contract.getPrepare() ? 1 : 2);
              Explorer.Result result = new Explorer(contract, bounds).explore();
              assertThat(result.violation()).as(contract.toString()).isNull();
              assertThat(result.stateCount()).isGreaterThan(100);
            });
  }

  @Test
  void findsNoViolationForARestoredCopyWithoutKeys() {
    var bounds = new Explorer.Bounds(2, 2, 0, Explorer.Replies.OF_COPY);
    Explorer.listContracts().stream()
        .filter(contract -> contract.hasLookupLagMs() && !contract.hasKeyRetentionMs())
        .filter(contract -> !contract.getPrepare())
        .forEach(
            contract ->
                assertThat(new Explorer(contract, bounds).explore().violation())
                    .as(contract.toString())
                    .isNull());
  }

  @Test
  void findsNoViolationForARestoredCopyWithKeys() {
    var bounds = new Explorer.Bounds(2, 2, 0, Explorer.Replies.OF_COPY);
    Explorer.listContracts().stream()
        .filter(contract -> contract.hasKeyRetentionMs() && !contract.hasLookupLagMs())
        .filter(contract -> !contract.getPrepare())
        .forEach(
            contract ->
                assertThat(new Explorer(contract, bounds).explore().violation())
                    .as(contract.toString())
                    .isNull());
  }

  @Test
  void findsNoViolationWithUnconfirmedAndDiscountedReplies() {
    var bounds = new Explorer.Bounds(2, 1, 0, Explorer.Replies.ALL);
    Explorer.listContracts().parallelStream()
        .filter(contract -> !contract.getPrepare())
        .forEach(
            contract ->
                assertThat(new Explorer(contract, bounds).explore().violation())
                    .as(contract.toString())
                    .isNull());
  }
}
