import { Event, isJsonType } from '../event.ts';
import { formatJson } from '../json.ts';
import { rejectUnknownProperties, requireName } from '../validation.ts';

/** An event to append. */
export interface NewEvent {
  /** Derive it from what happened, such as the invoice's number. Then a repeat is harmless. */
  id: string;
  type: string;
  /** A JSON value, or a `Uint8Array` together with the attribute `datacontenttype`. */
  data?: unknown;
  source?: string | undefined;
  /** Other CloudEvents attributes, such as `subject` and `traceparent`. */
  attributes?: Readonly<Record<string, string>> | undefined;
}

/** One record of the HTTP API. */
export interface RecordJson {
  offset: number;
  committed_at: string;
  event: {
    specversion: string;
    id: string;
    source: string;
    type: string;
    datacontenttype?: string;
    data?: unknown;
    data_base64?: string;
  };
}

const PROPERTIES = ['id', 'type', 'data', 'source', 'attributes'];

export function formatEvent(event: NewEvent, path: string): string {
  rejectUnknownProperties(event, PROPERTIES, path);
  const { id, type, data, source, attributes } = event;
  const fields = { id: requireName(id, `${path}.id`), type: requireName(type, `${path}.type`), source };
  if (attributes && PROPERTIES.some((name) => name !== 'attributes' && Object.hasOwn(attributes, name))) {
    throw new TypeError(`${path}.attributes: must not have id, type, source or data`);
  }
  if (!(data instanceof Uint8Array)) return formatJson({ ...attributes, ...fields, data }, path);
  if (!attributes?.datacontenttype) throw new TypeError(`${path}.attributes.datacontenttype: is required for bytes`);
  return formatJson({ ...attributes, ...fields, data_base64: Buffer.from(data).toString('base64') }, path);
}

export function convertRecord(stream: string, record: RecordJson): Event {
  const { specversion: _, id, source, type, datacontenttype, data, data_base64, ...attributes } = record.event;
  const dataContentType = datacontenttype ?? 'application/json';
  const time = new Date(record.committed_at);
  let content: Uint8Array | { json: unknown } = { json: data };
  if (data === undefined) content = Buffer.from(data_base64 ?? '', 'base64');
  else if (!isJsonType(dataContentType)) content = Buffer.from(data as string);
  return new Event({ stream, offset: record.offset, time, id, source, type, attributes, dataContentType }, content);
}
