/** The router between the hosts. It drops packets silently, so a sender sees only timeouts. */
import { writeFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { runCommand, startCommand, waitForExit, waitUntil } from './commands.ts';

const RELAY_INTERFACE = 'relay0';
const RELAY_TABLE = 100;

export type Direction = [sourceAddress: string, destinationAddress: string];
type Action = () => Promise<unknown>;

export async function configureRouter(): Promise<void> {
  const interfaceCount = JSON.parse(await runCommand('ip -json link show up')).filter(
    (link: { ifname?: string }) => link.ifname,
  ).length;
  if (interfaceCount > 0) throw new Error(`active interfaces: expected 0, actual ${interfaceCount}. Use run.sh`);
  writeFileSync('/proc/sys/net/ipv4/ip_forward', '1');
  await runCommand('ip link set lo up');
  await runCommand('ip route add blackhole default');
}

function formatSelector([source, destination]: Direction): string {
  return `from ${source} to ${destination}`;
}

async function applyRules(rules: string[], action: Action): Promise<void> {
  for (const rule of rules) await runCommand(`ip rule add ${rule}`);
  try {
    await action();
  } finally {
    for (const rule of rules) await runCommand(`ip rule delete ${rule}`);
  }
}

/** Drops every packet in `directions` while `action` runs. */
export function dropPackets(directions: Direction[], action: Action): Promise<void> {
  const rules = directions.map((direction) => `priority 10 ${formatSelector(direction)} blackhole`);
  return applyRules(rules, action);
}

/** Delays every packet in `directions` by `delayMs` while `action` runs. Open connections are kept. */
export async function delayPackets(directions: Direction[], delayMs: number, action: Action): Promise<void> {
  const relay = startCommand(`python3 delay_relay.py ${RELAY_INTERFACE} ${delayMs}`, 'hosts.log');
  try {
    await waitUntil(`creation of ${RELAY_INTERFACE}`, 5000, () =>
      runCommand(`ip link set ${RELAY_INTERFACE} up txqueuelen 10000`).then(
        () => true,
        () => false,
      ),
    );
    await runCommand(`ip route add default dev ${RELAY_INTERFACE} table ${RELAY_TABLE}`);
    const rules = directions.map((direction) => `priority 30 ${formatSelector(direction)} table ${RELAY_TABLE}`);
    await applyRules([`priority 20 iif ${RELAY_INTERFACE} table main`, ...rules], action);
    await sleep(delayMs);
  } finally {
    relay.kill();
    await waitForExit(relay);
  }
}
