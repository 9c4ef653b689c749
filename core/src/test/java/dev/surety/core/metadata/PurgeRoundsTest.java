package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ArchivePurge;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.GroupProgress;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PurgeRoundsTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long RETENTION_MS = 7 * 24 * HOUR_MS;
  private static final long START_MS = 100 * RETENTION_MS;

  private final ArchiveSettings.Builder settings =
      ArchiveSettings.newBuilder().setRetentionMs(RETENTION_MS);

  @Test
  void roundEndsOnlyWithABaseOfEveryGroup() {
    assertThat(runStep(START_MS, 0, 0, 0)).isFalse();
    assertThat(runStep(START_MS, 1, 0, 0)).isTrue();
    assertThat(PurgeRounds.getRequiredGeneration(settings.build(), 0)).isEqualTo(1);
    assertThat(runStep(START_MS + 1, 1, 1, 0)).isFalse();
    PurgeRounds.finishRounds(settings, 1);
    assertThat(PurgeRounds.isRemoved(settings.build(), 0, 1)).isFalse();

    assertThat(runStep(START_MS + 2, 1, 1, 1)).isTrue();
    PurgeRounds.finishRounds(settings, 1);
    assertThat(PurgeRounds.isRemoved(settings.build(), 0, 1)).isTrue();
    assertThat(PurgeRounds.isRemoved(settings.build(), 0, 2)).isFalse();
    assertThat(PurgeRounds.isRemoved(settings.build(), 0, 0)).isFalse();
    assertThat(runStep(START_MS + RETENTION_MS, 1, 1, 1)).isFalse();
  }

  @Test
  void expiryOfALaterErasureCoversTheWaitForItsRound() {
    runStep(START_MS, 1, 0, 0);
    runStep(START_MS, 1, 1, 1);
    long promisedMs = PurgeRounds.getExpiryMs(settings.build(), 0, 0, START_MS);
    assertThat(promisedMs).isEqualTo(START_MS + RETENTION_MS + 8 * HOUR_MS + 600_000);

    assertThat(runStep(START_MS + 6 * HOUR_MS - 1, 2, 1, 1)).isFalse();
    assertThat(runStep(START_MS + 6 * HOUR_MS, 2, 1, 1)).isTrue();
    assertThat(runStep(START_MS + 7 * HOUR_MS, 2, 2, 2)).isTrue();
    assertThat(PurgeRounds.getExpiryMs(settings.build(), 0, 2, START_MS + 8 * HOUR_MS))
        .isEqualTo(promisedMs);
  }

  /** Partition 0 is rewritten at {@code generation}. Returns whether a step was due. */
  private boolean runStep(long nowMs, long generation, long baseNumber, long otherBaseNumber) {
    Map<Integer, GroupProgress> groups =
        Map.of(
            0,
            GroupProgress.newBuilder()
                .setRewrittenGeneration(generation)
                .setPurgeNumber(baseNumber)
                .build(),
            Groups.METADATA,
            GroupProgress.newBuilder().setPurgeNumber(otherBaseNumber).build());
    ArchivePurge step = PurgeRounds.planStep(settings.build(), groups, nowMs);
    if (step != null) {
      PurgeRounds.applyStep(settings, step);
    }
    return step != null;
  }
}
