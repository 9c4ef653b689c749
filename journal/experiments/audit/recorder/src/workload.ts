/** Balsa's peak: a Zipf distribution over 60,000 streams, for the `audit-relay` processor. */
import { type ClientEvent, type Effect, type EventData, REQUESTED_TYPE } from './history.ts';
import { BURST_PROVIDER } from './providers.ts';

export const EVENTS_PER_SECOND = 417;
export const BURST_INTERVAL_MS = 30_000;
const BURST_EVENT_COUNT = 200;
const BURST_STREAM_COUNT = 300;
const EFFECTS_PER_BURST_EVENT = 100;
const STREAM_COUNT = 60_000;
const TARGETS_PER_PROVIDER = 4;
// A sandbox costs a send and at least one lookup, so it gets half the share of the others.
const PROVIDERS = ['payments', 'payments', 'reviews', 'reviews', 'chat', 'chat', 'mail', 'mail', 'sandboxes'];

export function drawChance(probability: number): boolean {
  return Math.random() < probability;
}

export function drawInteger(bound: number): number {
  return Math.floor(Math.random() * bound);
}

export class Workload {
  readonly #streamPrefix: string;
  readonly #cumulativeWeights = new Float64Array(STREAM_COUNT);
  #nextEventNumber = 0;

  constructor(streamPrefix: string) {
    this.#streamPrefix = streamPrefix;
    let totalWeight = 0;
    for (let rank = 0; rank < STREAM_COUNT; rank++) {
      totalWeight += 1 / (rank + 1);
      this.#cumulativeWeights[rank] = totalWeight;
    }
  }

  getStream(rank: number): string {
    return `${this.#streamPrefix}${rank}`;
  }

  drawStream(): string {
    const weight = Math.random() * this.#cumulativeWeights[STREAM_COUNT - 1];
    return this.getStream(this.#cumulativeWeights.findIndex((cumulative) => cumulative >= weight));
  }

  drawBatch(): ClientEvent[] {
    return Array.from({ length: drawChance(0.05) ? 3 : 1 }, () => this.#createEvent(drawEventData));
  }

  /** Returns 20,000 effects in about 15,000 lanes, on streams that get no other events. */
  drawBurst(): { stream: string; event: ClientEvent }[] {
    return Array.from({ length: BURST_EVENT_COUNT }, () => ({
      stream: this.getStream(STREAM_COUNT + drawInteger(BURST_STREAM_COUNT)),
      event: this.#createEvent(drawBurstEventData),
    }));
  }

  #createEvent(drawData: (eventId: string) => EventData): ClientEvent {
    const id = `event-${this.#nextEventNumber++}`;
    return { id, type: REQUESTED_TYPE, data: drawData(id) };
  }
}

function drawBurstEventData(eventId: string): EventData {
  const effects = Array.from({ length: EFFECTS_PER_BURST_EVENT }, (_, index) => ({
    ...drawEffect(`${eventId}/${index}`),
    provider: BURST_PROVIDER,
    target: `target-${index}`,
  }));
  return { effects };
}

function drawEventData(eventId: string): EventData {
  const drawKey = () => `key-${drawInteger(2)}`;
  const effects = Array.from({ length: drawChance(0.05) ? 2 : 1 }, (_, index) => drawEffect(`${eventId}/${index}`));
  const data: EventData = { effects };
  if (drawChance(0.1)) effects[0].supersede_key = drawKey();
  else if (drawChance(0.03)) data.cancel_key = drawKey();
  if (drawChance(0.05)) data.emits = true;
  if (drawChance(0.1)) data.timer = { name: drawKey(), delay_ms: drawChance(0.2) ? null : drawInteger(10_000) };
  return data;
}

function drawEffect(effectId: string): Effect {
  const rejection = drawChance(0.5) ? 'invalid' : 'bare_rejection';
  const refusal = drawChance(0.01) ? 'declined' : drawChance(0.005) ? rejection : undefined;
  return {
    provider: PROVIDERS[drawInteger(PROVIDERS.length)],
    target: `target-${drawInteger(TARGETS_PER_PROVIDER)}`,
    payload: { effect_id: effectId, refusal },
    // From 10 ms to 30 s, so that deadlines fall before, during and after calls and faults.
    ttl_ms: drawChance(0.2) ? Math.round(10 * 3000 ** Math.random()) : null,
  };
}
