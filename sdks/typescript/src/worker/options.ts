import { parseArgs } from 'node:util';
import type { ConnectionOptions } from '../endpoints.ts';

export interface WorkerOptions extends ConnectionOptions {
  /** Fails an event that takes longer. Default: 30 s. */
  eventTimeoutMs?: number | undefined;
  /** Evicts the cached state of an idle host. Default: 5 minutes. */
  idleTimeoutMs?: number | undefined;
  /** Bounds all cached state. Default: 256 MiB. */
  memoryBudgetBytes?: number | undefined;
  /** `HOST:PORT` of the health checks. Default: no port. */
  healthListen?: string | undefined;
  /** Identifies the code, as a commit's hash does. Default: a hash of the source files of the main script's package. */
  buildId?: string | undefined;
}

export const USAGE = `Options:
  --nodes URL,...            Nodes to connect to. The worker discovers the others.
  --token-file FILE          A token with the scope worker.
  --ca-file FILE             PEM certificates to trust for https. Default: those of Node.js.
  --event-timeout TIME       Fails an event that takes longer. Default: 30s.
  --idle-timeout TIME        Evicts the cached state of an idle host. Default: 5m.
  --memory-budget SIZE       Bounds the cached state of all hosts. Default: 256MiB.
  --health-listen HOST:PORT  Serves /health/live and /health/ready.
  --build-id TEXT            Identifies the code. Default: a hash of the package's source files.`;

const TIME_UNITS = { ms: 1, s: 1000, m: 60_000, h: 3_600_000 };
const SIZE_UNITS = { B: 1, KiB: 2 ** 10, MiB: 2 ** 20, GiB: 2 ** 30 };

/** Parses the options that `surety worker` also has, and `--build-id`. */
export function parseWorkerOptions(args: readonly string[]): WorkerOptions {
  const text = { type: 'string' } as const;
  const { values } = parseArgs({
    args: [...args],
    options: {
      nodes: text,
      'token-file': text,
      'ca-file': text,
      'event-timeout': text,
      'idle-timeout': text,
      'memory-budget': text,
      'health-listen': text,
      'build-id': text,
    },
  });
  if (!values.nodes || !values['token-file']) throw new TypeError('--nodes and --token-file are required');
  return {
    nodes: values.nodes.split(','),
    tokenFile: values['token-file'],
    caFile: values['ca-file'],
    eventTimeoutMs: parseQuantity(values['event-timeout'], TIME_UNITS, '--event-timeout'),
    idleTimeoutMs: parseQuantity(values['idle-timeout'], TIME_UNITS, '--idle-timeout'),
    memoryBudgetBytes: parseQuantity(values['memory-budget'], SIZE_UNITS, '--memory-budget'),
    healthListen: values['health-listen'],
    buildId: values['build-id'],
  };
}

function parseQuantity(text: string | undefined, units: Record<string, number>, option: string): number | undefined {
  if (text === undefined) return undefined;
  const [, digits, unit = ''] = /^(\d+)(\D+)$/.exec(text) ?? [];
  if (!Object.hasOwn(units, unit)) {
    throw new TypeError(`${option}: expected an integer and one of ${Object.keys(units).join(', ')}, actual "${text}"`);
  }
  return Number(digits) * (units[unit] as number);
}
