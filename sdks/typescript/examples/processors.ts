/** The processors of examples/src/main/java, with the same ids, state and payloads. */

import { setTimeout as sleep } from 'node:timers/promises';
import { defineProcessor, defineStateKey, type Event, type Processor, type ProcessorContext } from '@surety/sdk';
import * as z from 'zod';

const EVENT_COUNT = defineStateKey('event_count', z.int());
/** Gives a host a state of a chosen size. */
const PADDING = defineStateKey('padding', z.string());

const Effects = z.array(
  z.object({
    provider: z.string(),
    target: z.string(),
    payload: z.unknown().optional(),
    ttl_ms: z.int().nullish(),
    account: z.string().nullish(),
    operation: z.string().nullish(),
  }),
);

function incrementEventCount(context: ProcessorContext): number {
  const eventCount = (context.get(EVENT_COUNT) ?? 0) + 1;
  context.set(EVENT_COUNT, eventCount);
  return eventCount;
}

function recordEffects(effects: z.infer<typeof Effects>, event: Event, eventCount: number, context: ProcessorContext) {
  for (const { provider, target, payload = null, ttl_ms, account, operation } of effects) {
    context.recordObligation({
      provider,
      target,
      payload: { event_id: event.id, event_count: eventCount, payload },
      ttlMs: ttl_ms ?? undefined,
      account: account ?? undefined,
      operation: operation ?? undefined,
    });
  }
}

const Envelope = z.object({ target: z.string(), ttl_ms: z.int().nullish(), include_source: z.boolean().optional() });

/** Defines a processor that sends the fields of each event to one provider. */
function defineForwarder(id: string, eventType: string, provider: string, Fields: z.ZodType<object>): Processor {
  return defineProcessor({
    id,
    start: 'earliest',
    eventTypes: [eventType],
    onStateVersionChange: 'rebuild',
    process(event, context) {
      const { target, ttl_ms, include_source } = event.parseData(Envelope);
      const eventCount = incrementEventCount(context);
      const source = include_source ? { event_id: event.id, event_count: eventCount } : {};
      const payload = { ...source, ...event.parseData(Fields) };
      context.recordObligation({ provider, target, payload, ttlMs: ttl_ms ?? undefined });
    },
  });
}

const RelayRequest = z.object({ effects: Effects.nullish(), state: z.unknown().optional() }).nullable();

/** Records the obligations that an event lists. Benchmarks and fault tests use it. */
const relay = defineProcessor({
  id: 'relay',
  start: 'earliest',
  eventTypes: ['effect.requested'],
  onStateVersionChange: 'rebuild',
  process(event, context) {
    const eventCount = incrementEventCount(context);
    const request = event.parseData(RelayRequest);
    if (typeof request?.state === 'string') context.set(PADDING, request.state);
    recordEffects(request?.effects ?? [], event, eventCount, context);
  },
});

const FileEntry = z.object({ digest: z.string(), path: z.string(), size_bytes: z.int() });
const WORKSPACE = defineStateKey('workspace', z.object({ revision: z.int(), files: z.array(FileEntry) }));
const WorkspaceChange = z.object({
  effects: Effects,
  files: z.array(FileEntry).nullish(),
  rewrite: z.boolean().nullish(),
  block_ms: z.int(),
  hold_before_ms: z.int().nullish(),
  emit_count: z.int().nullish(),
});
const LOADED_AT_MS = Date.now();
/** Longer than a benchmark needs to kill the worker, and shorter than the event timeout. */
const HOLD_MS = 25_000;
const ALPHABET = Buffer.from('ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_');
const NEXT_CODES = Array.from({ length: 128 }, (_, code) => ALPHABET[(ALPHABET.indexOf(code) + 1) % ALPHABET.length]);

/** Replaces each character of Base64url with the next one of that alphabet. */
function rotateText(text: string): string {
  const codes: number[] = [];
  for (let index = 0; index < text.length; index++) codes.push(NEXT_CODES[text.charCodeAt(index)] as number);
  return String.fromCharCode(...codes);
}

function rewriteFile({ digest, path, size_bytes }: z.infer<typeof FileEntry>): z.infer<typeof FileEntry> {
  return {
    digest: rotateText(digest),
    path: rotateText(path),
    size_bytes: 100_000 + ((size_bytes + 11_111) % 900_000),
  };
}

/** The relay with the costs of a production processor: a typed state, and a wait as for a database. */
const workspace = defineProcessor({
  id: 'workspace',
  start: 'earliest',
  eventTypes: ['workspace.changed'],
  onStateVersionChange: 'rebuild',
  async process(event, context) {
    const change = event.parseData(WorkspaceChange);
    const waitMs = LOADED_AT_MS < (change.hold_before_ms ?? 0) ? HOLD_MS : change.block_ms;
    if (waitMs > 0) await sleep(waitMs);
    const previous = context.get(WORKSPACE) ?? { revision: 0, files: [] };
    const files = change.files ?? previous.files;
    const revision = previous.revision + 1;
    context.set(WORKSPACE, { revision, files: change.rewrite ? files.map(rewriteFile) : files });
    recordEffects(change.effects, event, revision, context);
    for (let count = 0; count < (change.emit_count ?? 0); count++) context.emitEvent(event.type, change);
  },
});

const Charge = z.object({ amount_cents: z.int(), currency: z.string(), payment_method: z.string().optional() });

export const processors = [
  defineForwarder('charge', 'charge.requested', 'payments', Charge),
  defineForwarder('chat', 'message.requested', 'chat', z.object({ text: z.string() })),
  defineForwarder('review', 'review.requested', 'reviews', z.object({ title: z.string(), branch: z.string() })),
  defineForwarder('sandbox', 'sandbox.requested', 'sandboxes', z.object({ image: z.string() })),
  relay,
  workspace,
];
