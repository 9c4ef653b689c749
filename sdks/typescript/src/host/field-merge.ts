/**
 * Decides the fate of each unknown field in the values that one call changes: it is kept, dropped, or the call fails.
 * sdks/value-cases.json has the cases that every SDK must decide alike.
 */

import { isPlainObject } from '../json.ts';
import type { Location } from './location.ts';
import { groupBy, haveSameType, type LocatedNode, type Successor, Successors } from './successors.ts';
import type { ValueNode } from './value-node.ts';

interface OwnedNode extends LocatedNode {
  /** The nearest written object around it. */
  owner: ValueNode | undefined;
}

export interface KeptField {
  name: string;
  source: ValueNode;
  target: ValueNode;
  location: Location;
}

/** `mergeValue` pairs the objects at equal positions. `finishMerge` pairs removed and added ones, across keys. */
export class FieldMerge {
  readonly keptFields: KeptField[] = [];
  readonly #isMigration: boolean;
  /** By instance. */
  readonly #readObjects = new Map<object | undefined, LocatedNode>();
  readonly #pairedNodes = new Set<ValueNode>();
  readonly #removed: OwnedNode[] = [];
  #added: OwnedNode[] = [];
  readonly #successors: Successor[] = [];

  constructor(isMigration: boolean) {
    this.#isMigration = isMigration;
  }

  /** The code can pass the objects in it on, to any position of any key. */
  addReadValue(node: ValueNode, location: Location): void {
    if (node.isObject && node.instance) this.#readObjects.set(node.instance, { node, location });
    for (const [child, childLocation] of location.listChildren(node)) this.addReadValue(child, childLocation);
  }

  /** An undefined node is an absent value. */
  mergeValue(known: ValueNode | undefined, written: ValueNode | undefined, root: Location): void {
    this.#mergeNode(known, written, root, undefined);
    // A migration can convert an object to a scalar, a map or a list.
    const hasSameKind = known?.content[0] === written?.content[0];
    if (this.#isMigration && written && !hasSameKind && !written.containsNode((node) => node.isObject)) {
      this.#successors.push({ node: written, location: root });
    }
  }

  finishMerge(): void {
    let unpaired: OwnedNode[] = [];
    while (this.#removed.length > 0 || this.#added.length > 0) {
      unpaired = unpaired.concat(this.#pairByIdentity());
      if (this.#removed.length > 0) continue;
      for (const { node, location } of this.#added.splice(0)) {
        this.#successors.push({ node, location });
        for (const [child, at] of location.listChildren(node)) this.#mergeNode(undefined, child, at, node);
      }
    }
    const successors = new Successors(this.#successors);
    for (const removed of unpaired) this.#checkRemoval(removed, removed.location.path, successors);
  }

  #mergeNode(
    known: ValueNode | undefined,
    written: ValueNode | undefined,
    location: Location,
    owner?: ValueNode,
  ): void {
    const source = written && this.#findSource(written);
    if (written && source && source.node !== known) {
      this.#replaceNode(known, undefined, location, owner);
      this.#mergeObject(source.node, written, source.location);
    } else if (!known || !written) {
      this.#replaceNode(known, written, location, owner);
    } else if (known.isObject && isPlainObject(written.json)) {
      const field = location.findIdentityField(known);
      if (field !== undefined && known.getIdentity(field) !== written.getIdentity(field)) {
        this.#replaceNode(known, written, location, owner);
      } else {
        this.#mergeObject(known, written, location);
      }
    } else if (known.isMap && isPlainObject(written.json)) {
      this.#mergeMembers(known, written, location, owner);
    } else if (Array.isArray(known.json) && Array.isArray(written.json)) {
      this.#mergeArray(known, written, location, owner);
    } else {
      this.#replaceNode(known, written, location, owner);
    }
  }

  /** Returns the object that the code has read and passed on as `written`, unchanged. */
  #findSource(written: ValueNode): LocatedNode | undefined {
    const source = this.#readObjects.get(written.instance);
    return source && source.node.content === written.content ? source : undefined;
  }

  #mergeObject(known: ValueNode, written: ValueNode, location: Location): void {
    this.#pairedNodes.add(known);
    const isIdentified = location.findIdentityField(known) !== undefined || location.isStable();
    const isEqual = known.content === written.content;
    // A new instance can describe another entity, even if all of its known fields are equal.
    const isPassedOn = isEqual && known.instance !== undefined && known.instance === written.instance;
    if (!isEqual) this.#successors.push({ node: written, location, replaced: known, isIdentified });
    for (const [name, value] of known.unknownFields) {
      const field = location.enterMember(known, name);
      if (field.isRemoved() || written.members.has(name)) continue;
      if (isIdentified || isPassedOn || field.isStable()) {
        this.keptFields.push({ name, source: known, target: written, location: field });
      } else if (value !== null) {
        throw field.createError('the event changes or replaces its object', location.path);
      }
    }
    this.#mergeMembers(known, written, location, written);
  }

  #mergeMembers(known: ValueNode, written: ValueNode, location: Location, owner?: ValueNode): void {
    refuseLostChildren(known, location);
    for (const name of new Set([...known.members.keys(), ...written.members.keys()])) {
      const [knownMember, writtenMember] = [known.members.get(name), written.members.get(name)];
      if (knownMember?.isContainer || writtenMember?.isContainer) {
        this.#mergeNode(knownMember, writtenMember, location.enterMember(known, name), owner);
      }
    }
  }

  #mergeArray(known: ValueNode, written: ValueNode, arrayLocation: Location, owner?: ValueNode): void {
    refuseLostChildren(known, arrayLocation);
    const location = arrayLocation.enterElement();
    const pairs = pairElements(known, written, location);
    for (const element of written.elements) this.#mergeNode(pairs.get(element), element, location, owner);
    const paired = new Set(pairs.values());
    for (const element of known.elements) {
      if (!paired.has(element)) this.#replaceNode(element, undefined, location, owner);
    }
  }

  #replaceNode(
    known: ValueNode | undefined,
    written: ValueNode | undefined,
    location: Location,
    owner?: ValueNode,
  ): void {
    if (known?.isObject) {
      this.#removed.push({ node: known, location, owner });
    } else if (known) {
      for (const node of known.lostChildren)
        this.#removed.push({ node, location: location.enterLostChild(known), owner });
      for (const [child, at] of location.listChildren(known)) this.#replaceNode(child, undefined, at, owner);
    }
    if (written?.isObject) {
      this.#added.push({ node: written, location, owner });
    } else if (written) {
      if (written.isMap && this.#isMigration) this.#successors.push({ node: written, location });
      for (const [child, at] of location.listChildren(written)) this.#mergeNode(undefined, child, at, owner);
    }
  }

  /** Merges each removed object with the only added one of its identity, type and owner. Returns the others. */
  #pairByIdentity(): OwnedNode[] {
    const unpaired: OwnedNode[] = [];
    const takenNodes = new Set<ValueNode>();
    const addedByOwner = groupBy(this.#added, ({ owner }) => owner);
    for (const [owner, removed] of groupBy(this.#removed.splice(0), ({ owner }) => owner)) {
      for (const [field, objects] of groupBy(removed, ({ node, location }) => location.findIdentityField(node))) {
        const getIdentity = ({ node }: OwnedNode) => (field === undefined ? undefined : node.getIdentity(field));
        const sources = groupBy(objects, getIdentity);
        const targets = groupBy(addedByOwner.get(owner) ?? [], getIdentity);
        for (const source of objects) {
          const selectObjects = (groups: typeof sources) =>
            (field === undefined ? [] : (groups.get(getIdentity(source)) ?? [])).filter(
              (other) => this.#isMigration || haveSameType(source, other),
            );
          const [target, otherTarget] = selectObjects(targets);
          if (target && !otherTarget && selectObjects(sources).length === 1 && !takenNodes.has(target.node)) {
            takenNodes.add(target.node);
            this.#mergeObject(source.node, target.node, source.location);
          } else {
            unpaired.push(source);
          }
        }
      }
    }
    this.#added = this.#added.filter(({ node }) => !takenNodes.has(node));
    return unpaired;
  }

  /** The entity of `removed` is gone, but the code can have set an object in it, or a copy of that, elsewhere. */
  #checkCarriedObjects(removed: LocatedNode, successors: Successors): void {
    for (const [node, location] of removed.location.listChildren(removed.node)) {
      const field = node.isObject ? location.findIdentityField(node) : undefined;
      const hasCopy = field !== undefined && successors.containsAddedIdentity({ node, location }, field);
      if (hasCopy || (!this.#pairedNodes.has(node) && successors.containsInstance(node))) {
        refuseFields(node, location, 'the event changes its object and moves it to another entity');
      }
      this.#checkCarriedObjects({ node, location }, successors);
    }
  }

  /** Throws if a removed object with an unknown field may live on in another object. */
  #checkRemoval(removed: LocatedNode, outerPath: string, successors: Successors): void {
    const { node, location } = removed;
    if (!node.containsUnknownFields()) return;
    // A migration can convert every name and every identity.
    const field = this.#isMigration ? undefined : location.findIdentityField(node);
    const isOtherEntity =
      field === undefined
        ? this.#pairedNodes.has(node) || (!this.#isMigration && location.isIdentifiedByKey())
        : !successors.mayContainIdentity(removed, field);
    if (isOtherEntity) {
      this.#checkCarriedObjects(removed, successors);
      return;
    }
    if (
      field !== undefined ||
      (this.#isMigration ? this.#successors.length > 0 : successors.mayContainObject(removed))
    ) {
      refuseFields(node, location, 'the event removes its object and adds or changes another', outerPath);
    }
    for (const child of node.lostChildren) {
      this.#checkRemoval({ node: child, location: location.enterLostChild(node) }, outerPath, successors);
    }
    for (const [child, at] of location.listChildren(node)) {
      this.#checkRemoval({ node: child, location: at }, outerPath, successors);
    }
  }
}

/** Returns the known element for each written one that is certain, or declared, to be it. */
function pairElements(known: ValueNode, written: ValueNode, location: Location): Map<ValueNode, ValueNode> {
  const pairs = new Map<ValueNode, ValueNode>();
  const hasUnknownFields = known.containsUnknownFields();
  // Without an unknown field nothing can be misplaced, and an equal element succeeds no other.
  const byContent = new Map(hasUnknownFields ? [] : known.elements.map((element) => [element.content, element]));
  const indexes = new Map(known.elements.map((element, index) => [element.instance, index]));
  let hasShifted = written.elements.length < known.elements.length;
  for (const [index, element] of written.elements.entries()) {
    const originalIndex = element.instance && indexes.get(element.instance);
    const original = originalIndex === undefined ? byContent.get(element.content) : known.elements[originalIndex];
    if (original && (original.content === element.content || location.isStable())) pairs.set(element, original);
    hasShifted ||= originalIndex !== undefined && originalIndex !== index;
  }
  for (const [index, original] of hasUnknownFields && !known.isSet && !hasShifted ? known.elements.entries() : []) {
    const hasStableField = (name: string) => location.enterMember(original, name).hasStableIndex(1);
    if (location.hasStableIndex() || [...original.unknownFields.keys()].some(hasStableField)) {
      pairs.set(written.elements[index] as ValueNode, original);
    }
  }
  return pairs;
}

function refuseLostChildren(parent: ValueNode, location: Location): void {
  for (const child of parent.lostChildren) refuseLostNode(child, location.enterLostChild(parent));
}

function refuseLostNode(lost: ValueNode, location: Location): void {
  refuseFields(lost, location, 'reading the collection changes, reorders or merges its elements');
  refuseLostChildren(lost, location);
  for (const [child, childLocation] of location.listChildren(lost)) refuseLostNode(child, childLocation);
}

function refuseFields(known: ValueNode, location: Location, reason: string, objectPath?: string): void {
  for (const [name, value] of known.unknownFields) {
    const field = location.enterMember(known, name);
    if (value !== null && !field.isRemoved()) throw field.createError(reason, objectPath);
  }
}
