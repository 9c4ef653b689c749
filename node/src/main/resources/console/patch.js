// Updates the page in place, so that a refresh keeps the focus, the selection, scroll positions and clicks in progress.

/**
 * Gives `target` the children of `source`. A node is reused only for one with the same tag and data-key.
 * @param {Element} target
 * @param {Element} source loses the children that have no counterpart
 */
export function patchChildren(target, source) {
  /** @type {Map<string, ChildNode[]>} */
  const unusedNodes = new Map();
  for (const node of target.childNodes) {
    const nodes = unusedNodes.get(getKey(node)) ?? [];
    nodes.push(node);
    unusedNodes.set(getKey(node), nodes);
  }
  const children = [...source.childNodes].map((node) => {
    const existing = unusedNodes.get(getKey(node))?.shift();
    return existing ? patchNode(existing, node) : node;
  });
  for (const node of [...unusedNodes.values()].flat()) {
    node.remove();
  }
  let next = target.firstChild;
  for (const child of children) {
    if (child === next) {
      next = child.nextSibling;
    } else {
      target.insertBefore(child, next);
    }
  }
}

/** @param {Node} node */
function getKey(node) {
  return `${node.nodeName} ${node instanceof HTMLElement ? (node.dataset.key ?? '') : ''}`;
}

/**
 * @param {ChildNode} target
 * @param {ChildNode} source
 */
function patchNode(target, source) {
  if (target instanceof Element && source instanceof Element) {
    for (const name of new Set([...target.getAttributeNames(), ...source.getAttributeNames()])) {
      const value = source.getAttribute(name);
      if (value === null) {
        target.removeAttribute(name);
      } else if (value !== target.getAttribute(name)) {
        target.setAttribute(name, value);
      }
    }
    patchChildren(target, source);
  } else if (target.nodeValue !== source.nodeValue) {
    target.nodeValue = source.nodeValue;
  }
  return target;
}
