package dev.surety.node.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.surety.protocol.Sender;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What Linux's proc file system shows of the running kernel and its processes. Thread-safe. */
final class ProcessTable {
  private final Path procDirectory;
  private final long pid;
  private final @Nullable UUID kernelBootId;
  private final long pidNamespaceId;

  ProcessTable(Path procDirectory, long pid) {
    this.procDirectory = procDirectory;
    this.pid = pid;
    kernelBootId = readKernelBootId(procDirectory);
    pidNamespaceId =
        kernelBootId == null ? 0 : readPidNamespaceId(procDirectory, pid, kernelBootId);
  }

  long getPid() {
    return pid;
  }

  /** Returns the id that is random for each start of the kernel, or null if it is unknown. */
  @Nullable UUID getKernelBootId() {
    return kernelBootId;
  }

  /** Returns an id for the pair of running kernel and pid namespace, or 0 if it is unknown. */
  long getPidNamespaceId() {
    return pidNamespaceId;
  }

  /** Whether {@code sender} ran in this pid namespace, and no process has its pid now. */
  boolean hasExited(Sender sender) {
    return pidNamespaceId != 0
        && sender.getPidNamespaceId() == pidNamespaceId
        && Files.notExists(procDirectory.resolve(Long.toString(sender.getPid())));
  }

  static @Nullable UUID readKernelBootId(Path procDirectory) {
    try {
      return UUID.fromString(
          Files.readString(procDirectory.resolve("sys/kernel/random/boot_id")).strip());
    } catch (IOException | IllegalArgumentException e) {
      return null;
    }
  }

  private static long readPidNamespaceId(Path procDirectory, long pid, UUID kernelBootId) {
    Path self = procDirectory.resolve("self");
    try {
      // A missing entry proves nothing if the mount is another namespace's, or hides processes.
      if (!Files.readSymbolicLink(self).toString().equals(Long.toString(pid))
          || Files.readString(self.resolve("mounts"), ISO_8859_1).contains("hidepid=")) {
        return 0;
      }
      String name = kernelBootId + " " + Files.readSymbolicLink(self.resolve("ns/pid"));
      UUID hash = UUID.nameUUIDFromBytes(name.getBytes(ISO_8859_1));
      return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
    } catch (IOException e) {
      return 0;
    }
  }
}
