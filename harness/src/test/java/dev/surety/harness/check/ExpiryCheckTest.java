package dev.surety.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run like the demo's: 150 obligations with a TTL of 5 s, and 1,350 without a TTL. */
class ExpiryCheckTest {
  private static final CheckOptions OPTIONS =
      CheckOptions.DEFAULT.withShortTtl(Duration.ofSeconds(5));

  private final Findings findings = new Findings();

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # expired, late in the control group, violation
          0,   0,    false
          30,  0,    false
          # The fixed share allows 75.
          31,  0,    true
          150, 0,    true
          # Delays of both groups explain more expiries, up to the fixed share.
          59,  270,  false
          61,  270,  true
          75,  810,  false
          76,  810,  true
          # A general stall.
          150, 1350, true
          """)
  void comparesExpiriesWithTheDelaysOfTheOtherObligations(
      int expiredCount, int lateCount, boolean isViolation) {
    for (int index = 0; index < 150; index++) {
      addObligation(true, index < expiredCount);
    }
    for (int index = 0; index < 1350; index++) {
      addObligation(false, index < lateCount);
    }

    ExpiryCheck.checkTotals(OPTIONS, findings);

    assertThat(findings.toVerdict().getViolationCount()).isEqualTo(isViolation ? 1 : 0);
  }

  private void addObligation(boolean hasShortTtl, boolean isLate) {
    ObjectNode data = JsonNodeFactory.instance.objectNode().put("payload", 1);
    if (hasShortTtl) {
      data.put("expires_at", Instant.ofEpochMilli(6_000).toString());
    }
    var obligation = new RecordedObligation("s", 1, data);
    obligation.eventTimeMs = 1_000;
    obligation.settledAtMs = isLate ? 6_001 : 1_050;
    obligation.outcome = hasShortTtl && isLate ? Outcome.EXPIRED : Outcome.FULFILLED;
    ExpiryCheck.countObligation(obligation, OPTIONS, findings);
  }
}
