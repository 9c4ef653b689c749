/**
 * Counts the checker's `early_expiry` violations by the evidence that some clock had passed the deadline.
 * Run it in the output directory of the scenario `clocks`. Exits with 1 if a violation has no such evidence.
 */
import { readFileSync } from 'node:fs';
import { checkHistory, countBy } from './recorder/src/check.ts';
import {
  type ClientEntry,
  groupBy,
  type Obligation,
  type ProviderEntry,
  RECORDED_TYPE,
  readLog,
  SETTLED_TYPE,
  type StreamRecord,
} from './recorder/src/history.ts';

const PARTITION_COUNT = 12;
/** How long libfaketime can keep an offset after its replacement. */
const OFFSET_CACHE_MS = 2000;
/** clock-schedule.ts sets the first offset later than this after the start of the recorder. */
const UNSKEWED_DURATION_MS = 19_000;

/** `earliestMs` and `latestMs` bound the real time at which a leader's clock read `committedMs`. */
type ClockSample = { partition: number; committedMs: number; earliestMs: number; latestMs: number };

const history = {
  client: await readLog<ClientEntry>('client.jsonl'),
  provider: await readLog<ProviderEntry>('provider.jsonl'),
};
const recordsByStream = new Map(
  history.client.filter((entry) => entry.kind === 'final').map(({ stream, records }) => [stream, records]),
);
const requestsByKey = groupBy(
  history.provider.filter((entry) => entry.kind === 'request'),
  ({ key }) => key,
);
const clockChanges = readFileSync('clocks.log', 'utf8')
  .trim()
  .split('\n')
  .map((line) => {
    const [time, offsets] = line.split(' ');
    return { timeMs: Date.parse(time), offsetsSeconds: JSON.parse(offsets) as number[] };
  });
const clockSamples = listClockSamples();

/** The hash of `StreamHash`: CRC-32C, and then the finalizer of MurmurHash3. */
function getPartition(stream: string): number {
  let hash = ~0;
  for (const byte of Buffer.from(stream)) {
    hash ^= byte;
    for (let bitIndex = 0; bitIndex < 8; bitIndex++) hash = (hash >>> 1) ^ (hash & 1 ? 0x82f63b78 : 0);
  }
  hash = ~hash;
  hash = Math.imul(hash ^ (hash >>> 16), 0x85ebca6b);
  hash = Math.imul(hash ^ (hash >>> 13), 0xc2b2ae35);
  return Math.floor((((hash ^ (hash >>> 16)) >>> 0) * PARTITION_COUNT) / 2 ** 32);
}

function getRecords(stream: string): StreamRecord[] {
  return recordsByStream.get(stream) ?? [];
}

/** The appends before the first skew bound the origin of the recorder's monotonic clock. */
function listClockSamples(): ClockSample[] {
  const appends = history.client
    .filter((entry) => entry.kind === 'append')
    .filter(({ status }) => status === 'acknowledged');
  // A repeated append has the commit time of its original.
  const originals = [...groupBy(appends, ({ events }) => events[0].id).values()].map(([append]) => ({
    ...append,
    committedMs: Date.parse(getRecords(append.stream)[append.offsets[0]].committed_at),
  }));
  const unskewed = originals.filter(({ endMs }) => endMs < UNSKEWED_DURATION_MS);
  const minOriginMs = Math.max(...unskewed.map(({ committedMs, endMs }) => committedMs - endMs));
  const maxOriginMs = Math.min(...unskewed.map(({ committedMs, startMs }) => committedMs + 1 - startMs));
  return originals.map(({ stream, committedMs, startMs, endMs }) => ({
    partition: getPartition(stream),
    committedMs,
    earliestMs: minOriginMs + startMs,
    latestMs: maxOriginMs + endMs,
  }));
}

/** Returns each real time at which some node's clock could read `clockMs`. */
function listRealTimes(clockMs: number): number[] {
  return clockChanges.flatMap(({ timeMs, offsetsSeconds }, index) => {
    const endMs = (clockChanges[index + 1]?.timeMs ?? Number.POSITIVE_INFINITY) + OFFSET_CACHE_MS;
    return offsetsSeconds
      .map((seconds) => clockMs - seconds * 1000)
      .filter((realMs) => timeMs <= realMs && realMs <= endMs);
  });
}

function classifyExpiry(stream: string, obligationId: string): string {
  const records = getRecords(stream);
  const [recorded, settled] = records.filter(
    ({ event }) =>
      [RECORDED_TYPE, SETTLED_TYPE].includes(event.type) && (event.data as Obligation).obligation_id === obligationId,
  );
  const obligation = recorded.event.data as Obligation;
  const deadlineMs = Date.parse(String(obligation.expires_at));
  const requestTimes = (requestsByKey.get(obligation.idempotency_key) ?? []).map(({ timeMs }) => timeMs);
  const source = records[obligation.source_offset];
  const [sourceTimes, startTimes] = [source, recorded].map(({ committed_at }) =>
    listRealTimes(Date.parse(committed_at)).filter((realMs) => realMs <= Math.min(...requestTimes)),
  );
  const endTimes = listRealTimes(Date.parse(settled.committed_at)).filter(
    (realMs) => realMs >= Math.max(...requestTimes),
  );
  if ([sourceTimes, startTimes, endTimes].some((times) => times.length === 0)) return 'unexplained';
  const [latestStartMs, earliestEndMs] = [Math.max(...startTimes), Math.min(...endTimes)];
  const ttlMs = deadlineMs - Date.parse(source.committed_at);
  if (earliestEndMs - Math.max(...sourceTimes) >= ttlMs) return 'ttl_elapsed_in_real_time';

  const partition = getPartition(stream);
  const wasTakenWhileOpen = ({ committedMs, earliestMs, latestMs }: ClockSample) => {
    const realTimes = listRealTimes(committedMs).filter((realMs) => earliestMs <= realMs + 1 && realMs <= latestMs);
    return realTimes.length > 0 && realTimes.every((realMs) => latestStartMs <= realMs && realMs <= earliestEndMs);
  };
  const hasOverdueCommit =
    records.slice(recorded.offset, settled.offset).some(({ committed_at }) => Date.parse(committed_at) >= deadlineMs) ||
    clockSamples.some(
      (sample) => sample.partition === partition && sample.committedMs >= deadlineMs && wasTakenWhileOpen(sample),
    );
  return hasOverdueCommit ? 'overdue_by_a_leaders_clock' : 'unexplained';
}

const expiries = checkHistory(history)
  .filter(({ kind }) => kind === 'early_expiry')
  .map(({ subject, detail }) => ({ subject, detail, evidence: classifyExpiry(subject, detail.split(' ')[0]) }));
const unexplained = expiries.filter(({ evidence }) => evidence === 'unexplained');
console.log(JSON.stringify({ counts: countBy(expiries, ({ evidence }) => evidence), unexplained }, null, 2));
process.exitCode = unexplained.length === 0 ? 0 : 1;
