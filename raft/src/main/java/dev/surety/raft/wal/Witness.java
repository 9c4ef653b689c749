package dev.surety.raft.wal;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.surety.raft.trust.MarkerRules.WitnessReading;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The end of the write-ahead log, in a shared memory page outside the data directory. It outlives a
 * killed process, and counts only under the kernel that wrote it. Thread-safe.
 */
final class Witness {
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int KERNEL_ID_OFFSET = 0;
  private static final int WITNESS_ID_OFFSET = 8;
  private static final int LOG_END_OFFSET = 16;
  private static final int VOTER_COUNT_OFFSET = 24;

  /** An earlier release clears the byte at 32, and changes the witness id without the disk id. */
  private static final int DISK_ID_OFFSET = 40;

  private static final int DISK_WITNESS_ID_OFFSET = 48;
  private static final int BYTES = 56;

  private final long kernelId;
  private final ByteBuffer page;

  Witness(Path directory, long originId) throws IOException {
    UUID bootId =
        UUID.fromString(Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip());
    kernelId = bootId.getMostSignificantBits() ^ bootId.getLeastSignificantBits();
    Path file = directory.resolve("surety-witness-%016x".formatted(originId));
    try (FileChannel channel =
        FileChannel.open(
            file,
            Set.of(READ, WRITE, CREATE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      if (!Files.getOwner(file).equals(Files.getOwner(Path.of("/proc/self")))) {
        throw new IOException(file + " belongs to another user");
      }
      // Allocates the page, so that a full file system fails here and not at a store.
      channel.write(ByteBuffer.allocate(1), BYTES);
      page = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
    }
  }

  /** Returns null unless a run under this kernel has written the witness. */
  @Nullable WitnessReading readLastRun() {
    long witnessId = readField(WITNESS_ID_OFFSET);
    long diskId = readField(DISK_WITNESS_ID_OFFSET) == witnessId ? readField(DISK_ID_OFFSET) : 0;
    return readField(KERNEL_ID_OFFSET) == kernelId
        ? new WitnessReading(witnessId, readField(LOG_END_OFFSET), diskId)
        : null;
  }

  void recordStart(long witnessId, long logEnd, long diskId) {
    if (readLastRun() == null) {
      recordVoterCount(0);
    }
    writeField(DISK_ID_OFFSET, diskId);
    writeField(DISK_WITNESS_ID_OFFSET, witnessId);
    // In this order, a kill between two stores never pairs an earlier id with a lower position.
    writeField(WITNESS_ID_OFFSET, witnessId);
    writeField(LOG_END_OFFSET, logEnd);
    writeField(KERNEL_ID_OFFSET, kernelId);
  }

  /** One store to memory, without a system call. */
  void recordLogEnd(long logEnd) {
    writeField(LOG_END_OFFSET, logEnd);
  }

  void recordVoterCount(int voterCount) {
    writeField(VOTER_COUNT_OFFSET, voterCount);
  }

  int getVoterCount() {
    return (int) readField(VOTER_COUNT_OFFSET);
  }

  private long readField(int offset) {
    return (long) LONGS.getVolatile(page, offset);
  }

  private void writeField(int offset, long value) {
    LONGS.setVolatile(page, offset, value);
  }
}
