// Shows users' text so that it can neither hide nor reorder anything.

/** @param {string} text */
function escapeUnits(text) {
  return text.replace(/./gs, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, '0')}`);
}

/**
 * Replaces direction controls and other invisible characters with their JSON escapes.
 * @param {string} text
 */
export function escapeControls(text) {
  return text.replace(/(?![\n\t])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, escapeUnits);
}

/**
 * Also escapes whitespace other than one space between words, so that different names look different.
 * @param {string} name
 */
export function escapeName(name) {
  return name.replaceAll('\\', '\\\\').replace(/^ | $|(?<= ) |[^\S ]/g, escapeUnits);
}

/**
 * Tests for the blocks that Unicode reserves for scripts that run from right to left.
 * @param {string} text
 */
export function hasRightToLeftText(text) {
  return /[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufeff\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u.test(text);
}
