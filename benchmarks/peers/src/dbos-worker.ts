import { DBOS } from '@dbos-inc/dbos-sdk';
import pg from 'pg';
import { type BenchmarkEvent, getSetting, postEffect } from './common.ts';

const { DATABASE_URL, EXECUTOR_ID } = process.env;
const pool = new pg.Pool({ connectionString: DATABASE_URL, max: 10 });

// The update is idempotent per eventId, so it can share one step (one checkpoint) with the effect.
const INCREMENT_COUNTER = {
  name: 'increment-counter',
  text: `INSERT INTO counters VALUES ($1, 1, $2) ON CONFLICT (key) DO UPDATE
    SET counter = counters.counter + (counters.last_event_id <> $2)::int, last_event_id = $2 RETURNING counter`,
};

DBOS.registerWorkflow(
  async (event: BenchmarkEvent) => {
    let counter: number | undefined;
    await DBOS.runStep(
      async () => {
        counter ??= (await pool.query({ ...INCREMENT_COUNTER, values: [event.key, event.eventId] })).rows[0].counter;
        await postEffect(event.eventId, event.key, Number(counter));
      },
      { name: 'effect', retriesAllowed: true, maxAttempts: 70 },
    );
  },
  { name: 'handleEvent' },
);

// A replacement worker reuses executorID and applicationVersion, so it recovers its predecessor's workflows at launch.
DBOS.setConfig({
  name: 'peers',
  systemDatabaseUrl: DATABASE_URL,
  systemDatabasePoolSize: 20,
  executorID: EXECUTOR_ID,
  applicationVersion: '1',
  enableOTLP: false,
  logLevel: 'error',
});
await DBOS.launch();
await DBOS.registerQueue('events', {
  partitionConcurrency: 1,
  minPollingIntervalMs: getSetting('POLLING_INTERVAL_MS', 10),
  ...(getSetting('WORKER_CONCURRENCY', 0) && { workerConcurrency: getSetting('WORKER_CONCURRENCY') }),
  ...(getSetting('FLOW_CONTROL', 0) && { rateLimit: { limitPerPeriod: 195, periodSec: 1 } }),
});
console.log('worker ready');
