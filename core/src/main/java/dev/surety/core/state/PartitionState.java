package dev.surety.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.ProviderSettings;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.store.BaseStore;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.ArchiveState;
import dev.surety.protocol.Backfill;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.Deployments;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.LaneEnds;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.PartitionHeader;
import dev.surety.protocol.PendingCleanup;
import dev.surety.protocol.PendingTimer;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProcessorDeployment;
import dev.surety.protocol.ProviderCounts;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RetentionState;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.StreamRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A partition's replicated state. Only appliers change it, which ArchitectureTest enforces. */
public final class PartitionState {
  public final BufferedStore store;
  public final StreamLog log;

  private final Map<String, ProviderDefinition> providers = new HashMap<>();
  private final Map<String, Integer> processorIndexes = new HashMap<>();
  private final Map<String, ProviderCounts.Builder> counts = new HashMap<>();
  private final HeadCache heads;
  private final OutcomeLog outcomes;
  private final Erasures erasures;
  private final RecoveryRules recoveryRules;
  private PartitionHeader header = PartitionHeader.getDefaultInstance();

  /** The header includes the whole configuration, so it is encoded only once for each flush. */
  private boolean headerDirty;

  private Deployments deployments = Deployments.getDefaultInstance();
  private ArchiveState archive = ArchiveState.getDefaultInstance();
  private RetentionState retention = RetentionState.getDefaultInstance();
  private RestorePolicy restorePolicy = new RestorePolicy(0, 0);
  private final UnaryOperator<StreamHead> headUpdater = this::updateHead;

  /** Grows with each change of the configuration or the deployments. */
  private long headerChangeCount;

  private long appliedIndex;
  private long entryIndex;
  private int entryFeatureVersion = FeatureVersions.LATEST;

  public PartitionState(
      BaseStore base, long hashSeed, PartitionMemory memory, RecoveryRules recoveryRules) {
    this.recoveryRules = recoveryRules;
    store = new BufferedStore(base, hashSeed, memory);
    heads = new HeadCache(store, memory);
    log = new StreamLog(store, heads, this::getFeatureVersion);

    erasures = new Erasures(store, heads);
    outcomes = new OutcomeLog(store, () -> retention.getFirstOutcomeChunkNumber());
    loadCachedValues();
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /**
   * Whether the entry that is being applied predates feature versions. Another replica may have
   * applied it before its upgrade, so it must have the result that it had then.
   */
  public boolean isApplyingUnversionedEntry() {
    return entryFeatureVersion == FeatureVersions.UNVERSIONED;
  }

  /** Whether the entry that is being applied follows {@code rule}. True between entries. */
  public boolean isApplying(Rule rule) {
    return rule.holdsAt(entryFeatureVersion);
  }

  /** Whether the partition has committed the feature version of {@code rule}. */
  public boolean hasCommitted(Rule rule) {
    return rule.holdsAt(getFeatureVersion());
  }

  /** Returns the index of the entry that is being applied. */
  public long getEntryIndex() {
    return entryIndex;
  }

  /** Whether requests wait for the archive. */
  public boolean hasBarrier() {
    return getConfiguration().getArchive().getBarrier();
  }

  public ArchiveState getArchive() {
    return archive;
  }

  public void setArchive(ArchiveState.Builder next) {
    archive = next.build();
    store.put(Table.ARCHIVE.createKey(), archive);
  }

  public RetentionState getRetention() {
    return retention;
  }

  void setRetention(RetentionState.Builder next) {
    retention = next.build();
    store.put(Table.RETENTION.createKey(), retention);
  }

  public void setEntryIndex(long index) {
    entryIndex = index;
  }

  public ClusterConfiguration getConfiguration() {
    return header.getConfiguration();
  }

  /** Returns the newest version whose commands a leader may propose. */
  public int getFeatureVersion() {
    return FeatureVersions.getCommitted(getConfiguration());
  }

  public @Nullable Backfill getBackfill() {
    return header.hasBackfill() ? header.getBackfill() : null;
  }

  public @Nullable ProviderDefinition findProvider(String name) {
    return providers.get(name);
  }

  public ProcessorDefinition getProcessor(String id) {
    return getConfiguration().getProcessors(getProcessorIndex(id));
  }

  public ProcessorDeployment getDeployment(String processorId) {
    return deployments.getProcessors(getProcessorIndex(processorId));
  }

  public boolean isRemoved(String processorId) {
    return getConfiguration().getRemovedProcessorIdsCount() > 0
        && getConfiguration().getRemovedProcessorIdsList().contains(processorId);
  }

  /** Whether the processor is paused or removed. */
  public boolean isStopped(String processorId) {
    return isRemoved(processorId)
        || (getConfiguration().getPausedProcessorIdsCount() > 0
            && getConfiguration().getPausedProcessorIdsList().contains(processorId));
  }

  /** Whether the log says that no worker runs the processor's registered declaration. */
  public boolean isAbsent(String processorId) {
    return getDeployment(processorId).hasAbsenceGeneration();
  }

  /** Whether the processor may have been registered before its checkpoint's start offset. */
  public boolean isStartUpperBound(StreamKeys keys, String processorId) {
    return HeadUpdater.getOffsets(getHead(keys), getProcessorIndex(processorId))
        .getStartIsUpperBound();
  }

  /** Returns the definition that the obligation's next call uses. */
  public ProviderDefinition getProvider(OpenObligation obligation) {
    String name = obligation.getProvider();
    ProviderDefinition current = getCurrentProvider(name);
    long version = obligation.getPinnedProviderVersion();
    // An effect that a lookup finds counts under any settings, so a withheld obligation has no pin.
    if (version == current.getVersion()
        || !EffectRules.isPinned(obligation)
        || obligation.getWithheld()) {
      return current;
    }
    ProviderDefinition pinned = getProviderVersion(obligation, version);
    if (obligation.getSettingsVersion() > version) {
      pinned =
          ProviderSettings.replaceSettings(
              pinned, getProviderVersion(obligation, obligation.getSettingsVersion()));
    }
    return hasCommitted(Rule.PINNED_CORRECTIONS)
        ? ProviderSettings.applyCorrections(pinned, current, obligation)
        : pinned;
  }

  public ProviderDefinition getCurrentProvider(String name) {
    return requireStored(providers.get(name), "provider", name);
  }

  private ProviderDefinition getProviderVersion(OpenObligation obligation, long version) {
    return ProviderVersions.loadVersion(
        this, obligation.getProvider(), version, obligation.getAccount());
  }

  public @Nullable PendingCleanup findCleanup(StreamKeys keys, long offset) {
    return store.get(keys.createKey(Table.CLEANUPS, offset), PendingCleanup.parser());
  }

  /** Returns the timer with {@code key} in {@link Table#TIMERS}, or an empty one. */
  public PendingTimer getTimer(Key key) {
    PendingTimer timer = store.get(key, PendingTimer.parser());
    return timer == null ? PendingTimer.getDefaultInstance() : timer;
  }

  public Erasures getErasures() {
    return erasures;
  }

  public OutcomeLog getOutcomeLog() {
    return outcomes;
  }

  /** Returns 0 until the partition has feature version 2. */
  public long getSecondVersionAtMs() {
    return header.getSecondVersionAtMs();
  }

  public Map<String, ProviderCounts> getProviderCounts() {
    Map<String, ProviderCounts> result = new TreeMap<>();
    counts.forEach((name, builder) -> result.put(name, builder.build()));
    return result;
  }

  /** Returns the keys of {@code stream}, which are already encoded if it is in active use. */
  public StreamKeys getKeys(String stream) {
    return heads.getKeys(stream);
  }

  /** Returns the head as of the latest deploy, also for a stream that has no record. */
  public StreamHead getHead(StreamKeys keys) {
    long version = headerChangeCount << Integer.SIZE | entryFeatureVersion;
    return heads.getUpdatedHead(keys, version, headUpdater);
  }

  private StreamHead updateHead(StreamHead stored) {
    return HeadUpdater.updateHead(this, stored);
  }

  /** Returns the cost of all reads of heads so far, in the unit of a leader's WorkBudget. */
  public long getHeadCost() {
    return heads.getCost();
  }

  public @Nullable Checkpoint findCheckpoint(StreamKeys keys, String processorId) {
    return findCheckpoint(getHead(keys), processorId);
  }

  public static @Nullable Checkpoint findCheckpoint(StreamHead head, String processorId) {
    int index = HeadUpdater.findCheckpointIndex(head, processorId);
    return index < 0 ? null : head.getCheckpoints(index);
  }

  /** Whether the checkpoint has events to process or a state to rebuild. */
  public boolean isBehind(Checkpoint checkpoint) {
    return (checkpoint.getCursor() < checkpoint.getPendingEnd() || needsRebuild(checkpoint))
        && !isRemoved(checkpoint.getProcessorId());
  }

  public boolean needsRebuild(Checkpoint checkpoint) {
    ProcessorDefinition processor = getProcessor(checkpoint.getProcessorId());
    return checkpoint.getRebuildRequired()
        || (checkpoint.getStateVersion() < processor.getStateVersion()
            && (Declarations.allowsRebuild(processor)
                || !hasCommitted(Rule.DECLARED_STATE_CHANGES)));
  }

  /** Returns the inline entries, then the spilled ones. */
  public List<StateEntry> getProcessorState(StreamKeys keys, Checkpoint checkpoint) {
    CheckpointPhases.requireMerged(checkpoint);
    if (checkpoint.getSpilledEntryCount() == 0) {
      return InlineStates.listEntries(this, keys, checkpoint);
    }
    List<StateEntry> entries = new ArrayList<>(InlineStates.listEntries(this, keys, checkpoint));
    Key prefix = keys.createKey(Table.SPILLED_STATE, checkpoint.getProcessorId(), "");
    store
        .scanAll(prefix, StateEntry.parser())
        .forEach(entry -> entries.add(SpilledValues.applySplices(checkpoint, entry.value())));
    return entries;
  }

  public @Nullable LaneEnds findLane(StreamKeys keys, String provider, String target) {
    return store.get(keys.createKey(Table.LANES, provider, target), LaneEnds.parser());
  }

  public @Nullable OpenObligation findOpenObligation(StreamKeys keys, long offset) {
    OpenObligation stored =
        store.get(keys.createKey(Table.OPEN_OBLIGATIONS, offset), OpenObligation.parser());
    return stored == null ? null : accountForRecovery(keys, offset, stored);
  }

  /** Returns the entry {@code stored} of the open-obligation index as of the last recovery. */
  public OpenObligation accountForRecovery(StreamKeys keys, long offset, OpenObligation stored) {
    return recoveryRules.accountForRecovery(this, keys, offset, stored);
  }

  public RestorePolicy getRestorePolicy() {
    return restorePolicy;
  }

  public OpenObligation getOpenObligation(StreamKeys keys, long offset) {
    return requireStored(findOpenObligation(keys, offset), "open obligation at offset", offset);
  }

  /** Scans the keys with {@code prefix}, starting at {@code from} unless that is null. */
  public <T extends MessageLite> BufferedStore.Page<T> scan(
      Key prefix, @Nullable Key from, int limit, Parser<T> parser) {
    if (prefix.getBytes()[0] == Table.STREAMS.getTag()) {
      heads.writeDirtyHeads();
    }
    Key end = prefix.getPrefixEnd();
    Key start = from == null || from.compareTo(prefix) < 0 ? prefix : from;
    return start.compareTo(end) >= 0
        ? new BufferedStore.Page<>(List.of(), null)
        : erasures.omitErased(store.scan(start, end, limit, parser));
  }

  public long getBufferCapacityBytes() {
    return store.getCapacityBytes();
  }

  /** Returns how many keys were read from the base store so far. */
  public long getChangeCount() {
    return store.getChangeCount();
  }

  /** Whether the base store has changes that it has not written yet. */
  public boolean isWriting() {
    return store.isWriting();
  }

  public long getBaseReadCount() {
    return store.getBaseReadCount();
  }

  public Deployments getDeployments() {
    return deployments;
  }

  public int getProcessorIndex(String id) {
    return requireStored(processorIndexes.get(id), "processor", id);
  }

  void putHead(StreamKeys keys, StreamHead head, @Nullable StreamRecord newestRecord) {
    heads.putHead(keys, head, newestRecord);
  }

  /** Must follow each change or deletion of a stored record. */
  void evictRecord(StreamKeys keys) {
    heads.evictRecord(keys);
  }

  public PartitionHeader getHeader() {
    return header;
  }

  public void setHeader(PartitionHeader newHeader) {
    header = newHeader;
    headerDirty = true;
    indexConfiguration();
  }

  public long getUndeclaredEventCount() {
    return header.getUndeclaredEventCount();
  }

  public void addUndeclaredEvents(long count) {
    header = header.toBuilder().setUndeclaredEventCount(getUndeclaredEventCount() + count).build();
    headerDirty = true;
  }

  public ProviderCounts.Builder editCounts(String provider) {
    return requireStored(counts.get(provider), "provider", provider);
  }

  public void setEntryFeatureVersion(int version) {
    entryFeatureVersion = version;
  }

  public void setAppliedIndex(long index) {
    appliedIndex = index;
  }

  /** Must be called between log entries, so that the stored index matches the stored state. */
  public void writeCachedValues() {
    if (headerDirty) {
      store.put(Table.HEADER.createKey(), StoredAccounts.removeTables(header));
      headerDirty = false;
    }
    outcomes.writeLastChunk();
    heads.writeDirtyHeads();
    counts.forEach(
        (name, value) -> store.put(Table.PROVIDER_COUNTS.createKey(name), value.build()));
    store.put(
        Table.APPLIED_INDEX.createKey(), OffsetValue.newBuilder().setOffset(appliedIndex).build());
  }

  /** Stores what another replica flushed next. Requires that no change is buffered. */
  public void installChanges(ByteString changes) {
    store.addEncodedChanges(changes);
    store.flush();
    loadCachedValues();
  }

  /** Every field that caches a stored value must be reset here. */
  private void loadCachedValues() {
    OffsetValue index = store.get(Table.APPLIED_INDEX.createKey(), OffsetValue.parser());
    appliedIndex = index == null ? 0 : index.getOffset();
    PartitionHeader stored = store.get(Table.HEADER.createKey(), PartitionHeader.parser());
    if (stored != null && !stored.equals(StoredAccounts.removeTables(header))) {
      header = StoredAccounts.loadTables(store, stored, header);
    }
    headerDirty = false;
    ArchiveState storedArchive = store.get(Table.ARCHIVE.createKey(), ArchiveState.parser());
    archive = storedArchive == null ? ArchiveState.getDefaultInstance() : storedArchive;
    RetentionState storedRetention =
        store.get(Table.RETENTION.createKey(), RetentionState.parser());
    retention = storedRetention == null ? RetentionState.getDefaultInstance() : storedRetention;
    heads.clear();
    outcomes.loadLastChunk();
    erasures.loadProgress();
    counts.clear();
    indexConfiguration();
  }

  private void indexConfiguration() {
    headerChangeCount++;
    for (ProviderDefinition provider : getConfiguration().getProvidersList()) {
      indexProvider(provider);
    }
    if (hasCommitted(Rule.SENT_EVENTS)) {
      indexProvider(SentEvents.PROVIDER);
    }
    for (int index = 0; index < getConfiguration().getProcessorsCount(); index++) {
      processorIndexes.put(getConfiguration().getProcessors(index).getId(), index);
    }
    deployments = DeploymentRules.loadDeployments(header);
    restorePolicy =
        new RestorePolicy(
            RestorePolicy.getLossyCount(getConfiguration()), header.getRecoveredAtMs());
  }

  private void indexProvider(ProviderDefinition provider) {
    providers.put(provider.getName(), provider);
    counts.computeIfAbsent(provider.getName(), this::loadCounts);
  }

  private ProviderCounts.Builder loadCounts(String provider) {
    ProviderCounts stored =
        store.get(Table.PROVIDER_COUNTS.createKey(provider), ProviderCounts.parser());
    return stored == null ? ProviderCounts.newBuilder() : stored.toBuilder();
  }

  static <T> T requireStored(@Nullable T value, String kind, Object name) {
    if (value == null) {
      throw new IllegalStateException("Partition state: expected " + kind + " " + name);
    }
    return value;
  }
}
