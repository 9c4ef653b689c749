package dev.surety.core;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.Resolvers;
import dev.surety.core.port.TimeRange;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Sender;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attempts whose resolved token has no digest, as those of release 0.4.0. */
class UnknownTokenTest extends EffectTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAResolvedTokenOfAnotherProcessIsUnknown(boolean hasResolver) {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    if (hasResolver) {
      fixture.changeProvider(provider -> provider.putSettings(Resolvers.URL, "resolver"));
    }
    recordObligation("s");
    advanceSeconds(2);
    assertThat(fixture.calls).hasSizeGreaterThan(1).noneMatch(call -> call.hasUnknownToken());

    fixture.restart();
    advanceSeconds(10);

    assertThat(fixture.calls.getLast().hasUnknownToken()).isEqualTo(hasResolver);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void laterDigestsDoNotCoverTheFirstAttempt(boolean firstHasDigest) {
    var provider = ProviderDefinition.newBuilder().putSettings(Resolvers.URL, "resolver").build();
    OpenObligation obligation = OpenObligation.getDefaultInstance();
    for (long bootId = 1; bootId <= 3; bootId++) {
      List<Long> digests = bootId > 1 || firstHasDigest ? List.of(bootId) : List.of();
      obligation = Attempts.addSecretDigests(obligation, digests);
      obligation =
          Attempts.startAttempt(obligation, provider, createSender(bootId), TimeRange.of(0));
    }

    assertThat(Attempts.hasUnknownToken(obligation, provider, createSender(3)))
        .isEqualTo(!firstHasDigest);
  }

  private static Sender createSender(long bootId) {
    return Sender.newBuilder().setBootId(bootId).build();
  }
}
