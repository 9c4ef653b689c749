import { escapeName, type FieldPath } from '../field-path.ts';
import type { ValueNode } from './value-node.ts';

const KEY_IDENTITY = '@key';

export interface Declarations {
  name: string;
  baseName: string;
  removedFields: readonly FieldPath[];
  stableIdentities: readonly FieldPath[];
  /** Whether release 0.3.0 stored the value for a lower version. */
  isOutdated?: boolean;
}

/** A position in one state value, and what its key declares for it. */
export class Location {
  /** The declaration that selects it, with `*` for a map key. */
  readonly path: string;
  readonly #key: Declarations;
  /** The JSON names that lead to it. */
  readonly #names: readonly string[];

  constructor(key: Declarations, names: readonly string[] = [], path = '') {
    this.#key = key;
    this.#names = names;
    this.path = path;
  }

  /** Equal for the positions that one schema covers. */
  get typePath(): string {
    return JSON.stringify(this.#key.baseName) + this.path;
  }

  enterMember(parent: ValueNode, name: string): Location {
    const segment = parent.isMap ? '*' : escapeName(name);
    return new Location(this.#key, [...this.#names, name], this.path ? `${this.path}.${segment}` : segment);
  }

  enterElement(): Location {
    return new Location(this.#key, this.#names, `${this.path}[]`);
  }

  enterLostChild(parent: ValueNode): Location {
    return parent.isMap ? this.enterMember(parent, '*') : this.enterElement();
  }

  /** Lists the children of `node`, which is here, that can have objects in them. */
  listChildren(node: ValueNode): [ValueNode, Location][] {
    const children: [ValueNode, Location][] = [];
    for (const [name, member] of node.members) {
      if (member.isContainer) children.push([member, this.enterMember(node, name)]);
    }
    for (const element of node.elements) if (element.isContainer) children.push([element, this.enterElement()]);
    return children;
  }

  /** Whether the unknown field here is dropped. Release 0.3.0 let a higher version drop any. */
  isRemoved(): boolean {
    const { removedFields, stableIdentities, isOutdated = false } = this.#key;
    const names = this.#names;
    return (
      removedFields.some((path) => path.matchesNames(names)) ||
      (isOutdated &&
        !stableIdentities.some((path) => path.matchesNames(names.slice(0, -1)) || path.matchesNames(names)))
    );
  }

  /** Whether an object that replaces the one here describes the same entity. */
  isStable(): boolean {
    return this.isIdentifiedByKey() || this.#listIdentities().some((path) => path.identityField === undefined);
  }

  /** Whether an index identifies the element that is `stepCount` names above this position. */
  hasStableIndex(stepCount = 0): boolean {
    return this.#listIdentities().some((path) => path.identityField === undefined && path.namesElements(stepCount));
  }

  /** Whether an object under another state key or map key is another entity. */
  isIdentifiedByKey(): boolean {
    return !this.path.endsWith('[]') && this.#listIdentities().some((path) => path.identityField === KEY_IDENTITY);
  }

  /** Returns the declared identity field of the object `node`, unless that has no value. */
  findIdentityField(node: ValueNode): string | undefined {
    const names = this.#listIdentities().map((path) => path.identityField);
    return names.find((name) => name !== undefined && node.getIdentity(name) !== undefined);
  }

  /**
   * Creates the failure for the unknown field here.
   *
   * @param objectPath where an identity could keep that field
   */
  createError(reason: string, objectPath?: string, cause?: unknown): Error {
    let message =
      `state "${this.#key.name}": the stored field "${this.#names.map(escapeName).join('.')}" is not in the schema, ` +
      `and ${reason}. Add it to the schema, or declare removedFields: ${JSON.stringify([this.path])} to drop it`;
    if (objectPath !== undefined) {
      const condition = objectPath.endsWith('[]')
        ? 'the list is only edited in place and appended to'
        : 'that object always describes the same entity';
      message +=
        `. To keep it, declare stableIdentity: ${JSON.stringify([`${objectPath.replace(/\[\]$/, '')}[FIELD]`])} ` +
        `if FIELD identifies the object, or stableIdentity: ${JSON.stringify([objectPath])} if ${condition}`;
    }
    return new Error(message, cause === undefined ? undefined : { cause });
  }

  #listIdentities(): FieldPath[] {
    return this.#key.stableIdentities.filter((path) => path.matchesNames(this.#names));
  }
}
