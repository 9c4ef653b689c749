import type { Location } from './location.ts';
import type { ValueNode } from './value-node.ts';

export interface LocatedNode {
  node: ValueNode;
  location: Location;
}

/** A written object that is new, or that differs from the stored one at its position. */
export interface Successor extends LocatedNode {
  /** The stored object at its position. */
  replaced?: ValueNode;
  /** Whether a declaration says that it is the entity of `replaced`. */
  isIdentified?: boolean;
}

export function haveSameType(first: LocatedNode, second: LocatedNode): boolean {
  const hasSameSchema = first.node.schema !== undefined && first.node.schema === second.node.schema;
  return hasSameSchema || first.location.typePath === second.location.typePath;
}

export function groupBy<T, K>(items: readonly T[], getKey: (item: T) => K): Map<K, T[]> {
  const groups = new Map<K, T[]>();
  for (const item of items) {
    const key = getKey(item);
    const group = groups.get(key);
    if (group) group.push(item);
    else groups.set(key, [item]);
  }
  return groups;
}

/** The written objects in which a removed one may live on. */
export class Successors {
  readonly #successors: Successor[];
  readonly #instances: Set<object>;
  readonly #identified: Map<string, Successor[]>;
  readonly #unidentified: Successor[];
  readonly #byIdentity = new Map<string, Map<string | undefined, Successor[]>>();

  constructor(successors: Successor[]) {
    this.#successors = successors;
    this.#instances = new Set(successors.flatMap(({ node }) => node.instance ?? []));
    const identified = successors.filter((successor) => successor.isIdentified);
    this.#identified = groupBy(identified, ({ node }) => node.content);
    const byShape = groupBy(
      successors.filter((successor) => !successor.isIdentified),
      ({ node, location }) =>
        JSON.stringify([location.typePath, [...node.members.keys()].filter((name) => node.getIdentity(name))]),
    );
    // Two stand for all of a shape, because only one of them can be an ancestor of a removed object.
    this.#unidentified = [...byShape.values()].flatMap((group) => group.slice(0, 2));
  }

  containsInstance({ instance }: ValueNode): boolean {
    return instance !== undefined && this.#instances.has(instance);
  }

  mayContainObject(removed: LocatedNode): boolean {
    const names = [...removed.node.members.keys()];
    // The successor can have another schema, as when an open invoice becomes a paid one.
    return [...this.#unidentified, ...(this.#identified.get(removed.node.content) ?? [])].some(
      (successor) =>
        haveSameType(removed, successor) ||
        (names.some((name) => successor.node.members.has(name)) && isUnrelated(successor, removed.node)),
    );
  }

  /** Whether an object has the value of `removed` in `field`, or one of its type has none. */
  mayContainIdentity(removed: LocatedNode, field: string): boolean {
    const equal = this.#listByIdentity(removed.node, field);
    const anonymous = this.#unidentified.filter(({ node }) => node.getIdentity(field) === undefined);
    return (
      equal.some((successor) => isUnrelated(successor, removed.node)) ||
      [...equal, ...anonymous].some((successor) => haveSameType(removed, successor))
    );
  }

  /** Whether a new object of its type, without a stored counterpart, has the value of `removed` in `field`. */
  containsAddedIdentity(removed: LocatedNode, field: string): boolean {
    return this.#listByIdentity(removed.node, field).some(
      (successor) => !successor.replaced && haveSameType(removed, successor),
    );
  }

  #listByIdentity(removed: ValueNode, field: string): Successor[] {
    const byIdentity = this.#byIdentity.get(field) ?? groupBy(this.#successors, ({ node }) => node.getIdentity(field));
    this.#byIdentity.set(field, byIdentity);
    return byIdentity.get(removed.getIdentity(field)) ?? [];
  }
}

/** Whether `successor` is neither declared to be another entity, nor an object around `removed`. */
function isUnrelated(successor: Successor, removed: ValueNode): boolean {
  let ancestor = removed.parent;
  while (ancestor && ancestor !== successor.replaced) ancestor = ancestor.parent;
  return !successor.isIdentified && !ancestor;
}
