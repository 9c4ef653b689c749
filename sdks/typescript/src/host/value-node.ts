/** A state value as the running code writes it, with the objects behind it and the stored fields that it lacks. */

import type { z } from 'zod';
import { isPlainObject, JsonNumber, normalizeNumber } from '../json.ts';

type JsonObject = Record<string, unknown>;
type Schema = z.core.$ZodType;

const TIME_FRACTION = /(?<=T\d\d:\d\d:\d\d)\.\d*0(?!\d)/g;

/** A part of a value. */
export class ValueNode {
  readonly json: unknown;
  readonly value: unknown;
  readonly parent: ValueNode | undefined;
  /** Undefined for a scalar, an array, and where a codec hides the object. */
  readonly instance: object | undefined;
  /** Equal for the objects of one schema. Undefined inside a union. */
  readonly schema: Schema | undefined;
  readonly isSet: boolean;
  /** Whether the members are entries that the code can see. */
  isMap: boolean;
  readonly members = new Map<string, ValueNode>();
  readonly elements: ValueNode[] = [];
  /** `alignNode` sets the next three. This is the object that the node was decoded from. */
  storedJson: JsonObject = {};
  readonly unknownFields = new Map<string, unknown>();
  /** Stored elements and entries that reading has changed, merged or dropped. */
  readonly lostChildren: ValueNode[] = [];
  #content: string | undefined;

  /**
   * @param json what `schema` writes for `value`
   * @param originals for each object that is a decoded copy, its original
   */
  constructor(json: unknown, value: unknown, schema?: Schema, originals?: WeakMap<object, object>, parent?: ValueNode) {
    this.json = json;
    this.value = value;
    this.parent = parent;
    const isObject = isPlainObject(json) && typeof value === 'object' && value !== null;
    this.instance = isObject ? (originals?.get(value) ?? value) : undefined;
    this.schema = typeof json === 'object' ? unwrapSchema(schema) : undefined;
    const definition = (this.schema as z.core.$ZodTypes | undefined)?._zod.def;
    this.isSet = value instanceof Set;
    // A record with an enum of keys refuses or ignores other keys, as an object does.
    const isRecord = definition?.type === 'record' && !definition.keyType._zod.values;
    this.isMap = isPlainObject(json) && (isRecord || value instanceof Map);
    if (isPlainObject(json)) {
      const names = Object.keys(json);
      const entries = value instanceof Map && value.size === names.length ? [...value.values()] : [];
      for (const [index, name] of names.entries()) {
        const member = value instanceof Map ? (value.get(name) ?? entries[index]) : (value as JsonObject)?.[name];
        const shape = definition?.type === 'object' ? definition.shape : {};
        const memberSchema = isRecord ? definition.valueType : Object.hasOwn(shape, name) ? shape[name] : undefined;
        this.members.set(name, new ValueNode(json[name], member, memberSchema, originals, this));
      }
    } else if (Array.isArray(json)) {
      const items = Array.isArray(value) || value instanceof Set || value instanceof Map ? [...value] : [];
      const elementSchema = definition?.type === 'array' ? definition.element : undefined;
      for (const [index, element] of json.entries()) {
        const item = items.length === json.length ? items[index] : undefined;
        this.elements.push(new ValueNode(element, item, elementSchema, originals, this));
      }
    }
  }

  get isObject(): boolean {
    return isPlainObject(this.json) && !this.isMap;
  }

  get isContainer(): boolean {
    return isContainer(this.json);
  }

  /** Equal for equal nodes, in any order of a set's elements. */
  get content(): string {
    if (this.#content !== undefined) return this.#content;
    if (Array.isArray(this.json)) {
      const contents = this.elements.map((element) => element.content);
      this.#content = `[${this.isSet ? contents.sort() : contents}]`;
    } else if (isPlainObject(this.json)) {
      this.#content = `{${[...this.members].map(([name, member]) => JSON.stringify(name) + member.content).sort()}}`;
    } else {
      this.#content = normalizeScalar(this.json);
    }
    return this.#content;
  }

  getIdentity(field: string): string | undefined {
    const member = this.members.get(field);
    return member?.json === null ? undefined : member?.content;
  }

  getChildren(): ValueNode[] {
    return this.members.size > 0 ? [...this.members.values()] : this.elements;
  }

  /** Whether this node or one below it, even a lost one, passes `test`. */
  containsNode(test: (node: ValueNode) => boolean): boolean {
    return test(this) || [...this.getChildren(), ...this.lostChildren].some((child) => child.containsNode(test));
  }

  containsUnknownFields(): boolean {
    return this.containsNode((node) => node.unknownFields.size > 0);
  }
}

/** Adds the unknown fields of `stored` to `known`, which was decoded from it. */
export function alignNode(stored: unknown, known: ValueNode): void {
  if (Array.isArray(stored) && Array.isArray(known.json)) {
    alignChildren(stored, known.elements, known);
  } else if (isPlainObject(stored) && isPlainObject(known.json)) {
    known.storedJson = stored;
    const otherEntries: unknown[] = [];
    for (const [name, value] of Object.entries(stored)) {
      const member = known.members.get(name);
      if (member) alignNode(value, member);
      // The schema spells its key differently.
      else if (known.isMap) otherEntries.push(value);
      else known.unknownFields.set(name, value);
    }
    if (otherEntries.length === 0) return;
    const nodes = [...known.members].filter(([name]) => !Object.hasOwn(stored, name)).map(([, node]) => node);
    alignChildren(otherEntries, nodes, known);
  }
}

/** A schema can reorder or filter the elements, so their known fields identify them. */
function alignChildren(stored: unknown[], nodes: ValueNode[], parent: ValueNode): void {
  if (!stored.some(isContainer)) return;
  for (const [elements, candidates] of areCompatible(stored, nodes)
    ? [[stored, nodes] as const]
    : groupByScalars(stored, nodes)) {
    if ((elements.length === 1 && candidates.length === 1) || areCompatible(elements, candidates)) {
      for (const [index, node] of candidates.entries()) alignNode(elements[index], node);
      continue;
    }
    const matches = elements.map((element) => candidates.filter((node) => isCompatible(element, node)));
    for (const [index, [node, otherNode]] of matches.entries()) {
      if (node && !otherNode && matches.filter((found) => found.includes(node)).length === 1) {
        alignNode(elements[index], node);
      } else {
        parent.lostChildren.push(...projectNode(elements[index], candidates.length > 0 ? candidates : nodes, parent));
      }
    }
  }
}

/** Groups both sides by the scalar fields whose spelling the schema keeps. */
function groupByScalars(stored: unknown[], nodes: ValueNode[]): [unknown[], ValueNode[]][] {
  const storedScalars = stored.map((element) => collectScalars(element, '', new Map()));
  const knownScalars = nodes.map((node) => collectScalars(node.json, '', new Map()));
  const paths = [...new Set(knownScalars.flatMap((scalars) => [...scalars.keys()]))].filter((path) => {
    const storedValues = new Set(storedScalars.map((scalars) => scalars.get(path)));
    const knownValues = new Set(knownScalars.map((scalars) => scalars.get(path)));
    // A default can replace an absent field.
    const hasDefault = storedValues.has(undefined) && !knownValues.has(undefined);
    return !hasDefault && [...knownValues].every((value) => storedValues.has(value));
  });
  const groups = new Map<string, [unknown[], ValueNode[]]>();
  const getGroup = (scalars: Map<string, string>) => {
    const groupKey = paths.map((path) => scalars.get(path)).join();
    const group = groups.get(groupKey) ?? [[], []];
    groups.set(groupKey, group);
    return group;
  };
  for (const [index, scalars] of storedScalars.entries()) getGroup(scalars)[0].push(stored[index]);
  for (const [index, scalars] of knownScalars.entries()) getGroup(scalars)[1].push(nodes[index] as ValueNode);
  return [...groups.values()];
}

function collectScalars(json: unknown, path: string, scalars: Map<string, string>): Map<string, string> {
  if (isPlainObject(json)) {
    for (const [name, member] of Object.entries(json)) collectScalars(member, path + JSON.stringify(name), scalars);
  } else if (!Array.isArray(json)) {
    scalars.set(path, normalizeSpelling(json));
  }
  return scalars;
}

function areCompatible(stored: unknown[], nodes: ValueNode[]): boolean {
  return stored.length === nodes.length && nodes.every((node, index) => isCompatible(stored[index], node));
}

/** Whether the fields that both have are equal. */
function isCompatible(stored: unknown, known: ValueNode): boolean {
  if (isPlainObject(stored) && isPlainObject(known.json)) {
    return Object.entries(stored).every(([name, value]) => {
      const member = known.members.get(name);
      return member ? isCompatible(value, member) : !known.isMap;
    });
  }
  if (Array.isArray(stored)) return Array.isArray(known.json) && areCompatible(stored, known.elements);
  return !isContainer(stored) && !known.isContainer && normalizeSpelling(stored) === normalizeSpelling(known.json);
}

/** For JSON without a decoded value: a field is unknown if the most similar of `nodes` lacks it. */
function projectNode(stored: unknown, nodes: ValueNode[], parent: ValueNode): ValueNode[] {
  const samples = nodes.filter((node) => node.isContainer && Array.isArray(node.json) === Array.isArray(stored));
  if (!samples[0] || !isContainer(stored)) return [];
  const lost = new ValueNode(Array.isArray(stored) ? [] : {}, undefined, undefined, undefined, parent);
  const entries = Object.entries(stored as JsonObject);
  if (!samples[0].isObject) {
    const children = samples.flatMap((sample) => sample.getChildren());
    lost.isMap = samples[0].isMap;
    for (const [, item] of entries) lost.lostChildren.push(...projectNode(item, children, lost));
    return [lost];
  }
  const countNames = (node: ValueNode) => entries.filter(([name]) => node.members.has(name)).length;
  const sample = samples.reduce((best, node) => (countNames(node) > countNames(best) ? node : best));
  for (const [name, value] of entries) {
    if (!sample.members.has(name)) lost.unknownFields.set(name, value);
    else if (isContainer(value)) {
      const members = samples.flatMap((node) => node.members.get(name) ?? []);
      for (const member of projectNode(value, members, lost)) lost.members.set(name, member);
    }
  }
  return [lost];
}

/** Returns the schema of the JSON, without modifiers such as `optional`. */
function unwrapSchema(schema: Schema | undefined): Schema | undefined {
  const definition = (schema as z.core.$ZodTypes | undefined)?._zod.def;
  if (definition?.type === 'lazy') return unwrapSchema((schema as z.core.$ZodLazy)._zod.innerType);
  if (definition?.type === 'pipe') {
    return unwrapSchema(definition.in._zod.def.type === 'transform' ? definition.out : definition.in);
  }
  return definition && 'innerType' in definition ? unwrapSchema(definition.innerType) : schema;
}

function isContainer(json: unknown): boolean {
  return typeof json === 'object' && json !== null && !(json instanceof JsonNumber);
}

function normalizeScalar(json: unknown): string {
  return typeof json === 'string' ? JSON.stringify(json) : (normalizeNumber(String(json)) ?? String(json));
}

/** The SDKs write a time with different numbers of trailing zeros. */
function normalizeSpelling(json: unknown): string {
  return normalizeScalar(json).replace(TIME_FRACTION, (fraction) => fraction.replace(/\.?0+$/, ''));
}
