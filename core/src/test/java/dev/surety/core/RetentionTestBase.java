package dev.surety.core;

import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.RetentionRule;
import dev.surety.protocol.StreamHead;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;

/** Tests of a partition with retention rules. */
abstract class RetentionTestBase extends OperatorTestBase {
  static final Duration RETENTION = Duration.ofMinutes(1);

  static RetentionRule createRule(String prefix, Duration retention, Duration deduplication) {
    return RetentionRule.newBuilder()
        .setPrefix(prefix)
        .setRetentionMs(retention.toMillis())
        .setDeduplicationMs(deduplication.toMillis())
        .build();
  }

  /** Requires them in the order of their prefixes. */
  void setRules(RetentionRule... rules) {
    fixture.configure(next -> next.clearRetentionRules().addAllRetentionRules(List.of(rules)));
  }

  /** Sets a rule for all streams that keeps their ids, and waits until all history has expired. */
  void trimHistory() {
    setRules(createRule("", RETENTION, Duration.ZERO));
    passRetention();
  }

  /** Includes the tenth by which a trim may be late. */
  void passRetention() {
    fixture.advanceTime(RETENTION.plusSeconds(8));
  }

  StreamHead getHead(String stream) {
    return fixture.partition.getState().getHead(new StreamKeys(stream));
  }

  long getFirstOffset() {
    return getHead(STREAM).getFirstOffset();
  }

  PartitionResponse readRecords(long fromOffset) {
    return fixture.send(
        PartitionRequest.newBuilder()
            .setStream(STREAM)
            .setRead(ReadRequest.newBuilder().setFromOffset(fromOffset).setLimit(1000)));
  }

  long countKeys(Table table) {
    String tag = HexFormat.of().formatHex(table.createKey().getBytes());
    return fixture.dumpStore().stream().filter(entry -> entry.startsWith(tag)).count();
  }
}
