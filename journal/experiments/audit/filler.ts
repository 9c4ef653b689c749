/** Appends to streams that the checker does not read. Arguments: TYPE DATA_BYTES EVENTS_PER_SECOND SECONDS. */
import { randomBytes, randomUUID } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { getStreamPath } from './recorder/src/client.ts';
import { createClient } from './cluster-api.ts';
import { logMessage } from './commands.ts';
import { NODE_URLS } from './layout.ts';

const STREAM_COUNT = 20_011;
const CLIENT_COUNT = 4;
const MAX_IN_FLIGHT_COUNT = 768;

const type = process.argv[2];
const [dataBytes, eventsPerSecond, seconds] = process.argv.slice(3).map(Number);
// The first node is throttled for longest, and would limit the rate of requests.
const clients = Array.from({ length: CLIENT_COUNT }, () => createClient(NODE_URLS.slice(1)));
let inFlightCount = 0;
let acknowledgedCount = 0;

async function appendEvent(index: number): Promise<void> {
  const event = { id: randomUUID(), type, data: randomBytes(dataBytes * 0.75).toString('base64') };
  const path = `${getStreamPath(`filler-${dataBytes}-${index % STREAM_COUNT}`)}/events`;
  inFlightCount++;
  if ((await clients[index % CLIENT_COUNT].sendRequest(path, event)).status === 200) acknowledgedCount++;
  inFlightCount--;
}

const startMs = performance.now();
for (let index = 0; performance.now() - startMs < seconds * 1000; await sleep(2)) {
  const dueCount = ((performance.now() - startMs) * eventsPerSecond) / 1000;
  for (; index < dueCount; index++) {
    if (inFlightCount < MAX_IN_FLIGHT_COUNT) void appendEvent(index);
  }
}
logMessage(`${acknowledgedCount} events of ${dataBytes} bytes were acknowledged in ${seconds} s`);
process.exit(0);
