// Usage: benchmark.ts PEER SCENARIO...   Runs the scenarios in order against one fresh deployment of PEER.
import fs from 'node:fs';
import { setTimeout as sleep, setImmediate as yieldToEventLoop } from 'node:timers/promises';
import { EventClient } from './client.ts';
import { getSetting, getTime, type Peer } from './common.ts';
import { DATA_DIRECTORY, getResourceUsage, killRole, type ResourceUsage, waitUntil } from './processes.ts';
import { MAX_EVENT_COUNT, startProvider } from './provider.ts';

const KEY_COUNT = 60_000;
const ACTIVE_KEY_COUNT = 50_000;
const BACKLOG_SIZE = 20_000;
const PROVIDER_RATE_LIMIT = 200;
const EVENT_RATE = getSetting('EVENT_RATE', 417);
const DRAIN_TIMEOUT_MS = getSetting('DRAIN_TIMEOUT_S', 60) * 1000;
const RUN_TIMEOUT_MS = getSetting('RUN_TIMEOUT_S', 540) * 1000;

const [peerName, ...scenarioNames] = process.argv.slice(2);
const peer: Peer = await import(`./${peerName}-peer.ts`);
const provider = startProvider();
const sendTimes = new Float64Array(MAX_EVENT_COUNT);
const ackTimes = new Float64Array(MAX_EVENT_COUNT);
const eventKeys = new Int32Array(MAX_EVENT_COUNT);
let eventCount = 0;
const recordAck = (eventId: number, time: number) => {
  ackTimes[eventId] = time;
};
const openLoopClient = new EventClient(peer, 1024, recordAck);
const bulkClient = new EventClient(peer, getSetting('BULK_CONNECTIONS', 256), recordAck);

const zipfCumulativeWeights = new Float64Array(KEY_COUNT);
for (let key = 0, sum = 0; key < KEY_COUNT; key++) {
  sum += 1 / (key + 1);
  zipfCumulativeWeights[key] = sum;
}
const HOT_KEY_FRACTION = 1 / zipfCumulativeWeights[KEY_COUNT - 1];

function sampleZipfKey() {
  const target = Math.random() / HOT_KEY_FRACTION;
  let low = 0;
  for (let high = KEY_COUNT - 1; low < high;) {
    const middle = (low + high) >> 1;
    if (zipfCumulativeWeights[middle] < target) low = middle + 1;
    else high = middle;
  }
  return low;
}
const sampleUniformKey = () => Math.floor(Math.random() * KEY_COUNT);
const getEffectCount = () => Atomics.load(provider.effectCount, 0);
const roundValue = (value: number) => Math.round(value * 100) / 100;
const drainBacklog = () => waitUntil(() => getEffectCount() >= eventCount, DRAIN_TIMEOUT_MS);

function sendEvent(client: EventClient, key: number, sendTime: number): number {
  if (eventCount === MAX_EVENT_COUNT) throw new Error(`eventCount reached MAX_EVENT_COUNT (${MAX_EVENT_COUNT})`);
  const eventId = eventCount++;
  sendTimes[eventId] = sendTime;
  eventKeys[eventId] = key;
  client.sendEvent(eventId, key);
  return eventId;
}

/** Sends one event to each of the first keyCount keys, all with the same sendTime. */
const sendBurst = (keyCount: number, sendTime: number) =>
  Array.from({ length: keyCount }, (_, key) => sendEvent(bulkClient, key, sendTime));

/** Sends Zipf traffic at EVENT_RATE. Latency counts from the scheduled time, to avoid coordinated omission. */
async function sendOpenLoop(durationMs: number, shouldStop = () => false): Promise<number[]> {
  const eventIds = [];
  const startTime = getTime();
  for (let nextTime = startTime; nextTime < startTime + durationMs && !shouldStop(); await yieldToEventLoop()) {
    for (; nextTime <= getTime(); nextTime += 1000 / EVENT_RATE)
      eventIds.push(sendEvent(openLoopClient, sampleZipfKey(), nextTime));
  }
  return eventIds;
}

/** Keeps at most windowSize events between send and effect, so the backlog is bounded. */
async function sendClosedLoop(durationMs: number, windowSize: number, sampleKey: () => number): Promise<void> {
  for (const deadline = getTime() + durationMs; getTime() < deadline; await yieldToEventLoop()) {
    while (eventCount - getEffectCount() < windowSize) sendEvent(bulkClient, sampleKey(), getTime());
  }
}

/** Returns percentiles in ms. An event without an end time counts as infinite latency (null in JSON). */
function summarizeLatency(eventIds: ArrayLike<number>, endTimes: Float64Array) {
  const latencies = Float64Array.from(eventIds, (id) =>
    endTimes[id] > 0 ? endTimes[id] - sendTimes[id] : Infinity,
  ).sort();
  const getPercentile = (fraction: number) => roundValue(latencies[Math.ceil(fraction * latencies.length) - 1]);
  return { p50: getPercentile(0.5), p99: getPercentile(0.99), max: getPercentile(1) };
}
const summarizeEvents = (eventIds: ArrayLike<number>) => ({
  count: eventIds.length,
  ackMs: summarizeLatency(eventIds, ackTimes),
  effectMs: summarizeLatency(eventIds, provider.effectTimes),
});

function summarizeResources(before: ResourceUsage, effectCount: number) {
  return Object.fromEntries(
    Object.entries(getResourceUsage(true)).map(([role, usage]) => [
      role,
      {
        cpuSecondsPer1000: roundValue(((usage.cpuSeconds - before[role].cpuSeconds) * 1000) / effectCount),
        rssMiB: Math.round(usage.rssMiB),
        pssMiB: Math.round(usage.pssMiB),
      },
    ]),
  );
}

/** Cumulative checks. An order violation is an effect that follows the effect of an event sent after its ack. */
function verifyEffects() {
  const lastCounters = new Int32Array(KEY_COUNT);
  const latestSendTimes = new Float64Array(KEY_COUNT);
  const effectCount = getEffectCount();
  let counterViolations = 0;
  let orderViolations = 0;
  for (const eventId of provider.arrivalOrder.subarray(0, effectCount)) {
    const key = eventKeys[eventId];
    if (provider.effectCounters[eventId] !== lastCounters[key] + 1) counterViolations++;
    lastCounters[key] = provider.effectCounters[eventId];
    if (ackTimes[eventId] > 0 && ackTimes[eventId] < latestSendTimes[key]) orderViolations++;
    latestSendTimes[key] = Math.max(latestSendTimes[key], sendTimes[eventId]);
  }
  return {
    eventCount,
    pendingEffects: eventCount - effectCount,
    duplicateRequests: provider.duplicateCount[0],
    counterViolations,
    orderViolations,
    clientRetries: openLoopClient.retryCount + bulkClient.retryCount,
  };
}

async function measureThroughput(sampleKey: () => number, windowSize: number) {
  await sendClosedLoop(5000, windowSize, sampleKey);
  const before = getResourceUsage(false);
  const firstIndex = getEffectCount();
  const durationSeconds = getSetting('THROUGHPUT_S', 15);
  await sendClosedLoop(durationSeconds * 1000, windowSize, sampleKey);
  const eventIds = provider.arrivalOrder.slice(firstIndex, getEffectCount());
  const result = {
    windowSize,
    eventsPerSecond: Math.round(eventIds.length / durationSeconds),
    hotKeyEventsPerSecond: Math.round(eventIds.filter((id) => eventKeys[id] === 0).length / durationSeconds),
    resources: summarizeResources(before, eventIds.length),
  };
  await drainBacklog();
  return { ...result, ...summarizeEvents(eventIds) };
}

/** Returns the median ms of 50 appends with fdatasync, to record contention for the disk. */
function measureFsyncLatency() {
  const descriptor = fs.openSync(`${DATA_DIRECTORY}/fsync-probe`, 'a');
  const latencies = Float64Array.from({ length: 50 }, () => {
    const startTime = getTime();
    fs.writeSync(descriptor, 'x'.repeat(512));
    fs.fdatasyncSync(descriptor);
    return getTime() - startTime;
  }).sort();
  fs.closeSync(descriptor);
  return roundValue(latencies[25]);
}

/** Returns total and idle clock ticks of the cores above 15, to record load from outside this benchmark. */
function getOtherCoreTicks() {
  const rows = fs
    .readFileSync('/proc/stat', 'utf8')
    .split('\n')
    .filter((line) => Number(/^cpu(\d+)/.exec(line)?.[1]) > 15)
    .map((line) => line.split(' ').slice(1).map(Number));
  return {
    total: rows.flat().reduce((sum, ticks) => sum + ticks, 0),
    idle: rows.reduce((sum, row) => sum + row[3], 0),
  };
}

async function restartWorkers() {
  await killRole('worker');
  peer.startWorkers();
}

const scenarios: Record<string, () => Promise<object>> = {
  // Activates 50,000 keys. It is also the control for deploy-storm: the same burst without a kill.
  async 'activate-keys'() {
    const eventIds = sendBurst(ACTIVE_KEY_COUNT, getTime());
    await drainBacklog();
    return summarizeEvents(eventIds);
  },

  async latency() {
    await sendOpenLoop(3000);
    const before = getResourceUsage(false);
    const eventIds = await sendOpenLoop(getSetting('LATENCY_S', 20) * 1000);
    const backlogAtEnd = eventCount - getEffectCount();
    await drainBacklog();
    return {
      eventRate: EVENT_RATE,
      ...summarizeEvents(eventIds),
      backlogAtEnd,
      resources: summarizeResources(before, eventIds.length),
    };
  },

  'throughput-uniform': () => measureThroughput(sampleUniformKey, getSetting('UNIFORM_WINDOW', 2000)),
  'throughput-zipf': () => measureThroughput(sampleZipfKey, getSetting('ZIPF_WINDOW', 200)),

  async 'deploy-storm'() {
    await sendOpenLoop(3000);
    const killTime = getTime();
    const restart = restartWorkers();
    const probeIds = sendBurst(ACTIVE_KEY_COUNT, killTime);
    let completedCount = 0;
    const backgroundIds = await sendOpenLoop(DRAIN_TIMEOUT_MS, () => {
      while (provider.effectTimes[probeIds[completedCount]] > 0) completedCount++;
      return completedCount === probeIds.length;
    });
    await restart;
    await drainBacklog();
    const firstProbeEffectMs = roundValue(
      probeIds.reduce((minimum, id) => Math.min(minimum, provider.effectTimes[id] || Infinity), Infinity) - killTime,
    );
    return { firstProbeEffectMs, probes: summarizeEvents(probeIds), background: summarizeEvents(backgroundIds) };
  },

  // Restarts the workers under open-loop traffic only, to separate restart time from burst throughput.
  async 'worker-restart'() {
    await sendOpenLoop(2000);
    const [, eventIds] = await Promise.all([restartWorkers(), sendOpenLoop(6000)]);
    await drainBacklog();
    return summarizeEvents(eventIds);
  },

  // Sends 20,000 events to distinct keys, restarts the workers after 10 s and samples the provider for 20 s more.
  async 'throttled-backlog'() {
    Atomics.store(provider.rateLimit, 0, PROVIDER_RATE_LIMIT);
    const requestsPerSecond = [];
    const effectsPerSecond = [];
    let lastRequestCount = provider.requestCount[0];
    let lastEffectCount = getEffectCount();
    let backlogAtKill = 0;
    sendBurst(BACKLOG_SIZE, getTime());
    for (let second = 0; second < 30; second++) {
      if (second === 10) {
        backlogAtKill = ackTimes.subarray(0, eventCount).filter((time) => time > 0).length - getEffectCount();
        restartWorkers();
      }
      await sendOpenLoop(1000);
      const [requestCount, effectCount] = [provider.requestCount[0], getEffectCount()];
      requestsPerSecond.push(requestCount - lastRequestCount);
      effectsPerSecond.push(effectCount - lastEffectCount);
      [lastRequestCount, lastEffectCount] = [requestCount, effectCount];
    }
    Atomics.store(provider.rateLimit, 0, 0);
    await drainBacklog();
    const summarizeRate = (values: number[]) => ({
      mean: Math.round(values.reduce((sum, value) => sum + value) / values.length),
      peak: Math.max(...values),
    });
    return {
      backlogAtKill,
      requestsBeforeKill: summarizeRate(requestsPerSecond.slice(0, 10)),
      requestsAfterKill: summarizeRate(requestsPerSecond.slice(10)),
      effectsAfterKill: summarizeRate(effectsPerSecond.slice(10)),
      requestsPerSecond,
    };
  },
};

async function shutDown(exitCode: number): Promise<never> {
  openLoopClient.close();
  bulkClient.close();
  await killRole();
  fs.rmSync(DATA_DIRECTORY, { recursive: true, force: true });
  process.exit(exitCode);
}

setTimeout(() => {
  console.error(`run exceeded RUN_TIMEOUT_MS (${RUN_TIMEOUT_MS})`);
  shutDown(1);
}, RUN_TIMEOUT_MS);
for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => shutDown(1));
process.on('uncaughtException', (error) => {
  console.error(error);
  shutDown(1);
});
for (const directory of [DATA_DIRECTORY, 'logs']) {
  fs.rmSync(directory, { recursive: true, force: true });
  fs.mkdirSync(directory);
}
await peer.startDeployment();
sendBurst(getSetting('READINESS_EVENT_COUNT', 500), getTime()); // Readiness check: covers every partition.
if (!(await waitUntil(() => getEffectCount() >= eventCount, 40_000)))
  throw new Error(`peer ${peerName} completed ${getEffectCount()} of ${eventCount} readiness events in 40 s`);
await sleep(3000);
fs.writeFileSync('logs/status.log', peer.getClusterStatus?.() ?? '');
for (const scenario of scenarioNames) {
  const fsyncMs = measureFsyncLatency();
  const ticksBefore = getOtherCoreTicks();
  const result = await scenarios[scenario]();
  const ticksAfter = getOtherCoreTicks();
  const otherCoreUtilization = roundValue(
    1 - (ticksAfter.idle - ticksBefore.idle) / (ticksAfter.total - ticksBefore.total),
  );
  console.log(
    JSON.stringify({
      peer: peerName,
      label: process.env.LABEL,
      scenario,
      ...result,
      checks: verifyEffects(),
      fsyncMs,
      otherCoreUtilization,
    }),
  );
}
await shutDown(0);
