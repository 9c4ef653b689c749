package dev.surety.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32C;

/** Maps streams to partitions. Stored keys contain the hash, so it can never change. */
public final class StreamHash {
  private StreamHash() {}

  /** Returns the CRC-32C of the UTF-8 name, mixed by the finalizer of MurmurHash3. */
  public static int hashStream(byte[] streamUtf8) {
    var checksum = new CRC32C();
    checksum.update(streamUtf8);
    int hash = (int) checksum.getValue();
    hash = (hash ^ (hash >>> 16)) * 0x85ebca6b;
    hash = (hash ^ (hash >>> 13)) * 0xc2b2ae35;
    return hash ^ (hash >>> 16);
  }

  /** Each partition owns one contiguous range of hashes, so that it can be split. */
  public static int getPartition(String stream, int partitionCount) {
    return getPartitionOfHash(hashStream(stream.getBytes(UTF_8)), partitionCount);
  }

  static int getPartitionOfHash(int hash, int partitionCount) {
    return (int) ((Integer.toUnsignedLong(hash) * partitionCount) >>> 32);
  }
}
