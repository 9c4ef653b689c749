/** Times the main thread's work for a delivery of deploy-production, by the size of its state. Needs no node. */

import { HostRunner } from '../dist/host/host-runner.js';
import { StateCache } from '../dist/host/host-state.js';
import { processors } from '../examples/processors.ts';
import { surety } from '../generated/protocol.js';

const runner = new HostRunner(processors, new StateCache(0), 30_000);
const data = { block_ms: 0, effects: [{ provider: 'instant', target: 'customer-1', payload: { amount: 100 } }] };

for (const fileCount of [30, 3, 30, 770, 11_000]) {
  const files = Array.from({ length: fileCount }, (_, index) => ({
    digest: `${index}`.padEnd(22, 'digest'),
    path: `${index}`.padEnd(19, 'path'),
    size_bytes: 100_000 + index,
  }));
  const valueJson = Buffer.from(JSON.stringify({ revision: 1, files }));
  const event = { id: 'event-1', type: 'workspace.changed', data: Buffer.from(JSON.stringify(data)) };
  const bytes = surety.Delivery.encode({
    epoch: 2,
    stream: 'project-1',
    processorId: 'workspace',
    events: [{ offset: 1, timeMs: Date.now(), event }],
    stateIncluded: true,
    state: [{ key: 'workspace', valueJson }],
  }).finish();
  const count = Math.ceil(400_000 / (fileCount + 10));
  const startUsage = process.cpuUsage();
  for (let index = 0; index < count; index++) {
    const result = await runner.runDelivery(surety.Delivery.decode(bytes));
    if (result.processedCount !== 1) throw new Error(result.error);
    surety.DeliveryResult.encode(result).finish();
  }
  const { user, system } = process.cpuUsage(startUsage);
  console.log(
    `${count} deliveries with ${valueJson.length} bytes of state: ${((user + system) / count).toFixed(1)} µs of CPU each`,
  );
}
