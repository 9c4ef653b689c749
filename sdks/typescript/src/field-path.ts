const NAME = String.raw`(?:[^.[\]*\\]|\\.)+`;
const SEGMENT = new RegExp(String.raw`(\*\*?|${NAME}|(?=\[))((?:\[\*?\])*)(?:\[(${NAME})\]$)?(?:$|\.(?=.))`, 'sy');

/** A declared path in a state value, in the syntax that all SDKs share. Arrays add no segment. */
export class FieldPath {
  readonly text: string;
  /** JSON names with their backslashes, or wildcards. */
  readonly segments: string[] = [];
  /** The name in a final `[FIELD]`. */
  readonly identityField: string | undefined;
  /** The indexes in `segments` of those that `[]` follows. -1 is the value itself. */
  readonly #arrayIndexes = new Set<number>();

  constructor(text: string) {
    this.text = text;
    for (SEGMENT.lastIndex = 0; SEGMENT.lastIndex < text.length;) {
      const match = SEGMENT.exec(text);
      if (!match) {
        throw new TypeError(`path: expected JSON names between dots, such as "items[].product", actual "${text}"`);
      }
      if (match[1]) this.segments.push(match[1]);
      if (match[2]) this.#arrayIndexes.add(this.segments.length - 1);
      if (match[3]) this.identityField = unescapeName(match[3]);
    }
  }

  /** Whether `[]` follows the segment that is `stepCount` before the last. */
  namesElements(stepCount: number): boolean {
    return this.#arrayIndexes.has(this.segments.length - 1 - stepCount);
  }

  /** Whether this path selects the member that `names` lead to from the value. */
  matchesNames(names: readonly string[], segmentIndex = 0, nameIndex = 0): boolean {
    const segment = this.segments[segmentIndex];
    const hasName = nameIndex < names.length;
    if (segment === undefined) return !hasName;
    if (segment === '**') {
      return (
        this.matchesNames(names, segmentIndex + 1, nameIndex) ||
        (hasName && this.matchesNames(names, segmentIndex, nameIndex + 1))
      );
    }
    return (
      hasName &&
      (segment === '*' || unescapeName(segment) === names[nameIndex]) &&
      this.matchesNames(names, segmentIndex + 1, nameIndex + 1)
    );
  }
}

export function escapeName(name: string): string {
  return name === '' ? '*' : name.replace(/[.:[\]*\\]/g, '\\$&');
}

function unescapeName(segment: string): string {
  return segment.replace(/\\(.)/gs, '$1');
}
