/** Reads whole streams once nothing changes any more. */
import { type Client, getStatePath, getStreamPath, type Page, type State } from './client.ts';
import { type ClientEntry, computeDigest, type FinalStream, REQUESTED_TYPE, type StreamRecord } from './history.ts';

const CONCURRENCY = 32;

export async function readFinalStreams(client: Client, streams: Set<string>, log: (entry: ClientEntry) => void) {
  await visitConcurrently(streams.values(), async (stream) => log(await readFinalStream(client, stream)));
}

/** Repeats each stream's first append and reads it again. Under other leaders, that checks other replicas. */
export async function rereadStreams(client: Client, finals: FinalStream[], log: (entry: ClientEntry) => void) {
  await visitConcurrently(finals.values(), async ({ stream, records }) => {
    if (records.length > 0) {
      const { id, data } = records[0].event;
      await client.getDocument(`${getStreamPath(stream)}/events`, { id, type: REQUESTED_TYPE, data });
    }
    log({ kind: 'reread', stream, digest: computeDigest(await readFinalStream(client, stream)) });
  });
}

async function visitConcurrently<Item>(items: IterableIterator<Item>, visitItem: (item: Item) => Promise<void>) {
  const visitItems = async () => {
    for (const item of items) await visitItem(item);
  };
  await Promise.all(Array.from({ length: CONCURRENCY }, visitItems));
}

async function readFinalStream(client: Client, stream: string): Promise<FinalStream> {
  const records: StreamRecord[] = [];
  for (let from = 0, endOffset = 1; from < endOffset;) {
    const page = await client.getDocument<Page>(`${getStreamPath(stream)}/events?from=${from}&limit=1000`);
    records.push(...page.records);
    from = page.next_offset;
    endOffset = page.end_offset;
  }
  const { state } = await client.getDocument<State>(getStatePath(stream, 'audit-relay'));
  const { state: observerState } = await client.getDocument<State>(getStatePath(stream, 'audit-observer'));
  const { event_count: eventCount = 0, timer_count: timerCount = 0 } = state;
  return { kind: 'final', stream, records, eventCount, timerCount, observerState };
}
