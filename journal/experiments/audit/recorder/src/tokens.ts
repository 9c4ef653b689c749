/** Tokens that must not be able to append to the workload's streams. */
import { setTimeout as sleep } from 'node:timers/promises';
import type { Client } from './client.ts';

/** docs/guides/security.md: a node learns of a new or revoked token through replication. */
const REPLICATION_WAIT_MS = 1000;

export type RestrictedToken = { restriction: string; token: string };

export async function createRestrictedTokens(client: Client): Promise<RestrictedToken[]> {
  const namePrefix = `audit-${Date.now()}-`;
  const createToken = async (restriction: string, settings: object) => {
    const body = { name: namePrefix + restriction, ...settings };
    return { restriction, token: (await client.getDocument<{ token: string }>('/v1/tokens', body)).token };
  };
  const tokens = [
    await createToken('scope', { scopes: ['read'] }),
    await createToken('prefix', { scopes: ['append'], stream_prefix: 'other/' }),
    await createToken('revoked', { scopes: ['append'] }),
  ];
  const reply = await client.sendRequest(`/v1/tokens/${namePrefix}revoked`, undefined, { method: 'DELETE' });
  if (reply.status < 200 || reply.status > 299) throw new Error(`revocation: status ${reply.status}: ${reply.body}`);
  await sleep(REPLICATION_WAIT_MS);
  return tokens;
}
