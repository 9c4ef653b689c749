/** Promise 1: durability, one total order, and linearizable appends and reads. */
import {
  type Append,
  type ClientEntry,
  computeDigest,
  digestRecord,
  EMITTED_TYPE,
  type FinalStream,
  type Interval,
  REQUESTED_TYPE,
  type RecordDigest,
} from './history.ts';

/** `lateKey` names the effect that would explain the violation, had the provider applied it too late. */
export type Report = (kind: string, detail: string, lateKey?: string) => void;

/** An operation that saw a counter at `before` when it took effect, and left it at `after`. */
type Observation = Interval & { before: number; after: number };

export function checkStream(final: FinalStream, entries: ClientEntry[], report: Report): void {
  final.records.forEach((record, index) => {
    if (record.offset !== index) report('offset_gap', `expected offset ${index}, actual ${record.offset}`);
  });
  const checkDigest = (kind: string, { offset, digest }: RecordDigest) => {
    const record = final.records[offset];
    if (!record || digestRecord(record).digest !== digest) report(kind, `offset ${offset} differs from the final read`);
  };
  const appends = entries.filter((entry) => entry.kind === 'append');
  const reads = entries.filter((entry) => entry.kind === 'read');
  const lengths = checkAppends(final, appends, report);
  for (const read of reads) {
    for (const record of read.records) checkDigest('changed_record', record);
    if (read.endOffset > final.records.length) report('changed_record', `end_offset ${read.endOffset} was undone`);
    lengths.push({ ...read, before: read.endOffset, after: read.endOffset });
  }
  checkRealTimeOrder(lengths, 'not_linearizable', report);

  const stateReads = entries.filter((entry) => entry.kind === 'state');
  const counts = stateReads.map((read) => ({ ...read, before: read.eventCount, after: read.eventCount }));
  checkRealTimeOrder(counts, 'state_regressed', report);

  const rereads = entries.filter((entry) => entry.kind === 'reread');
  rereads.forEach(({ digest }, index) => {
    if (digest !== computeDigest(final)) report('diverged_replica', `reread ${index} differs from the final read`);
  });

  const tail = entries.filter((entry) => entry.kind === 'tail');
  tail.forEach((record, index) => {
    const expectedOffset = index === 0 ? 0 : tail[index - 1].offset + 1;
    if (record.offset !== expectedOffset) report('tail_gap', `expected ${expectedOffset}, actual ${record.offset}`);
    checkDigest('changed_tail_record', record);
  });
  if (tail.length > 0 && tail.length < final.records.length) {
    report('tail_incomplete', `expected ${final.records.length} records, actual ${tail.length}`);
  }
}

/** Returns the stream's length around each stored batch. */
function checkAppends(final: FinalStream, appends: Append[], report: Report): Observation[] {
  const storedOffsets = new Map<string, number>();
  for (const { offset, event } of final.records) {
    if (event.type.startsWith('surety.') || event.type === EMITTED_TYPE) continue;
    if (storedOffsets.has(event.id)) report('duplicate_event', `${event.id} is stored again at ${offset}`);
    else storedOffsets.set(event.id, offset);
  }
  const sentIds = new Set<string>();
  const lengths: Observation[] = [];
  for (const append of appends) {
    const firstId = append.events[0].id;
    const isRepeat = sentIds.has(firstId);
    for (const event of append.events) sentIds.add(event.id);
    const offsets = append.events.map((event) => storedOffsets.get(event.id));
    if (append.status === 'acknowledged' && String(offsets) !== String(append.offsets)) {
      report('lost_event', `${firstId} was acknowledged at [${append.offsets}], and is stored at [${offsets}]`);
    }
    if (isRepeat || offsets.every((offset) => offset === undefined)) continue;
    const firstOffset = offsets[0];
    if (firstOffset === undefined || offsets.some((offset, index) => offset !== firstOffset + index)) {
      report('split_batch', `the batch of ${firstId} is stored at [${offsets}]`);
      continue;
    }
    if ((append.expectedOffset ?? firstOffset) !== firstOffset) {
      report('ignored_condition', `${firstId} has expected_offset ${append.expectedOffset}, and is at ${firstOffset}`);
    }
    if (append.status === 'refused') report('refused_event_stored', `${firstId} is stored at ${firstOffset}`);
    append.events.forEach((event, index) => {
      const stored = final.records[firstOffset + index]?.event;
      if (stored?.type !== REQUESTED_TYPE || JSON.stringify(stored.data) !== JSON.stringify(event.data)) {
        report('changed_event', `${event.id} is stored as ${JSON.stringify(stored)}`);
      }
    });
    const endMs = append.status === 'acknowledged' ? append.endMs : Number.POSITIVE_INFINITY;
    lengths.push({ startMs: append.startMs, endMs, before: firstOffset, after: firstOffset + offsets.length });
  }
  for (const id of storedOffsets.keys()) if (!sentIds.has(id)) report('phantom_event', `${id} was never sent`);
  return lengths;
}

/** A growing counter is linearizable if no operation sees less than one that ended before it started has left. */
function checkRealTimeOrder(observations: Observation[], kind: string, report: Report): void {
  const ended = observations.filter(({ endMs }) => Number.isFinite(endMs)).sort((a, b) => a.endMs - b.endMs);
  let endedCount = 0;
  let minimum = 0;
  for (const { startMs, before } of observations.toSorted((a, b) => a.startMs - b.startMs)) {
    for (; endedCount < ended.length && ended[endedCount].endMs < startMs; endedCount++) {
      minimum = Math.max(minimum, ended[endedCount].after);
    }
    if (before < minimum) report(kind, `the operation at ${startMs} ms saw ${before}, expected at least ${minimum}`);
  }
}
