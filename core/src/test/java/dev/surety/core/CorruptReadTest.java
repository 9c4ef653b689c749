package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The node survives a replica that finds corruption, so its leader must leave nothing pending. */
class CorruptReadTest {
  @ParameterizedTest
  @CsvSource({
    "RECORDS, false, false",
    "RECORDS, false, true",
    "RECORDS, true, false",
    "RECORDS, true, true",
    "OPEN_OBLIGATIONS, false, true"
  })
  void returnsEveryPermit(Table table, boolean prepare, boolean queued) {
    var fixture = new PartitionFixture(KEYS_ONLY.toBuilder().setPrepare(prepare).build());
    fixture.permitsAvailable = false;
    fixture.append("s", createEvent("a", "x"), createEvent("b", "y"));
    fixture.restart();
    corruptKey(fixture, table, 2);
    fixture.stallsCall = call -> true;
    fixture.permitsAvailable = true;

    assertThatIllegalStateException().isThrownBy(queued ? fixture::grantPermits : fixture::restart);
    fixture.partition.stopLeading();
    fixture.runUntilIdle();

    assertThat(fixture.calls).isEmpty();
    assertThat(fixture.heldPermitCount).isZero();
  }

  @Test
  void answersEveryRequestOfTheEntry() {
    var fixture = new PartitionFixture(KEYS_ONLY);
    fixture.permitsAvailable = false;
    fixture.append("s", createEvent("a", "x"));
    fixture.restart();
    corruptKey(fixture, Table.RECORDS, 1);
    List<PartitionResponse> responses = new ArrayList<>();
    var append =
        PartitionRequest.newBuilder()
            .setStream("other")
            .setAppend(AppendRequest.newBuilder().addEvents(createEvent("b", "x")))
            .build();

    // A command whose callback reads the record is between two appends in one entry.
    fixture.partition.handleRequest(append, responses::add);
    fixture.partition.handleRequest(
        append,
        response -> {
          if (!response.hasError()) {
            fixture.partition.getState().log.getRecord(new StreamKeys("s"), 1);
          }
        });
    fixture.partition.handleRequest(append, responses::add);
    assertThatIllegalStateException().isThrownBy(fixture::runUntilIdle);
    fixture.partition.stopLeading();

    assertThat(responses)
        .extracting(response -> response.getError().getCode())
        .containsExactly(ErrorCode.ERROR_CODE_UNSPECIFIED, ErrorCode.ERROR_CODE_UNAVAILABLE);
  }

  @Test
  void answersATailWhoseRecordIsCorrupt() {
    var fixture = new PartitionFixture(KEYS_ONLY);
    fixture.configure(configuration -> configuration.clearProcessors());
    List<PartitionResponse> responses = new ArrayList<>();
    var request = PartitionRequest.newBuilder().setStream("s");
    fixture.partition.handleRequest(
        request.setRead(ReadRequest.newBuilder().setLimit(1).setWaitMs(5000)).build(),
        responses::add);
    fixture.runUntilIdle();
    // A stream's newest record is cached, so the tail must read an older one.
    AppendRequest.Builder append =
        AppendRequest.newBuilder()
            .addEvents(createEvent("a", "x"))
            .addEvents(createEvent("b", "x"));
    fixture.partition.handleRequest(
        request.setAppend(append).build(),
        response -> {
          fixture.partition.flushChanges();
          corruptKey(fixture, Table.RECORDS, 0);
        });

    assertThatIllegalStateException()
        .isThrownBy(fixture::runUntilIdle)
        .withStackTraceContaining("RecordReader");
    fixture.partition.stopLeading();

    assertThat(responses)
        .extracting(response -> response.getError().getCode())
        .containsExactly(ErrorCode.ERROR_CODE_NOT_LEADER);
  }

  private static void corruptKey(PartitionFixture fixture, Table table, long offset) {
    byte[] corruptKey = new StreamKeys("s").createKey(table, offset).getBytes();
    fixture.isCorrupt = key -> Arrays.equals(key, corruptKey);
  }
}
