/** JSON text to values and back, without rounding a number. */

const NUMBER = /^(-?)(0|[1-9]\d*)(?:\.(\d+))?(?:[eE]([+-]?\d+))?$/;
/** A double holds every number of up to 15 digits, unless its exponent is large. */
const MAY_BE_INEXACT = /(?:^|[:,[])\s*-?(?:[\d.]{16}|[\d.]+[eE])/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
/** Below ES2022, the constructor initializes a WeakMap, in the forms of tsc, esbuild, Babel and SWC. */
const PRIVATE_FIELD_USE =
  /this\.#[\w$]+(?![\w$(])|\b_[\w$]+\.set\(this,|(?:__privateAdd|_classPrivateFieldInitSpec|_class_private_field_init)\(this,\s*[\w$]+,/;
const MAX_DEPTH = 256;

/** A JSON number that is neither a `bigint` nor a value of a `number`, such as 1234567890123456.78. */
export class JsonNumber {
  readonly text: string;

  constructor(text: string) {
    if (!NUMBER.test(text)) throw new TypeError(`text: expected a JSON number, actual "${text}"`);
    this.text = text;
  }

  toString(): string {
    return this.text;
  }

  valueOf(): never {
    throw new TypeError(`${this.text} would be rounded as a number. Read it with the schema decimal`);
  }

  toJSON(): never {
    throw new TypeError(`JSON.stringify cannot write ${this.text} exactly. Call formatJson`);
  }
}

/** Returns one spelling for each value, or undefined if `text` is not a JSON number. */
export function normalizeNumber(text: string): string | undefined {
  const [, sign, whole, fraction = '', exponent = '0'] = NUMBER.exec(text) ?? [];
  if (whole === undefined) return undefined;
  const digits = (whole + fraction).replace(/^0+/, '');
  const significand = digits.replace(/0+$/, '');
  const scale = BigInt(exponent) + BigInt(digits.length - significand.length - fraction.length);
  return significand === '' ? '0' : `${sign}${significand}e${scale}`;
}

/** Whether `value` is written as digits that arithmetic may have rounded, or cannot be written. */
function isUnwritable(value: number): boolean {
  const magnitude = Math.abs(value);
  return !(magnitude <= Number.MAX_SAFE_INTEGER || (magnitude >= 1e21 && magnitude < Infinity));
}

function parseNumber(text: string): number | bigint | JsonNumber {
  const value = Number(text);
  if (/^-?\d+$/.test(text)) return Number.isSafeInteger(value) ? value : BigInt(text);
  const isExact = !isUnwritable(value) && normalizeNumber(String(value)) === normalizeNumber(text);
  return isExact ? value : new JsonNumber(text);
}

/** Like `JSON.parse`, but an integer beyond 2^53 is a `bigint`, and any other inexact number a `JsonNumber`. */
export function parseJson(text: string): unknown {
  const value = JSON.parse(text);
  if (!MAY_BE_INEXACT.test(text)) return value;
  let hasInexactNumber = false;
  const quotedText = text.replace(STRING_OR_NUMBER, (token) => {
    if (token[0] === '"' || typeof parseNumber(token) === 'number') return token;
    hasInexactNumber = true;
    return `"${token}"`;
  });
  return hasInexactNumber ? restoreNumbers(value, JSON.parse(quotedText)) : value;
}

/** `quoted` is the same tree as `rounded`, but has each inexact number as a string. */
function restoreNumbers(rounded: unknown, quoted: unknown): unknown {
  if (typeof rounded === 'number' && typeof quoted === 'string') return parseNumber(quoted);
  if (typeof rounded === 'object' && rounded !== null) {
    const members = rounded as Record<string, unknown>;
    for (const name of Object.keys(members)) {
      members[name] = restoreNumbers(members[name], (quoted as Record<string, unknown>)[name]);
    }
  }
  return rounded;
}

export function isPlainObject(value: unknown): value is Record<string, unknown> {
  if (typeof value !== 'object' || value === null) return false;
  const prototype = Object.getPrototypeOf(value);
  // A test runner can run code in another realm, which has its own Object.prototype.
  return prototype === Object.prototype || prototype === null || Object.getPrototypeOf(prototype) === null;
}

/** Whether `JSON.stringify` writes `value` exactly, and `copy` is equal to it. */
export function isPlainCopy(value: unknown, copy: unknown, depth = 0): boolean {
  if (typeof value !== 'object' || value === null) {
    if (value !== copy) return false;
    if (typeof value === 'number') return !isUnwritable(value);
    return value === null || typeof value === 'string' || typeof value === 'boolean';
  }
  if (depth >= MAX_DEPTH) return false;
  if (Array.isArray(value)) {
    if (!Array.isArray(copy) || copy.length !== value.length) return false;
    for (let index = 0; index < value.length; index++) {
      if (!isPlainCopy(value[index], copy[index], depth + 1)) return false;
    }
    return true;
  }
  if (!isPlainObject(value) || !isPlainObject(copy)) return false;
  let fieldCount = 0;
  for (const name in value) {
    const member = value[name];
    if (member === undefined) continue;
    if (!isPlainCopy(member, copy[name], depth + 1)) return false;
    fieldCount++;
  }
  for (const name in copy) if (copy[name] !== undefined) fieldCount--;
  return fieldCount === 0;
}

/**
 * Like `JSON.stringify`, but writes a `bigint` and a `JsonNumber`, and throws for what that would lose.
 *
 * @param path names the value in an error
 */
export function formatJson(value: unknown, path = 'value'): string {
  return isPlainCopy(value, value) ? JSON.stringify(value) : formatValue(value, path, 0);
}

function formatValue(value: unknown, path: string, depth: number): string {
  if (typeof value === 'bigint' || value instanceof JsonNumber) return value.toString();
  if (typeof value === 'number' && isUnwritable(value)) {
    throw new TypeError(`${path}: expected a finite number within ±2^53, actual ${value}. Use a bigint`);
  }
  if (isPlainCopy(value, value, MAX_DEPTH)) return JSON.stringify(value);
  if (depth >= MAX_DEPTH) {
    throw new TypeError(`${path.slice(0, 100)}...: is cyclic, or nested more than ${MAX_DEPTH} deep`);
  }
  if (Array.isArray(value)) {
    return `[${Array.from(value, (item, index) => formatValue(item, `${path}[${index}]`, depth + 1)).join()}]`;
  }
  const type = Object.prototype.toString.call(value).slice(8, -1);
  const object = value as { toJSON?: () => unknown };
  if (type === 'Date' && Number.isNaN(Number(value))) throw new TypeError(`${path}: is an invalid Date`);
  if (typeof object?.toJSON === 'function') return formatValue(object.toJSON(), path, depth + 1);
  if (type !== 'Object') throw new TypeError(`${path}: expected a JSON value, actual a value of type ${type}`);
  if (hidesFields(Object.getPrototypeOf(object))) {
    throw new TypeError(`${path}: its class has private fields, which are not written. Give it a toJSON`);
  }
  const members = Object.entries(object)
    .filter(([, member]) => member !== undefined)
    .map(([name, member]) => `${JSON.stringify(name)}:${formatValue(member, `${path}.${name}`, depth + 1)}`);
  return `{${members.join()}}`;
}

/** Only the source of a class shows that it has private fields. */
export function hidesFields(prototype: object | null): boolean {
  if (prototype === null || Object.getPrototypeOf(prototype) === null) return false;
  return PRIVATE_FIELD_USE.test(String(prototype.constructor)) || hidesFields(Object.getPrototypeOf(prototype));
}

/** Decodes UTF-8 without copying `bytes` first. */
export function decodeText(bytes: Uint8Array): string {
  return (Buffer.isBuffer(bytes) ? bytes : Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length)).toString();
}
