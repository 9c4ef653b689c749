package dev.surety.raft.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.surety.raft.proto.Voters;
import dev.surety.raft.wal.GroupLog;
import dev.surety.raft.wal.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** JRaft's log storage on a {@link GroupLog}. */
final class LogStorageAdapter implements LogStorage {
  private final GroupLog log;
  private final FailureHandler failures;

  LogStorageAdapter(GroupLog log, FailureHandler failures) {
    this.log = log;
    this.failures = failures;
  }

  @Override
  public boolean init(LogStorageOptions options) {
    return failures.tryRun(
        () -> {
          for (long index : log.getVotersIndexes()) {
            LogEntry entry = toEntry(Objects.requireNonNull(log.readEntry(index)));
            Configuration oldVoters =
                entry.getOldPeers() == null
                    ? new Configuration()
                    : new Configuration(entry.getOldPeers());
            options
                .getConfigurationManager()
                .add(
                    new ConfigurationEntry(
                        entry.getId(), new Configuration(entry.getPeers()), oldVoters));
          }
        });
  }

  @Override
  public void shutdown() {}

  @Override
  public long getFirstLogIndex() {
    return log.getFirstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return log.getLastIndex();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    try {
      LogRecord record = log.readEntry(index);
      return record == null ? null : toEntry(record);
    } catch (IOException e) {
      // The replica sends and delivers nothing from here on. A placeholder is returned, because
      // JRaft answers null or an exception by throwing with a replicator's lock held.
      failures.failReplica(e);
      var placeholder = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
      placeholder.setId(new LogId(index, 1));
      return placeholder;
    }
  }

  @Override
  @Deprecated
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    List<LogRecord> records = new ArrayList<>(entries.size());
    entries.forEach(entry -> records.add(toRecord(entry)));
    return failures.tryRun(() -> log.appendEntries(records)) ? entries.size() : 0;
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    return failures.tryRun(() -> log.truncatePrefix(firstIndexKept));
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    log.truncateSuffix(lastIndexKept);
    return true;
  }

  @Override
  public boolean reset(long nextLogIndex) {
    return failures.tryRun(() -> log.resetLog(nextLogIndex));
  }

  private LogRecord toRecord(LogEntry entry) {
    boolean isData = entry.getType() == EntryType.ENTRY_TYPE_DATA;
    ByteBuffer payload =
        isData
            ? entry.getData()
            : ByteBuffer.wrap(
                JRaftTypes.toVoters(entry.getPeers(), entry.getOldPeers()).toByteArray());
    return new LogRecord(
        isData ? LogRecord.Type.DATA : LogRecord.Type.VOTERS,
        log.getGroupId(),
        entry.getId().getIndex(),
        entry.getId().getTerm(),
        payload);
  }

  private static LogEntry toEntry(LogRecord record) throws IOException {
    var entry = new LogEntry();
    entry.setId(new LogId(record.index(), record.term()));
    if (record.type() == LogRecord.Type.DATA) {
      entry.setType(EntryType.ENTRY_TYPE_DATA);
      entry.setData(record.payload());
      return entry;
    }
    Voters voters = Voters.parseFrom(record.payload().duplicate());
    entry.setType(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setPeers(JRaftTypes.toPeerIds(voters.getNodeIdsList()));
    if (voters.getOldNodeIdsCount() > 0) {
      entry.setOldPeers(JRaftTypes.toPeerIds(voters.getOldNodeIdsList()));
    }
    return entry;
  }
}
