package dev.surety.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.apply.StateMachine;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.PartitionHeader;
import org.junit.jupiter.api.Test;

class HeaderWriteTest {
  @Test
  void encodesTheConfigurationOnlyAtAFlush() {
    var store = new MemoryStore();
    var machine = new StateMachine(store, 1);
    PartitionState state = machine.getState();
    var configuration = ClusterConfiguration.newBuilder().setClusterId("x".repeat(100_000));

    state.setHeader(PartitionHeader.newBuilder().setConfiguration(configuration).build());
    state.addUndeclaredEvents(3);
    assertThat(state.store.getBufferedKeyCount()).isZero();

    state.setAppliedIndex(1);
    machine.flushChanges();
    assertThat(new StateMachine(store, 1).getState().getHeader()).isEqualTo(state.getHeader());
  }
}
