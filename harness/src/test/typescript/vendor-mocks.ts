import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { createInterface } from 'node:readline';
import { fileURLToPath } from 'node:url';

export const TOKEN = 'vendor-mock-token';

/** How far the Slack and GitHub mocks' lists lag, with a margin. */
export const LOOKUP_LAG_MS = 1_100;

const LAUNCHER = fileURLToPath(new URL('../../../../cli/target/surety/bin/surety', import.meta.url));

const WITHOUT_FAULTS = {
  requests_per_second: 0,
  outage: 'NONE',
  ambiguous_share: 0,
  endings: ['DROPPED'],
  declined_share: 0,
  latency_median_ms: 0,
  latency_p99_ms: 0,
};

export interface VendorMocks {
  /** Such as http://127.0.0.1:9001. Each mock is served under its name. */
  url: URL;
  /** Removes every fault of the provider, then applies the changes. */
  setBehavior(provider: string, changes?: Partial<typeof WITHOUT_FAULTS>): Promise<void>;
  stop(): Promise<void>;
}

/** Starts the vendor mocks on a free loopback port. */
export async function startVendorMocks(): Promise<VendorMocks> {
  const child = spawn(LAUNCHER, ['mock-providers', '--vendor', '--port', '0'], {
    stdio: ['ignore', 'pipe', 'inherit'],
  });
  await once(child, 'spawn');
  const exited = once(child, 'exit');
  for await (const line of createInterface({ input: child.stdout })) {
    const origin = line.match(/http:\/\/127\.0\.0\.1:\d+/)?.[0];
    if (origin !== undefined) {
      return {
        url: new URL(origin),
        async setBehavior(provider, changes = {}) {
          const body = JSON.stringify({ ...WITHOUT_FAULTS, ...changes });
          const response = await fetch(`${origin}/control/providers/${provider}`, { method: 'PUT', body });
          if (!response.ok) {
            throw new Error(`behavior of ${provider}: HTTP ${response.status} ${await response.text()}`);
          }
        },
        async stop() {
          child.kill();
          await exited;
        },
      };
    }
  }
  throw new Error('mock-providers exited before it printed its URL');
}
