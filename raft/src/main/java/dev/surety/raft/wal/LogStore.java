package dev.surety.raft.wal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.raft.DiskOptions;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.trust.NodeDisk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory: its lock, its format version, and the logs of all groups. */
public final class LogStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);
  private static final String FORMAT_PREFIX = "format-";
  private static final String FORMAT_VERSION = "1";
  private static final String NO_DAMAGE = "none";
  private static final String DAMAGE_ID_FILE = "damage-id";
  private static final String DAMAGED_DIRECTORY = "damaged";

  private final Path directory;
  private final FileChannel lockFile;
  private final Map<String, GroupLog> groups = new ConcurrentHashMap<>();
  private final DiskIdentity identity;
  private final WriteAheadLog wal;
  private final LogWriter writer;
  private String damageId = NO_DAMAGE;

  /** Opens {@code directory} without a witness. */
  public LogStore(Path directory, int segmentBytes) throws IOException {
    this(directory, segmentBytes, DiskOptions.NONE);
  }

  /** Locks and recovers {@code directory}. A damaged log is cut before its first invalid record. */
  public LogStore(Path directory, int segmentBytes, DiskOptions options) throws IOException {
    this.directory = DurableFiles.createDirectories(directory);
    lockFile = lockDirectory(directory);
    try {
      if (Files.exists(directory.resolve(DAMAGE_ID_FILE))) {
        byte[] content = DurableFiles.tryReadFile(directory.resolve(DAMAGE_ID_FILE));
        damageId = content == null ? writeNewDamageId() : new String(content, ISO_8859_1);
      }
      identity = new DiskIdentity(directory, options);
      wal =
          new WriteAheadLog(
              directory.resolve("wal"),
              segmentBytes,
              identity,
              new RecoveryVisitor(),
              this::listStateRecords);
      writer = new LogWriter(wal);
    } catch (IOException | RuntimeException e) {
      lockFile.close();
      throw e;
    }
  }

  /** The version is in the name of an empty file, where damaged content cannot change it. */
  private static FileChannel lockDirectory(Path directory) throws IOException {
    Path formatFile = directory.resolve(FORMAT_PREFIX + FORMAT_VERSION);
    for (Path file : DurableFiles.listDirectory(directory)) {
      String name = file.getFileName().toString();
      if (name.startsWith(FORMAT_PREFIX) && !file.equals(formatFile)) {
        throw new IOException(
            directory
                + " has the unknown format version "
                + name.substring(FORMAT_PREFIX.length())
                + "; this release supports version "
                + FORMAT_VERSION);
      }
    }
    FileChannel channel =
        FileChannel.open(formatFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException e) {
      LOG.debug("This process holds the lock of {}", directory, e);
    }
    channel.close();
    throw new IOException(directory + " is in use by another node");
  }

  private String writeNewDamageId() throws IOException {
    String id = UUID.randomUUID().toString();
    DurableFiles.writeFile(directory.resolve(DAMAGE_ID_FILE), id.getBytes(UTF_8));
    return id;
  }

  private final class RecoveryVisitor implements WalRecovery.Visitor {
    @Override
    public void visitRecord(LogRecord record, long position) throws IOException {
      getGroup(record.groupId()).recoverRecord(record, position);
    }

    @Override
    public Path recordDamage(String description) throws IOException {
      damageId = writeNewDamageId();
      Path target = prepareDamagedPath("wal");
      LOG.error(
          "The write-ahead log is damaged: {}. The rest of it moves to {}", description, target);
      return DurableFiles.createDirectories(target);
    }

    @Override
    public Path prepareLeftoverDirectory() throws IOException {
      Path target = prepareDamagedPath("wal");
      LOG.warn("Log segments that do not continue the copy move to {}", target);
      return DurableFiles.createDirectories(target);
    }

    @Override
    public void finishRecovery(long logEnd, long lastSalt) throws IOException {
      identity.recordStart(logEnd, lastSalt, !listCheckedDiskIds().isEmpty());
    }
  }

  /** Returns an unused path for damaged files. Deletes what was last set aside as {@code name}. */
  public Path prepareDamagedPath(String name) throws IOException {
    Path target =
        DurableFiles.createDirectories(directory.resolve(DAMAGED_DIRECTORY)).resolve(name);
    DurableFiles.deleteRecursively(target);
    return target;
  }

  private List<LogRecord> listStateRecords() {
    List<LogRecord> records = new ArrayList<>();
    for (GroupLog group : groups.values()) {
      ReplicaState state = group.getState();
      if (state != null) {
        records.add(group.createStateRecord(state, group.getLastIndex()));
      }
    }
    return records;
  }

  public Duration getSyncTime() {
    return writer.getSyncTime();
  }

  public DiskIdentity getIdentity() {
    return identity;
  }

  /** Returns the disk ids under which any replica in this directory has passed the disk check. */
  public Set<Long> listCheckedDiskIds() {
    return groups.values().stream()
        .map(GroupLog::getState)
        .filter(Objects::nonNull)
        .flatMap(state -> state.getCheckedDiskIdsList().stream())
        .collect(Collectors.toSet());
  }

  public NodeDisk describeDisk() {
    return new NodeDisk(
        identity.getMarker(), damageId, !damageId.equals(NO_DAMAGE), identity.hasWitness());
  }

  /** Returns the log of {@code groupId}, which is empty if nothing is stored. */
  public GroupLog getGroup(String groupId) {
    return groups.computeIfAbsent(groupId, _ -> new GroupLog(groupId, () -> wal, () -> writer));
  }

  public Collection<GroupLog> listGroups() {
    return groups.values();
  }

  public long getFirstSequence() {
    return wal.getFirstSequence();
  }

  public long getLastSequence() {
    return wal.getLastSequence();
  }

  /**
   * Returns the newest segment that is known to be damaged, or 0. The next start would cut the log
   * there, so it has to be deleted, together with all earlier ones.
   */
  public long getDamagedSequence() {
    return wal.getDamagedSequence();
  }

  /** Reads an existing segment, for {@link #getDamagedSequence}. */
  public void verifySegment(long sequence) throws IOException {
    wal.verifySegment(sequence);
  }

  /** Starts a new segment if the newest is damaged. Any write does that. */
  public void leaveDamagedSegment() throws IOException {
    if (getDamagedSequence() == getLastSequence()) {
      writer.runTask(wal::startSegmentIfDue);
    }
  }

  /** Ends the newest segment, and returns its sequence or a later one that has ended too. */
  public long sealSegment() throws IOException {
    writer.runTask(wal::sealSegment);
    return getLastSequence() - 1;
  }

  public void deleteDamagedFiles() throws IOException {
    DurableFiles.deleteRecursively(directory.resolve(DAMAGED_DIRECTORY));
  }

  /** Deletes the oldest segment if it is not the newest and no group pins it. */
  public boolean tryDeleteFirstSegment() throws IOException {
    long sequence = getFirstSequence();
    if (sequence == getLastSequence()
        || groups.values().stream().anyMatch(group -> group.findPinningIndex(sequence) > 0)) {
      return false;
    }
    groups.values().forEach(group -> group.removeSegment(sequence));
    wal.deleteFirstSegment();
    return true;
  }

  @Override
  public void close() throws IOException {
    try (lockFile) {
      writer.close();
      wal.close();
      identity.renewMarker();
    }
  }
}
