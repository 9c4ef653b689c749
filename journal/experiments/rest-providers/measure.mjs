// Times the rest connector, large results and resolved tokens on one real node.
// Usage: node measure.mjs DISTRIBUTION/bin/surety EMPTY_DIRECTORY
import { spawn } from 'node:child_process';
import { existsSync, readFileSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { setTimeout as sleep } from 'node:timers/promises';

const [surety, directory] = process.argv.slice(2);
const results = { small: '{"id":1}', text: JSON.stringify('word '.repeat(209_000)), dense: `[${'1,'.repeat(520_000)}1]` };
let resolutionCount = 0;
const server = createServer((request, response) => {
  const [, route, name] = request.url.split('/');
  request.resume().on('end', () => {
    resolutionCount += route === 'tokens' ? 1 : 0;
    const token = { token: `token-${crypto.randomUUID()}`, account_id: name };
    response.end(route === 'tokens' ? JSON.stringify(token) : (results[name] ?? results.small));
  });
}).listen(23900, '127.0.0.1');
const url = 'http://127.0.0.1:23900';
const operation = "{method: POST, path: '/v1/{target}', idempotency_key: {header: Key}, success: {statuses: [200]}}";
const common = `url: '${url}', contract: {key_retention: 1h}, call_timeout: 60s`;
writeFileSync(`${directory}/providers.yaml`, `providers:
  http: {connector: http, ${common}, success: {statuses: [200]}}
  rest: {connector: rest, ${common}, operations: {default: ${operation}}}
  resolved: {connector: rest, ${common}, operations: {default: ${operation}}, credentials: {url: '${url}/tokens', cache_ttl: 1h}}
`);
const options = ['--nodes=1', '--workers=1', '--port=23000', '--archive=none', `--data=${directory}/cluster`, `--config=${directory}/providers.yaml`];
const cluster = spawn(surety, ['cluster', 'up', ...options], { stdio: ['ignore', 'ignore', 'inherit'] });
process.on('exit', () => cluster.kill());
while (!existsSync(`${directory}/cluster/cluster.json`)) await sleep(200);
const manifest = JSON.parse(readFileSync(`${directory}/cluster/cluster.json`));
const [node] = manifest.nodes;
const headers = { authorization: `Bearer ${readFileSync(`${directory}/cluster/token`, 'utf8').trim()}`, 'content-type': 'application/json' };
const getCpuSeconds = () => readFileSync(`/proc/${node.pid}/stat`, 'utf8').split(' ').slice(13, 15).reduce((sum, ticks) => sum + ticks / 100, 0);
async function countFulfilled(provider) {
  const reply = await (await fetch(`${node.url}/v1/providers?partial=true`, { headers })).json();
  return reply.providers.find(({ name }) => name === provider).fulfilled_count;
}

let runNumber = 0;
async function measure(label, provider, count, target = 'small', payload = 'x') {
  const [startCount, startMs, startCpu, startResolutions] = [await countFulfilled(provider), Date.now(), getCpuSeconds(), resolutionCount];
  const id = String(runNumber++);
  const batchSize = payload.length > 1000 ? 2 : 500;
  for (let first = 0; first < count; first += batchSize) {
    let appends = Array.from({ length: Math.min(batchSize, count - first) }, (_, index) => {
      const stream = `customer-${first + index}`;
      return { stream, events: [{ id, type: 'effect.requested', data: { effects: [{ provider, target, account: stream, payload }] } }] };
    });
    while (appends.length > 0) {
      const reply = await (await fetch(`${node.url}/v1/appends`, { method: 'POST', headers, body: JSON.stringify(appends) })).json();
      appends = appends.filter((_, index) => !(reply.results?.[index].status < 300));
      await sleep(appends.length > 0 ? 100 : 0);
    }
  }
  while (!((await countFulfilled(provider)) >= startCount + count)) await sleep(100);
  const cpuMs = ((getCpuSeconds() - startCpu) * 1000) / count;
  console.log(`${label}: ${count} in ${(Date.now() - startMs) / 1000} s, ${cpuMs.toFixed(2)} CPU ms each, ${resolutionCount - startResolutions} resolutions`);
}

await measure('60,000 new accounts, cold JVM', 'resolved', 60_000);
await measure('warm-up', 'http', 10_000);
for (let round = 0; round < 3; round++) {
  for (const provider of ['http', 'rest', 'resolved']) await measure(provider, provider, 10_000);
}
await measure('1 MB payload', 'rest', 50, 'small', 'x'.repeat(1_000_000));
await measure('1 MB text result', 'rest', 50, 'text');
await measure('1 MB text result, searched for the token', 'resolved', 50, 'text');
await measure('1 MB result of 520,000 numbers, searched for the token', 'resolved', 50, 'dense');
server.close();
process.exit(0);
