package dev.surety.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.store.Key;
import java.nio.ByteBuffer;

/**
 * The tables of a partition's store. A tag is the first byte of a key and can never change. The
 * store itself uses 'z' for its undo log.
 */
public enum Table {
  /** One OffsetValue: the index of the last log entry that the store includes. */
  APPLIED_INDEX('A'),
  /** One PartitionHeader. */
  HEADER('C'),
  /** Version and provider name to ProviderDefinition. */
  PROVIDER_VERSIONS('P'),
  /** Provider and account to TableEntry. */
  ACCOUNTS('6'),
  /** Revision number to AccountChanges, for the last revisions. */
  ACCOUNT_REVISIONS('7'),
  /** Processor, version and build id to a ProcessorBuild that has left the header. */
  FORMER_BUILDS('B'),
  /** One ArchiveState. */
  ARCHIVE('W'),
  /** Provider name to ProviderCounts. */
  PROVIDER_COUNTS('N'),
  /** Chunk number to a full OutcomeChunk. The key without a number has the last chunk. */
  OUTCOMES('O'),
  /** Stream to StreamHead. */
  STREAMS('S'),
  /** Stream and offset to StreamRecord. */
  RECORDS('R'),
  /** Stream and offset to the BytesValue with a large payload that its record omits. */
  PAYLOADS('Y'),
  /** Stream, source and id to OffsetValue. */
  EVENT_IDS('I'),
  /** Stream, provider and target to LaneEnds. */
  LANES('L'),
  /** Stream, processor and supersede key to the OffsetValue of an open obligation. */
  SUPERSEDE_KEYS('K'),
  /** Stream, processor and supersede key to the OffsetValue of an obligation in WITHHELD. */
  WITHHELD_KEYS('H'),
  /** Stream, processor and name to PendingTimer. */
  TIMERS('T'),
  /** Stream, processor and event offset in decimal to RerunMark. */
  RERUNS('X'),
  /** Stream, processor and supersede key to ScannedKey. */
  SCANNED_KEYS('V'),
  /** Stream, processor and event offset in decimal to IndirectOutput. */
  INDIRECT_OUTPUTS('J'),
  /** Stream and the offset of an event that was not emitted to EmitCount. */
  EMIT_COUNTS('M'),
  /** Stream, processor and chunk index in decimal to a BytesValue with encoded state changes. */
  STATE_CHUNKS('G'),
  /**
   * Provider, account and configuration version to the account's definition before that version.
   */
  FORMER_ACCOUNTS('a'),
  /** The streams with a processor that is behind. */
  BEHIND_STREAMS('b'),
  /** Stream and offset to PendingCleanup. */
  CLEANUPS('c'),
  /** Due time, then the key in TIMERS. */
  DUE_TIMERS('d'),
  /** The deadline of an open obligation that is not withdrawn, then its key in OPEN_OBLIGATIONS. */
  DEADLINES('e'),
  /** The streams and processors whose checkpoint has a failure. */
  FAILURES('f'),
  /** Provider, account and recovery count to the Int64Value with its last secrets' fingerprint. */
  CREDENTIALS('h'),
  /** The streams and offsets of the withheld obligations that await a finding or a resubmit. */
  WITHHELD('i'),
  /** The LaneHead of each lane. */
  LANE_HEADS('l'),
  /** Stream and offset to OpenObligation. */
  OPEN_OBLIGATIONS('o'),
  /** Stream, processor and key to StateEntry, for state that does not fit in the checkpoint. */
  SPILLED_STATE('s'),
  /** The streams and offsets of the obligations whose outcome_unknown needs a person. */
  UNKNOWN_OUTCOMES('u');

  private final byte tag;

  Table(char tag) {
    this.tag = (byte) tag;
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

  Key createKey(String name) {
    return new Key(((char) tag + name).getBytes(UTF_8));
  }
}
