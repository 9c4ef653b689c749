package dev.surety.core.replay;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Log entries that a release applied, each with the digests of what it did.
 *
 * @param name ends in ".partition" for a partition's log from an empty store on, and in ".metadata"
 *     for a metadata command
 */
record PinnedLog(String name, List<Entry> entries) {
  /**
   * @param contents of the store after the entry, or of the resulting ClusterMetadata
   * @param results of the commands' results, without the text of errors
   */
  record Digests(long contents, int results) {}

  /**
   * @param metadata the ClusterMetadata to which a metadata command applies, or empty
   * @param data a CommandBatch or a MetadataCommand
   */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  record Entry(long index, byte[] metadata, byte[] data, Digests digests) {}

  static PinnedLog decodeLog(String name, byte[] bytes) throws IOException {
    var input = new DataInputStream(new ByteArrayInputStream(bytes));
    List<Entry> entries = new ArrayList<>();
    while (input.available() > 0) {
      entries.add(
          new Entry(
              input.readLong(),
              input.readNBytes(input.readInt()),
              input.readNBytes(input.readInt()),
              new Digests(input.readLong(), input.readInt())));
    }
    return new PinnedLog(name, entries);
  }

  byte[] encodeLog() throws IOException {
    var buffer = new ByteArrayOutputStream();
    var output = new DataOutputStream(buffer);
    for (Entry entry : entries) {
      output.writeLong(entry.index());
      for (byte[] bytes : List.of(entry.metadata(), entry.data())) {
        output.writeInt(bytes.length);
        output.write(bytes);
      }
      output.writeLong(entry.digests().contents());
      output.writeInt(entry.digests().results());
    }
    return buffer.toByteArray();
  }

  boolean isMetadata() {
    return name.endsWith(".metadata");
  }
}
