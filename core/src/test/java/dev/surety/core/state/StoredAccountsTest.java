package dev.surety.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.apply.ConfigurationApplier;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.TableEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoredAccountsTest {
  private final MemoryStore followerStore = new MemoryStore();
  private final StateMachine leader = new StateMachine(new MemoryStore(), 1);
  private final StateMachine follower = new StateMachine(followerStore, 1);
  private final List<FlushedChanges> flushes = new ArrayList<>();
  private final ProviderDefinition.Builder provider = ProviderDefinition.newBuilder().setName("p");
  private final List<CommandBatch> log = new ArrayList<>();
  private long version;
  private int featureVersion = 3;

  StoredAccountsTest() {
    leader.setFlushListener(flushes::add);
  }

  @Test
  void followerAndRestartedReplicaHaveTheLeadersAccountsAcrossAnUpgrade() {
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      featureVersion = round < 20 ? 2 : round < 90 ? 3 : 4;
      // The larger changes are not in the log of revisions, and one removes every account.
      for (int count = round % 50 == 0 ? 3000 : random.nextInt(3); count > 0; count--) {
        putAccount("account-" + random.nextInt(5000), round);
        provider.removeAccounts("account-" + random.nextInt(5000));
      }
      if (round == 125) {
        provider.clearAccounts();
      }
      assertThat(applyConfiguration(encodeConfiguration())).isEqualTo(CommandResult.APPLIED);
      if (random.nextBoolean()) {
        installChanges();
        for (StateMachine replica : List.of(leader, follower, new StateMachine(followerStore, 1))) {
          ProviderDefinition actual = replica.getState().getCurrentProvider("p");
          assertThat(Accounts.listAccounts(actual).equals(provider.getAccountsMap())).isTrue();
        }
      }
    }
  }

  @Test
  void writesAndReadsFewKeysForAChangeOfOneAccountOrAPause() {
    for (int index = 0; index < 20_000; index++) {
      putAccount("account-" + index, 0);
    }
    applyConfiguration(encodeConfiguration());
    installChanges();

    for (Runnable change :
        List.<Runnable>of(
            () -> putAccount("new", 1),
            () -> putAccount("account-7", 1),
            () -> provider.removeAccounts("account-8"),
            () -> provider.addPausedAccounts("account-9"),
            () -> provider.setPaused(true))) {
      change.run();
      ClusterConfiguration encoded = encodeConfiguration();
      applyConfiguration(encoded);
      long readCount = follower.getState().getBaseReadCount();

      assertThat(encoded.getSerializedSize()).isLessThan(256);
      assertThat(installChanges()).isLessThan(1024);
      assertThat(follower.getState().getBaseReadCount() - readCount).isLessThan(20);
    }
  }

  @Test
  void writesFewKeysForAChangeOfAllAccounts() {
    featureVersion = 4;
    applyConfiguration(encodeConfiguration());
    for (int number = 0; number < 2; number++) {
      for (int index = 0; index < 50_000; index++) {
        putAccount("account-" + index, number);
      }
      long changeCount = leader.getState().store.getChangeCount();

      applyConfiguration(encodeConfiguration());

      assertThat(leader.getState().store.getChangeCount() - changeCount).isLessThan(1500);
    }
  }

  @Test
  void deletesTheKeysOfFeatureVersion3InSeveralSteps() {
    for (int index = 0; index < 1500; index++) {
      putAccount("account-" + index, 0);
    }
    applyConfiguration(encodeConfiguration());
    featureVersion = 4;

    for (int expectedCount : List.of(476, 0)) {
      applyConfiguration(encodeConfiguration());
      assertThat(leader.getState().store.scanAll(Table.ACCOUNTS.createKey(), TableEntry.parser()))
          .hasSize(expectedCount);
    }
  }

  @Test
  void pinnedVersionsKeepTheirAccountsAcrossSmallAndLargeChanges() {
    var random = new Random(1);
    List<ProviderDefinition> versions = new ArrayList<>();
    for (int round = 0; round < 30; round++) {
      featureVersion = round < 5 ? 3 : 4;
      for (int count = random.nextBoolean() ? 1500 : 400; count > 0; count--) {
        putAccount("account-" + random.nextInt(4000), round);
        provider.removeAccounts("account-" + random.nextInt(8000));
      }
      applyConfiguration(encodeConfiguration());
      versions.add(provider.build());
    }

    for (ProviderDefinition expected : versions) {
      for (int index = 0; index < 4000; index += 7) {
        String account = "account-" + index;
        ProviderDefinition actual =
            ProviderVersions.loadVersion(leader.getState(), "p", expected.getVersion(), account);
        assertThat(Accounts.findAccount(actual, account))
            .isEqualTo(Accounts.findAccount(expected, account));
      }
    }
  }

  @Test
  void ignoresADeltaAgainstOtherAccounts() {
    putAccount("first", 0);
    applyConfiguration(encodeConfiguration());
    putAccount("second", 0);
    ClusterConfiguration earlier = encodeConfiguration();
    provider.removeAccounts("second");
    ClusterConfiguration later = encodeConfiguration();

    assertThat(applyConfiguration(earlier)).isEqualTo(CommandResult.APPLIED);
    assertThat(applyConfiguration(later)).isEqualTo(CommandResult.STALE);
    assertThat(applyConfiguration(encodeConfiguration())).isEqualTo(CommandResult.APPLIED);
    assertThat(Accounts.listAccounts(leader.getState().getCurrentProvider("p")))
        .containsOnlyKeys("first");
  }

  private void putAccount(String name, int number) {
    provider.putAccounts(
        name, AccountDefinition.newBuilder().putSettings("token", "env:T" + number).build());
  }

  private ClusterConfiguration encodeConfiguration() {
    return ConfigurationApplier.encodeConfiguration(
        leader.getState().getConfiguration(),
        ClusterConfiguration.newBuilder()
            .setVersion(++version)
            .setFeatureVersion(featureVersion)
            .addProviders(provider.setVersion(version))
            .build());
  }

  private CommandResult applyConfiguration(ClusterConfiguration configuration) {
    CommandBatch batch =
        CommandBatch.newBuilder()
            .setFeatureVersion(featureVersion)
            .addCommands(Command.newBuilder().setConfigure(configuration))
            .build();
    log.add(batch);
    return leader.applyBatch(log.size(), batch, StateObserver.NONE).getFirst();
  }

  /** Returns the number of bytes that the leader has written since the last call. */
  private long installChanges() {
    leader.flushChanges();
    for (FlushedChanges flush : flushes) {
      if (flush.getChanges().isEmpty()) {
        // The leader does not send a large header of feature version 2.
        for (long index = flush.getBaseIndex(); index < flush.getAppliedIndex(); index++) {
          follower.applyBatch(index + 1, log.get((int) index), StateObserver.NONE);
        }
        follower.flushChanges();
      } else {
        follower.installChanges(flush.getChanges(), flush.getAppliedIndex());
      }
    }
    long byteCount = flushes.stream().mapToLong(flush -> flush.getChanges().size()).sum();
    flushes.clear();
    return byteCount;
  }
}
