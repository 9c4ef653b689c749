/** The rules for stored fields that a key's schema lacks. docs/guides/writing-processors.md states them. */

import { isDeepStrictEqual } from 'node:util';
import { escapeName } from '../field-path.ts';
import { formatJson, isPlainObject, JsonNumber, parseJson } from '../json.ts';
import type { StateKey } from '../state-key.ts';

type JsonObject = Record<string, unknown>;
/** The member names and array indexes that lead from a value to an object in it. */
type Location = (string | number)[];

interface JsonNode {
  key: StateKey<unknown>;
  location: Location;
  object: JsonObject;
  /** Equal for the objects that describe one entity. Undefined unless the key declares that. */
  identity: string | undefined;
}

/** An object in a stored value. `object` has the fields that the schema writes back. */
interface StoredNode extends JsonNode {
  unknownFields: [string, unknown][];
  isKept: boolean;
}

/** A quick test, which a codec that changes a value's shape can pass without an unknown field. */
export function mayHaveUnknownFields(json: unknown, value: unknown): boolean {
  if (typeof json !== 'object' || json === null || json === value) return false;
  if (Array.isArray(json)) {
    if (!Array.isArray(value)) return true;
    for (let index = 0; index < json.length; index++) {
      if (mayHaveUnknownFields(json[index], value[index])) return true;
    }
    return false;
  }
  if (!isPlainObject(value)) return !(json instanceof JsonNumber);
  for (const name in json) {
    const member = (json as JsonObject)[name];
    if (member !== null && (!Object.hasOwn(value, name) || mayHaveUnknownFields(member, value[name]))) return true;
  }
  return false;
}

/** Tracks the objects of one call, from the first value with an unknown field. */
export class UnknownFields {
  /** The objects that `get` has returned. */
  readonly #readNodes = new WeakMap<object, { key: StateKey<unknown>; location: Location }>();
  /** For each key name, the origins of the read objects in its last written value, by location. */
  readonly #origins = new Map<string, Map<string, string>>();
  /** By address. */
  readonly #storedNodes = new Map<string, StoredNode>();

  recordRead(key: StateKey<unknown>, value: unknown): void {
    visitObjects(value, [], (object, location) => this.#readNodes.set(object, { key, location }));
  }

  recordWrite(key: StateKey<unknown>, value: unknown): void {
    const origins = new Map<string, string>();
    visitObjects(value, [], (object, location) => {
      const read = this.#readNodes.get(object);
      if (read) origins.set(formatAddress(key, location), formatAddress(read.key, read.location));
    });
    this.#origins.set(key.name, origins);
  }

  /**
   * Adds the objects of a stored value.
   *
   * @param isReplaced whether the call has set or removed the key. Otherwise it has only read it
   */
  addStoredValue(key: StateKey<unknown>, json: unknown, isReplaced: boolean): void {
    const known = parseJson(key.formatValue(key.decodeValue(json)));
    for (const node of listNodes(key, known)) {
      const stored = node.location.reduce((parent, step) => (parent as JsonObject | undefined)?.[step], json);
      const names = listNames(node.location);
      const unknownFields = Object.entries(isPlainObject(stored) ? stored : {}).filter(
        ([name, value]) =>
          value !== null &&
          !Object.hasOwn(node.object, name) &&
          !key.removedFields.some((path) => path.matchesNames([...names, name])),
      );
      this.#storedNodes.set(formatAddress(key, node.location), { ...node, unknownFields, isKept: !isReplaced });
    }
  }

  /** Returns each written value with the unknown fields that it keeps, or throws if that is undeclared. */
  mergeValues(writes: { key: StateKey<unknown>; text: string }[]): string[] {
    const nodesByIdentity = new Map<string, StoredNode | undefined>();
    for (const stored of this.#storedNodes.values()) {
      // An identity that two objects share identifies neither.
      if (stored.identity)
        nodesByIdentity.set(stored.identity, nodesByIdentity.has(stored.identity) ? undefined : stored);
    }
    const values = writes.map(({ text }) => parseJson(text));
    const matches: [JsonNode, StoredNode][] = [];
    const changedNodes: JsonNode[] = [];
    for (const node of writes.flatMap(({ key }, index) => listNodes(key, values[index]))) {
      const address = this.#origins.get(node.key.name)?.get(formatAddress(node.key, node.location));
      const origin = this.#storedNodes.get(address ?? '');
      const isUnchanged = origin && isDeepStrictEqual(origin.object, node.object);
      const stored = isUnchanged ? origin : nodesByIdentity.get(node.identity ?? '');
      if (stored) matches.push([node, stored]);
      else changedNodes.push(node);
    }
    for (const [node, stored] of matches) {
      stored.isKept = true;
      for (const [name, value] of stored.unknownFields) {
        if (!Object.hasOwn(node.object, name)) Object.defineProperty(node.object, name, { value, enumerable: true });
      }
    }
    for (const stored of this.#storedNodes.values()) {
      if (stored.isKept || stored.unknownFields.length === 0) continue;
      const isIdentified = nodesByIdentity.get(stored.identity ?? '') === stored;
      // Two different identities declare two entities.
      const successors = isIdentified ? changedNodes.filter((node) => !node.identity) : changedNodes;
      if (successors.some((node) => maySucceed(node, stored))) throw createUndeclaredError(stored);
    }
    return values.map((value) => formatJson(value));
  }
}

/** Whether `node` can be a changed copy of `stored`: it has its location or one of its fields, and is no parent. */
function maySucceed(node: JsonNode, stored: StoredNode): boolean {
  if (node.key.name === stored.key.name && node.location.every((step, index) => step === stored.location[index])) {
    return node.location.length === stored.location.length;
  }
  return Object.keys(node.object).some((name) => Object.hasOwn(stored.object, name));
}

function createUndeclaredError({ key, location, unknownFields }: StoredNode): Error {
  const names = listNames(location).map(escapeName);
  const field = [...names, escapeName(unknownFields[0]?.[0] ?? '')].join('.');
  return new Error(
    `state "${key.name}": the stored field "${field}" is not in the schema, and the event changes its object. ` +
      `Add it to the schema, or declare removedFields: [${JSON.stringify(field)}] to drop it, or ` +
      `stableIdentity: [${JSON.stringify(names.join('.'))}] to keep it, with [FIELD] appended if a field identifies the object`,
  );
}

/** Lists the objects of a JSON value, parents first. */
function listNodes(key: StateKey<unknown>, json: unknown): JsonNode[] {
  const nodes: JsonNode[] = [];
  // A scope identifies an object for its children. An array element without an identity has none.
  const scopes = new Map<string, string | undefined>();
  visitObjects(json, [], (object, location) => {
    const nameIndex = location.findLastIndex((step) => typeof step === 'string');
    const parentScope = nameIndex < 0 ? '' : scopes.get(JSON.stringify(location.slice(0, nameIndex)));
    const steps = nameIndex < 0 ? [key.name, ...location] : location.slice(nameIndex);
    const names = listNames(location);
    const paths = key.stableIdentities.filter((path) => path.matchesNames(names));
    const path = paths.find((candidate) => candidate.identityField !== undefined) ?? paths[0];
    let ownScope: unknown[] | undefined = path || steps.length === 1 ? steps : undefined;
    if (path?.identityField !== undefined && path.identityField !== '@key') {
      const id = object[path.identityField] ?? null;
      const isAnyName = path.segments.at(-1)?.startsWith('*');
      const holder = nameIndex < 0 ? [key.baseName, location.length > 0 && key.name] : isAnyName || steps[0];
      ownScope = id === null ? undefined : [holder, path.text, id];
    }
    const scope = parentScope === undefined || ownScope === undefined ? undefined : parentScope + formatJson(ownScope);
    scopes.set(JSON.stringify(location), scope);
    nodes.push({ key, location, object, identity: path && scope });
  });
  return nodes;
}

function visitObjects(value: unknown, location: Location, visit: (object: JsonObject, location: Location) => void) {
  if (Array.isArray(value)) {
    for (const [index, item] of value.entries()) visitObjects(item, [...location, index], visit);
  } else if (isPlainObject(value)) {
    visit(value, location);
    for (const [name, member] of Object.entries(value)) visitObjects(member, [...location, name], visit);
  }
}

function listNames(location: Location): string[] {
  return location.filter((step) => typeof step === 'string');
}

function formatAddress(key: StateKey<unknown>, location: Location): string {
  return JSON.stringify([key.name, ...location]);
}
