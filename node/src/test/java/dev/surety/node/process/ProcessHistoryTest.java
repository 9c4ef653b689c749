package dev.surety.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.LocalProcess;
import dev.surety.node.storage.DataDirectory;
import dev.surety.protocol.Sender;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ProcessHistoryTest {
  private static final UUID KERNEL = new UUID(1, 1);
  private static final UUID OTHER_KERNEL = new UUID(2, 2);

  @TempDir Path root;

  /** The boot id and the pid of the latest process. */
  private long processCount;

  @Test
  void provesEveryCrashOnTheSameDirectoryAndKernelAcrossPidNamespaces() throws IOException {
    ProcessHistory first = startProcess("data", createProc(KERNEL, 1));
    ProcessHistory second = startProcess("data", createProc(KERNEL, 2));
    ProcessHistory third = startProcess("data", createProc(KERNEL, 3));

    assertThat(provesExit(third, first)).isTrue();
    assertThat(provesExit(third, second)).isTrue();
    assertThat(provesExit(second, third)).isFalse();
  }

  @Test
  @Timeout(60)
  void startsOnAFullDiskAndRecordsItsStopOnceThereIsSpace() throws IOException {
    ProcessHistory first = startProcess("data", createProc(KERNEL, 1));
    Path link = Files.createSymbolicLink(root.resolve("data/process.tmp"), Path.of("/dev/full"));

    ProcessHistory second = startProcess("data", createProc(KERNEL, 2));
    Files.delete(link);
    second.recordStop();

    ProcessHistory third = startProcess("data", createProc(OTHER_KERNEL, 1));
    assertThat(provesExit(third, first)).isTrue();
    assertThat(provesExit(third, second)).isTrue();
  }

  @Test
  void provesNoCrashUnderAnotherKernel() throws IOException {
    ProcessHistory first = startProcess("data", createProc(KERNEL, 1));

    assertThat(provesExit(startProcess("data", createProc(OTHER_KERNEL, 1)), first)).isFalse();
    assertThat(provesExit(startProcess("data", createProc(OTHER_KERNEL, 1)), first)).isFalse();
    assertThat(provesExit(startProcess("empty", createProc(OTHER_KERNEL, 1)), first)).isFalse();
  }

  @Test
  void provesACleanStopUnderAnotherKernel() throws IOException {
    ProcessHistory first = startProcess("data", createProc(KERNEL, 1));
    first.recordStop();

    assertThat(provesExit(startProcess("data", createProc(OTHER_KERNEL, 1)), first)).isTrue();
  }

  @Test
  void provesNothingFromTheLockOfACopiedDirectory() throws IOException {
    ProcessHistory first = startProcess("data", createProc(KERNEL, 1));
    Path copy = Files.createDirectory(root.resolve("copy"));
    for (Path file : DurableFiles.listDirectory(root.resolve("data"))) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }

    assertThat(provesExit(startProcess("copy", createProc(KERNEL, 2)), first)).isFalse();
  }

  @Test
  void provesAnExitWithAnEmptyDirectoryOnceThePidIsUnused() throws IOException {
    ProcessHistory first = startProcess("data", createProc(KERNEL, 1));
    Path proc = createProc(KERNEL, 1);
    Path firstEntry = Files.createDirectory(proc.resolve("1"));
    ProcessHistory second = startProcess("empty", proc);
    assertThat(provesExit(second, first)).isFalse();

    Files.delete(firstEntry);

    assertThat(provesExit(second, first)).isTrue();
  }

  @Test
  void ignoresAProcMountThatHidesProcesses() throws IOException {
    ProcessHistory first = startProcess("data", createProc(KERNEL, 1));
    Path proc = createProc(KERNEL, 1);
    Files.writeString(proc.resolve("self/mounts"), "proc /proc proc rw,hidepid=invisible 0 0\n");

    assertThat(provesExit(startProcess("empty", proc), first)).isFalse();
  }

  @Test
  void provesNoCrashWithoutAProcMount() throws IOException {
    processCount++;
    ProcessHistory first = startProcess("data", root.resolve("absent"));
    processCount++;

    assertThat(provesExit(startProcess("data", root.resolve("absent")), first)).isFalse();
  }

  @Test
  void replacesACorruptFile() throws IOException {
    ProcessHistory first = startProcess("data", createProc(KERNEL, 1));
    Files.writeString(root.resolve("data/process"), "corrupt content");
    ProcessHistory second = startProcess("data", createProc(KERNEL, 2));
    ProcessHistory third = startProcess("data", createProc(KERNEL, 3));

    assertThat(provesExit(third, first)).isFalse();
    assertThat(provesExit(third, second)).isTrue();
  }

  /** Returns the proc directory of the next process, in which it sees only itself. */
  private Path createProc(UUID kernelBootId, int namespaceInode) throws IOException {
    String pid = Long.toString(++processCount);
    Path proc = root.resolve("proc-" + pid);
    Path randomDirectory = Files.createDirectories(proc.resolve("sys/kernel/random"));
    Files.writeString(randomDirectory.resolve("boot_id"), kernelBootId + "\n");
    Path namespaces = Files.createDirectories(proc.resolve(pid).resolve("ns"));
    Files.createSymbolicLink(namespaces.resolve("pid"), Path.of("pid:[" + namespaceInode + "]"));
    Files.createSymbolicLink(proc.resolve("self"), Path.of(pid));
    Files.writeString(proc.resolve("self/mounts"), "proc /proc proc rw 0 0\n");
    return proc;
  }

  /** Releases the directory's lock without recording a stop, as a crash does. */
  private ProcessHistory startProcess(String directoryName, Path proc) throws IOException {
    try (DataDirectory directory = DataDirectory.open(root.resolve(directoryName), "node")) {
      return new ProcessHistory(directory, processCount, new ProcessTable(proc, processCount));
    }
  }

  private static boolean provesExit(ProcessHistory observer, ProcessHistory subject) {
    LocalProcess process = subject.getLocalProcess();
    Sender sender = process.createSender("node", 1);
    return observer.getLocalProcess().hasExited().test(sender);
  }
}
