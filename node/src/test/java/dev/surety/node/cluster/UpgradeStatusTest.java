package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import org.junit.jupiter.api.Test;

class UpgradeStatusTest {
  private final ClusterMetadata.Builder metadata =
      ClusterMetadata.newBuilder()
          .setVersion(1)
          .addMembers(Member.newBuilder().setId("running").setFeatureVersion(1))
          .addMembers(Member.newBuilder().setId("upgraded").setFeatureVersion(3))
          .addMembers(Member.newBuilder().setId("down").setFeatureVersion(1));

  @Test
  void namesOnlyTheOldMembersThatAreNotRunning() {
    assertThat(UpgradeStatus.findOutageReason(metadata.build(), "running"::equals))
        .contains("waits for down; start every member", "remove a member");
    assertThat(UpgradeStatus.findOutageReason(metadata.build(), _ -> true)).isNull();
  }

  @Test
  void reportsNoOutageDuringARollingUpgrade() {
    metadata.getConfigurationBuilder().setFeatureVersion(2);
    assertThat(UpgradeStatus.findOutageReason(metadata.build(), _ -> false)).isNull();
  }
}
