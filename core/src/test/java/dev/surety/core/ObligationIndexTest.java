package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.PROVIDER;
import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.obligation.ObligationIndexes;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.state.LaneHead;
import dev.surety.core.state.Table;
import dev.surety.core.store.BaseStore;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.ChangeSet;
import dev.surety.core.store.Key;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.ProviderCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored indexes of lane heads and deadlines, and their migration. */
class ObligationIndexTest {
  private static final int STREAM_COUNT = 40;
  private static final int TARGET_COUNT = 10;
  private static final long HOUR_MS = 3_600_000;

  @Test
  void storesNoEntryForAnObligationThatSettlesBetweenTwoFlushes() {
    var fixture = new PartitionFixture(KEYS_ONLY);
    fixture.processor = event -> List.of(createObligation("t").setTtlMs(60_000).build());
    fixture.append("s", createEvent("a", "t"), createEvent("b", "t"));
    fixture.partition.flushChanges();

    List<Byte> writtenTags = new ArrayList<>();
    var store =
        new BufferedStore(
            new ForwardingStore(
                changes -> changes.visitChanges((key, value) -> writtenTags.add(key[0]))),
            0);
    for (FlushedChanges changes : fixture.sentChanges) {
      store.addEncodedChanges(changes.getChanges());
      store.flush();
    }

    assertThat(getCounts(fixture).getFulfilledCount()).isEqualTo(2);
    assertThat(writtenTags)
        .contains(getTag(Table.RECORDS))
        .doesNotContain(getTag(Table.LANE_HEADS), getTag(Table.DEADLINES));
  }

  @Test
  void migrationBuildsTheSameIndexesThroughChangesOfLeader() {
    PartitionFixture expected = createBacklog(FeatureVersions.LATEST);
    PartitionFixture migrated = createBacklog(FeatureVersions.OLDEST_SERVED);
    assertThat(dumpIndexes(migrated)).isEmpty();

    raiseFeatureVersion(migrated);
    int termCount = 0;
    for (; !ObligationIndexes.areComplete(migrated.partition.getState()); termCount++) {
      assertThat(dumpIndexes(expected)).containsAll(dumpIndexes(migrated));
      migrated.restart();
    }

    assertThat(termCount).isGreaterThan(5);
    assertThat(dumpIndexes(migrated))
        .isEqualTo(dumpIndexes(expected))
        .hasSize(2 * STREAM_COUNT * TARGET_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 120, 250, 1_000})
  void strandsNothingIfWorkResumesDuringTheMigration(int delayMs) {
    PartitionFixture fixture = createBacklog(FeatureVersions.OLDEST_SERVED);
    raiseFeatureVersion(fixture);
    fixture.advanceTime(Duration.ofMillis(delayMs));

    fixture.permitsAvailable = true;
    fixture.restart();
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(getCounts(fixture).getFulfilledCount()).isEqualTo(STREAM_COUNT * TARGET_COUNT);
    fixture.advanceTime(Duration.ofHours(2));

    assertThat(getCounts(fixture).getOpenCount()).isZero();
    assertThat(getCounts(fixture).getExpiredCount()).isEqualTo(STREAM_COUNT * TARGET_COUNT / 2);
    assertThat(fixture.calls).extracting(ProviderCall::id).doesNotHaveDuplicates();
    assertThat(dumpIndexes(fixture)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "2, 2000"})
  void newLeaderExpiresObligationsBehindTheirHeads(int featureVersion, int maxDelayMs) {
    PartitionFixture fixture = createBacklog(featureVersion);
    fixture.advanceTime(Duration.ofSeconds(7));
    fixture.restart();

    fixture.advanceTime(Duration.ofMillis(60_000 - 7_000 - 1));
    assertThat(getCounts(fixture).getExpiredCount()).isZero();
    fixture.advanceTime(Duration.ofMillis(1L + maxDelayMs));

    assertThat(getCounts(fixture).getExpiredCount()).isEqualTo(STREAM_COUNT * TARGET_COUNT);
  }

  @Test
  void recoveryThatLosesHistoryMakesScheduledHeadsDue() {
    PartitionFixture fixture = createBacklog(FeatureVersions.LATEST);

    fixture.configure(next -> next.setRecoveryCount(1).setLossyRecoveryCount(1));
    fixture.advanceTime(Duration.ofSeconds(5));

    assertThat(getCounts(fixture).getOutcomeUnknownCount())
        .isEqualTo(2 * STREAM_COUNT * TARGET_COUNT);
    assertThat(dumpIndexes(fixture)).isEmpty();
  }

  @Test
  void keyOfALaneHeadKeepsItsFieldsApart() {
    var head = new LaneHead("p\u00e4", LaneHead.Phase.UNSENT, "", 7, "s".repeat(1_024), "\0t");
    var other = new LaneHead(head.provider(), head.phase(), "s", 7, "s", "t");
    Key key = head.createKey();

    assertThat(LaneHead.parseKey(key)).isEqualTo(head);
    assertThat(LaneHead.getPrefix(key, LaneHead.Level.PHASE))
        .isEqualTo(LaneHead.getPrefix(other.createKey(), LaneHead.Level.PHASE));
    assertThat(LaneHead.getPrefix(key, LaneHead.Level.STREAM).getBytes())
        .hasSize(key.getBytes().length - 2);
  }

  /** Each lane has a head, of which half are due in an hour, and then one with a TTL of 60 s. */
  private static PartitionFixture createBacklog(int featureVersion) {
    var fixture = new PartitionFixture(KEYS_ONLY, PartitionSettings.DEFAULT, featureVersion);
    fixture.permitsAvailable = false;
    List<ObligationRequest> requests = new ArrayList<>();
    for (int index = 0; index < TARGET_COUNT; index++) {
      requests.add(
          createObligation("t" + index)
              .setNotBeforeMs(index % 2 == 0 ? 0 : fixture.getWallMs() + HOUR_MS)
              .build());
      requests.add(createObligation("t" + index).setTtlMs(60_000).build());
    }
    fixture.processor = event -> requests;
    IntStream.range(0, STREAM_COUNT)
        .forEach(index -> fixture.append("s" + index, createEvent("a", "t")));
    return fixture;
  }

  private static void raiseFeatureVersion(PartitionFixture fixture) {
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.LATEST));
  }

  private static List<String> dumpIndexes(PartitionFixture fixture) {
    List<String> tags =
        List.of(
            HexFormat.of().toHexDigits(getTag(Table.LANE_HEADS)),
            HexFormat.of().toHexDigits(getTag(Table.DEADLINES)));
    return fixture.dumpStore().stream()
        .filter(line -> tags.contains(line.substring(0, 2)))
        .toList();
  }

  private static byte getTag(Table table) {
    return table.createKey().getBytes()[0];
  }

  private static ProviderCounts getCounts(PartitionFixture fixture) {
    return fixture.getStatistics().getProvidersOrThrow(PROVIDER).getCounts();
  }

  /** An empty store that passes each write to {@code listener}. */
  private record ForwardingStore(Consumer<ChangeSet> listener) implements BaseStore {
    @Override
    public byte[] get(byte[] key) {
      return null;
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes) {
      return List.of();
    }

    @Override
    public void write(ChangeSet changes) {
      listener.accept(changes);
    }

    @Override
    public void awaitWrites() {}
  }
}
