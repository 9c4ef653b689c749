// Appends 9 MB at once, beside a tail that is idle for 70 s.
import { setTimeout as sleep } from 'node:timers/promises';
import { SuretyClient } from '@surety/sdk/client';

const client = new SuretyClient({ nodes: [process.env.SURETY_NODES], tokenFile: process.env.SURETY_TOKEN_FILE });
const next = client.tail('typescript/idle', { from: 0 }).next();
const data = 'x'.repeat(30_000);
await Promise.all(
  Array.from({ length: 300 }, (_, index) => client.append(`typescript/${index % 3}`, { id: `${index}`, type: 't', data })),
);
await sleep(70_000);
await client.append('typescript/idle', { id: 'last', type: 't', data: 1 });
console.log(`tail: ${(await next).value.id}`);
await client.close();
