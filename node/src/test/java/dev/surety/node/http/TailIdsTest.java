package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.EmitOrigin;
import dev.surety.protocol.ForgottenTime;
import dev.surety.protocol.Recovery;
import dev.surety.protocol.StreamRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TailIdsTest {
  private static final ForgottenTime FORGOTTEN_TIME = ForgottenTime.getDefaultInstance();

  @Test
  void addsTheTimeToEveryRecordThatWasWrittenAfterAListedRecovery() {
    var ids =
        new TailIds(
            ClusterMetadata.newBuilder()
                .addRecoveries(Recovery.newBuilder().setRecoveryCount(2))
                .addRecoveries(Recovery.newBuilder().setRecoveryCount(3))
                .build());

    assertThat(ids.formatId(7, createRecord(1).build())).isEqualTo("7");
    assertThat(ids.formatId(7, createRecord(2).build())).isEqualTo("7@55");
    assertThat(ids.formatId(7, createRecord(0).setForgottenTime(FORGOTTEN_TIME).build()))
        .isEqualTo("7@55");
    assertThat(ids.formatId(7, createRecord(0).setEmitOrigin(EmitOrigin.newBuilder()).build()))
        .isEqualTo("7@55");
  }

  @Test
  void keepsPlainOffsetsAfterARecoveryOfAnEarlierRelease() {
    var ids = new TailIds(ClusterMetadata.getDefaultInstance());

    assertThat(ids.formatId(7, createRecord(1).setForgottenTime(FORGOTTEN_TIME).build()))
        .isEqualTo("7");
    assertThat(ids.needsRecord(TailIds.parseId("7"))).isFalse();
    assertThat(ids.needsRecord(TailIds.parseId("7@55"))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "-2", "@55", "7@", "-1@55", "7@55@1"})
  void refusesAMalformedId(String text) {
    assertThatThrownBy(() -> TailIds.parseId(text)).hasMessageContaining("last-event-id");
  }

  private static StreamRecord.Builder createRecord(int recoveryCount) {
    return StreamRecord.newBuilder().setTimeMs(55).setRecoveryCount(recoveryCount);
  }
}
