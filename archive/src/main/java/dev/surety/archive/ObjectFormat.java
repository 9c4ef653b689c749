package dev.surety.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.archive.proto.ArchiveObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A magic number, a CRC-32C of the key and of all that follows, a version, and the message. */
final class ObjectFormat {
  private static final int MAGIC = 0x53524152;
  private static final int VERSION = 1;
  private static final int CHECKSUM_OFFSET = 4;
  private static final int VERSION_OFFSET = 8;
  private static final int HEADER_BYTES = 12;

  private ObjectFormat() {}

  static byte[] encodeObject(String key, ArchiveObject object) throws IOException {
    int size = object.getSerializedSize();
    byte[] bytes = new byte[HEADER_BYTES + size];
    object.writeTo(CodedOutputStream.newInstance(bytes, HEADER_BYTES, size));
    ByteBuffer header = ByteBuffer.wrap(bytes).putInt(0, MAGIC).putInt(VERSION_OFFSET, VERSION);
    header.putInt(CHECKSUM_OFFSET, computeChecksum(key, bytes));
    return bytes;
  }

  static ArchiveObject decodeObject(String key, byte[] bytes) throws ArchiveException {
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES
        || header.getInt(0) != MAGIC
        || header.getInt(CHECKSUM_OFFSET) != computeChecksum(key, bytes)) {
      throw ArchiveException.createDamaged("object " + key + " has a wrong checksum");
    }
    int version = header.getInt(VERSION_OFFSET);
    if (version != VERSION) {
      throw ArchiveException.createRefused(
          "object %s has format version %d, and this release reads version %d. Use a newer release"
              .formatted(key, version, VERSION));
    }
    try {
      CodedInputStream input =
          UnsafeByteOperations.unsafeWrap(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES)
              .newCodedInput();
      input.enableAliasing(true);
      return ArchiveObject.parser().parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw ArchiveException.createDamaged("object " + key + " is invalid: " + e.getMessage());
    }
  }

  private static int computeChecksum(String key, byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(key.getBytes(UTF_8));
    checksum.update(bytes, VERSION_OFFSET, bytes.length - VERSION_OFFSET);
    return (int) checksum.getValue();
  }
}
