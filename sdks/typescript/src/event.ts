import type { z } from 'zod';
import { decodeJson } from './decoding.ts';
import { decodeText, formatJson, parseJson } from './json.ts';
import {
  FINDING_EVENT_TYPE,
  type Finding,
  OUTCOME_EVENT_TYPE,
  type Outcome,
  parseFinding,
  parseOutcome,
  parseTimer,
  TIMER_EVENT_TYPE,
  type Timer,
} from './outcome.ts';

type EventFields = Pick<
  Event,
  'stream' | 'offset' | 'time' | 'id' | 'source' | 'type' | 'attributes' | 'dataContentType'
>;

/** An event of a stream, as a processor, the test kit or the client reads it. */
export class Event {
  readonly stream: string;
  readonly offset: number;
  /** The commit time. For a processor, an emitted event has that of its source. */
  readonly time: Date;
  readonly id: string;
  readonly source: string;
  readonly type: string;
  /** `subject`, `time`, `dataschema`, and extensions such as `traceparent`. */
  readonly attributes: Readonly<Record<string, string>>;
  readonly dataContentType: string;
  #dataBytes: Uint8Array | undefined;
  #data: unknown;

  constructor(fields: EventFields, content: Uint8Array | { json: unknown }) {
    this.stream = fields.stream;
    this.offset = fields.offset;
    this.time = fields.time;
    this.id = fields.id;
    this.source = fields.source;
    this.type = fields.type;
    this.attributes = fields.attributes;
    this.dataContentType = fields.dataContentType;
    if ('json' in content) this.#data = content.json;
    else this.#dataBytes = content;
  }

  /** Empty if the event has no data. */
  get dataBytes(): Uint8Array {
    this.#dataBytes ??= Buffer.from(formatJson(this.#data));
    return this.#dataBytes;
  }

  /** The JSON data, or null without any. `parseJson` says how a large number is represented. */
  get data(): unknown {
    if (this.#data === undefined) {
      if (this.dataBytes.length > 0 && !isJsonType(this.dataContentType)) {
        throw new TypeError(`data: expected JSON, actual ${this.dataContentType}. Read dataBytes`);
      }
      this.#data = this.dataBytes.length === 0 ? null : parseJson(decodeText(this.dataBytes));
    }
    return this.#data;
  }

  /** Returns the data as `schema` reads it, or throws an error that names each invalid field. */
  parseData<T>(schema: z.ZodType<T>): T {
    return decodeJson(schema, this.data, 'data');
  }

  /** The stream whose processor has sent this event with `sendEvent`. */
  get sourceStream(): string | undefined {
    return this.source === 'surety.stream' ? this.attributes.sourcestream : undefined;
  }

  get outcome(): Outcome | undefined {
    return this.type === OUTCOME_EVENT_TYPE ? parseOutcome(this.data) : undefined;
  }

  get finding(): Finding | undefined {
    return this.type === FINDING_EVENT_TYPE ? parseFinding(this.data) : undefined;
  }

  get timer(): Timer | undefined {
    return this.type === TIMER_EVENT_TYPE ? parseTimer(this.data) : undefined;
  }
}

export function isJsonType(contentType: string): boolean {
  return contentType === 'application/json' || /^[^;]*[/+]json\s*(;|$)/i.test(contentType);
}
