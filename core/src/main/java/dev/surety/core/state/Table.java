package dev.surety.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.store.Key;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The tables of a partition's store. A tag is the first byte of a key and can never change. The
 * store itself uses 'z' for its undo log.
 *
 * <p>Each constant lists the fields of its key, and then its value. A stream is encoded by {@link
 * StreamKeys}, and so is the first field of the tables of accounts, FORMER_BUILDS and CREDENTIALS.
 * The version of former accounts is hexadecimal text, and the numbers in the last two are decimal
 * text.
 */
public enum Table {
  /** One OffsetValue: the index of the last log entry that the store includes. */
  APPLIED_INDEX('A', Scope.PARTITION),
  /** One PartitionHeader. */
  HEADER('C', Scope.PARTITION),
  /** Version and provider name to ProviderDefinition. */
  PROVIDER_VERSIONS('P', Scope.PARTITION),
  /**
   * Provider and account to TableEntry. Obsolete once the header has {@code has_account_chunks}.
   */
  ACCOUNTS('6', Scope.PARTITION),
  /** Provider and the chunk's first account to TableChunk. */
  ACCOUNT_CHUNKS('8', Scope.PARTITION),
  /** Revision number to AccountChanges, for the last revisions. */
  ACCOUNT_REVISIONS('7', Scope.PARTITION),
  /** Processor, version and build id to a ProcessorBuild that has left the header. */
  FORMER_BUILDS('B', Scope.PARTITION),
  /** One ArchiveState. */
  ARCHIVE('W', Scope.PARTITION),
  /** One RetentionState. */
  RETENTION('E', Scope.PARTITION),
  /** Provider name to ProviderCounts. */
  PROVIDER_COUNTS('N', Scope.PARTITION),
  /** Chunk number to a full OutcomeChunk. The key without a number has the last chunk. */
  OUTCOMES('O', Scope.STREAM_VALUES),
  /** Erasure id to Erasure. The key without an id has the ErasureProgress. */
  ERASURES('F', Scope.PARTITION),
  /** Erasure number to the BytesValue with its id. The key without a number has a filter. */
  ERASURE_IDS('Q', Scope.PARTITION),
  /** Stream to StreamHead. */
  STREAMS('S', Scope.STREAM),
  /** Stream and processor to a BytesValue with encoded inline entries that the head omits. */
  INLINE_STATES('5', Scope.STREAM_NAME),
  /** Stream and offset to StreamRecord. */
  RECORDS('R', Scope.STREAM_OFFSET),
  /** Stream and offset to the BytesValue with a large payload that its record omits. */
  PAYLOADS('Y', Scope.STREAM_OFFSET),
  /** Stream, source and id to OffsetValue. */
  EVENT_IDS('I', Scope.STREAM_NAME),
  /** Stream and chunk number to TrimmedIdChunk. */
  TRIMMED_IDS('D', Scope.STREAM_OFFSET),
  /** Stream, provider and target to LaneEnds. */
  LANES('L', Scope.STREAM_NAME),
  /** Stream, processor and supersede key to the OffsetValue of an open obligation. */
  SUPERSEDE_KEYS('K', Scope.STREAM_NAME),
  /** Stream, processor and supersede key to the OffsetValue of an obligation in WITHHELD. */
  WITHHELD_KEYS('H', Scope.STREAM_NAME),
  /** Stream, processor and name to PendingTimer. */
  TIMERS('T', Scope.STREAM_NAME),
  /** Stream, processor and name to the PendingTimer that an import has discarded. */
  DISCARDED_TIMERS('U', Scope.STREAM_NAME),
  /** Stream, processor and event offset in decimal to RerunMark. */
  RERUNS('X', Scope.STREAM_NAME),
  /** Stream, processor and supersede key to ScannedKey. */
  SCANNED_KEYS('V', Scope.STREAM_NAME),
  /** Stream, processor and event offset in decimal to IndirectOutput. */
  INDIRECT_OUTPUTS('J', Scope.STREAM_NAME),
  /** Stream and the offset of an event that was not emitted to EmitCount. */
  EMIT_COUNTS('M', Scope.STREAM_OFFSET),
  /** Stream, processor and chunk index in decimal to a BytesValue with encoded state changes. */
  STATE_CHUNKS('G', Scope.STREAM_NAME),
  /**
   * Provider, account and configuration version to the account's definition before that version.
   */
  FORMER_ACCOUNTS('a', Scope.PARTITION),
  /**
   * Provider, hash bucket in decimal and configuration version to the TableChanges that undo that
   * version in the bucket. A large change has these in place of FORMER_ACCOUNTS.
   */
  FORMER_ACCOUNT_BUCKETS('x', Scope.PARTITION),
  /** The streams with a processor that is behind. */
  BEHIND_STREAMS('b', Scope.STREAM),
  /** Stream and offset to PendingCleanup. */
  CLEANUPS('c', Scope.STREAM_OFFSET),
  /** Due time, then the key in TIMERS. */
  DUE_TIMERS('d', Scope.STREAM_INDEX),
  /** The deadline of an open obligation that is not withdrawn, then its key in OPEN_OBLIGATIONS. */
  DEADLINES('e', Scope.STREAM_INDEX),
  /** The streams and processors whose checkpoint has a failure. */
  FAILURES('f', Scope.STREAM_NAME),
  /** A hash of a target's and a source's name, in hexadecimal, to their ReceivedPosition. */
  RECEIVED_POSITIONS('Z', Scope.PARTITION),
  /** Stream, an empty name and a hash of a target's name, in hexadecimal, to SentPosition. */
  SENT_POSITIONS('g', Scope.STREAM_NAME),
  /** Provider, account and recovery count to the Int64Value with its last secrets' fingerprint. */
  CREDENTIALS('h', Scope.PARTITION),
  /** The streams and offsets of the withheld obligations that await a finding or a resubmit. */
  WITHHELD('i', Scope.STREAM_OFFSET),
  /** Erasure number to PendingErasure. */
  PENDING_ERASURES('k', Scope.STREAM_VALUES),
  /** TrimState.due_at_ms, then the key in STREAMS. */
  DUE_TRIMS('j', Scope.STREAM_INDEX),
  /** The LaneHead of each lane. */
  LANE_HEADS('l', Scope.STREAM_INDEX),
  /** Stream, provider and target to LaneHold. */
  LANE_HOLDS('m', Scope.STREAM_NAME),
  /** Stream, provider and a hash of the target to the OffsetValue that LaneProgress describes. */
  LANE_PROGRESS('n', Scope.STREAM_NAME),
  /** Stream and offset to OpenObligation. */
  OPEN_OBLIGATIONS('o', Scope.STREAM_OFFSET),
  /** Processor id to RolloutCounts. */
  ROLLOUT_COUNTS('p', Scope.PARTITION),
  /** Stream and processor to StateFields. */
  STATE_FIELDS('q', Scope.STREAM_NAME),
  /** Stream, processor and key to StateEntry, for state that does not fit in the checkpoint. */
  SPILLED_STATE('s', Scope.STREAM_NAME),
  /** The streams and offsets of the obligations whose outcome_unknown needs a person. */
  UNKNOWN_OUTCOMES('u', Scope.STREAM_OFFSET);

  /** How a table holds a stream's name or data, which tells an erasure and a trim where to look. */
  public enum Scope {
    /** It has no stream's name or data, even if its keys are encoded like a stream's. */
    PARTITION,
    /** The key is {@link StreamKeys#createKey(Table)}. */
    STREAM,
    /** The key is {@link StreamKeys#createKey(Table, long)}. */
    STREAM_OFFSET,
    /** The key is {@link StreamKeys#createKey(Table, String, String)}. */
    STREAM_NAME,
    /**
     * The stream's name is not at the start of the key. Each entry is a function of an entry in a
     * table that is keyed by stream, and must be deleted with it. Except in LANE_HEADS, the key is
     * a time followed by that entry's key.
     */
    STREAM_INDEX,
    /** Its values name streams, so an erasure needs code for this table. */
    STREAM_VALUES;

    /** Whether all keys of one stream start with {@link StreamKeys#createKey(Table)}. */
    public boolean isKeyedByStream() {
      return this == STREAM || this == STREAM_OFFSET || this == STREAM_NAME;
    }
  }

  /** In the order of their keys. */
  public static final List<Table> BY_TAG =
      Stream.of(values()).sorted(Comparator.comparing(Table::getTag)).toList();

  private final byte tag;
  private final Scope scope;

  Table(char tag, Scope scope) {
    this.tag = (byte) tag;
    this.scope = scope;
  }

  public Scope getScope() {
    return scope;
  }

  static Table findTable(Key key) {
    return BY_TAG.stream().filter(table -> table.tag == key.getBytes()[0]).findAny().orElseThrow();
  }

  byte getTag() {
    return tag;
  }

  /** Returns the prefix of all the table's keys, which is the key if it has only one. */
  public Key createKey() {
    return new Key(new byte[] {tag});
  }

  public Key createKey(long number, byte[] suffix) {
    return new Key(
        ByteBuffer.allocate(1 + Long.BYTES + suffix.length)
            .put(tag)
            .putLong(number)
            .put(suffix)
            .array());
  }

  public Key createKey(byte[] suffix) {
    return new Key(ByteBuffer.allocate(1 + suffix.length).put(tag).put(suffix).array());
  }

  public Key createKey(String name) {
    return new Key(((char) tag + name).getBytes(UTF_8));
  }
}
