// The processor that lifecycle/steps.py describes. Its arguments are the version, the state version and the change.
import { randomUUID } from 'node:crypto';
import { defineProcessor, defineStateKey, OUTCOME_EVENT_TYPE, runWorker } from '@surety/sdk';
import { z } from 'zod';

const [versionText, stateVersionText, change] = process.argv.splice(2, 3);
const [version, stateVersion] = [Number(versionText), Number(stateVersionText)];
const HEAD = defineStateKey('head', z.object({ format: z.int(), count: z.int(), hash: z.int() }));

function requireFormat(head, expected) {
  if (head.format !== expected) throw new Error(`format: expected ${expected}, actual ${head.format}`);
}

function createPayload(event, kind, id, { count, hash }, fields = {}) {
  const traceparent = event.attributes.traceparent ?? '';
  const call = { offset: event.offset, version, time_ms: Date.now(), nonce: randomUUID(), traceparent };
  return { kind, id, count, hash, ...call, reply: '', ...fields };
}

function recordReceipt(event, context) {
  const { obligation, kind, reason } = event.outcome;
  if (obligation.provider === 'journal') return;
  const isSent = obligation.provider === 'surety.streams';
  const id = isSent ? `${obligation.sourceEventId}/sent` : obligation.tag;
  const fields = { key: obligation.idempotencyKey, outcome: reason ?? kind };
  const payload = createPayload(event, isSent ? 'delivery' : 'receipt', id, { count: 0, hash: 0 }, fields);
  context.recordObligation({ provider: 'journal', target: `receipt-${event.offset % 4}`, payload });
}

function migrateState(context) {
  const head = context.get(HEAD);
  if (!head) return;
  requireFormat(head, context.storedStateVersion);
  context.set(HEAD, { ...head, format: stateVersion });
}

function processEvent(event, context) {
  const head = context.get(HEAD) ?? { format: stateVersion, count: 0, hash: 0 };
  requireFormat(head, stateVersion);
  if (event.outcome) return recordReceipt(event, context);
  const data = event.timer ? event.timer.data : event.data;
  const { id, work } = data;
  if (event.type === 'deferred') {
    if (Date.now() > data.after_ms) {
      const payload = createPayload(event, 'deferred', id, head);
      context.recordObligation({ provider: 'journal', target: 'deferred', payload });
    }
    return;
  }
  for (const value of Buffer.from(id)) head.hash = (head.hash * 31 + value) % 1_000_000_007;
  head.count++;
  context.set(HEAD, head);
  const step = createPayload(event, 'step', id, head, { amount: data.amount, source: event.sourceStream ?? '' });
  context.recordObligation({ provider: 'journal', target: `step-${head.count % 4}`, payload: step });
  if (work) {
    const payload = createPayload(event, 'work', id, head, { reply: work.reply });
    context.recordObligation({ provider: work.provider, target: work.target, payload, tag: id, ttlMs: work.ttl_ms });
  }
  if (data.send) context.sendEvent(data.to, 'reported', data.send);
  if (data.emit) context.emitEvent('derived', data.emit);
  if (data.timer) context.setTimer(`delayed/${id}`, new Date(event.time.getTime() + data.delay_ms), data.timer);
}

await runWorker([
  defineProcessor({
    id: 'pool',
    start: 'earliest',
    eventTypes: ['usage', 'derived', 'reported', 'deferred', OUTCOME_EVENT_TYPE],
    timerNames: ['delayed/*'],
    version,
    stateVersion,
    onStateVersionChange: change,
    ...(change === 'migrate' && { migrateState }),
    process: processEvent,
  }),
]);
