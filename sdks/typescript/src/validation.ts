import type { z } from 'zod';

/** Returns the data of a Zod result, or throws an error that names each invalid field after `path`. */
export function requireValid<T>(result: z.ZodSafeParseResult<T>, path: string): T {
  if (result.success) return result.data;
  const issues = result.error.issues.slice(0, 10);
  const lines = issues.map((issue) => `${[path, ...issue.path.map(String)].join('.')}: ${issue.message}`);
  throw new TypeError(lines.join('\n'), { cause: result.error });
}

/** UTF-8 has no unpaired surrogate, so two different names could otherwise become one. */
export function requireName(name: string, path: string): string {
  if (typeof name !== 'string' || !name.isWellFormed()) {
    throw new TypeError(`${path}: expected a string without an unpaired surrogate, actual ${String(name)}`);
  }
  return name;
}

export function requireInteger(value: number, path: string, minimum: number, maximum = 2 ** 31 - 1): number {
  if (!Number.isInteger(value) || value < minimum || value > maximum) {
    throw new RangeError(`${path}: expected an integer from ${minimum} to ${maximum}, actual ${value}`);
  }
  return value;
}

/** Returns epoch milliseconds. */
export function requireDate(date: Date, path: string): number {
  const timeMs = date?.getTime?.();
  if (!Number.isFinite(timeMs)) throw new TypeError(`${path}: expected a valid Date, actual ${date}`);
  return timeMs;
}

/** The compiler misses a misspelled property in a spread, and JavaScript has no compiler. */
export function rejectUnknownProperties(object: object, knownNames: readonly string[], path: string): void {
  for (const name of Object.keys(object)) {
    if (!knownNames.includes(name)) {
      throw new TypeError(`${path}.${name}: unknown property, expected one of ${knownNames.join(', ')}`);
    }
  }
}

/** Returns the value that `choices` has for `name`. */
export function selectChoice<T>(choices: Record<string, T>, name: string, path: string): T {
  if (!Object.hasOwn(choices, name)) {
    throw new TypeError(`${path}: expected one of ${Object.keys(choices).join(', ')}, actual ${name}`);
  }
  return choices[name] as T;
}
