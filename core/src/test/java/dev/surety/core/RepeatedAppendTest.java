package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Event;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepeatedAppendTest {
  /** A replica that applied the unversioned entry before its upgrade rejected the whole batch. */
  @ParameterizedTest
  @CsvSource({"true, 2", "false, 1"})
  void keyOrderIsContentOnlyInAnUnversionedEntry(boolean isVersioned, int expectedEventCount) {
    var fixture = new PartitionFixture(KEYS_ONLY);
    fixture.append("s", createEvent("a", "{\"x\":1,\"y\":2}"));
    CommandBatch.Builder batch = fixture.entries.getLast().toBuilder().clearCommands();
    if (!isVersioned) {
      batch.clearFeatureVersion();
    }
    batch
        .addCommandsBuilder()
        .setStream("s")
        .getAppendBuilder()
        .addEvents(createEvent("a", "{\"y\":2,\"x\":1}"))
        .addEvents(createEvent("b", "1"));

    fixture.partition.stopLeading();
    fixture.partition.applyBatch(fixture.partition.getAppliedIndex() + 1, batch.build(), null);

    var keys = new StreamKeys("s");
    var state = fixture.partition.getState();
    assertThat(state.log.getRecords(keys, 0, state.getHead(keys).getNextOffset(), Long.MAX_VALUE))
        .filteredOn(record -> record.hasEvent())
        .hasSize(expectedEventCount);
  }

  private static Event createEvent(String id, String data) {
    return PartitionFixture.createEvent(id, "x").toBuilder()
        .setData(ByteString.copyFromUtf8(data))
        .build();
  }
}
