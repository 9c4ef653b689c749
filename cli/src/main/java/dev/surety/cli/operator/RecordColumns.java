package dev.surety.cli.operator;

import dev.surety.cli.operator.Output.Column;
import dev.surety.client.StreamRecord;
import dev.surety.protocol.InputValidator;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Objects;

/** How read and tail show a record. */
final class RecordColumns {
  private static final int MAX_DATA_LENGTH = 160;
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

  static final List<Column<StreamRecord>> COLUMNS =
      List.of(
          new Column<>("OFFSET", record -> Long.toString(record.offset())),
          new Column<>("COMMITTED", record -> TIME.format(record.committedAt())),
          new Column<>("TYPE", StreamRecord::type),
          new Column<>("ID", StreamRecord::id),
          new Column<>("DATA", RecordColumns::abbreviateData));

  private RecordColumns() {}

  private static String abbreviateData(StreamRecord record) {
    String data =
        Objects.requireNonNullElse(
            record.dataJson(), record.attributes().containsKey("data_base64") ? "(binary)" : "-");
    return data.length() <= MAX_DATA_LENGTH
        ? data
        : InputValidator.truncateMessage(data, MAX_DATA_LENGTH) + "...";
  }
}
