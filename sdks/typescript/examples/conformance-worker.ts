/** The processor that docs/reference/worker-conformance.md specifies. */

import {
  bigInteger,
  defineProcessor,
  defineStateKey,
  type Event,
  OUTCOME_EVENT_TYPE,
  type ProcessorContext,
  parseJson,
  runWorker,
  type StateKeyOptions,
} from '@surety/sdk';
import * as z from 'zod';

interface Operation {
  op: string;
  key: string;
  from: string;
  value: unknown;
  amount: number | bigint;
  number: number;
  cents: number;
  provider: string;
  target: string;
  payload: unknown;
  tag: string;
  ttl_ms?: number;
  not_before_ms?: number;
  supersede_key?: string;
  account?: string;
  type: string;
  data: unknown;
  name: string;
  due_at_ms: number;
  message: string;
  url: string;
  duration_ms: number;
}

const Json = z.unknown();
const Invoice = z.object({ number: z.int(), cents: z.int() });
const INVOICE_OPTIONS: Record<string, StateKeyOptions> = {
  stable: { stableIdentity: true },
  numbered: { stableIdentity: ['[number]'] },
  removed: { removedFields: ['paid'] },
};

const createJsonKey = (name: string) => defineStateKey(name, Json);
const createInvoiceKey = (name: string) => defineStateKey(name, Invoice, INVOICE_OPTIONS[name]);

async function runOperations(operations: unknown, event: Event, context: ProcessorContext): Promise<void> {
  for (const operation of operations as Operation[]) {
    if (operation.op === 'call') {
      const response = await fetch(operation.url);
      await runOperations(parseJson(await response.text()), event, context);
    } else {
      runOperation(operation, event, context);
    }
  }
}

function runOperation(operation: Operation, event: Event, context: ProcessorContext): void {
  const { key } = operation;
  switch (operation.op) {
    case 'set':
      context.set(createJsonKey(key), operation.value);
      break;
    case 'copy':
      context.set(createJsonKey(key), context.get(createJsonKey(operation.from)));
      break;
    case 'remove':
      context.remove(createJsonKey(key));
      break;
    case 'add': {
      const counter = defineStateKey(key, bigInteger);
      context.set(counter, (context.get(counter) ?? 0n) + BigInt(operation.amount));
      break;
    }
    case 'describe': {
      const { stream, offset, id, source, type, attributes } = event;
      const fields = { time_ms: event.time.getTime(), rebuilding: context.isRebuilding };
      context.set(createJsonKey(key), { stream, offset, id, source, type, attributes, ...fields });
      break;
    }
    case 'set_invoice': {
      const invoice = createInvoiceKey(key);
      context.set(invoice, { ...context.get(invoice), number: operation.number, cents: operation.cents });
      break;
    }
    case 'keep_invoice': {
      const invoice = createInvoiceKey(key);
      context.set(invoice, context.get(invoice) as z.infer<typeof Invoice>);
      break;
    }
    case 'record':
      context.recordObligation({
        provider: operation.provider,
        target: operation.target,
        payload: operation.payload,
        tag: operation.tag,
        ttlMs: operation.ttl_ms,
        notBefore: operation.not_before_ms === undefined ? undefined : new Date(operation.not_before_ms),
        supersedeKey: operation.supersede_key,
        account: operation.account,
      });
      break;
    case 'cancel':
      context.cancelObligation(operation.supersede_key as string);
      break;
    case 'emit':
      context.emitEvent(operation.type, operation.data);
      break;
    case 'set_timer':
      context.setTimer(operation.name, new Date(operation.due_at_ms), operation.data);
      break;
    case 'cancel_timer':
      context.cancelTimer(operation.name);
      break;
    case 'fail':
      throw new Error(operation.message);
    case 'compute':
      for (const endMs = performance.now() + operation.duration_ms; performance.now() < endMs;);
      break;
    case 'crash':
      process.kill(process.pid, 'SIGKILL');
      break;
    default:
      throw new Error(`op: unknown value ${operation.op}`);
  }
}

const conformance = defineProcessor({
  id: 'conformance',
  start: 'earliest',
  eventTypes: ['conformance.run', OUTCOME_EVENT_TYPE],
  timerNames: ['reminder/*'],
  version: Number(process.env.SURETY_CONFORMANCE_VERSION),
  stateVersion: 2,
  onStateVersionChange: 'migrate',
  maxConcurrency: 4,
  async process(event, context) {
    const { timer, outcome } = event;
    if (timer) {
      context.set(createJsonKey(`timer/${timer.name}`), { due_at_ms: timer.dueAt.getTime(), data: timer.data });
    } else if (outcome) {
      const result = outcome.kind === 'fulfilled' ? outcome.result : undefined;
      context.set(createJsonKey(`outcome/${outcome.obligation.tag}`), { kind: outcome.kind, result });
    } else {
      await runOperations(event.data, event, context);
    }
  },
  migrateState(context) {
    context.set(createJsonKey('migrated_from'), context.storedStateVersion);
    context.remove(createJsonKey('legacy'));
  },
});

void runWorker([conformance], {
  nodes: [process.env.SURETY_NODES as string],
  tokenFile: process.env.SURETY_TOKEN_FILE,
  eventTimeoutMs: Number(process.env.SURETY_EVENT_TIMEOUT_MS),
  buildId: `conformance-${conformance.version}`,
});
