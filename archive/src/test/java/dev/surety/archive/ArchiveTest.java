package dev.surety.archive;

import static dev.surety.archive.ArchiveFixture.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.surety.archive.ArchiveException.Reason;
import dev.surety.archive.ArchiveFixture.Writer;
import dev.surety.archive.proto.Base;
import dev.surety.archive.proto.History;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts from a base at index 1, and entries 2 to 5 at the times 1010 to 1040. */
class ArchiveTest {
  private ArchiveFixture fixture;
  private Archive archive;
  private Map<String, byte[]> objects;
  private Writer writer;

  @BeforeEach
  void writeArchive(@TempDir Path directory) throws IOException {
    fixture = new ArchiveFixture(directory);
    archive = fixture.archive;
    objects = fixture.store.objects;
    writer = fixture.joinHistory();
    fixture.uploadBase(1, "shared", "old");
    writer.markArchived(1).uploadEntries(2, 5, "a");
  }

  private static void expectFailure(Reason reason, String text, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(text)
        .isInstanceOfSatisfying(
            ArchiveException.class, failure -> assertThat(failure.getReason()).isEqualTo(reason));
  }

  @Test
  void takesNoEmptyListingAfterTheFenceForTheEndOfARun() throws IOException {
    fixture.joinHistory().markArchived(5).uploadEntries(6, 7, "a");
    String prefix = Keys.getLogPrefix(1, 2);
    fixture.hidesListing =
        listed -> listed.equals(prefix) && objects.containsKey(prefix + "000000/003");
    assertThatThrownBy(() -> fixture.restoreHistory(null)).hasMessageContaining("lacks its fence");

    fixture.hidesListing = _ -> false;
    fixture.restoreHistory(null);
    assertThat(fixture.history.getCutsOrThrow(0).getIndex()).isEqualTo(7);
  }

  @Test
  void searchesNoEndedRunThatLacksTheIndex() throws IOException {
    fixture.joinHistory().markArchived(5).uploadEntries(6, 7, "a");
    new StoredHistory(fixture.context, fixture.history).fenceRuns(List.of(1L));
    archive.readCuts(fixture.history);
    List<String> listedPrefixes = new ArrayList<>();
    fixture.hidesListing = prefix -> !listedPrefixes.add(prefix);

    assertThat(archive.findBatch(fixture.history, 0, 7)).isNotNull();
    assertThat(listedPrefixes).doesNotContain(Keys.getLogPrefix(1, 1));
    assertThat(archive.findBatch(fixture.history, 0, 5)).isNotNull();
  }

  @Test
  void restoresFromAnEarlierBaseIfAChunkOfTheNewestIsDamaged() throws IOException {
    fixture.uploadBase(4, "new");
    objects.get(fixture.findKey(".*/chunks/0/4-.*/0"))[0] ^= 1;

    History plan = archive.verifyIntactBases(null, (verified, _) -> verified);

    assertThat(fixture.readEntries(plan)).containsExactly("a2", "a3", "a4", "a5");
    expectFailure(Reason.DAMAGED, "chunks/0/4-", () -> archive.verifyRestore(null));
    objects.get(fixture.findKey(".*/chunks/0/1-.*/0"))[0] ^= 1;
    expectFailure(
        Reason.DAMAGED,
        "chunks/0/4-",
        () -> archive.verifyIntactBases(null, (verified, _) -> verified));
  }

  @Test
  void readsThroughEveryAncestorUpToItsCut() throws IOException {
    fixture.restoreHistory(Instant.ofEpochMilli(1025));
    fixture.joinHistory().uploadEntries(4, 5, "b");
    fixture.restoreHistory(null);
    assertThat(fixture.readEntries(fixture.history)).containsExactly("a2", "a3", "b4", "b5");
    assertThat(fixture.history.getCutsOrThrow(0).getTimeMs()).isEqualTo(1070);
  }

  @Test
  void returnsToEntriesThatAnEarlierRestoreLeftOut() throws IOException {
    fixture.restoreHistory(Instant.ofEpochMilli(1015));
    fixture.restoreHistory(Instant.ofEpochMilli(1045));
    assertThat(fixture.readEntries(fixture.history)).containsExactly("a2", "a3", "a4", "a5");
  }

  @Test
  void readsLongRunAheadAcrossPrefixes() throws IOException {
    writer.uploadEntries(6, 2100, "a");
    fixture.uploadBase(990, "new");
    var concurrent = new Archive(fixture.store, InstantSource.system());
    assertThat(concurrent.verifyRestore(null).entryCount()).isEqualTo(1110);
  }

  @Test
  void findsBatchUnlessOnlyABaseCoversIt() throws IOException {
    fixture.joinHistory().markArchived(5).uploadBatch(createBatch(6, 8, "a"));
    assertThat(archive.findBatch(fixture.history, 0, 1)).isNull();
    assertThat(archive.findBatch(fixture.history, 0, 2)).isEqualTo(createBatch(2, 2, "a"));
    assertThat(archive.findBatch(fixture.history, 0, 7)).isEqualTo(createBatch(6, 8, "a"));
    assertThat(archive.findBatch(fixture.history, 0, 9)).isNull();
    expireFirstBase();
    assertThat(archive.findBatch(fixture.history, 0, 3)).isNull();
    assertThat(archive.findBatch(fixture.history, 0, 4)).isEqualTo(createBatch(4, 4, "a"));
  }

  @Test
  void readsTheEndOfAGroupWithoutSearchingItsRun() throws IOException {
    writer.uploadEntries(6, 900, "a");
    fixture.joinHistory().markArchived(900).uploadEntries(901, 1800, "a");
    fixture.readKeys.clear();

    Archive.GroupEnd end = archive.readGroupEnd(fixture.history, 0);

    // The last object of each run, and the one with the batch.
    assertThat(fixture.readKeys).filteredOn(key -> key.contains("/log/")).hasSize(3);
    assertThat(end.cut()).isEqualTo(archive.readCuts(fixture.history).get(0));
    assertThat(end.lastBatch()).isEqualTo(createBatch(1800, 1800, "a"));
    assertThat(end.newestBase().getIndex()).isEqualTo(1);
  }

  @Test
  void endOfAGroupHasNoBatchThatLiesBeyondAGap() throws IOException {
    writer.uploadEntries(7, 8, "a");

    Archive.GroupEnd end = archive.readGroupEnd(fixture.history, 0);

    assertThat(end.cut().getIndex()).isEqualTo(5);
    assertThat(end.lastBatch()).isNull();
  }

  @Test
  void writesNothingForTestCopy() throws IOException {
    Set<String> keys = Set.copyOf(objects.keySet());
    assertThat(fixture.readEntries(archive.planRestore(null))).hasSize(4);
    assertThat(archive.verifyRestore(null).entryCount()).isEqualTo(4);
    assertThat(objects.keySet()).isEqualTo(keys);
  }

  @Test
  void refusesImpossibleRestoreWithoutFencing() throws IOException {
    expectFailure(Reason.REFUSED, "begins at", () -> fixture.restoreHistory(Instant.EPOCH));
    expectFailure(
        Reason.REFUSED, "incomplete", () -> fixture.restoreHistory(Instant.ofEpochMilli(1005)));
    expectFailure(
        Reason.REFUSED, "Use an empty", () -> archive.startHistory("other", List.of(0), "other"));
    writer.uploadEntries(6, 6, "a");
    objects.clear();
    expectFailure(Reason.REFUSED, "has no archive", () -> fixture.restoreHistory(null));
  }

  @Test
  void startsOneHistoryForEachRequest() throws IOException {
    assertThat(archive.startHistory("cluster", List.of(0), "start")).isEqualTo(fixture.history);
    assertThat(archive.startHistory("cluster", List.of(0), "again").getNumber()).isEqualTo(2);
    expectFailure(Reason.FENCED, "fenced", () -> writer.uploadEntries(6, 6, "a"));
  }

  @Test
  void ignoresBaseThatCompletesAfterFence() throws IOException {
    History first = fixture.history;
    History second = archive.restoreHistory("restore", null, ByteString.EMPTY);
    fixture.uploadBase(9, "late");
    expectFailure(Reason.FENCED, "fenced", () -> writer.markArchived(9).uploadEntries(10, 10, "a"));
    assertThat(archive.readCuts(first).get(0).getIndex()).isEqualTo(5);
    assertThat(archive.openReader(second).getBase(0).getIndex()).isEqualTo(1);
  }

  @Test
  void rejectsTwoEntriesAtOneIndex() throws IOException {
    fixture.joinHistory().markArchived(5).uploadBatch(createBatch(4, 6, "a"));
    assertThat(archive.verifyRestore(null).entryCount()).isEqualTo(5);
    fixture.joinHistory().uploadBatch(createBatch(6, 6, "b"));
    expectFailure(Reason.DAMAGED, "different entries", () -> archive.verifyRestore(null));
  }

  @Test
  void rejectsEntryThatAnOverlapLacks() throws IOException {
    fixture.joinHistory().uploadBatch(createBatch(3, 4, "a").toBuilder().removeEntries(0).build());
    expectFailure(Reason.DAMAGED, "different entries", () -> archive.verifyRestore(null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "histories/.*",
        ".*/runs/.*",
        ".*/log/.*1",
        ".*/log/.*3",
        ".*/bases/.*",
        ".*/chunks/.*"
      })
  void reportsCorruptObject(String pattern) {
    String key = fixture.findKey(pattern);
    objects.get(key)[objects.get(key).length - 1] ^= 1;
    expectFailure(Reason.DAMAGED, key + " has a wrong checksum", () -> archive.verifyRestore(null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "histories/.*",
        ".*/runs/.*",
        ".*/log/.*1",
        ".*/log/.*3",
        ".*/bases/.*",
        ".*/chunks/.*"
      })
  void reportsMissingObjectAndDeletesNothing(String pattern) throws IOException {
    String key = fixture.findKey(pattern);
    byte[] content = objects.remove(key);
    Set<String> keys = Set.copyOf(objects.keySet());
    expectFailure(Reason.DAMAGED, "missing", () -> archive.verifyRestore(null));
    expectFailure(
        Reason.DAMAGED,
        "missing",
        () -> {
          fixture.restoreHistory(null);
          archive.verifyRestore(null);
        });
    assertThat(objects.keySet()).containsAll(keys).doesNotContain(key);
    objects.put(key, content);
    assertThat(archive.verifyRestore(null).entryCount()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8, 9})
  void restoresToTimeBeforeCorruptObject(int sequence) throws IOException {
    writer.uploadEntries(6, 10, "a");
    String key = fixture.findKey(".*/log/.*" + sequence);
    objects.put(key, new byte[0]);
    expectFailure(Reason.DAMAGED, key, () -> archive.verifyRestore(null));
    long previousTimeMs = 1000 + 10L * (sequence - 1);
    expectFailure(
        Reason.DAMAGED, key, () -> archive.verifyRestore(Instant.ofEpochMilli(previousTimeMs)));
    fixture.restoreHistory(Instant.ofEpochMilli(previousTimeMs - 1));
    assertThat(fixture.readEntries(fixture.history)).hasSize(sequence - 2);
    expectFailure(Reason.FENCED, "fenced", () -> writer.uploadEntries(11, 11, "a"));
  }

  @Test
  void reportsMissingObjectBeforeTerminal() throws IOException {
    archive.fenceEarlierRuns(fixture.history, archive.joinHistory(fixture.history, "node"));
    String key = fixture.findKey(".*/log/.*4");
    objects.remove(key);
    expectFailure(Reason.DAMAGED, key + " is missing", () -> archive.readCuts(fixture.history));
    expectFailure(Reason.DAMAGED, key + " is missing", () -> fixture.restoreHistory(null));
  }

  @Test
  void reportsLostEndOfRunThatAnotherContinues() throws IOException {
    fixture.joinHistory().markArchived(5).uploadEntries(6, 6, "a");
    objects.remove(fixture.findKey(".*/log/.*4"));
    expectFailure(Reason.DAMAGED, "index 5 is missing", () -> fixture.restoreHistory(null));
  }

  @Test
  void reportsObjectUnderAnotherKey() {
    objects.put(fixture.findKey(".*/log/.*4"), objects.get(fixture.findKey(".*/log/.*3")));
    expectFailure(Reason.DAMAGED, "wrong checksum", () -> archive.verifyRestore(null));
  }

  @Test
  void refusesNewerFormat() {
    String key = fixture.findKey("histories/.*");
    byte[] bytes = objects.get(key);
    ByteBuffer header = ByteBuffer.wrap(bytes).putInt(8, 2);
    var checksum = new CRC32C();
    checksum.update(key.getBytes(StandardCharsets.UTF_8));
    checksum.update(bytes, 8, bytes.length - 8);
    header.putInt(4, (int) checksum.getValue());
    expectFailure(Reason.REFUSED, "Use a newer release", () -> fixture.restoreHistory(null));
  }

  @Test
  void deletesWhatTheOldestBaseReplaces() throws IOException {
    Base base = fixture.uploadBase(3, "shared", "new");
    assertThat(archive.deleteExpired(fixture.history, Instant.ofEpochMilli(1005))).isZero();
    // Two log objects, the first manifest, and its chunk that is not shared.
    assertThat(fixture.deleteExpired()).isEqualTo(4);
    assertThat(base.getFiles(1).getChunks(0).getKey()).contains("/chunks/0/1-");
    assertThat(archive.verifyRestore(null).entryCount()).isEqualTo(2);
    expectFailure(
        Reason.REFUSED, "begins at", () -> archive.planRestore(Instant.ofEpochMilli(1030)));
  }

  @Test
  void deletesNothingIfOldestBaseIsDamaged() throws IOException {
    objects.remove(fixture.uploadBase(3, "new").getFiles(0).getChunks(0).getKey());
    Set<String> keys = Set.copyOf(objects.keySet());
    expectFailure(Reason.DAMAGED, "missing", fixture::deleteExpired);
    assertThat(objects.keySet()).isEqualTo(keys);
  }

  @Test
  void keepsChunksThatAnIncompleteBaseReuses() throws IOException {
    fixture.interceptRequest("PUT .*/bases/.*", this::expireFirstBase);
    fixture.uploadBase(5, "shared");
    assertThat(archive.verifyRestore(null).bases().get(0).getIndex()).isEqualTo(5);
  }

  @Test
  void reusesNothingOfBaseThatExpiresBeforeTheReservation() throws IOException {
    fixture.interceptRequest("PUT .*/reused", this::expireFirstBase);
    fixture.uploadBase(5, "shared");
    assertThat(archive.verifyRestore(null).bases().get(0).getIndex()).isEqualTo(5);
  }

  @Test
  void stopsDeletionThatALaterOneHasOvertaken() throws IOException {
    Map<String, byte[]> delayedManifest = new HashMap<>();
    fixture.uploadBase(2, "shared");
    fixture.interceptRequest(
        "GET .*/chunks/0/2-.*/reused",
        () -> {
          // The first deletion sees neither the reservation nor the manifest of this base.
          fixture.interceptRequest("PUT .*/bases/0/5-.*", this::expireFirstBase);
          fixture.uploadBase(5, "shared");
          delayedManifest.putAll(objects);
          delayedManifest.keySet().removeIf(key -> !key.contains("/bases/0/5-"));
          objects.keySet().removeAll(delayedManifest.keySet());
        });
    fixture.deleteExpired();
    objects.putAll(delayedManifest);
    assertThat(archive.verifyRestore(null).bases().get(0).getIndex()).isEqualTo(5);
  }

  private void expireFirstBase() throws IOException {
    fixture.uploadBase(3, "other");
    fixture.nowMs++;
    assertThat(fixture.deleteExpired()).isPositive();
  }

  @Test
  void leavesOnlyTheFenceOfExpiredHistory() throws IOException {
    fixture.restoreHistory(null);
    assertThat(fixture.deleteExpired()).isZero();
    fixture.uploadBase(5, "new");
    fixture.deleteExpired();
    assertThat(objects.keySet().stream().filter(key -> key.matches("000001/(log|bases|chunks)/.*")))
        .containsExactly("000001/log/000001/000000/005");
    expectFailure(Reason.FENCED, "fenced", () -> writer.uploadEntries(6, 6, "a"));
    assertThat(archive.verifyRestore(null).bases().get(0).getIndex()).isEqualTo(5);
  }
}
