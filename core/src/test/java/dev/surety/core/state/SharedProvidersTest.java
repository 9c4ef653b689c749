package dev.surety.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.partition.DeferredEntries;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.SharedProviders;
import dev.surety.protocol.SortedTable;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SharedProvidersTest {
  private static final CommandBatch BATCH =
      CommandBatch.newBuilder()
          .setFeatureVersion(FeatureVersions.SECOND)
          .addCommands(
              Command.newBuilder()
                  .setConfigure(
                      ClusterConfiguration.newBuilder()
                          .setVersion(1)
                          .addProviders(createProvider("first", 1))
                          .addProviders(createProvider("chat", 5_000))
                          .addProviders(createProvider("last", 1))
                          .addProviders(createProvider("mail", 100))
                          .setFeatureVersion(FeatureVersions.SECOND)))
          .build();

  @Test
  void followersAndRestartedReplicasShareOneParsedProvider() {
    var store = new MemoryStore();
    StateMachine first = applyAsFollower(store);
    first.flushChanges();
    ProviderDefinition provider = first.getState().getCurrentProvider("chat");

    assertThat(applyAsFollower(new MemoryStore()).getState().getCurrentProvider("chat"))
        .isSameAs(provider);
    assertThat(new StateMachine(store, 2).getState().getCurrentProvider("chat")).isSameAs(provider);
  }

  @Test
  void replicasShareTheChunksOfAnAccountTable() {
    CommandBatch.Builder batch = BATCH.toBuilder().setFeatureVersion(FeatureVersions.LATEST);
    batch.getCommandsBuilder(0).getConfigureBuilder().setFeatureVersion(FeatureVersions.LATEST);
    var store = new MemoryStore();
    var first = new StateMachine(store, 1);
    first.applyBatch(1, batch.build(), StateObserver.NONE);
    first.flushChanges();

    SortedTable table = first.getState().getCurrentProvider("chat").getAccountTable();
    assertThat(
            new StateMachine(store, 2)
                .getState()
                .getCurrentProvider("chat")
                .getAccountTable()
                .getChunksList())
        .isNotEmpty()
        .zipSatisfy(table.getChunksList(), (own, other) -> assertThat(own).isSameAs(other));
  }

  @Test
  void parsesTheSameAsTheOrdinaryParser() throws InvalidProtocolBufferException {
    ByteString command = BATCH.getCommands(0).toByteString();
    ByteString batch = BATCH.toByteString().concat(BATCH.toByteString());

    assertThat(SharedProviders.parseMessage(CommandBatch.parser(), batch).toByteString())
        .isEqualTo(CommandBatch.parseFrom(batch).toByteString());
    assertThat(SharedProviders.parseMessage(Command.parser(), command.concat(command)))
        .isEqualTo(Command.parseFrom(command.concat(command)));
    assertThatThrownBy(
            () -> SharedProviders.parseMessage(CommandBatch.parser(), batch.substring(0, 100_000)))
        .isInstanceOf(InvalidProtocolBufferException.class);
  }

  private static StateMachine applyAsFollower(MemoryStore store) {
    var machine = new StateMachine(store, 1);
    var deferred = new DeferredEntries(machine, Duration.ofSeconds(1));
    deferred.addEntry(1, BATCH.toByteString(), 0);
    deferred.applyEntries();
    return machine;
  }

  private static ProviderDefinition createProvider(String name, int accountCount) {
    ProviderDefinition.Builder provider =
        ProviderDefinition.newBuilder().setName(name).setVersion(1);
    for (int index = 0; index < accountCount; index++) {
      provider.putAccounts(
          "project-" + index,
          AccountDefinition.newBuilder().putSettings("token", "env:TOKEN_" + index).build());
    }
    return provider.build();
  }
}
