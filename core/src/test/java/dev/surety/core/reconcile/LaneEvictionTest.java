package dev.surety.core.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.share.FairShare;
import dev.surety.core.state.LaneHead;
import org.junit.jupiter.api.Test;

class LaneEvictionTest {
  /** Few simulated schedules evict a lane between its load and its turn, and never the same. */
  @Test
  void keepsALaneWhoseRetentionEndsUntilItsTurn() {
    var head = new LaneHead("p", LaneHead.Phase.STARTED, "a", 0, "s", "t");
    var lane = new Lane(head, new ProviderLanes("p"), 0);
    lane.mark = new FairShare<String, Lane>().add("s", lane, 1);
    assertThat(lane.isEvictable()).isTrue();

    lane.isRetentionEnding = true;
    assertThat(lane.isEvictable()).isFalse();

    lane.mark = null;
    assertThat(lane.isEvictable()).isTrue();
  }
}
