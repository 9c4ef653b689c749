// A small line chart of the last few minutes, with a zero baseline.

import { createElement } from './dom.js';

/** @typedef {{timeMs: number, value: number | null}} Point */

export const HISTORY_MS = 5 * 60_000;
const MIN_SCALE = 10;
const MIN_SPAN_MS = 20_000;

/** A longer time between two points is a gap, since nothing is known about it. */
const MAX_STEP_MS = 10_000;

/**
 * @param {object} chart
 * @param {string} chart.title
 * @param {Node | string} chart.current
 * @param {Point[]} chart.points
 * @param {Point[]} [chart.limits]
 * @param {(value: number) => string} chart.formatValue
 */
export function createChart({ title, current, points, limits = [], formatValue }) {
  const endMs = points.at(-1)?.timeMs ?? 0;
  const spanMs = Math.max(MIN_SPAN_MS, endMs - (points[0]?.timeMs ?? 0));
  const peak = Math.max(0, ...points.map((point) => point.value ?? 0));
  const top = Math.max(MIN_SCALE, peak, ...limits.map((point) => point.value ?? 0));
  const svg = createShape('svg', { viewBox: '0 0 100 100', preserveAspectRatio: 'none', 'aria-hidden': 'true' });
  /** @param {Point} point */
  const toPosition = (point) => ({
    x: 100 - (100 * (endMs - point.timeMs)) / spanMs,
    y: 100 - (95 * (point.value ?? 0)) / top,
  });
  for (const segment of splitAtGaps(points)) {
    const line = segment.map(toPosition);
    const baseline = line.map(({ x }) => ({ x, y: 100 })).reverse();
    svg.append(createPolyline('area', [...line, ...baseline]), createPolyline('line', line));
  }
  svg.append(...splitAtGaps(limits).map((segment) => createPolyline('limit', segment.map(toPosition))));
  return createElement(
    'figure',
    '',
    createElement('figcaption', 'muted small', title, createElement('div', 'figure', current)),
    svg,
    createElement(
      'div',
      'muted small',
      `peak ${points.some((point) => point.value !== null) ? formatValue(peak) : 'unknown'}`,
    ),
  );
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 120) {
    return `${seconds.toFixed(0)} s`;
  }
  return seconds < 7200 ? `${(seconds / 60).toFixed(0)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {Point[]} points */
function splitAtGaps(points) {
  /** @type {Point[][]} */
  const segments = [[]];
  for (const point of points) {
    const previous = segments.at(-1)?.at(-1) ?? point;
    if (point.value === null || point.timeMs - previous.timeMs > MAX_STEP_MS) {
      segments.push([]);
    }
    if (point.value !== null) {
      segments.at(-1)?.push(point);
    }
  }
  return segments.filter((segment) => segment.length > 0);
}

/**
 * @param {string} className
 * @param {{x: number, y: number}[]} positions
 */
function createPolyline(className, positions) {
  const points = positions.map(({ x, y }) => `${x.toFixed(2)},${y.toFixed(2)}`).join(' ');
  return createShape('polyline', { class: className, points });
}

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 */
function createShape(tag, attributes) {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) {
    shape.setAttribute(name, value);
  }
  return shape;
}
