// Makes the calls of lifecycle/sdks.py with the TypeScript client. Takes the nodes, the token's file and a CA's file.
import { createInterface } from 'node:readline';
import { parseJson } from '@surety/sdk';
import { SuretyClient, SuretyError } from '@surety/sdk/client';

const [nodes, tokenFile, caFile] = process.argv.slice(2);
const client = new SuretyClient({ nodes: nodes.split(','), tokenFile, ...(caFile && { caFile }) });

async function executeCall({ number, stream, events, wait, tail_from: from }) {
  const printReply = (fields) => console.log(JSON.stringify({ number, ...fields }));
  try {
    if (from !== undefined) {
      for await (const event of client.tail(stream, { from })) printReply({ record: [event.offset, event.id] });
    } else if (wait) {
      const { offsets, status } = await client.appendAndWait(stream, events, { until: wait, timeoutMs: 3000 });
      printReply({ status: 200, offsets, wait_status: status });
    } else {
      printReply({ status: 200, offsets: await Promise.all(events.map((event) => client.append(stream, event))) });
    }
  } catch (error) {
    if (!(error instanceof SuretyError)) throw error;
    printReply({ status: error.status, detail: error.message });
  }
}

for await (const line of createInterface({ input: process.stdin })) void executeCall(parseJson(line));
